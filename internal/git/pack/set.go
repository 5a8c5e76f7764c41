package pack

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
)

// A Set is an immutable list of packs that is searched as one. It is safe for
// concurrent use. A nil Set is empty, for lookups.
type Set struct {
	finder finder
	last   *fileList
	cache  *Cache

	// ctx and present are those of [Set.For], or nil.
	ctx      context.Context
	present  func() (*Set, error)
	fallback *Set
	meter    cost.Meter // may be nil
	counted  *int64     // may be nil
	shortcut *shortcut  // may be nil
	noted    *Loan      // may be nil
}

// A fileList runs backwards, so that Sets share what they have in common.
type fileList struct {
	files []*File
	prev  *fileList
}

// NewSet returns a Set of files, oldest first. cache may be nil.
func NewSet(cache *Cache, files ...*File) *Set {
	return (&Set{cache: cache, finder: finder{shelf: new(shelf)}}).With(files...)
}

// With returns a Set that also has files, in time proportional to the number of
// objects in the small ones among them.
func (s *Set) With(files ...*File) *Set {
	next := *s
	next.last = &fileList{files: slices.Clone(files), prev: s.last}
	next.finder.add(files)
	next.shortcut = nil // The new files may lack their bases, which it would hide.
	next.ctx = withoutBorrower(s.ctx)
	return &next
}

// Files returns the packs given to NewSet and With, in that order.
func (s *Set) Files() []*File {
	files := slices.AppendSeq(make([]*File, 0, s.finder.count), s.Backward)
	slices.Reverse(files)
	return files
}

// Backward yields Files from the last to the first.
func (s *Set) Backward(yield func(*File) bool) {
	for l := s.last; l != nil; l = l.prev {
		for _, f := range slices.Backward(l.files) {
			if !yield(f) {
				return
			}
		}
	}
}

// PlaceOf returns where Files has an object's pack. Its time does not grow with the number of small packs.
func (s *Set) PlaceOf(o Object) (place int, ok bool) {
	for _, g := range s.finder.groups {
		if place, ok := g.placeOf(&o); ok {
			return place, true
		}
	}
	members := s.finder.shelf.members
	if i := slices.IndexFunc(members, func(m member) bool { return m.File == o.File }); i >= 0 {
		return members[i].place, true
	}
	return 0, false
}

// Len returns the number of stored forms in those of Files that are open, or have prefixes.
func (s *Set) Len() int {
	forms := s.finder.groupedForms
	for _, m := range s.finder.shelf.members {
		forms += m.Len()
	}
	return forms
}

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
	if other.present == nil && s.present == nil {
		return &next
	}
	next.ctx = cmp.Or(s.ctx, other.ctx)
	next.present = func() (*Set, error) {
		first, errFirst := laterIfAny(s)
		second, errSecond := laterIfAny(other)
		if err := cmp.Or(errFirst, errSecond); err != nil {
			return nil, err
		}
		return first.Or(second), nil
	}
	return &next
}

// Through returns a Set that reads through another Cache, so that a scan does not flush the server's.
func (s *Set) Through(cache *Cache) *Set {
	next := *s
	next.cache = cache
	return &next
}

// Metered returns a Set for one request, which reports each body that it has to make.
func (s *Set) Metered(m cost.Meter) *Set {
	next := *s
	next.meter = m
	return &next
}

// Counting returns a Set for one goroutine, which adds to total the length of each body that
// it makes, bases included, or finds in its cache.
func (s *Set) Counting(total *int64) *Set {
	next := *s
	next.counted = total
	return &next
}

// tally returns body.
func (s *Set) tally(body []byte) []byte {
	if s.counted != nil {
		*s.counted += int64(len(body))
	}
	return body
}

// For returns a Set for one request, which waits for blocks only as long as ctx lasts.
//
// A Set does not keep its packs in the bucket. If one turns out to have been replaced and swept, its objects
// are looked up again in the Set that present returns. Without present, the read fails with [ErrGone].
func (s *Set) For(ctx context.Context, present func() (*Set, error)) *Set {
	next := *s
	next.ctx = ctx
	next.present = present
	next.meter = cost.Of(ctx)
	return &next
}

func (s *Set) context() context.Context {
	if s == nil || s.ctx == nil {
		return context.Background()
	}
	return s.ctx
}

// Later returns the present Set, to be read as s is. It fails with [ErrGone] unless s has lost a pack.
func (s *Set) Later() (*Set, error) {
	if s == nil || s.present == nil {
		return nil, ErrGone
	}
	present, err := s.present()
	if err != nil {
		return nil, err
	}
	next := *present
	next.cache = s.cache
	next.meter = s.meter
	next.counted = s.counted
	next.shortcut = s.shortcut
	return &next, nil
}

