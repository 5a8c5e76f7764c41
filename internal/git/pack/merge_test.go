package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// randomPacks stores some blobs many times over, obeying the depth rule.
func randomPacks(t *testing.T, r *rand.Rand, blobs int) (files []*File) {
	var stored []form
	for range 6 {
		start := len(stored)
		for _, n := range r.Perm(blobs)[:blobs/3] {
			f := form{n: n}
			if len(stored) > 0 && r.IntN(5) > 0 {
				base := stored[r.IntN(len(stored))]
				f.base, f.depth = base.n, base.depth+1
			}
			stored = append(stored, f)
		}
		files = append(files, store(t, stored[start:]...))
	}
	return files
}

func checkAllReadable(t *testing.T, s *Set) {
	t.Helper()
	for _, f := range s.Files() {
		for o := range f.All() {
			if body, err := s.Body(o); err != nil || git.Hash(o.Type, body) != o.ID {
				t.Fatalf("Body(%+v) = %q, %v", o, body, err)
			}
		}
	}
}

func TestMergingAdjacentPacksKeepsEveryPrefixReadable(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		files := randomPacks(t, r, 30)
		from := r.IntN(len(files))
		to := from + 1 + r.IntN(len(files)-from)
		var out bytes.Buffer
		before, inputs := NewSet(nil, files[:from]...), files[from:to]
		if err := must(NewMerger(t.Context(), inputs, nil)).Write(t.Context(), &out, nil); err != nil {
			t.Fatal(err)
		}
		merged := must(Open(out.Bytes()))
		for _, f := range inputs {
			for old := range f.All() {
				if o, ok, _ := merged.Find(old.ID); !ok || o.Depth > old.Depth {
					t.Fatalf("%+v became %+v", old, o)
				}
			}
		}
		for o := range merged.All() {
			if old, _, _ := NewSet(nil, inputs...).Shallowest(o.ID); (o.Depth == 0) != (old.Depth == 0) {
				t.Fatalf("%+v was inflated though no base was dropped", old)
			}
		}
		checkAllReadable(t, before.With(merged))
		checkAllReadable(t, before.With(merged).With(files[to:]...))
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestDamageDuringACopyGetsNoNewChecksum(t *testing.T) {
	var stored bytes.Buffer
	body := make([]byte, 16*chunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	w := must(NewWriter(&stored, 1, nil))
	must(0, w.Add(Object{ID: git.Hash(git.TypeBlob, body), Type: git.TypeBlob}, body))
	must(0, w.Close())
	input := must(Open(stored.Bytes()))
	damaging := writerFunc(func(p []byte) (int, error) {
		clear(input.Bytes()[len(body)-100 : len(body)])
		return len(p), nil
	})
	err := must(NewMerger(t.Context(), []*File{input}, nil)).Write(t.Context(), damaging, nil)
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("the merge gave %v", err)
	}
}
