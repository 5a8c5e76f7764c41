package upload_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/upload"
)

type refusingLongListings struct{ *snapshot }

func (refusingLongListings) BeginLongListing() error { return io.ErrClosedPipe }

func TestOnlyALongListingAsksBeforeItBegins(t *testing.T) {
	server := upload.NewServer(t.TempDir(), 1<<20)
	defer server.Close()
	for refs, want := range map[int]error{10: nil, 10_000: io.ErrClosedPipe} {
		repo, out := refusingLongListings{&snapshot{}}, new(bytes.Buffer)
		for i := range refs {
			repo.refs = append(repo.refs, git.Ref{Name: fmt.Sprintf("refs/heads/%06d", i), ID: hashtest.Sum(git.TypeBlob, nil)})
		}
		err := server.Serve(t.Context(), out, repo, &upload.Request{Command: upload.CommandListRefs}, new(upload.Cache))
		if !errors.Is(err, want) || (out.Len() == 0) != (want != nil) {
			t.Errorf("%d refs: wrote %d bytes, with %v; want %v", refs, out.Len(), err, want)
		}
	}
}
