package pack

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/git"
)

// A finder looks ids up in one list of packs. It knows nothing of bodies, or of the packs that have replaced those.
type finder struct {
	count int // of files
	// Each file is either in one of the groups or on the shelf.
	groups []*group
	shelf  *shelf
	// groupedForms counts the forms in groups.
	groupedForms int
	// groupsUnopened says that some file has joined a group by its prefixes alone.
	groupsUnopened bool
	// preferred is that of [Set.Preferring].
	preferred []*group
	// trunk is that of [Set.PreferringFiles].
	trunk []*File
	// anyFirst is that of [Set.Loosely].
	anyFirst bool
}

// A member is a file and its place in the Set's list.
type member struct {
	*File
	place int
}

// A criterion chooses among the forms of an object. Nil passes them all.
type criterion func(Object) bool

func (c criterion) passes(o *Object) bool { return c == nil || c(*o) }

// add changes nothing that the finder shares with its copies.
func (x *finder) add(files []*File) {
	var large []member
	small := newGrouper(x.groups, len(files))
	for i, f := range files {
		grouped := false
		if f.keys.Load() != nil || (f.hasIndexInTail() && f.count <= maxGroupedRows) {
			grouped = small.add(member{f, x.count + i}, false)
		}
		if grouped {
			x.groupsUnopened = x.groupsUnopened || !f.IsOpen()
		} else { // If f is damaged, lookups will report it.
			large = append(large, member{f, x.count + i})
		}
	}
	if len(large) > 0 {
		x.shelf = &shelf{members: slices.Concat(x.shelf.members, large)}
	}
	x.groups = small.flush()
	x.groupedForms += small.forms
	x.count += len(files)
}

func (x *finder) oldest(ctx context.Context, id *git.ID) (o Object, ok bool, err error) {
	if x.findPreferred(id, nil, &o) {
		return o, true, nil
	}
	if x.anyFirst {
		ok, err = x.find(ctx, id, nil, &o)
		return o, ok, err
	}
	return x.oldestBefore(ctx, id, x.count)
}

// oldestBefore looks only in the first so many packs.
func (x *finder) oldestBefore(ctx context.Context, id *git.ID, place int) (o Object, ok bool, err error) {
	filters, opened := x.shelf.filters()
	if place < x.count {
		filters = filters[:sort.Search(len(filters), func(i int) bool { return x.shelf.members[i].place >= place })]
	}
	x.shelf.each(filters, id, func(m member) bool {
		if !opened && !m.IsOpen() {
			opened = true
			_ = openAll(ctx, x.shelf.members) // Whoever needs a pack will meet its error.
		}
		if ok, err = m.find(ctx, id, &o); ok || err != nil {
			place = m.place
		}
		return !ok && err == nil
	})
	for _, g := range x.groups {
		if err != nil || g.files[0].place > place {
			break
		}
		var form Object
		var first member
		if first, err = g.oldest(ctx, id, &form); first.File != nil && first.place < place {
			return form, true, nil
		}
	}
	return o, ok && err == nil, err
}

// find tries the groups first, which hold what was just pushed. It opens no pack if an open one will do.
func (x *finder) find(ctx context.Context, id *git.ID, suits criterion, o *Object) (found bool, _ error) {
	for _, g := range x.groups {
		if ok, err := g.find(ctx, id, suits, o); ok || err != nil {
			return ok, err
		}
	}
	if x.findPreferred(id, suits, o) || x.findInTrunk(ctx, id, suits, o) {
		return true, nil
	}
	// A pack that cannot be read keeps only its own objects from being found.
	var failure error
	unopened := x.shelf.members
	for young := true; ; young = false {
		filters, allOpen := x.shelf.filters()
		x.shelf.each(filters, id, func(m member) bool {
			if m.IsOpen() {
				ok, err := m.find(ctx, id, o)
				found = ok && suits.passes(o)
				failure = cmp.Or(failure, err)
			}
			return !found
		})
		if found {
			return true, nil
		}
		if allOpen || len(unopened) == 0 {
			return false, failure
		}
		first := 0
		if young {
			first = x.shelf.young()
		}
		failure = cmp.Or(failure, openAll(ctx, unopened[first:]))
		unopened = unopened[:first]
	}
}

func (x *finder) findPreferred(id *git.ID, suits criterion, o *Object) bool {
	for _, g := range x.preferred {
		if ok, _ := g.find(context.Background(), id, suits, o); ok { // After an error, the Set's own packs have the object.
			return true
		}
	}
	return false
}

func (x *finder) findInTrunk(ctx context.Context, id *git.ID, suits criterion, o *Object) bool {
	for _, f := range x.trunk {
		if ok, _ := f.find(ctx, id, o); ok && suits.passes(o) { // After an error, the Set's own packs have the object.
			return true
		}
	}
	return false
}
