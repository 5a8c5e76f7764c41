package compose

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
)

// flatten adds the id of each file under a tree.
func flatten(t *testing.T, objects *pack.Set, tree git.ID, prefix string, files map[string]git.ID) {
	entries, err := new(Pack).readTree(objects, tree)
	if err != nil || (len(entries) == 0 && prefix != "") {
		t.Fatalf("%q is empty: %v", prefix, err)
	}
	for name, e := range entries {
		if e.Mode == git.ModeTree {
			flatten(t, objects, e.ID, prefix+name+"/", files)
		} else {
			files[prefix+name] = e.ID
		}
	}
}

// FuzzTree checks edits against a map of paths. Commits are split by ";" and
// their edits by ",". An edit that starts with "-" deletes.
func FuzzTree(f *testing.F) {
	f.Add("a,b/c,b/d,b.e;-b/c,-a,a/x;-b,b;-a/x")
	f.Add("a;a/b;a,a;-c;../x;.git/y;a//b")
	f.Fuzz(func(t *testing.T, script string) {
		objects, tree, want := pack.NewSet(pack.NewCache(1<<20)), git.ID{}, map[string]git.ID{}
		for commit := range strings.SplitSeq(script, ";") {
			var edits []Edit
			next, written := maps.Clone(want), map[string]git.ID{}
			for text := range strings.SplitSeq(commit, ",") {
				path, deletes := strings.CutPrefix(text, "-")
				edits = append(edits, Edit{Path: path, Delete: deletes, Content: []byte(commit)})
				if deletes {
					maps.DeleteFunc(next, func(file string, _ git.ID) bool { return strings.HasPrefix(file+"/", path+"/") })
				} else {
					written[path] = hashtest.Sum(git.TypeBlob, []byte(commit))
				}
			}
			p := Pack{Hash: hashtest.Hash}
			id, err := p.Tree(objects, tree, edits)
			if errors.Is(err, ErrEdit) {
				continue
			}
			result, err := ingest.Receive(t.Context(), bytes.NewReader(p.Bytes()), ingest.Options{Hash: hashtest.Hash, Live: objects, Tips: []git.ID{id}, TempDir: t.TempDir})
			if _, refused := errors.AsType[*ingest.Error](err); refused && (strings.ContainsAny(commit, ".~") || len(commit) > 1000) {
				continue // Git forbids some names.
			} else if err != nil {
				t.Fatalf("%q: %v", commit, err)
			}
			defer result.Close()
			if result.File != nil {
				objects = objects.With(result.File)
			}
			got := map[string]git.ID{}
			flatten(t, objects, id, "", got)
			maps.Copy(next, written)
			if !maps.Equal(got, next) {
				t.Fatalf("%q made %v, not %v", commit, got, next)
			}
			tree, want = id, next
		}
	})
}
