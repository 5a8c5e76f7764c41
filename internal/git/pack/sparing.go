package pack

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// Most of a large repository's packs hold only large blobs, and to open one takes a read. Hundreds of servers
// that start together, and cannot share their reads, would spend half a minute of a store's limit on that alone.

// Sparing returns a Set that opens packs of large blobs last, and for [Set.FirstIfSmall] not at all.
func (s *Set) Sparing() *Set {
	next := *s
	next.finder.spares = true
	return &next
}

// FirstIfSmall is First, but a [Set.Sparing] Set may overlook a blob in a pack of large ones. It is for
// a caller who knows that the object is small, and to whom a second copy does no harm.
func (s *Set) FirstIfSmall(id git.ID) (Object, bool, error) { return s.first(id, true) }

// Early is First, but a [Set.Sparing] Set may return a later form of a large blob.
func (s *Set) Early(id git.ID) (Object, bool, error) {
	if s != nil && s.finder.spares {
		if o, ok, err := s.FirstIfSmall(id); ok || err != nil {
			return o, ok, err
		}
	}
	return s.First(id)
}

// isSpared is true of a pack of large blobs that has not been opened.
func (m member) isSpared() bool { return m.Settled && !m.IsOpen() }

func withoutSpared(members []member) []member {
	return slices.DeleteFunc(slices.Clone(members), member.isSpared)
}

// openings returns the packs that a lookup opens together, in each of its attempts.
func (x *finder) openings() [][]member {
	all := x.shelf.members
	young, old := all[x.shelf.young():], all[:x.shelf.young()]
	if x.spares {
		return [][]member{withoutSpared(young), withoutSpared(old), young, old}
	}
	return [][]member{young, old}
}

// oldestOfSmall is oldest for [Set.FirstIfSmall].
func (x finder) oldestOfSmall(ctx context.Context, id *git.ID) (Object, bool, error) {
	x.skipsSpared = x.spares
	return x.oldest(ctx, id)
}
