package pack

import (
	"context"
	"math/rand/v2"
	"slices"

	"kedge.dev/kedge/internal/git"
)

const (
	// maxGroupedRows is the size of the largest pack that joins a group.
	maxGroupedRows = 1<<keyRowBits - 1
	keyRowBits     = 12
	// maxGroupedFiles is how many files the rest of a key's lower half can number.
	maxGroupedFiles = 1 << (32 - keyRowBits)
	// A small push has about usualRows objects.
	usualRows = 8
	// groupRatio is the least factor between the sizes of a Set's groups.
	groupRatio = 4
)

// A group is one immutable index, on the heap, over many small packs. A Set
// merges its groups geometrically, so adding a pack takes constant amortized
// time and a lookup visits a handful of groups.
type group struct {
	files []member
	// slots is an open-addressed table of keys, half of them zero for empty.
	slots []groupKey
}

// A groupKey is a 32-bit hash of an id, an index in group.files, and a row
// number plus one.
type groupKey uint64

// groupSalt keeps a client from choosing ids that share a slot.
var groupSalt = rand.Uint64() | 1

func groupHash(id *git.ID) uint32 { return prefixHash(id.Head()[:PrefixBytes]) }

func prefixHash(prefix []byte) uint32 {
	return uint32((uint64(le.Uint32(prefix)) | uint64(le.Uint16(prefix[4:]))<<32) * groupSalt >> 32)
}

// appendKeys appends the keys of the objects of f, or with onlyTail of those that need no block. It is to be the file numbered n.
// That fails for a damaged file. It must have its keys, or its index in its tail, so that this does not wait.
func appendKeys(keys []groupKey, f *File, n int, onlyTail bool) ([]groupKey, bool) {
	had := len(keys)
	if known := f.keys.Load(); known != nil {
		keys = append(keys, *known...)
	} else {
		var o Object
		for row := range f.count {
			if f.loadOnce(context.Background(), row, &o) != nil {
				return keys[:had], false
			}
			if !onlyTail || needsOnlyTail(&o) {
				keys = append(keys, groupKey(groupHash(&o.ID))<<32|groupKey(row+1))
			}
		}
		if f.source == nil && f.tailStart() == 0 {
			f.keys.Store(new(slices.Clone(keys[had:])))
		}
	}
	for i := had; i < len(keys); i++ {
		keys[i] += groupKey(n << keyRowBits)
	}
	return keys, true
}

// A grouper adds files to some groups, and changes none of those.
type grouper struct {
	groups []*group
	// forms counts the keys that it has added.
	forms int
	files []member
	keys  []groupKey
}

func newGrouper(groups []*group, files int) *grouper {
	files = min(files, maxGroupedFiles)
	return &grouper{groups: groups, files: make([]member, 0, files), keys: make([]groupKey, 0, usualRows*files)}
}

// add fails as [appendKeys] does.
func (b *grouper) add(m member, onlyTail bool) (ok bool) {
	if len(b.files) == maxGroupedFiles {
		b.flush()
	}
	if b.keys, ok = appendKeys(b.keys, m.File, len(b.files), onlyTail); ok {
		b.files = append(b.files, m)
	}
	return ok
}

// flush returns the groups, with all that has been added.
func (b *grouper) flush() []*group {
	if len(b.keys) > 0 {
		b.groups = addGroup(b.groups, b.files, b.keys)
		b.forms += len(b.keys)
	}
	b.files, b.keys = b.files[:0], b.keys[:0]
	return b.groups
}

// addGroup returns groups, oldest first, with up to maxGroupedFiles added. It changes none of
// its arguments, and reads no File.
func addGroup(groups []*group, files []member, keys []groupKey) []*group {
	keep, slots, count := len(groups), 2*len(keys), len(files)
	for keep > 0 && len(groups[keep-1].slots) < groupRatio*slots && count+len(groups[keep-1].files) <= maxGroupedFiles {
		keep--
		slots += len(groups[keep].slots)
		count += len(groups[keep].files)
	}
	g := &group{slots: make([]groupKey, slots)}
	for _, old := range groups[keep:] {
		g.add(old.files, old.slots)
	}
	g.add(files, keys)
	return append(slices.Clip(groups[:keep]), g)
}

func (g *group) add(files []member, keys []groupKey) {
	shift := groupKey(len(g.files)) << keyRowBits
	g.files = append(g.files, files...)
	for _, key := range keys {
		if key == 0 {
			continue
		}
		i := g.home(uint32(key >> 32))
		for g.slots[i] != 0 {
			i = g.after(i)
		}
		g.slots[i] = key + shift
	}
}

func (g *group) home(hash uint32) int { return int(uint64(hash) * uint64(len(g.slots)) >> 32) }

func (g *group) after(i int) int {
	if i+1 == len(g.slots) {
		return 0
	}
	return i + 1
}

// loadKey returns the object in a key's row.
func (f *File) loadKey(ctx context.Context, key groupKey, o *Object) error {
	if err := f.Open(ctx); err != nil {
		return err
	}
	return f.load(ctx, int(key&maxGroupedRows)-1, o)
}

// find looks for a form of id that suits.
func (g *group) find(ctx context.Context, id *git.ID, suits criterion, o *Object) (bool, error) {
	hash := groupHash(id)
	for i := g.home(hash); g.slots[i] != 0; i = g.after(i) {
		key := g.slots[i]
		if uint32(key>>32) != hash {
			continue
		}
		err := g.files[uint32(key)>>keyRowBits].loadKey(ctx, key, o)
		if err != nil || (o.ID == *id && suits.passes(o)) {
			return err == nil, err
		}
	}
	return false, nil
}

func (g *group) placeOf(o *Object) (place int, ok bool) {
	for i := g.home(groupHash(&o.ID)); g.slots[i] != 0; i = g.after(i) {
		if m := g.files[uint32(g.slots[i])>>keyRowBits]; m.File == o.File {
			return m.place, true
		}
	}
	return 0, false
}

// oldest returns the first file that holds id, and its form there.
func (g *group) oldest(ctx context.Context, id *git.ID, o *Object) (first member, err error) {
	var form Object
	hash := groupHash(id)
	for i := g.home(hash); g.slots[i] != 0; i = g.after(i) {
		key := g.slots[i]
		if uint32(key>>32) != hash {
			continue
		}
		m := g.files[uint32(key)>>keyRowBits]
		if err := m.loadKey(ctx, key, &form); err != nil {
			return member{}, err
		}
		if form.ID == *id && (first.File == nil || m.place < first.place) {
			first, *o = m, form
		}
	}
	return first, nil
}
