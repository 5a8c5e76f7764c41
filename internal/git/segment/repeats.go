package segment

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// Blobs are compared by their first headBytes, which is a block or two to read.
	headBytes = 16 << 10
	// A blob counts if its entry has minRepeatBytes, and a part in maxRepeats of all the packs. That bounds the memory.
	minRepeatBytes = 2 << 10
	maxRepeats     = 1 << 18
	// So many are sampled, each with its next in size. All are read if a part in repeatedShare of the packs then seems to repeat.
	samples       = 32
	repeatedShare = 6
)

// A Repeat is a whole blob that begins like an earlier one, and so could most likely be a short delta on it.
type Repeat struct {
	pack.Object
	Of git.ID
}

// A sketch has two keys. Blobs that share most of their heads are likely to share one of those.
type sketch [2]uint64

// sketchOf makes each key of the least values that two hashes give for any 16 bytes.
func sketchOf(head []byte) sketch {
	least := [4]uint64{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	for ; len(head) >= 16; head = head[1:] {
		h := binary.LittleEndian.Uint64(head)*0x9e3779b97f4a7c15 ^ binary.LittleEndian.Uint64(head[8:])
		for i := range least {
			h = (h ^ h>>29 + 1) * 0xff51afd7ed558ccd
			least[i] = min(least[i], h)
		}
	}
	return sketch{least[0] + 3*least[1], least[2] + 3*least[3]}
}

// A repeatFinder has the whole blobs of some packs, in the order of the list.
type repeatFinder struct {
	objects *pack.Set
	mayRest func(o, on pack.Object) bool
	whole   []pack.Object
}

// FindRepeats returns the repeats in a list of packs, or none unless a sample shows that they are many. The same packs always give the same answer.
// MayRest says whether a blob is allowed to rest on an earlier one.
func FindRepeats(ctx context.Context, objects *pack.Set, mayRest func(o, on pack.Object) bool) (repeats []Repeat, _ error) {
	f, files := repeatFinder{objects: objects, mayRest: mayRest}, objects.Files()
	var packBytes int64
	for _, file := range files {
		packBytes += file.Size()
	}
	for _, file := range files {
		for o, err := range cost.Each(ctx, file.Rows(ctx, 0, file.Len())) {
			if err != nil {
				return nil, err
			}
			if o.Type == git.TypeBlob && o.Depth == 0 && o.Length >= max(minRepeatBytes, packBytes/maxRepeats) && o.Size <= pack.MaxDeltaBytes {
				f.whole = append(f.whole, o)
			}
		}
	}
	if seeming, err := f.sample(); err != nil || seeming*repeatedShare < packBytes {
		return nil, err
	}
	earlier := map[uint64]pack.Object{}
	for _, o := range f.whole {
		keys, err := f.sketch(o)
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return nil, err
		}
		found := false
		for _, key := range keys {
			if on, ok := earlier[key]; !ok || !f.suits(o, on) {
				earlier[key] = o
			} else if !found {
				repeats, found = append(repeats, Repeat{o, on.ID}), true
			}
		}
	}
	return repeats, nil
}

func (f *repeatFinder) sketch(o pack.Object) (sketch, error) {
	head, err := f.objects.Head(o, headBytes)
	return sketchOf(head), err
}

func (f *repeatFinder) suits(o, on pack.Object) bool {
	return o.ID != on.ID && o.Size/2 <= on.Size && on.Size/4 <= o.Size && f.mayRest(o, on)
}

// sample chooses blobs evenly by their bytes. It estimates those of all that have a repeat or are one.
func (f *repeatFinder) sample() (bytes int64, err error) {
	var total, passed int64
	bySize := make([]int, len(f.whole))
	for i, o := range f.whole {
		bySize[i], total = i, total+o.Length
	}
	slices.SortStableFunc(bySize, func(a, b int) int { return cmp.Compare(f.whole[a].Size, f.whole[b].Size) })
	var chosen []int
	sketches := map[int]sketch{}
	for n, i := range bySize {
		for passed += f.whole[i].Length; passed*2*samples > total*int64(2*len(chosen)+1); {
			chosen = append(chosen, i)
			sketches[i], sketches[bySize[min(n+1, len(bySize)-1)]] = sketch{}, sketch{}
		}
	}
	for i, o := range f.whole {
		if _, wanted := sketches[i]; wanted {
			if sketches[i], err = f.sketch(o); err != nil {
				return 0, err
			}
		}
	}
	for _, i := range chosen {
		for k, other := range sketches {
			if (other[0] == sketches[i][0] || other[1] == sketches[i][1]) && f.suits(f.whole[max(i, k)], f.whole[min(i, k)]) {
				bytes += total / samples
				break
			}
		}
	}
	return bytes, nil
}
