package pack

import (
	"errors"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
)

// A file's present version is usually the end of a chain of deltas that leads back through the whole history. On a cold
// server each link is a block of an index and one of a pack, and they can only be read in turn. The snapshot pack has the
// present versions side by side, so a request that keeps waiting for blocks asks that first.

// waitsBeforeShortcut is about the number of reads that a first lookup in the shortcut costs.
const waitsBeforeShortcut = 4

// Entries returns another stored entry of an object, or nil. It is whole, or a delta on an object of the same Entries that it names by id.
type Entries func(git.ID) []byte

// A shortcut belongs to one request.
type shortcut struct {
	entries Entries
	waits   atomic.Int64
	// first is that of [Set.WithShortcutFirst].
	first bool
}

// Resident is a [Source] that can tell whether reading an offset would wait.
type Resident interface{ Has(offset int64) bool }

// WithShortcut returns a Set for one request, which takes bodies from entries once its chains of deltas prove slow. That hides
// damage to the chains, so it is not for whoever checks them. Entries may be nil, and must be safe for concurrent use.
func (s *Set) WithShortcut(entries Entries) *Set {
	next := *s
	next.shortcut = &shortcut{entries: entries}
	return &next
}

// WithShortcutFirst is WithShortcut for a Set that takes from entries whatever it would otherwise wait for.
func (s *Set) WithShortcutFirst(entries Entries) *Set {
	next := s.WithShortcut(entries)
	next.shortcut.first = true
	return next
}

// Waits returns how many of the entries from which a Set with a shortcut has made bodies were not here.
func (s *Set) Waits() int64 {
	if s.shortcut == nil {
		return 0
	}
	return s.shortcut.waits.Load()
}

// newReader is for a reader that may take the shortcut.
func (s *Set) newReader() reader {
	isDue := s.shortcut != nil && (s.shortcut.first || s.Waits() >= waitsBeforeShortcut)
	return reader{Set: s, cutsShort: isDue && s.shortcut.entries != nil}
}

// prefersShortcut reports whether the reader asks the shortcut before it reads the entry of o.
func (r *reader) prefersShortcut(o Object) bool {
	return r.cutsShort && (o.Depth > 0 || (r.shortcut.first && !o.IsHere()))
}

// errTakeShortcut sends a reader back to the start of its chain, since the shortcut has only the present versions.
var errTakeShortcut = errors.New("take the shortcut")

// noteWait comes before the entry of o is read. It fails once, when the reader is to take the shortcut from then on.
func (r *reader) noteWait(o Object) error {
	if r.shortcut == nil {
		return nil
	}
	if !o.IsHere() {
		r.shortcut.waits.Add(1)
	}
	if r.cutsShort || r.shortcut.entries == nil || r.Waits() < waitsBeforeShortcut {
		return nil
	}
	r.cutsShort = true
	r.tried = nil
	return errTakeShortcut
}

// cutShort returns the body of an object that the Set is known to have.
func (r *reader) cutShort(id git.ID) (body []byte, ok bool, err error) {
	if !r.cutsShort {
		return nil, false, nil
	}
	return r.BodyFrom(r.shortcut.entries, id)
}

// BodyFrom makes the body of an object of s from other entries than its own. It reports false if those do not give it.
func (s *Set) BodyFrom(entries Entries, id git.ID) (body []byte, ok bool, err error) {
	if body, ok := s.cache.get(id); ok {
		return s.tally(body), true, nil
	}
	raw := entries(id)
	h, n, err := ParseHeader(id.Hash(), raw)
	if err != nil {
		return nil, false, nil //nolint:nilerr // There is no such entry.
	}
	e, form := Entry{Header: h, Data: raw[n:]}, Object{ID: id, File: &File{}}
	if h.IsDelta() {
		if body, ok, err = s.BodyFrom(entries, h.BaseID); !ok {
			return nil, false, err
		}
	}
	if err := s.chargeBytes(int64(len(body)) + h.Size); err != nil {
		return nil, false, err
	}
	if h.IsDelta() {
		body, err = patch(form, e, body)
	} else {
		body, err = inflateEntry(form, e)
	}
	if err != nil {
		return nil, false, nil //nolint:nilerr // The object's own entries remain.
	}
	s.cache.Put(id, body)
	return s.tally(body), true, nil
}
