package smarthttp

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Long listings are served from remembered sections. Whatever was listed before,
// through whichever view, each must equal that of a plain map.
func TestRememberedListingsAreCurrent(t *testing.T) {
	var (
		random  = rand.New(rand.NewPCG(1, 2))
		uploads = upload.NewServer(t.TempDir(), 256<<20)
		cache   upload.Cache
		state   = wal.NewState("acme/web")
		twin    = map[string]git.ID{}
		tables  []*refs.Table
	)
	defer uploads.Close()
	prefixes := []string{"refs/heads/", "refs/heads/a", "refs/heads/a\xff", "refs/tags/"}
	change := func(count int) {
		state.Position++
		for range count {
			name := fmt.Sprintf("%s%05d", prefixes[random.IntN(len(prefixes))], random.IntN(8000))
			if id := (hashtest.ID(1, byte(state.Position))); random.IntN(5) > 0 {
				twin[name] = id
				state.Refs.Set(refs.Ref{Ref: git.Ref{Name: name, ID: id}}, uint64(state.Position))
			} else {
				delete(twin, name)
				state.Refs.Delete(name, uint64(state.Position))
			}
		}
	}
	flush := func() {
		var data bytes.Buffer
		keep, err := state.Refs.Flush(&data)
		table, errOpen := refs.OpenTable(data.Bytes())
		if err != nil || errOpen != nil {
			t.Fatal(err, errOpen)
		}
		tables = append(tables[:keep:keep], table)
		state.Refs = refs.NewMap(tables...)
	}
	change(40_000)
	for round := range 12 {
		if round%3 == 0 {
			flush()
		}
		names := slices.Sorted(maps.Keys(twin))
		for _, v := range []auth.View{{}, {Prefix: "refs/heads/a"}, {Prefix: "refs/tags/"}} {
			for _, prefix := range append(prefixes, "refs/") {
				var want, got bytes.Buffer
				for _, name := range names {
					if strings.HasPrefix(name, prefix) && strings.HasPrefix(name, v.Prefix) {
						want.Write(pktline.Appendf(nil, "%s %s\n", twin[name], name))
					}
				}
				want.WriteString(pktline.Flush)
				repo := withoutFiles{viewedRepo{t.Context(), &replica.Snapshot{State: state}, v}}
				request := &upload.Request{Command: upload.CommandListRefs, Prefixes: []string{prefix}}
				if err := uploads.Serve(t.Context(), &got, repo, request, &cache); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
					t.Fatalf("round %d, view %q, prefix %q: %d bytes, want %d; error %v", round, v, prefix, got.Len(), want.Len(), err)
				}
				got.Reset()
				compressed := upload.NewGzipWriter(&got, nil)
				if err := errors.Join(uploads.Serve(t.Context(), compressed, repo, request, &cache), compressed.Close()); err != nil {
					t.Fatal(err)
				}
				if inflated, err := gunzip(&got); err != nil || !bytes.Equal(inflated, want.Bytes()) {
					t.Fatalf("round %d, view %q, prefix %q: inflates to %d bytes, want %d; error %v", round, v, prefix, len(inflated), want.Len(), err)
				}
			}
		}
		change(3)
	}
}

// gunzip reads one member, as Git's HTTP library does.
func gunzip(compressed io.Reader) ([]byte, error) {
	r, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	r.Multistream(false)
	return io.ReadAll(r)
}

// withoutFiles is a repository whose snapshot is only a state.
type withoutFiles struct{ viewedRepo }

func (withoutFiles) BeginLongListing() error { return nil }
