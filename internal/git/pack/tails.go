package pack

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// Tails is the objects of some packs that lie in their tails, and so in memory. An ordinary push is all tail, and
// a large one is but for its large blobs. Tails is immutable, outlives its packs, and its zero value is empty.
type Tails struct {
	// files is the oldest first. They have no Source.
	files  []*File
	groups []*group
	bytes  int64
}

// Bytes returns the size of the tails.
func (t Tails) Bytes() int64 { return t.bytes }

// With adds the tails of those files that are open, and lets go of the oldest if they take over limitBytes.
func (t Tails) With(files []*File, limitBytes int64) Tails {
	indexed := len(t.files)
	t.files = slices.Clip(t.files)
	for _, f := range files {
		if !f.IsOpen() || f.tailStart() >= f.rowsStart || f.count > maxGroupedRows {
			continue
		}
		if f.source != nil {
			f = OnDemand(f.size, f.tail, nil)
		}
		t.files = append(t.files, f)
		t.bytes += int64(len(f.tail))
	}
	if t.bytes > limitBytes {
		// The rest have to be indexed again, so half go at once.
		for ; t.bytes > limitBytes/2; t.files = t.files[1:] {
			t.bytes -= int64(len(t.files[0].tail))
		}
		t.files = slices.Clone(t.files)
		t.groups = nil
		indexed = 0
	}
	var added []member
	var keys []groupKey
	for _, f := range t.files[indexed:] {
		keys, _ = appendKeys(keys, f, len(added), needsOnlyTail)
		added = append(added, member{File: f})
	}
	if len(keys) > 0 {
		t.groups = addGroup(t.groups, added, keys)
	}
	return t
}

// needsOnlyTail relies on [File.TailBytes]: if any entry is in a tail, only large blobs come before it. One of those may be a delta's base.
func needsOnlyTail(o Object) bool {
	start := o.File.tailStart()
	return start == 0 || (o.Offset >= start && (o.Type != git.TypeBlob || o.Depth == 0))
}

// Preferring returns a Set that takes an object from tails if it is there, to spare a wait for a block. The
// caller guarantees that s has all of their objects.
//
// Until [Set.Complete] undoes this, a form that is found need not be in one of the Files, or be a first one.
func (s *Set) Preferring(tails Tails) *Set {
	next := *s
	next.preferred = tails.groups
	return &next
}

// PreferringFiles is Preferring for whole packs, except that [Set.First] ignores them. A push takes the
// depth of its deltas from that, and theirs may be far less than the depths in the Set's own packs.
func (s *Set) PreferringFiles(files []*File) *Set {
	next := *s
	next.trunk = files
	return &next
}

func (s *Set) findPreferred(id *git.ID, suits criterion, o *Object) bool {
	for _, g := range s.preferred {
		if ok, _ := g.find(id, suits, o); ok { // After an error, the Set's own packs have the object.
			return true
		}
	}
	return false
}

func (s *Set) findInTrunk(id *git.ID, suits criterion, o *Object) bool {
	for _, f := range s.trunk {
		if ok, _ := f.find(s.context(), id, o); ok && suits.passes(o) { // After an error, the Set's own packs have the object.
			return true
		}
	}
	return false
}

// preferredForm returns the form from which to read an object's body.
func (s *Set) preferredForm(o Object) Object {
	for part := s; part != nil && o.Offset < o.File.tailStart(); part = part.fallback {
		var form Object
		if !slices.Contains(part.trunk, o.File) && part.findInTrunk(&o.ID, nil, &form) {
			return form
		}
	}
	return o
}
