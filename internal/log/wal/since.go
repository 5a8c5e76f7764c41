package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"kedge.dev/kedge/internal/log/refs"
)

// An entry can land long after its sender has died. By then its client may have repeated
// it, and gone on to delete the ref or the repository, so that the old values match once
// more. An entry therefore says since which position it expects nothing to have changed,
// and this file checks that.

// maxDeletedNames bounds the deleted refs that a state remembers.
const maxDeletedNames = 1 << 16

// ChangedSince reports whether a ref is known to have changed after a position.
func (s *State) ChangedSince(since Position, name string) (bool, error) {
	current, _, err := s.Refs.Get(name)
	return s.changedSince(since, name, current), err
}

func (s *State) changedSince(since Position, name string, current refs.Ref) bool {
	if current.ID.IsZero() {
		return s.deletions.has(name, since)
	}
	return s.ChangedAt(current) > since
}

// mayHaveChangedSince also counts an absent ref whose deletion may be forgotten.
func (s *State) mayHaveChangedSince(since Position, name string, current refs.Ref) bool {
	return s.changedSince(since, name, current) || (current.ID.IsZero() && s.ForgottenDeletion > since)
}

// ChangedAt returns the position at which a ref took its value. For one that came
// with a fork, that is the fork's.
func (s *State) ChangedAt(ref refs.Ref) Position {
	return max(s.Born, Position(ref.Version-min(ref.Version, s.Inherited)))
}

// Version returns the [refs.Ref.Version] of a ref that is written at this position.
func (f Facts) Version(at Position) uint64 { return f.Inherited + uint64(at) }

// A deletion is the refs that one push deleted, as sorted hashes of their names.
type deletion struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Names    []uint64
}

// deletions is those of the last [Window] positions, oldest first.
type deletions struct {
	queue[deletion]
	names int
	// latest has the last deletion of each name, or is nil if there has been none.
	latest *btree.BTreeG[deletedName]
}

type deletedName struct {
	hash     uint64
	position Position
}

func hashName(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

func (d deletions) clone() deletions {
	if d.latest != nil {
		d.latest = d.latest.Copy()
	}
	return d
}

func (d *deletions) add(next deletion) {
	if d.latest == nil {
		d.latest = newTree(func(a, b deletedName) bool { return a.hash < b.hash })
	}
	d.push(next)
	d.names += len(next.Names)
	for _, hash := range next.Names {
		d.latest.Set(deletedName{hash, next.Position})
	}
}

// forget undoes add, except that the caller takes old out of the queue.
func (d *deletions) forget(old deletion) {
	d.names -= len(old.Names)
	for _, hash := range old.Names {
		if last, _ := d.latest.Get(deletedName{hash: hash}); last.position == old.Position {
			d.latest.Delete(last)
		}
	}
}

func (d *deletions) has(name string, since Position) bool {
	if d.last().Position <= since {
		return false
	}
	last, _ := d.latest.Get(deletedName{hash: hashName(name)})
	return last.position > since
}

// noteDeletions remembers what a push has deleted, and forgets what is too old.
func (s *State) noteDeletions(updates []Update) {
	var names []uint64
	for _, u := range updates {
		if u.New.IsZero() && !u.Old.IsZero() {
			names = append(names, hashName(u.Name))
		}
	}
	if len(names) > 0 {
		slices.Sort(names)
		s.deletions.add(deletion{Position: s.Position, Names: names})
	}
	forgotten := s.deletions.dropWhile(func(old deletion) bool {
		if old.Position+Window >= s.Position && s.deletions.names <= maxDeletedNames {
			return false
		}
		s.deletions.forget(old)
		return true
	})
	s.ForgottenDeletion = max(s.ForgottenDeletion, forgotten.Position)
}
