package pack

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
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
		plan := Plan{Inputs: files[from:to], Source: NewSet(nil, files...), Before: NewSet(nil, files[:from]...)}
		must(Rewrite(t.Context(), &out, plan))
		merged := must(Open(out.Bytes()))
		for _, f := range plan.Inputs {
			for old := range f.All() {
				if o, ok, _ := merged.Find(old.ID); !ok || o.Depth > old.Depth {
					t.Fatalf("%+v became %+v", old, o)
				}
			}
		}
		for o := range merged.All() {
			if old, _, _ := NewSet(nil, plan.Inputs...).Shallowest(o.ID); (o.Depth == 0) != (old.Depth == 0) {
				t.Fatalf("%+v was inflated though no base was dropped", old)
			}
		}
		checkAllReadable(t, plan.Before.With(merged))
		checkAllReadable(t, plan.Before.With(merged).With(files[to:]...))
	}
}

func keep(ids ...git.ID) func(func(git.ID, error) bool) {
	return func(yield func(git.ID, error) bool) {
		_ = slices.ContainsFunc(ids, func(id git.ID) bool { return !yield(id, nil) })
	}
}

func TestRewriteDropsBases(t *testing.T) {
	file := store(t, form{n: 0}, form{1, 0, 1}, form{2, 1, 2})
	plan := Plan{Inputs: []*File{file}, Source: NewSet(nil, file), Keep: keep(blobID(2), blobID(1), blobID(2))}
	var out bytes.Buffer
	must(Rewrite(t.Context(), &out, plan))
	kept := must(Open(out.Bytes()))
	if first, second := must(kept.At(0)), must(kept.At(1)); kept.Len() != 2 || first.Depth != 0 || second.Depth != 1 {
		t.Errorf("kept %+v and %+v", first, second)
	}
	checkAllReadable(t, NewSet(nil, kept))

	for _, plan.Keep = range []func(func(git.ID, error) bool){keep(blobID(9)), keep(blobID(0), blobID(1), blobID(2), blobID(9))} {
		if _, err := Rewrite(t.Context(), io.Discard, plan); !errors.Is(err, ErrMissing) {
			t.Errorf("keeping what is not there: %v", err)
		}
	}
}
