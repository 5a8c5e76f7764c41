package wal

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// Every replica holds a restore's changes in memory, and does so again after a restart, so one
// that was too large would end them all for good. These bound the changes, and their names in all.
const (
	maxRestoreChanges   = 3_000_000
	maxRestoreNameBytes = 192 << 20
)

const (
	// A restore asks for room if it has over fewRestoreChanges. Each takes changeBytes and its name.
	fewRestoreChanges = 4096
	changeBytes       = 368
)

// RestoreLifetime is how long the log may go on, by the bucket's clock, before a restore that was sent is late.
const RestoreLifetime = 2 * time.Minute

// ErrTooManyChanges means that two sets of refs are too far apart for one [Restore].
var ErrTooManyChanges = fmt.Errorf("a restore can change at most %d refs, with %d MiB of names", maxRestoreChanges, maxRestoreNameBytes>>20)

// Restore gives a repository exactly the refs of a backup, whatever it has when the entry
// lands. It goes forward: it is one more change, whose event has the old values as a forced
// push's does, and all else that the log knows stays as it is.
//
// It names no old values, so pushes cannot keep it from landing, unless it is Exclusive. Instead every server compares
// its refs with a stored table. It closes the generation, and makes earlier entries stale.
type Restore struct {
	// Refs is a table of all the refs that the repository is to have.
	Refs bucket.Link `cbor:"1,keyasint"`
	// Ancestors is a table of values from which those in Refs are known to descend.
	// A ref that has any other value is forced.
	Ancestors bucket.Link `cbor:"2,keyasint"`
	// Packs are appended. With them, everything that Refs names is in packs that were
	// live in the entry's generation.
	Packs []*Pack `cbor:"3,keyasint,omitempty"`
	// DefaultBranch, unless empty, becomes the default branch.
	DefaultBranch string   `cbor:"4,keyasint,omitempty"`
	Options       []string `cbor:"5,keyasint,omitempty"`
	// Sent is the log's position as the entry left. After any change since, the entry is stale if it is Exclusive, or late.
	Sent      Position `cbor:"6,keyasint,omitempty"`
	Exclusive bool     `cbor:"7,keyasint,omitempty"`
	// Submodules, from format 9 on, is the record for the branches in Refs, unless they could not be read.
	Submodules *Submodules `cbor:"961,keyasint,omitempty"`
	// Hash, from format 9 on, is that of the backup.
	Hash git.Hash `cbor:"710,keyasint,omitempty"`
	// Backup, from format 10 on, is a digest of the refs. A receiver knows a repeat by it.
	Backup string `cbor:"1311,keyasint,omitempty"`

	// RefCount is how many refs the table has. It is for the proposer's limits, and is not stored.
	RefCount int64 `cbor:"-"`
	// Open reads one of the two tables. Whoever applies the entry must set it. It is not
	// called for a stale entry, whose tables may have been swept.
	Open func(bucket.Link) (*refs.Map, error) `cbor:"-"`
	// Room, unless nil, is told about how much memory the changes will take, if they are many, before they take it.
	Room func(bytes int64) error `cbor:"-"`
}

func (r *Restore) valid() bool {
	return r.Refs.Valid() && r.Ancestors.Valid() && !slices.ContainsFunc(r.Packs, func(p *Pack) bool { return !p.valid() })
}

func (r *Restore) apply(s *State, e *Entry) (Verdict, error) {
	// The fence stands whatever the verdict, which [Index.Alive] cannot work out.
	s.Restores.Last = s.Position
	s.Restores.Waiting = WaitingRestore{}
	files := append([]*Pack{{Link: r.Refs}, {Link: r.Ancestors}}, r.Packs...)
	switch {
	case s.Life != Alive:
		return verdict(NoRepository)
	case e.Generation != s.Generation || slices.ContainsFunc(files, func(p *Pack) bool { return !s.MayLink(p) }):
		return verdict(Stale)
	case r.Sent > 0 && s.Overtakes(r.Sent, r.Exclusive):
		return verdict(Stale)
	case !s.TakesHash(r.Hash):
		return verdict(OtherHash)
	}
	s.restoreTables = append(slices.Clip(s.restoreTables), restoreTables{s.Position, []bucket.Link{r.Refs, r.Ancestors}})
	updates, wanted, err := r.updates(s, e.Format)
	if errors.Is(err, ErrTooManyChanges) {
		return verdict(Full)
	} else if err != nil {
		return Verdict{}, err
	}
	guard := s.GuardOfRestore(e.Actor)
	guard.settings = guard.settings.under(e.Format)
	for _, u := range updates {
		if code, err := guard.Judge(u, s.Refs, wanted); err != nil {
			return Verdict{}, err
		} else if code != Accepted {
			return verdict(code)
		}
	}
	if e.Format >= Format10 {
		s.Restores.Made, s.Restores.Backup = s.Position, r.Backup
	}
	s.fixHash(r.Hash)
	s.Packs = append(s.Packs, r.Packs...)
	s.Log.dropIntents(files...)
	for _, u := range updates {
		s.update(u, e)
	}
	if r.DefaultBranch != "" && r.DefaultBranch != s.DefaultBranch {
		settings := s.Settings
		settings.DefaultBranch = r.DefaultBranch
		s.configure(settings)
	}
	// Until there is a default branch clones are given main, so to write that is to choose it.
	if s.DefaultBranch == "" && chooseDefaultBranch(updates) == git.DefaultBranch {
		s.setDefaultBranch(git.DefaultBranch)
	}
	s.deletions.note(s.Position, updates)
	s.Recent.noteUpdates(s, e.Actor, updates)
	return s.accept(e, Event{Kind: EventRestore, Updates: updates, Options: r.Options})
}

