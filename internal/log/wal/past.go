package wal

import (
	"cmp"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

// A Past is the events that an undeleted repository had before its deletion, oldest first. It shares the deleted
// repository's segments, which may have other repositories' events too: only those from First to Last count.
// Those ranges cover every position at which the repository existed, so between two that do not meet it was deleted, or its log skipped.
type Past []PastSegment

// A PastSegment is part of the events of one of a repository's earlier selves.
type PastSegment struct {
	Segment
	// Inherited is what [Descent.Inherited] was then.
	Inherited uint64 `cbor:"120,keyasint,omitempty"`
	// Origin, unless empty, is the name whose file this one is a copy of.
	Origin Repo `cbor:"461,keyasint,omitempty"`
}

// origin returns the name whose log has written the events.
func (g PastSegment) origin() Repo { return cmp.Or(g.Origin, OwnerOf(g.Link.Key)) }

// A FileCopy has the keys of two files with the same bytes.
type FileCopy struct {
	From string `cbor:"1,keyasint"`
	To   string `cbor:"2,keyasint"`
}

// Using returns the past with links to some copies of its files.
func (p Past) Using(copies []FileCopy) Past {
	p = slices.Clone(p)
	for i := range p {
		g := &p[i]
		if n := slices.IndexFunc(copies, func(c FileCopy) bool { return c.From == g.Link.Key }); n >= 0 {
			g.Origin = g.origin()
			g.Link.Key = copies[n].To
			if !g.Index.IsZero() {
				g.Index.Key = g.Link.Key
			}
		}
	}
	return p
}

// IsForeignTo reports whether the segment's positions were not given out by a name's log.
func (g PastSegment) IsForeignTo(name Repo) bool { return g.Shift != 0 || g.origin() != name }

// ShiftFor returns by how much the past must be moved in another name's log, so that no position is also one
// that a repository of that name has had. If it must be, none is one that it has had itself either.
func (p Past) ShiftFor(to *State) Position {
	isComingBack := func(g PastSegment) bool { return !g.IsForeignTo(to.Repo) && g.Last == to.Log.Deleted }
	if len(p) == 0 || p[0].First > to.Log.Deleted || slices.ContainsFunc(p, isComingBack) {
		return 0
	}
	return max(to.Log.Deleted, p[len(p)-1].Last) + 2 - p[0].First // A cursor may be just before the first.
}

// ShiftPast moves the beginning of an undelete's past to a later position, and the rest behind it. Long gaps are shortened:
// a log that repeated a skip would pass the positions that are kept for the bucket's copy.
func (f *Fork) ShiftPast(by Position) {
	was, defaults, restored := f.Past, f.FormerDefaults, f.Restored
	f.Past, f.FormerDefaults = slices.Clone(was), slices.Clone(defaults)
	for i := range f.Past {
		g := &f.Past[i]
		if i > 0 && g.First > was[i-1].Last+Window {
			by -= g.First - (was[i-1].Last + Window)
		}
		for n, former := range defaults {
			if i == 0 || former.Before >= g.First {
				f.FormerDefaults[n].Before = former.Before + by
			}
		}
		if restored >= g.First {
			f.Restored = restored + by
		}
		g.First += by
		g.Last += by
		g.Shift += by
		g.Inherited -= uint64(by) // It may wrap round, and wraps back when a position is added.
	}
}

// After returns the segments that have positions after one.
func (p Past) After(position Position) Past {
	for i, segment := range p {
		if segment.Last > position {
			return p[i:]
		}
	}
	return nil
}

// Has reports whether the repository existed at a position.
func (p Past) Has(at Position) bool {
	return slices.ContainsFunc(p, func(g PastSegment) bool { return g.First <= at && at <= g.Last })
}

// Links returns the files of the segments.
func (p Past) Links() (links []bucket.Link) {
	for _, segment := range p {
		links = append(links, segment.Link)
	}
	return links
}

// KeptPast returns the files of the repository's past, and of the pasts of the recoverable ones of its name.
func (f *Facts) KeptPast() []bucket.Link {
	links := f.Past.Links()
	for _, d := range f.Log.Recoverable {
		links = append(links, d.Fork.Past.Links()...)
	}
	slices.SortFunc(links, func(a, b bucket.Link) int { return strings.Compare(a.Key, b.Key) })
	return slices.CompactFunc(links, func(a, b bucket.Link) bool { return a.Key == b.Key })
}

// PastOf returns the retained events of a repository that was deleted by the manifest's position.
func (m *Manifest) PastOf(d DeletedRepo) Past {
	past, first := slices.Clip(d.Fork.Past), d.FirstEvent
	if first == 0 && m.Facts.Life == Deleted && m.Facts.Log.Deleted == d.Position {
		first = max(m.Facts.Born, m.Facts.Expired+1) // Format 4 kept them until the name was used again.
	}
	for _, segment := range m.History {
		if last := min(segment.Last, d.Position); first != 0 && first <= last {
			for segment.First, segment.Last = range m.Facts.Log.Skipped.around(first, last) {
				past = append(past, PastSegment{Segment: segment, Inherited: d.Fork.Version - uint64(d.Position)})
			}
			first = last + 1
		}
	}
	return past
}

// retainedPast returns the past with no expired position in it.
func (f *Facts) retainedPast() Past {
	past := slices.Clone(f.Past)
	if len(past) > 0 {
		past[0].First = max(past[0].First, f.Expired+1)
	}
	return past
}

// keepsDeletedEvents reports whether a recoverable repository has events from first to last.
func (f *LogFacts) keepsDeletedEvents(first, last Position) bool {
	i, _ := f.searchDeleted(first)
	for _, d := range f.Recoverable[i:] {
		if d.FirstEvent != 0 {
			return d.FirstEvent <= last
		}
	}
	return false
}
