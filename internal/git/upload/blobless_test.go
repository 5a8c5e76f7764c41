package upload_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// deriveTrees is derive for a blobless snapshot pack.
func (h *host) deriveTrees(rev string) []byte {
	var out bytes.Buffer
	s, tree := h.snapshot(), h.origin.ID(rev+"^{tree}")
	spec := layerSpec(s.objects, tree)
	spec.Previous, spec.Blobless = s.pack, true
	_, err := packer.WriteLayer(h.t.Context(), &out, spec)
	s.pack = snapshotOf(out.Bytes())
	if err := cmp.Or(err, s.pack.CheckLastLayer(h.t.Context(), s.objects, tree)); err != nil || s.pack.HasBlobs() {
		h.t.Fatalf("got %v, or it has blobs", err)
	}
	return out.Bytes()
}

func TestABloblessSnapshotPackChangesNoAnswer(t *testing.T) {
	t.Parallel()
	origin, edit := wideOrigin(t, rand.New(rand.NewPCG(6, 6)))
	origin.Commit(map[string]string{"same/x/y": "y", "same/z/y": "z", "a1/b1/same/x/y": "y", "a1/b1/same/z/y": "z"})
	h := newHost(t, origin)
	checkFolders := func(rev string, limit int, folders ...string) {
		t.Helper()
		filter := fmt.Sprintf("filter combine:blob:limit=%d+%s", limit, cone.Filter(folders))
		got := h.objectsFor("want "+origin.Git("rev-parse", rev), "deepen 1", filter)
		if needed := neededBy(origin, rev, folders, limit); !slices.Equal(got, needed) {
			t.Errorf("%q of %s got %d objects, and needs %d", folders, rev, len(got), len(needed))
		}
	}
	var file []byte
	for round := range 2 {
		h.publish()
		h.derive("main~1") // Each kind is made from the other.
		file = h.deriveTrees("main")
		if round == 1 {
			h.byBlocks()
			origin.Git("mv", "a2/b0", "a1/b1/moved")
		}
		edit(20)
		h.publish()
		for _, rev := range []string{"main", "main~1"} {
			checkFolders(rev, 1<<30, "a1/b1")
			checkFolders(rev, 1000, "same/x", "a1", "a3/b2/c1")
		}
		tip := origin.Git("rev-parse", "main")
		h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
		h.checkPack("-2 --filter=blob:none "+tip, "want "+tip, "deepen 2", "filter blob:none")
		blobs := strings.Fields(origin.Git("ls-tree", "-r", "--format=%(objectname)", "main:a0"))
		h.checkPack(strings.Join(blobs, " "), strings.Split("want "+strings.Join(blobs, "\nwant "), "\n")...)
	}
	h.snapshot().pack = snapshotOf(file)
	for at := 0; at < len(file); at += 2000 {
		file[at] ^= 1
		checkFolders("main", 1<<30, "a1")
		if err := snapshotOf(file).CheckLastLayer(t.Context(), h.snapshot().objects, origin.ID("main~1^{tree}")); !errors.Is(err, checked.ErrDamaged) {
			t.Errorf("with byte %d changed, the check gave %v", at, err)
		}
		file[at] ^= 1
	}
}

// The tip is an agent's, and each of its commits has a pack of its own.
func TestAShallowCloneReadsNoTreeOfOtherFolders(t *testing.T) {
	t.Parallel()
	origin, tree := gittest.New(t), gittest.Files{}
	for i := range 4000 {
		tree[fmt.Sprintf("a%d/b%d/c%d/f%d", i%10, i/10%10, i/100%10, i)] = gittest.File{Mode: "100644", Content: fmt.Sprint(i)}
	}
	var script gittest.Script
	script.Commit("main", "", "first", tree)
	origin.Run(&script)
	origin.Git("reset", "-q", "--hard")
	h := newHost(t, origin)
	h.publish()
	var tip git.ID
	for i := range 3 {
		tip = origin.Commit(map[string]string{fmt.Sprintf("a%d/b1/c1/new", i): fmt.Sprint("new", i)})
		h.store(tip.String())
	}
	bytesRead := func(filter string) (total int64) {
		s := h.snapshot()
		objects := s.objects.Counting(&total)
		spec := packer.Spec{
			Objects: objects, Graph: history.NewGraph(t.Context(), objects, nil), Snapshot: s.SnapshotPack,
			Span: history.Span{Wants: []git.ID{tip}, Cut: map[git.ID]bool{tip: true}},
		}
		var err error
		if filter != "" {
			spec.Filter, err = packer.ParseFilter(filter)
		}
		if err := cmp.Or(err, packer.Write(t.Context(), io.Discard, spec)); err != nil {
			t.Fatal(err)
		}
		return total
	}
	all, sparse := bytesRead("blob:none"), cone.Filter([]string{"a1/b1"})
	expectLittle := func(kind string, filters ...string) {
		for _, filter := range filters {
			if read := bytesRead(filter); read > all/20 {
				t.Errorf("with a %s snapshot pack, the filter %q read %d bytes of the stored packs; all trees have %d", kind, filter, read, all)
			}
		}
	}
	h.deriveTrees("main~3")
	expectLittle("blobless", sparse, "blob:none")
	h.derive("main~3")
	expectLittle("whole", sparse, "blob:none", "")
}