// Overtakes reports whether the repository has had a change that a restore which was sent at a position may not undo.
func (s *State) Overtakes(sent Position, exclusive bool) bool {
	return s.Changed > sent && (exclusive || sent < s.Timeline.Ago(RestoreLifetime))
}

func (r *Restore) updates(s *State, format Format) (updates []Update, wanted *refs.Map, err error) {
	wanted, errWanted := r.Open(r.Refs)
	ancestors, errAncestors := r.Open(r.Ancestors)
	if err := errors.Join(errWanted, errAncestors); err != nil {
		return nil, nil, err
	}
	for u, err := range Differences(s.Refs, wanted, format) {
		if err == nil && len(updates) == fewRestoreChanges && r.Room != nil {
			err = r.askForRoom(s.Refs, wanted, format)
		}
		if err != nil {
			return nil, nil, err
		}
		if !u.Old.IsZero() && !u.New.IsZero() {
			ancestor, _, err := ancestors.Get(u.Name)
			if err != nil {
				return nil, nil, err
			}
			u.Forced = ancestor.ID != u.Old
		}
		updates = append(updates, u)
	}
	return updates, wanted, nil
}

func (r *Restore) askForRoom(from, to *refs.Map, format Format) error {
	var bytes int64
	for u, err := range Differences(from, to, format) {
		if err != nil {
			return err
		}
		bytes += u.RestoredBytes()
	}
	return r.Room(bytes)
}

// RestoredBytes is about the memory that one change of a restore takes on a replica, until a checkpoint.
func (u Update) RestoredBytes() int64 { return changeBytes + int64(len(u.Name)) }

// Differences yields, in order of name, the updates that turn one set of refs into
// another. It leaves Forced unset, and stops after an error, such as [ErrTooManyChanges].
func Differences(from, to *refs.Map, format Format) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		nextOld, stopOld := iter.Pull2(from.Scan("", ""))
		defer stopOld()
		nextNew, stopNew := iter.Pull2(to.Scan("", ""))
		defer stopNew()
		old, errOld, moreOld := nextOld()
		wanted, errNew, moreNew := nextNew()
		changes, nameBytes := 0, 0
		for (moreOld || moreNew) && errOld == nil && errNew == nil {
			takeOld := moreOld && (!moreNew || old.Name <= wanted.Name)
			takeNew := moreNew && (!moreOld || wanted.Name <= old.Name)
			var u Update
			if takeOld {
				u = Update{Name: old.Name, Old: old.ID}
				old, errOld, moreOld = nextOld()
			}
			if takeNew {
				u = Update{Name: wanted.Name, Old: u.Old, New: wanted.ID, Peeled: wanted.Peeled}
				wanted, errNew, moreNew = nextNew()
			}
			if isLeft, err := u.isLeftByRestore(from, to, format); err != nil {
				errOld = err
				break
			} else if isLeft {
				continue
			}
			changes++
			nameBytes += len(u.Name)
			if changes > maxRestoreChanges || nameBytes > maxRestoreNameBytes {
				yield(Update{}, ErrTooManyChanges)
				return
			}
			u.Name = strings.Clone(u.Name) // A scan's names share their memory.
			if !yield(u, nil) {
				return
			}
		}
		if err := errors.Join(errOld, errNew); err != nil {
			yield(Update{}, err)
		}
	}
}

// isLeftByRestore spares, from format 10 on, the ref of a landing that waits for a branch which stays as it is. No backup has those.
func (u Update) isLeftByRestore(from, to *refs.Map, format Format) (bool, error) {
	if u.Old == u.New || !u.New.IsZero() || format < Format10 {
		return u.Old == u.New, nil
	}
	branch, isKept := branchOfKept(u.Name)
	if !isKept {
		return false, nil
	}
	was, _, errWas := from.Get(branch)
	will, stays, errWill := to.Get(branch)
	return stays && was.ID == will.ID, errors.Join(errWas, errWill)
}

// restoreTables is those that the [Restore] at a position has read, or a [Fork] that has since been erased.
type restoreTables struct {
	position Position
	links    []bucket.Link
}

// TablesToReplay returns the tables that a replay from a checkpoint reads for restores and erased forks.
// The checkpoint must not be older than the state's own.
func (s *State) TablesToReplay(checkpoint Position) (links []bucket.Link) {
	for _, read := range s.restoreTables {
		if read.position > checkpoint {
			links = append(links, read.links...)
		}
	}
	return links
}
