package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
)

// A Place numbers an object: it is its row in the oldest pack that holds it, after the rows of
// all older packs. So no place depends on a younger pack, and places are in the order of storage.
type Place uint32

// Nowhere is the place of no object.
const Nowhere Place = math.MaxUint32

// Places gives each object of some packs its [Place].
type Places struct {
	*indexes
	// starts has the first place of each file, and then the number of places.
	starts []Place
	// distinct is how many of the first packs are known to have no object twice.
	distinct int
}

func newPlaces(objects *pack.Set) (*Places, error) {
	if objects.Len() >= math.MaxInt32 {
		return nil, errors.New("the repository has too many objects")
	}
	p := &Places{indexes: newIndexes(objects), starts: []Place{0}, distinct: 1}
	for i, file := range p.files {
		p.starts = append(p.starts, p.starts[i]+Place(file.Len()))
	}
	return p, nil
}

// NoteDistinct spares lookups, if the list begins with some packs that have no object twice.
func (p *Places) NoteDistinct(files []*pack.File) {
	if len(files) <= len(p.files) && slices.Equal(files, p.files[:len(files)]) {
		p.distinct = max(p.distinct, len(files))
	}
}

// Len returns the number of places.
func (p *Places) Len() int { return p.objects.Len() }

// Find returns the place of an object.
func (p *Places) Find(id git.ID) (Place, error) {
	object, err := p.objects.Oldest(id)
	if err != nil {
		return 0, err
	}
	n, ok := p.numbers[object.File]
	if !ok {
		return 0, fmt.Errorf("object %s is outside the snapshot's packs: %w", id, pack.ErrGone)
	}
	return p.starts[n] + Place(object.Row), p.load(n)
}

// of returns the place of what a graph names. Even a row of its own pack is looked up, since an earlier pack may have the object too.
func (p *Places) of(from *packGraph, ref graph.Ref) (Place, error) {
	row, own := from.Row(ref)
	own = own && from.number >= 0
	if own && from.number < p.distinct {
		return p.starts[from.number] + Place(row), nil
	}
	id, err := from.ID(ref)
	if err != nil {
		return 0, err
	}
	if own {
		if _, isRepeat, err := p.objects.FirstAmong(from.number, id); !isRepeat && err == nil {
			return p.starts[from.number] + Place(row), nil
		}
	}
	return p.Find(id)
}

// LoadIndexes is [pack.Set.LoadIndexes] for the packs that have any of some places.
func (p *Places) LoadIndexes(hasAny func(start, end Place) bool) error {
	var files []*pack.File
	for n, f := range p.files {
		if hasAny(p.starts[n], p.starts[n+1]) {
			files = append(files, f)
		}
	}
	return p.objects.LoadIndexes(files)
}

// Of returns the number of a form, which must be in one of the packs.
func (p *Places) Of(o pack.Object) Place { return p.starts[p.numbers[o.File]] + Place(o.Row) }

// At returns the stored form that has a number. It is the object's place only if it is its first form.
func (p *Places) At(at Place) (pack.Object, error) {
	i := sort.Search(len(p.files)-1, func(i int) bool { return p.starts[i+1] > at })
	if err := p.load(i); err != nil {
		return pack.Object{}, err
	}
	return p.objects.At(p.files[i], int(at-p.starts[i]))
}
