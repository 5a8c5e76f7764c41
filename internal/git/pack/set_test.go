package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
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
	some, ok, _ := s.Find(id)
	if len(forms) == 0 {
		if ok || !errors.Is(err, ErrMissing) {
			t.Fatalf("found %v, which is absent: %v", id, err)
		}
		return
	}
	last, _, _ := s.FindIf(id, func(o Object) bool { return o == forms[len(forms)-1] })
	if oldest != forms[0] || !slices.Contains(forms, some) || last != forms[len(forms)-1] {
		t.Fatalf("oldest %+v, some %+v, last %+v, of %+v", oldest, some, last, forms)
	}
}

// A replica may hold packs from before and after any number of repacks, in any order, and lack others.
func TestWhateverCanBeRebuiltFromAnyMixOfPacksIs(t *testing.T) {
	const blobs = 12
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var files []*File
		var all []form
		for range 1 + r.IntN(5) {
			var forms []form
			for _, n := range r.Perm(blobs)[:1+r.IntN(blobs/2)] {
				forms = append(forms, form{n, r.IntN(blobs), min(r.IntN(8), 1) * (MaxDepth - blobs + len(forms))})
			}
			files, all = append(files, store(t, forms...)), append(all, forms...)
		}
		// An offset delta rests on its base's form in its own pack, but may fall back on another.
		var sound [blobs]bool
		for range blobs {
			for _, f := range all {
				sound[f.n] = sound[f.n] || f.depth == 0 || sound[f.base]
			}
		}
		s := NewSet(nil, files[:len(files)/2]...).Or(NewSet(nil, files[len(files)/2:]...))
		for n, want := range sound {
			if want {
				checkRead(t, s, n)
			} else if _, _, err := s.Read(blobID(n)); !errors.Is(err, ErrMissing) {
				t.Fatalf("blob %d has no whole form to rest on, but reading it gave %v", n, err)
			}
		}
	}
}

func TestVerifyRefusesWhatBreaksTheOrderRuleOrAnID(t *testing.T) {
	whole := NewSet(NewCache(1<<20), store(t, form{n: 0}, form{n: 1}))
	checkRead(t, whole, 1) // Neither the cache nor another form may vouch for an entry.
	var out bytes.Buffer
	w, delta := must(NewWriter(&out, 1, nil)), Delta(content(0), content(2))
	wrong := Object{ID: blobID(1), Type: git.TypeBlob, Size: int64(len(content(1)))}
	must(0, errors.Join(w.AddDelta(wrong, Object{ID: blobID(0)}, int64(len(delta)), uncompressed(delta)), w.Close()))
	for name, c := range map[string]struct {
		before *Set
		file   *File
		want   error
	}{
		"a thin delta":             {whole, store(t, form{2, 1, 1}, form{3, 2, 2}), nil},
		"a base that is dropped":   {nil, store(t, form{2, 1, 1}), ErrUnsound},
		"a base that comes later":  {nil, store(t, form{2, 1, 1}, form{n: 1}), ErrUnsound},
		"a delta for another blob": {whole, must(Open(out.Bytes())), ErrUnsound},
	} {
		if err := whole.Verify(t.Context(), c.before, c.file, nil); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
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

func TestReadersWaitForThePackThatTheyNeedAndHearOfItsFailure(t *testing.T) {
	base, source := onDemand(store(t, form{n: 0}), 0)
	s := NewSet(nil, store(t, form{1, 0, 1}), base, store(t, form{n: 2}))
	checkRead(t, s, 2)
	if base.IsOpen() {
		t.Fatal("a pack was read for another's object")
	}
	source.err = errors.New("download failed")
	for _, n := range []int{0, 1, 3} { // Nor may it be said that an object is missing.
		if _, _, err := NewSet(nil).Or(s).Read(blobID(n)); !errors.Is(err, source.err) {
			t.Errorf("blob %d, with a failed download: %v", n, err)
		}
	}
	source.err = nil
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			if _, body, err := s.Read(blobID(1)); !bytes.Equal(body, content(1)) {
				t.Errorf("Read = %q, %v", body, err)
			}
		})
	}
	readers.Wait()
	if _, err := s.Get(blobID(3)); !errors.Is(err, ErrMissing) {
		t.Errorf("with every pack open: %v", err)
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
		cache.Put(hashtest.ID(0, n), make([]byte, 100))
	}
	cache.get(hashtest.ID(0, 0))
	cache.Put(hashtest.ID(0, 3), make([]byte, 100))
	cache.Put(hashtest.ID(0, 4), make([]byte, 1000))
	for n, want := range []bool{true, false, true, true, false} {
		if _, ok := cache.get(hashtest.ID(0, byte(n))); ok != want {
			t.Errorf("item %d kept: %v", n, ok)
		}
	}
}

func TestViewOfACacheAddsOnlySmallBodies(t *testing.T) {
	cache := NewCache(1 << 20)
	view := cache.UpTo(1000)
	view.Put(hashtest.ID(0), make([]byte, 100))
	view.Put(hashtest.ID(1), make([]byte, 2000))
	cache.Put(hashtest.ID(2), make([]byte, 2000))
	for n, want := range []bool{true, false, true} {
		_, inCache := cache.get(hashtest.ID(byte(n)))
		if _, inView := view.get(hashtest.ID(byte(n))); inCache != want || inView != want {
			t.Errorf("item %d is in the cache: %v, and in the view: %v; want %v", n, inCache, inView, want)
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
			slices.Reverse(id.Head()[:])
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

// A replica lists a pack for each push while folds fail, so a group's keys may not be able to number them all.
func TestSetFindsObjectsAmongOverAMillionPacks(t *testing.T) {
	const blobs = 3
	fillers := slices.Repeat([]*File{store(t)}, 1<<20)
	first, second, third := store(t, form{0, blobs, 0}), store(t, form{1, blobs, 0}), store(t, form{2, blobs, 0})
	all := slices.Concat([]*File{first}, fillers, []*File{second, third})
	half := len(all) / 2
	for name, s := range map[string]*Set{
		"at once":   NewSet(nil, all...),
		"in halves": NewSet(nil, all[:half]...).With(all[half:]...),
	} {
		for n, want := range []*File{first, second, third} {
			if o, err := s.Oldest(blobID(n)); err != nil || o.File != want {
				t.Errorf("%s: blob %d is not found in its pack: %v", name, n, err)
			}
		}
	}
}
