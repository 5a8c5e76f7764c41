package upload_test

import (
	"bytes"
	"fmt"
	"iter"
	"runtime/debug"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/upload"
)

// A fleeting counts the refs that are read from it.
type fleeting struct {
	*snapshot
	version string
	read    int
}

func (f *fleeting) ListVersion() string { return f.version }

func (f *fleeting) RangeVersion(_, _ string) ([]byte, bool, error) { return nil, false, nil }

func (f *fleeting) Refs(prefix, first string) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		f.snapshot.Refs(prefix, first)(func(ref git.Ref, err error) bool {
			f.read++
			return yield(ref, err)
		})
	}
}

func TestListingsOfOneVersionAreMadeOnce(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection may take what is shared.
	server, cache := upload.NewServer(t.TempDir(), 1<<20), new(upload.Cache)
	defer server.Close()
	list := func(version byte) (listing []byte, read int) {
		repo := &fleeting{snapshot: new(snapshot), version: fmt.Sprint(version)}
		for i := range 8000 {
			repo.refs = append(repo.refs, git.Ref{Name: fmt.Sprintf("refs/heads/%05d", i), ID: hashtest.ID(version)})
		}
		var out bytes.Buffer
		if err := server.AdvertisePush(t.Context(), &out, repo, cache, hashtest.Hash, "", nil); err != nil {
			t.Fatal(err)
		}
		return out.Bytes(), repo.read
	}
	first, _ := list(1)
	if second, read := list(1); !bytes.Equal(first, second) || read > 4000 {
		t.Errorf("the second listing has %d bytes of %d, and read %d refs; want only the shortest sections read", len(second), len(first), read)
	}
	if next, _ := list(2); bytes.Count(next, hashtest.ID(2).AppendHex(nil)) != 8000 {
		t.Error("the listing of the next version has old values")
	}
}
