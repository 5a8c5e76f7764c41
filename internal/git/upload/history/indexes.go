package history

import "kedge.dev/kedge/internal/git/pack"

// indexes loads those of the packs in which a long read finds objects. Most of a monorepo's packs are of old refs, in which it finds none.
type indexes struct {
	objects *pack.Set
	files   []*pack.File
	numbers map[*pack.File]int
	// loaded says which have been asked for, and ahead how many earlier ones come with the next.
	loaded []bool
	ahead  int
}

func newIndexes(objects *pack.Set) *indexes {
	x := &indexes{objects: objects, files: objects.Files()}
	x.numbers = make(map[*pack.File]int, len(x.files))
	x.loaded = make([]bool, len(x.files))
	for i, file := range x.files {
		x.numbers[file] = i
	}
	return x
}

// use loads the index of a pack, if it is one of the list.
func (x *indexes) use(f *pack.File) error {
	if n, listed := x.numbers[f]; listed {
		return x.load(n)
	}
	return nil
}

// load loads the n'th. History leads to earlier packs, so more and more of those are loaded beside it.
func (x *indexes) load(n int) error {
	if x.loaded[n] {
		return nil
	}
	first := max(0, n-x.ahead)
	x.ahead = min(2*x.ahead+1, pack.MaxIndexLoads-1)
	for i := first; i <= n; i++ {
		x.loaded[i] = true
	}
	return x.objects.LoadIndexes(x.files[first : n+1])
}
