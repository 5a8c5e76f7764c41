package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/refs"
)

// An entry can land long after its sender has died. By then its client may have repeated
// it, and gone on to delete the ref or the repository, so that the old values match once
// more. An entry therefore says since which position it expects nothing to have changed,
// and this file checks that.
//
// A ref stores the position of its last change, but an absent ref stores nothing. So the
// state remembers recent deletions. A push from before ForgottenDeletion that creates a ref is
// stale, and its receiver asks the retained events. Deletions are forgotten by age and never to make room, so no
// number of them can make a fresh attempt stale.

const (
	// A deletion is remembered for [Window] positions and the lead. While over fewDeletedNames are remembered,
	// it is for deletionLifetime by the bucket's clock, which is longer than anyone waits for a verdict.
	fewDeletedNames  = 1 << 16
	deletionLifetime = time.Minute
)

// decidedAt returns the earliest position that is known for an entry. Its receiver may have moved its Since past what does not concern it.
func (e *Entry) decidedAt() Position {
	if e.Request.Since != nil {
		return min(*e.Request.Since, e.Since)
	}
	return e.Since
}

// FirstChanged returns the first update whose ref is known to have changed after a position, or -1.
func (s *State) FirstChanged(since Position, updates []Update) (int, error) {
	deleted := s.deletions.after(since, updates)
	for i, u := range updates {
		current, exists, err := s.Refs.Get(u.Name)
		if err != nil || deleted.at(u.Name) > since || (exists && s.ChangedAt(current) > since) {
			return i, err
		}
	}
	return -1, nil
}

// MayHaveReturned returns, by name, the updates whose refs have their old values, and may have had others since a position.
func (s *State) MayHaveReturned(since Position, updates []Update) (map[string]int, error) {
	deleted, found := s.deletions.after(since, updates), make(map[string]int)
	for i, u := range updates {
		current, _, err := s.Refs.Get(u.Name)
		if err != nil {
			return nil, err
		}
		if current.ID == u.Old && s.latestChange(u.Name, current, deleted) > since {
			found[u.Name] = i
		}
	}
	return found, nil
}

// latestChange returns a position after which a ref has not changed, but for deletions left out of deleted.
func (s *State) latestChange(name string, current refs.Ref, deleted deletedNames) Position {
	if !current.ID.IsZero() {
		return s.ChangedAt(current)
	}
	return max(deleted.at(name), s.RefStats.ForgottenDeletion)
}

// ChangedAt returns the position at which a ref took its value. For one that came
// with a fork, that is the fork's.
func (f Facts) ChangedAt(ref refs.Ref) Position {
	return max(f.Born, Position(ref.Version-min(ref.Version, f.Descent.Inherited)))
}

// Version returns the [refs.Ref.Version] of a ref that is written at this position.
func (f Facts) Version(at Position) uint64 {
	if at < f.Born {
		for _, segment := range f.Past {
			if at <= segment.Last {
				return segment.Inherited + uint64(at)
			}
		}
	}
	return f.Descent.Inherited + uint64(at)
}

// A deletion is the names that one entry deleted, as sorted hashes.
type deletion struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Hashes   []uint64
}

// deletions is those that a state remembers, oldest first.
type deletions struct {
	queue[deletion]
	names int
}

// deletedNames has the position of a deletion for each hash of a name.
type deletedNames map[uint64]Position

func (d deletedNames) at(name string) Position {
	if len(d) == 0 {
		return 0
	}
	return d[hashName(name)]
}

func hashName(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

func sortedHashes(updates []Update, wanted func(Update) bool) (hashes []uint64) {
	for _, u := range updates {
		if wanted(u) {
			hashes = append(hashes, hashName(u.Name))
		}
	}
	slices.Sort(hashes)
	return hashes
}

func (d *deletions) add(one deletion) {
	if len(one.Hashes) > 0 {
		d.push(one)
		d.names += len(one.Hashes)
	}
}

func (d *deletions) note(at Position, updates []Update) {
	d.add(deletion{Position: at, Hashes: sortedHashes(updates, func(u Update) bool { return u.New.IsZero() && !u.Old.IsZero() })})
}

// after returns those of the updates' refs that were deleted after a position.
func (d *deletions) after(since Position, updates []Update) deletedNames {
	if d.last().Position <= since {
		return nil
	}
	names, found := sortedHashes(updates, func(Update) bool { return true }), deletedNames{}
	for i := len(d.items) - 1; i >= 0 && d.items[i].Position > since; i-- {
		few, many := names, d.items[i].Hashes
		if len(few) > len(many) {
			few, many = many, few
		}
		for _, hash := range few {
			if _, both := slices.BinarySearch(many, hash); both {
				found[hash] = d.items[i].Position
			}
		}
	}
	return found
}

// forgetOld returns the position of the last deletion that it forgets, or zero.
func (d *deletions) forgetOld(reach Position, timeline Timeline) Position {
	return d.dropWhile(func(one deletion) bool {
		old := one.Position < reach || (d.names > fewDeletedNames && one.Position <= timeline.Ago(deletionLifetime))
		if old {
			d.names -= len(one.Hashes)
		}
		return old
	}).Position
}
