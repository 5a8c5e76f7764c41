package maintain

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// storeEmptyDelta leaves the repository as an earlier version could: collected and repacked, with the empty file as a delta.
func (s *server) storeEmptyDelta() (tip git.ID) {
	base, empty := blob(1, 4), object{kind: git.TypeBlob}
	first := s.push("main", git.ID{}, adding(base))
	tip = s.push("main", first, adding(empty, first))
	s.gc()
	s.with(func(c *propose.Proposer, snap *replica.Snapshot) {
		var stored, delta bytes.Buffer
		objects := snap.Objects(s.Context())
		w := must(pack.NewWriter(&stored, objects.Len(), nil))
		for _, f := range must(snap.Files(s.Context(), snap.Packs)) {
			for o, err := range f.All() {
				if must(o, err).ID != empty.id() {
					must(0, w.Add(o, must(objects.Body(o))))
				}
			}
		}
		instructions := []byte{byte(len(base.body)), 0x80, 0x80, 0}
		must(0, errors.Join(pack.Deflate(&delta, instructions),
			w.AddDelta(pack.Object{ID: empty.id(), Type: git.TypeBlob}, pack.Object{ID: base.id()}, 4, delta.Bytes()), w.Close()))
		output := &wal.Pack{Link: must(bucket.Write(s.Context(), s.client, s.repo.NewKey(snap.Generation, wal.KindPack), stored.Bytes())), Repacked: true, Reversed: true}
		e := wal.Entry{Repack: &wal.Repack{Inputs: wal.PackNames(snap.Packs), Outputs: []*wal.Pack{output}}}
		if code := must(c.Propose(s.Context(), snap.State, e)).Code; code != wal.Accepted {
			s.Fatal(code)
		}
	})
	return tip
}

func TestVerifyNamesAnEmptyDeltaAndGCMendsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		tip := w.start().storeEmptyDelta()
		isNamed := func() (named bool) {
			must(w.start().Verify(w.Context(), testRepo, func(line string) { named = named || strings.Contains(line, "as a delta") }))
			return named
		}
		if !isNamed() {
			t.Fatal("verify says nothing")
		}
		w.start().gc()
		if isNamed() {
			t.Error("gc has left it")
		}
		w.check(tip)
	})
}
