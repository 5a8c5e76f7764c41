package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// TestSetAgainstLinearSearch grows Sets from random earlier ones, and checks
// them all at the end, so that no Set may see a file added after it.
func TestSetAgainstLinearSearch(t *testing.T) {
	const blobs = 3 * maxGroupedRows
	r := rand.New(rand.NewPCG(1, 1))
	sets, lists := []*Set{NewSet(nil)}, [][]*File{nil}
	for range 120 {
		var files []*File
		for range r.IntN(4) {
			var forms []form
			for _, n := range r.Perm(blobs)[:[]int{0, 1, 5, 9, 30, 30, maxGroupedRows, maxGroupedRows + 1}[r.IntN(8)]] {
				forms = append(forms, form{n, blobs, r.IntN(4)})
			}
			files = append(files, store(t, forms...))
		}
		from := max(0, len(sets)-1-r.IntN(3))
		sets, lists = append(sets, sets[from].With(files...)), append(lists, slices.Concat(lists[from], files))
	}
	for i, s := range sets {
		if !slices.Equal(s.Files(), lists[i]) {
			t.Fatalf("set %d has the wrong files", i)
		}
		for range 200 {
			checkLookups(t, s, blobID(r.IntN(blobs)))
		}
	}
}

func checkLookups(t *testing.T, s *Set, id git.ID) {
	forms := []Object{}
	for _, f := range s.Files() {
		if o, ok, _ := f.Find(id); ok {
			forms = append(forms, o)
		}
	}
	oldest, err := s.Oldest(id)
	shallowest, ok, _ := s.Shallowest(id)
	if len(forms) == 0 {
		if ok || !errors.Is(err, ErrMissing) {
			t.Fatalf("found %v, which is absent: %v", id, err)
		}
		return
	}
	if oldest != forms[0] || !slices.Contains(forms, shallowest) ||
		slices.ContainsFunc(forms, func(o Object) bool { return o.Depth < shallowest.Depth }) {
		t.Fatalf("oldest %+v, shallowest %+v, of %+v", oldest, shallowest, forms)
	}
}

func TestPacksThatDefineObjectsByEachOther(t *testing.T) {
	// 1 is built on 0, and a second form of 0 on 1.
	whole, forth, back := store(t, form{n: 0}), store(t, form{1, 0, 1}), store(t, form{0, 1, 2})
	for _, s := range []*Set{NewSet(nil, whole, forth, back), NewSet(nil, back, forth, whole)} {
		checkRead(t, s, 0)
		checkRead(t, s, 1)
	}
	if _, _, err := NewSet(nil, forth, back).Read(blobID(0)); !errors.Is(err, ErrMissing) {
		t.Errorf("with only the cycle: %v", err)
	}
}

func TestAwaiting(t *testing.T) {
	delta, base, other := store(t, form{1, 0, 1}), store(t, form{n: 0}), store(t, form{n: 2})
	start := NewSet(nil, delta)
	arriving := []*Set{start.With(other), start.With(other, base)}
	s := start.Awaiting(func() (next *Set, _ error) {
		if len(arriving) > 0 {
			next, arriving = arriving[0], arriving[1:]
		}
		return next, nil
	})
	if _, ok, _ := s.Find(blobID(0)); ok || len(arriving) != 2 {
		t.Fatal("Find waited")
	}
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			if _, body, err := s.Read(blobID(1)); !bytes.Equal(body, content(1)) {
				t.Errorf("Read = %q, %v", body, err)
			}
		})
	}
	readers.Wait()
	if _, ok, _ := s.Find(blobID(2)); !ok {
		t.Error("Find ignores what has arrived")
	}
	if _, err := s.Get(blobID(3)); !errors.Is(err, ErrMissing) {
		t.Errorf("with nothing pending: %v", err)
	}
	failure := errors.New("download failed")
	failing := NewSet(nil).Or(start.Awaiting(func() (*Set, error) { return nil, failure }))
	if _, _, err := failing.Read(blobID(1)); !errors.Is(err, failure) {
		t.Errorf("with a failed download: %v", err)
	}
}

func TestCacheShowsNothingToOtherSets(t *testing.T) {
	cache := NewCache(1 << 20)
	checkRead(t, NewSet(cache, store(t, form{n: 0})), 0)
	stranger := NewSet(cache, store(t, form{1, 0, 1}))
	for n := range 2 {
		if _, body, err := stranger.Read(blobID(n)); !errors.Is(err, ErrMissing) {
			t.Errorf("Read(blob %d) = %q, %v", n, body, err)
		}
	}
}

func TestCacheEvictsTheLeastRecentlyUsed(t *testing.T) {
	cache := NewCache(cacheShards * 3 * (100 + itemOverheadBytes))
	for n := range byte(3) {
		cache.Put(git.ID{0, n}, make([]byte, 100))
	}
	cache.get(git.ID{0, 0})
	cache.Put(git.ID{0, 3}, make([]byte, 100))
	cache.Put(git.ID{0, 4}, make([]byte, 1000))
	for n, want := range []bool{true, false, true, true, false} {
		if _, ok := cache.get(git.ID{0, byte(n)}); ok != want {
			t.Errorf("item %d kept: %v", n, ok)
		}
	}
}

// busySet has 50 large packs whose sizes fall geometrically, and 5,000 tiny ones.
var busySet = sync.OnceValues(func() (*Set, []git.ID) {
	var files []*File
	var ids []git.ID
	add := func(count int) {
		var out bytes.Buffer
		w := must(NewWriter(&out, count, nil))
		for range count {
			ids = append(ids, blobID(len(ids)))
			_ = w.AddCompressed(Object{ID: ids[len(ids)-1], Type: git.TypeBlob}, 0, nil)
		}
		_ = w.Close()
		files = append(files, must(Open(out.Bytes())))
	}
	for i := range 50 {
		add(max(2_000_000>>i, 2000))
	}
	for range 5000 {
		add(9)
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return NewSet(nil, files...), ids
})

func BenchmarkSet(b *testing.B) {
	s, ids := busySet()
	files := s.Files()
	b.Run("hit", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			must(s.Get(ids[i%len(ids)]))
		}
	})
	b.Run("miss", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			id := ids[i%len(ids)]
			slices.Reverse(id[:])
			_, _, _ = s.Find(id)
		}
	})
	b.Run("With", func(b *testing.B) {
		var grown *Set
		for i := 0; b.Loop(); i++ {
			if i%5000 == 0 {
				grown = NewSet(nil, files[:50]...)
			}
			grown = grown.With(files[50+i%5000])
		}
	})
	b.Run("NewSet", func(b *testing.B) {
		for b.Loop() {
			NewSet(nil, files...)
		}
	})
}
