package pack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/git"
)

func TestShelfFindsTheFirstFormAmongManyPacks(t *testing.T) {
	const packs, each = sieveWidth + 6, 40
	var files []*File
	for n := range packs {
		whole := store(t, wholes(n*each, (n+1)*each+1)...) // The last is also the next pack's first.
		f, _ := onDemand(whole, whole.Size()-whole.filterStart)
		files = append(files, f)
	}
	for _, lookup := range []func(*Set, git.ID) (Object, bool, error){(*Set).First, (*Set).Find} {
		s := NewSet(nil, files...)
		for n := range packs*each + 100 {
			o, found, err := lookup(s, blobID(n))
			if want := n <= packs*each; err != nil || found != want || (found && o.File != files[max(n-1, 0)/each]) {
				t.Fatalf("object %d: found is %v, or it is in the wrong pack: %v", n, found, err)
			}
		}
	}
}

// An unreadable is a pack whose tail cannot be had.
type unreadable struct {
	Source
	tries atomic.Int64
}

var errUnreadable = errors.New("unreadable")

func (u *unreadable) Tail(context.Context) ([]byte, error) {
	u.tries.Add(1)
	return nil, errUnreadable
}

func TestOldPacksAreOpenedOnlyForWhatYoungOnesLack(t *testing.T) {
	old, large := new(unreadable), new(unreadable)
	young, _ := onDemand(store(t, wholes(0, 10)...), 0)
	s := NewSet(nil, OnDemand(100, nil, old), OnDemand(YoungBytes, nil, large), young)
	if _, found, err := s.Find(blobID(1)); !found || old.tries.Load() > 0 {
		t.Errorf("found is %v, and the old pack was tried %d times: %v", found, old.tries.Load(), err)
	}
	if _, found, err := s.Loosely().First(blobID(1)); !found || old.tries.Load() > 0 {
		t.Errorf("loosely, found is %v, and the old pack was tried %d times: %v", found, old.tries.Load(), err)
	}
	for _, lookup := range []func(git.ID) (Object, bool, error){s.Find, s.First} {
		if _, _, err := lookup(blobID(10)); !errors.Is(err, errUnreadable) {
			t.Errorf("an object that an unreadable pack may have gave %v", err)
		}
	}
}

// Each pack has the filter of 4 million objects, as one of a day's full packs does.
func BenchmarkMissAmongLargePacks(b *testing.B) {
	const objects = 4 << 20
	random := rand.NewChaCha8([32]byte{})
	newID := func() (id git.ID) {
		_, _ = random.Read(id.Head()[:])
		return id
	}
	t := table{buckets: 1, filter: filter{make([]byte, objects/rowsPerFilterBlock*bucketBytes), random.Uint64() | 1}}
	for range objects {
		t.filter.insert(newID())
	}
	empty := make([]byte, bucketBytes)
	t.seal(empty)
	var files []*File
	for _, count := range []int{1, 4, 16, 64} {
		for len(files) < count {
			f := OnDemand(1<<30, nil, &memorySource{data: empty})
			f.table, f.rowsStart, f.count = t, 1, objects
			f.table.filter = filter{bytes.Clone(t.filter.blocks), random.Uint64() | 1}
			f.opened.Store(true)
			files = append(files, f)
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			s := NewSet(nil, files...)
			for b.Loop() {
				if _, found, err := s.Find(newID()); found || err != nil {
					b.Fatal(found, err)
				}
			}
		})
	}
}
