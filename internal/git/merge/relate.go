package merge

import (
	"cmp"
	"context"
	"errors"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/walk"
)

const (
	// maxCommits bounds the commits that are read to relate two.
	maxCommits = 200_000
	// commitBytes is the memory of one that waits to be read.
	commitBytes = 128
)

// ErrTooFar is fit to show to a client.
var ErrTooFar = errors.New("the two histories parted too long ago to be compared on the server")

// History is where commits are read. A commit's level is higher than any of its parents'.
type History interface {
	Level(commit git.ID) (uint32, error)
	Parents(commit git.ID) ([]git.ID, error)
}

// A Relation says how two commits stand to each other.
type Relation struct {
	// Bases are the common ancestors that are not ancestors of other ones, the highest first.
	Bases []git.ID
	// Ours and Theirs count the commits that only one has in its history.
	Ours, Theirs int
}

const (
	inOurs = 1 << iota
	inTheirs
	underBase
)

// Relate reads the commits since two histories parted. Unless it is nil, onlyTheirs
// is called for each that only theirs has, and for a child before its parents.
func Relate(ctx context.Context, h History, ours, theirs git.ID, onlyTheirs func(git.ID) error) (r Relation, err error) {
	defer cost.Of(ctx).Release(purpose)
	f := frontier{history: h, flags: make(map[git.ID]uint8)}
	err = cmp.Or(f.reach(ours, inOurs), f.reach(theirs, inTheirs))
	for read := 0; err == nil && f.open > 0; read++ {
		if read == maxCommits {
			return r, ErrTooFar
		}
		// The highest is taken first, so its flags are final.
		id, flags := f.take()
		switch flags {
		case inOurs:
			r.Ours++
		case inTheirs:
			r.Theirs++
			if onlyTheirs != nil {
				err = onlyTheirs(id)
			}
		case inOurs | inTheirs:
			r.Bases = append(r.Bases, id)
			flags |= underBase
		}
		parents, errParents := h.Parents(id)
		for _, parent := range parents {
			err = cmp.Or(err, f.reach(parent, flags))
		}
		err = cmp.Or(err, errParents, cost.Of(ctx).Reserve(purpose, int64(len(f.flags)*commitBytes)), cost.Check(ctx))
	}
	return r, err
}

// A frontier is the commits that have been reached and not yet read.
type frontier struct {
	history History
	queue   walk.Queue
	flags   map[git.ID]uint8
	// open counts those that are not under a base.
	open int
}

func (f *frontier) reach(id git.ID, flags uint8) error {
	before, reached := f.flags[id]
	if !reached {
		level, err := f.history.Level(id)
		if err != nil {
			return err
		}
		f.queue.Push(walk.Ranked{ID: id, Level: level})
		f.open++
	}
	if before&underBase == 0 && flags&underBase != 0 {
		f.open--
	}
	f.flags[id] = before | flags
	return nil
}

func (f *frontier) take() (git.ID, uint8) {
	id := f.queue.Pop().ID
	flags := f.flags[id]
	delete(f.flags, id)
	if flags&underBase == 0 {
		f.open--
	}
	return id, flags
}
