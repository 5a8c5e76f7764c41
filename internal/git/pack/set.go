package pack

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cost"
)

// anyDepth is a bound that every form's depth is below.
const anyDepth = math.MaxInt

// A Set is an immutable list of packs that is searched as one. It is safe for
// concurrent use. A nil Set is empty, for lookups.
type Set struct {
	cache *Cache
	last  *fileList
	count int // of files
	forms int // in all files
	// Each file is either in one of the groups or searched by itself.
	groups []*group
	single []member

	pending  *pending
	fallback *Set
	meter    cost.Meter // may be nil
}

// A member is a file and its place in the Set's list.
type member struct {
	*File
	place int
}

// A fileList runs backwards, so that Sets share what they have in common.
type fileList struct {
	files []*File
	prev  *fileList
}

// NewSet returns a Set of files, oldest first. cache may be nil.
func NewSet(cache *Cache, files ...*File) *Set { return (&Set{cache: cache}).With(files...) }

// With returns a Set that also has files, in time proportional to the number of
// objects in the small ones among them.
func (s *Set) With(files ...*File) *Set {
	next := *s
	next.last = &fileList{files: slices.Clone(files), prev: s.last}
	next.single = slices.Clip(s.single)
	next.count += len(files)
	var small []member
	keys := make([]groupKey, 0, 64)
	for i, f := range files {
		next.forms += f.count
		grouped := false
		if f.count <= maxGroupedRows {
			keys, grouped = appendKeys(keys, f, len(small))
		}
		if grouped {
			small = append(small, member{f, s.count + i})
		} else { // If f is damaged, lookups will report it.
			next.single = append(next.single, member{f, s.count + i})
		}
	}
	if len(keys) > 0 {
		next.groups = addGroup(s.groups, small, keys)
	}
	return &next
}

// Files returns the packs given to NewSet and With, in that order.
func (s *Set) Files() []*File {
	var files []*File
	for l := s.last; l != nil; l = l.prev {
		for _, f := range slices.Backward(l.files) {
			files = append(files, f)
		}
	}
	slices.Reverse(files)
	return files
}

// Len returns the number of stored forms in Files.
func (s *Set) Len() int { return s.forms }

// Cache returns the Cache that the Set reads through.
func (s *Set) Cache() *Cache { return s.cache }

// Or returns a Set that looks in other, which may be nil, for what s lacks.
func (s *Set) Or(other *Set) *Set {
	if other == nil {
		return s
	}
	next := *s
	next.fallback = other
	if s.fallback != nil {
		next.fallback = s.fallback.Or(other)
	}
	return &next
}

// Metered returns a Set for one request, which reports each body that it has to make.
func (s *Set) Metered(m cost.Meter) *Set {
	next := *s
	next.meter = m
	return &next
}

// Awaiting returns a Set for one request to a replica that is still downloading
// its packs. When an object that must exist is missing, the Set calls more, which
// blocks and returns a fuller Set, or returns nil once nothing is pending.
// Calls to more do not overlap.
func (s *Set) Awaiting(more func() (*Set, error)) *Set {
	next := *s
	next.pending = &pending{more: more}
	return &next
}

// Complete waits until every pack has been downloaded, and returns a Set of them all.
func (s *Set) Complete() (*Set, error) {
	for s.pending != nil {
		seen := s.pending.fuller.Load()
		switch grew, err := s.pending.wait(seen); {
		case err != nil:
			return nil, err
		case !grew && seen == nil:
			return s, nil
		case !grew:
			return seen, nil
		}
	}
	return s, nil
}

type pending struct {
	mu     sync.Mutex // held while more runs
	more   func() (*Set, error)
	fuller atomic.Pointer[Set]
}

// wait blocks until there is a fuller Set than seen, or reports that none will come.
func (p *pending) wait(seen *Set) (bool, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fuller.Load() != seen {
		return true, nil
	}
	fuller, err := p.more()
	if fuller == nil || err != nil {
		return false, err
	}
	p.fuller.Store(fuller)
	return true, nil
}

// Find returns some form of id, and never waits.
func (s *Set) Find(id git.ID) (Object, bool, error) { return s.FindBelow(id, anyDepth) }

// FindBelow returns a form of id whose depth is less than the given one, and
// never waits.
func (s *Set) FindBelow(id git.ID, depth int) (o Object, ok bool, err error) {
	if ok, err = s.find(&id, depth, &o); !ok {
		o = Object{}
	}
	return o, ok, err
}

// Shallowest returns the form of id with the least depth, and never waits.
func (s *Set) Shallowest(id git.ID) (Object, bool, error) {
	best, ok, err := s.Find(id)
	for ok && best.Depth > 0 {
		o, better, err := s.FindBelow(id, best.Depth)
		if !better {
			return best, err == nil, err
		}
		best = o
	}
	return best, ok, err
}

// Oldest is Get for the form in the first pack that holds id.
func (s *Set) Oldest(id git.ID) (Object, error) {
	if s.pending != nil {
		if fuller := s.pending.fuller.Load(); fuller != nil {
			if o, ok, err := fuller.oldest(&id); ok || err != nil {
				return o, err
			}
		}
	}
	if o, ok, err := s.oldest(&id); ok || err != nil {
		return o, err
	}
	return s.Get(id)
}

func (s *Set) oldest(id *git.ID) (o Object, ok bool, err error) {
	place := s.count
	for _, m := range s.single {
		if ok, err = m.find(id, &o); ok || err != nil {
			place = m.place
			break
		}
	}
	for _, g := range s.groups {
		if err != nil || g.files[0].place > place {
			break
		}
		var form Object
		var first member
		if first, err = g.oldest(id, &form); first.File != nil && first.place < place {
			return form, true, nil
		}
	}
	return o, ok && err == nil, err
}

// Get returns some form of id, waiting for packs if need be, or ErrMissing.
func (s *Set) Get(id git.ID) (Object, error) { return s.GetBelow(id, anyDepth) }

// GetBelow is Get for a form whose depth is less than the given one. It is how
// the base of a delta of that depth is found.
func (s *Set) GetBelow(id git.ID, depth int) (Object, error) {
	o, ok, err := s.FindBelow(id, depth)
	for part := s; !ok && err == nil; part = part.fallback {
		if part == nil {
			return Object{}, missing(id)
		}
		if part.pending != nil {
			o, ok, err = s.await(part.pending, id, depth)
		}
	}
	return o, err
}

func (s *Set) await(p *pending, id git.ID, depth int) (Object, bool, error) {
	for {
		seen := p.fuller.Load()
		if o, ok, err := s.FindBelow(id, depth); ok || err != nil {
			return o, ok, err
		}
		if grew, err := p.wait(seen); !grew {
			return Object{}, false, err
		}
	}
}

// find tries the groups first, which hold what was just pushed, and then the
// oldest packs, which hold nearly everything else.
func (s *Set) find(id *git.ID, below int, o *Object) (bool, error) {
	if s == nil {
		return false, nil
	}
	for _, g := range s.groups {
		if ok, err := g.find(id, below, o); ok || err != nil {
			return ok, err
		}
	}
	for _, f := range s.single {
		if ok, err := f.find(id, o); (ok && o.Depth < below) || err != nil {
			return ok, err
		}
	}
	if s.pending != nil {
		if ok, err := s.pending.fuller.Load().find(id, below, o); ok || err != nil {
			return ok, err
		}
	}
	return s.fallback.find(id, below, o)
}
