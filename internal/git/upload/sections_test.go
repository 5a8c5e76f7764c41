package upload_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/upload"
)

// A corruptingClient is so slow that the disk damages what it is about to be sent.
type corruptingClient struct{ partBuffer }

func (c *corruptingClient) WriteParts(parts []upload.Part) error {
	if v := parts[0].Value; v.Len() > 0 {
		time.Sleep(time.Second / 4)
		file, offset := v.Place()
		if _, err := file.WriteAt([]byte("f"), offset+10); err != nil {
			return err
		}
	}
	return c.partBuffer.WriteParts(parts)
}

func TestListingCorruptedWhileItIsSentIsNotFinished(t *testing.T) {
	t.Parallel()
	server, cache, repo := upload.NewServer(t.TempDir(), 64<<20), new(upload.Cache), new(snapshot)
	defer server.Close()
	for i := range 10_000 {
		repo.refs = append(repo.refs, git.Ref{Name: fmt.Sprintf("refs/tags/%05d", i), ID: hashtest.ID(1)})
	}
	request, err := upload.ReadRequest(bytes.NewReader(v2Request("ls-refs")), 2)
	if err != nil {
		t.Fatal(err)
	}
	var first, third partBuffer
	var second corruptingClient
	if err := server.Serve(t.Context(), &first, repo, request, cache); err != nil {
		t.Fatal(err)
	}
	if err := server.Serve(t.Context(), &second, repo, request, cache); err == nil || bytes.HasSuffix(second.Bytes(), []byte("\n0000")) {
		t.Errorf("a damaged listing ended with %v", err)
	}
	if err := server.Serve(t.Context(), &third, repo, request, cache); err != nil || !bytes.Equal(third.Bytes(), first.Bytes()) {
		t.Errorf("the next listing is not as the first: %v", err)
	}
}