// laterIfAny is Later, or s itself if that is not a repository's.
func laterIfAny(s *Set) (*Set, error) {
	if s.present == nil {
		return s, nil
	}
	return s.Later()
}

// movesOn reports whether a read that failed with err should be made in the present Set.
func (s *Set) movesOn(err error) bool {
	return err != nil && s.present != nil && errors.Is(err, ErrGone)
}

// MaxIndexLoads bounds the indexes that are read at once.
const MaxIndexLoads = 8

// Opened returns a Set whose packs are open, and which prefers no other forms to their own. That is s, or the present
// Set if one of s's packs is gone.
func (s *Set) Opened() (*Set, error) {
	err := openAll(s.context(), s.finder.shelf.members)
	if err == nil && s.finder.groupsUnopened {
		err = OpenAll(s.context(), s.Files())
	}
	if !s.movesOn(err) {
		return s.Preferring(Tails{}).PreferringFiles(nil), err
	}
	later, err := s.Later()
	if err != nil {
		return nil, err
	}
	return later.Opened()
}

// Complete is Opened and then LoadIndexes of all its packs, so that every lookup is answered from its own Files.
func (s *Set) Complete() (*Set, error) {
	opened, err := s.Opened()
	if err != nil {
		return nil, err
	}
	if err := opened.LoadIndexes(opened.Files()); !opened.movesOn(err) {
		return opened, err
	}
	later, err := opened.Later()
	if err != nil {
		return nil, err
	}
	return later.Complete()
}

// LoadIndexes brings the indexes of some of its packs here to stay, as far as there is room.
func (s *Set) LoadIndexes(files []*File) error {
	group, ctx := errgroup.WithContext(s.context())
	group.SetLimit(MaxIndexLoads)
	for _, f := range files {
		if !f.hasIndex.Load() {
			group.Go(guard.Func(func() error { return f.loadIndex(ctx) }))
		}
	}
	return group.Wait()
}

// At is [File.At], for a pack of s.
func (s *Set) At(f *File, n int) (o Object, err error) {
	err = f.load(s.context(), n, &o)
	return o, err
}

// Find returns some form of id.
func (s *Set) Find(id git.ID) (Object, bool, error) { return s.FindIf(id, nil) }

// FindIf returns a form of id that suits.
func (s *Set) FindIf(id git.ID, suits func(Object) bool) (o Object, ok bool, err error) {
	if ok, err = s.find(&id, suits, &o); !ok {
		return Object{}, false, err
	}
	s.note(id, PartRow, 0)
	return o, true, err
}

// Loosely returns a Set that takes any form for the first, and so opens no older pack than it must.
// Its chains of deltas may be longer than their depths say.
func (s *Set) Loosely() *Set {
	next := *s
	next.finder.anyFirst = true
	return &next
}

// First is Find for the form in the first pack that holds id.
func (s *Set) First(id git.ID) (o Object, ok bool, err error) {
	for part := s; part != nil && !ok && err == nil; part = part.fallback {
		if o, ok, err = part.finder.oldest(part.context(), &id); part.movesOn(err) {
			var later *Set
			if later, err = part.Later(); err == nil {
				o, ok, err = later.First(id)
			}
		}
	}
	if !ok {
		o = Object{}
	}
	return o, ok, err
}

// FirstAmong is First in so many of the first Files. It fails with [ErrGone] if one of those is.
func (s *Set) FirstAmong(files int, id git.ID) (Object, bool, error) {
	return s.finder.oldestBefore(s.context(), &id, files)
}

// Get returns some form of id, or ErrMissing.
func (s *Set) Get(id git.ID) (Object, error) { return require(s, id, (*Set).Find) }

// Oldest is Get for the form in the first pack that holds id.
func (s *Set) Oldest(id git.ID) (Object, error) { return require(s, id, (*Set).First) }

func require(s *Set, id git.ID, find func(*Set, git.ID) (Object, bool, error)) (Object, error) {
	o, ok, err := find(s, id)
	if !ok && err == nil {
		err = missing(id)
	}
	return o, err
}

// find goes on in the present Set, and in the fallback.
func (s *Set) find(id *git.ID, suits criterion, o *Object) (bool, error) {
	if s == nil {
		return false, nil
	}
	ok, err := s.finder.find(s.context(), id, suits, o)
	if s.movesOn(err) {
		var later *Set
		if later, err = s.Later(); err == nil {
			return later.find(id, suits, o)
		}
	}
	if ok || err != nil {
		return ok, err
	}
	return s.fallback.find(id, suits, o)
}
