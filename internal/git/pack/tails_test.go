package pack

import (
	"bytes"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func TestTailsSupplyOnlyWhatNeedsNoBlock(t *testing.T) {
	noise := storeNoise(MinLargeBlobBytes, 50)
	large, small := must(noise.At(0)), must(noise.At(1))
	body := must(NewSet(nil, noise).Body(large))
	edit := append(bytes.Clone(body), "more"...)
	edited, delta := Object{ID: hashtest.Sum(git.TypeBlob, edit), Type: git.TypeBlob, Size: int64(len(edit))}, Delta(body, edit)
	var out, stream bytes.Buffer
	w, source := must(NewWriter(&out, 3, nil)), NewSet(nil, noise)
	must(0, errors.Join(w.Copy(large, source, nil), w.Copy(small, source, nil), Deflate(&stream, delta)))
	must(0, errors.Join(w.AddDelta(edited, large, int64(len(delta)), stream.Bytes()), w.Close()))
	whole := must(Open(out.Bytes()))

	pushed, swept := onDemand(whole, whole.TailBytes(8<<10))
	must(0, pushed.Open(t.Context()))
	swept.err = ErrGone
	fold, _ := onDemand(whole, whole.TailBytes(0))
	s := NewSet(nil, fold).Preferring(Tails{}.With([]*File{pushed}, 1<<20))
	for id, isInTail := range map[git.ID]bool{large.ID: false, edited.ID: false, small.ID: true} {
		for _, o := range []Object{must(s.Get(id)), must(s.Oldest(id))} {
			if _, err := s.Body(o); err != nil || (o.File != fold) != isInTail {
				t.Errorf("a blob of %d bytes: %v; from the tail: %v, want %v", o.Size, err, o.File != fold, isInTail)
			}
		}
	}
}

func TestTailsLetTheOldestGo(t *testing.T) {
	var tails Tails
	limitBytes := 5 * store(t, form{n: 0}).Size()
	for n := range 20 {
		tails = tails.With([]*File{store(t, form{n: n})}, limitBytes)
		s := NewSet(nil).Preferring(tails)
		_, hasNewest, _ := s.Find(blobID(n))
		_, hasOld, _ := s.Find(blobID(max(n-6, 0)))
		if !hasNewest || (hasOld && n > 6) || tails.Bytes() > limitBytes {
			t.Errorf("after %d packs: %d bytes; has the newest: %v; has an old one: %v", n+1, tails.Bytes(), hasNewest, hasOld)
		}
	}
}

func TestTailsKeepTheOrderRule(t *testing.T) {
	// The third push undoes the second.
	pushed := []*File{store(t, form{n: 0}), store(t, form{n: 1, base: 0, depth: 1}), store(t, form{n: 0, base: 1, depth: 2})}
	s := NewSet(nil, store(t, wholes(0, 2)...)).Preferring(Tails{}.With(pushed, 1<<20))
	first := must(s.Oldest(blobID(0)))
	if err := s.CheckChain(first); err != nil || first.Depth != 0 {
		t.Errorf("the first form has depth %d, and its chain: %v", first.Depth, err)
	}
}
