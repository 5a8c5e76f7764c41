package pack

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// Tails is the objects of some packs that lie in their tails, and so in memory. An ordinary push is all tail, and
// a large one is but for its large blobs. Tails is immutable, outlives its packs, and its zero value is empty.
type Tails struct {
	// Once young has half of the limit, it takes the place of old. So nothing is indexed twice.
	young, old tailIndex
}

// A tailIndex is of files that have no Source.
type tailIndex struct {
	groups []*group
	bytes  int64
}

// Bytes returns the size of the tails.
func (t Tails) Bytes() int64 { return t.young.bytes + t.old.bytes }

// With adds the tails of those files that are open, and lets go of the oldest if they take over limitBytes.
func (t Tails) With(files []*File, limitBytes int64) Tails {
	added := make([]member, 0, len(files))
	var bytes int64
	for _, f := range slices.Backward(files) {
		if !f.IsOpen() || f.tailStart() >= f.rowsStart || f.count > maxGroupedRows || bytes+int64(len(f.tail)) > limitBytes {
			continue
		}
		if f.source != nil {
			f = OnDemand(f.size, f.tail, nil)
		}
		bytes += int64(len(f.tail))
		added = append(added, member{File: f})
	}
	slices.Reverse(added) // The form that is indexed first is found, and a later one may be a delta that leads back to itself.
	if t.young.bytes > 0 && t.young.bytes+bytes > limitBytes/2 {
		t = Tails{old: t.young}
	}
	young := newGrouper(t.young.groups, len(added))
	for _, m := range added {
		young.add(m, true)
	}
	if groups := young.flush(); young.forms > 0 {
		t.young = tailIndex{groups, t.young.bytes + bytes}
	}
	if t.Bytes() > limitBytes {
		t.old = tailIndex{}
	}
	return t
}

// needsOnlyTail relies on [File.TailBytes]: if any entry is in a tail, only large blobs come before it. One of those may be a delta's base.
func needsOnlyTail(o *Object) bool {
	start := o.File.tailStart()
	return start == 0 || (o.Offset >= start && (o.Type != git.TypeBlob || o.Depth == 0))
}

// Preferring returns a Set that takes an object from tails if it is there, to spare a wait for a block. The
// caller guarantees that s has all of their objects.
//
// Until [Set.Complete] undoes this, a form that is found need not be in one of the Files, or be a first one.
func (s *Set) Preferring(tails Tails) *Set {
	next := *s
	next.finder.preferred = slices.Concat(tails.old.groups, tails.young.groups)
	return &next
}

// PreferringFiles is Preferring for whole packs, except that [Set.First] ignores them. A push takes the
// depth of its deltas from that, and theirs may be far less than the depths in the Set's own packs.
func (s *Set) PreferringFiles(files []*File) *Set {
	next := *s
	next.finder.trunk = files
	return &next
}

// PreferredFiles returns those of [Set.PreferringFiles].
func (s *Set) PreferredFiles() []*File { return s.finder.trunk }
