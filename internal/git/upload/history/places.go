package history

import (
	"errors"
	"fmt"
	"math"
	"sort"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Place numbers an object: it is its row in the oldest pack that holds it, after the rows of
// all older packs. So no place depends on a younger pack, and places are in the order of storage.
type Place uint32

// Nowhere is the place of no object.
const Nowhere Place = math.MaxUint32

// Places gives each object of some packs its [Place].
type Places struct {
	objects *pack.Set
	files   []*pack.File
	// starts has the first place of each file, and then the number of places.
	starts  []Place
	startOf map[*pack.File]Place
	// found is empty, or a table of the latest results of Find.
	found []placed
}

type placed struct {
	id git.ID
	at Place
}

func newPlaces(objects *pack.Set) (*Places, error) {
	if objects.Len() >= math.MaxInt32 {
		return nil, errors.New("the repository has too many objects")
	}
	p := &Places{objects: objects, files: objects.Files(), starts: []Place{0}}
	p.startOf = make(map[*pack.File]Place, len(p.files))
	for i, file := range p.files {
		p.startOf[file] = p.starts[i]
		p.starts = append(p.starts, p.starts[i]+Place(file.Len()))
	}
	return p, nil
}

// Start returns the first place of the n'th pack, or for the number of packs, that of places.
func (p *Places) Start(n int) Place { return p.starts[n] }

// Len returns the number of places.
func (p *Places) Len() int { return p.objects.Len() }

// Remember has Find keep its latest results. A lookup must rule out each older pack, and work on many commits repeats most.
func (p *Places) Remember() { p.found = make([]placed, min(p.Len()+1, 1<<17)) }

// Find returns the place of an object.
func (p *Places) Find(id git.ID) (Place, error) {
	var slot *placed
	if len(p.found) > 0 && !id.IsZero() {
		slot = &p.found[int(le.Uint32(id[:]))%len(p.found)]
		if slot.id == id {
			return slot.at, nil
		}
	}
	_, at, err := p.find(id)
	if err == nil && slot != nil {
		*slot = placed{id, at}
	}
	return at, err
}

func (p *Places) find(id git.ID) (pack.Object, Place, error) {
	object, err := p.objects.Oldest(id)
	start, ok := p.startOf[object.File]
	if err == nil && !ok {
		err = fmt.Errorf("object %s is outside the snapshot's packs: %w", id, pack.ErrGone)
	}
	return object, start + Place(object.Row), err
}

// Of returns the number of a form, which must be in one of the packs.
func (p *Places) Of(o pack.Object) Place { return p.startOf[o.File] + Place(o.Row) }

// At returns the stored form that has a number. It is the object's place only if it is its first form.
func (p *Places) At(at Place) (pack.Object, error) {
	i := sort.Search(len(p.files)-1, func(i int) bool { return p.starts[i+1] > at })
	return p.files[i].At(int(at - p.starts[i]))
}
