package wal

import (
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
)

// A State is a repository at one position. Once shared it is immutable: to
// move on, apply entries to a [State.Clone].
type State struct {
	Repo     Repo
	Position Position
	Facts

	// Base is the position of the checkpoint that the fields below start from.
	Base Position
	// Refs is Tables, opened, with the changes since.
	Refs   *refs.Map
	Tables []bucket.Link
	// DeletedRefs is in step with Recoverable.
	DeletedRefs []DeletedRefs
	// History and then [State.Events] have every change after Expired, oldest first. Before Born they
	// can have events of an earlier repository, for [LogFacts.Parting] and [LogFacts.Recoverable] alone.
	History []Segment
	events  queue[Event]

	Recent   Recent
	Timeline Timeline
	Dates    Dates

	ancestry
	receipts receipts
	// receiptSegments hold the receipts of keys up to Base.
	receiptSegments []Segment
	deletions       deletions
	// restoreTables is for the restores after Base.
	restoreTables []restoreTables
	// gaps is what each [Skip] after Base left out, whatever its verdict.
	gaps Gaps
}

// Facts is the part of a state that a manifest stores as it is. Its slices are
// shared between states, so they are replaced or appended to, never edited.
type Facts struct {
	LogFacts
	PackList
	Webhooks

	Life Life `cbor:"2,keyasint,omitempty"`
	// Born is where the repository was last created. A name can be used again
	// after a deletion, and nothing from before then belongs to it.
	Born Position `cbor:"3,keyasint,omitempty"`
	// Changed is the position of the last [Event]. While there is no repository, it is
	// that of the last [Refuse].
	Changed Position `cbor:"4,keyasint,omitempty"`
	// TagsVersion takes a random value whenever refs/tags/ changes.
	TagsVersion uint64 `cbor:"5,keyasint,omitempty"`
	RefCount    int64  `cbor:"6,keyasint,omitempty"`
	// DefaultBranch is the full name of the default branch, or empty before there is one.
	DefaultBranch string   `cbor:"7,keyasint,omitempty"`
	Settings      Settings `cbor:"8,keyasint,omitzero"`
	// Expired is the position up to which events are no longer retained.
	Expired Position `cbor:"12,keyasint,omitempty"`
	// Past has the retained events before Born, if the repository was undeleted.
	Past Past `cbor:"120,keyasint,omitempty"`
	// ForgottenDeletion is the position of the last deletion of a ref whose name is
	// no longer remembered.
	ForgottenDeletion Position `cbor:"41,keyasint,omitempty"`
	// Inherited is the highest version that a ref from the parent of a fork can have.
	Inherited uint64 `cbor:"42,keyasint,omitempty"`
	// Restored is the position of the last [Restore], accepted or not.
	Restored Position       `cbor:"44,keyasint,omitempty"`
	Waiting  WaitingRestore `cbor:"45,keyasint,omitzero"`

	// Ancestors is what the repository was forked from, its parent first.
	Ancestors []Ancestor `cbor:"20,keyasint,omitempty"`
	// LifetimeSeconds is that of [Fork].
	LifetimeSeconds int64 `cbor:"142,keyasint,omitempty"`
	// Pins is where it has its claims on their files.
	Pins []Membership `cbor:"141,keyasint,omitempty"`
	LFS  Catalog      `cbor:"110,keyasint,omitzero"`
	// Unfinished is the stamps of format 4's LFS uploads that never finished, and Uploads counts those that did, with a key of their own.
	Unfinished []Position `cbor:"26,keyasint,omitempty"`
	Uploads    int64      `cbor:"93,keyasint,omitempty"`

	// BranchesAndTags is how many of the refs are either.
	BranchesAndTags int64 `cbor:"60,keyasint,omitempty"`
	// LostStack is the last that was refused for its old value.
	LostStack LostStack `cbor:"70,keyasint,omitzero"`
	// Lead is that of the last push.
	Lead Position `cbor:"75,keyasint,omitempty"`

	Reports    Reports    `cbor:"170,keyasint,omitzero"`
	WaitCounts WaitCounts `cbor:"172,keyasint,omitzero"`
}

// LogFacts belong to the log, and so outlast each repository that has its name.
type LogFacts struct {
	Generation Generation `cbor:"1,keyasint,omitempty"`
	// Deleted is the position of the last accepted [Delete], even of an earlier repository.
	Deleted Position `cbor:"40,keyasint,omitempty"`
	// Forked is the position of the last accepted [Fork], even of an earlier repository.
	Forked Position `cbor:"21,keyasint,omitempty"`
	// Purged is the position of the last purge. No verdict from before it is
	// remembered, so a tombstone needs nothing beside its index.
	Purged  Position `cbor:"11,keyasint,omitempty"`
	Intents []Intent `cbor:"10,keyasint,omitempty"`
	// Holds is what format 4's forks use of this log's files, even an earlier repository's.
	Holds []Share `cbor:"22,keyasint,omitempty"`
	// Recoverable is the deleted repositories of the name that can be undeleted, oldest first.
	Recoverable []DeletedRepo `cbor:"24,keyasint,omitempty"`
	// ForgottenRefusal is the position of the last refusal that has given way to another.
	ForgottenRefusal Position `cbor:"88,keyasint,omitempty"`
	// Skipped is the positions that the latest imports left to other logs.
	Skipped Gaps `cbor:"101,keyasint,omitempty"`
	// Parting is the hooks of the name's earlier repositories that still have events to deliver.
	Parting []Hook `cbor:"87,keyasint,omitempty"`
	// PendingLFS is what has been uploaded since the name became free. It goes to the next repository, unless a purge comes first.
	PendingLFS Catalog `cbor:"111,keyasint,omitzero"`
	// Claim says which spelling of the name may be created.
	Claim Claim `cbor:"130,keyasint,omitzero"`
}

// NewState returns the state of an empty log.
func NewState(repo Repo) *State {
	return &State{
		Repo:     repo,
		ancestry: ancestry{origin: NewNonce()},
		Refs:     refs.NewMap(),
		Recent:   newRecent(),
	}
}

// newTree returns a tree without locks, which is safe to read while it is
// cloned, but not to clone twice at once.
func newTree[T any](less func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true, Degree: 16})
}

// Clone returns a state that can be changed while others read s. Only one
// goroutine at a time may clone s.
func (s *State) Clone() *State {
	next := *s
	next.Packs = slices.Clip(s.Packs)
	next.Refs = s.Refs.Clone()
	next.Recent = s.Recent.clone()
	next.receipts = s.receipts.clone()
	return &next
}

// Apply moves the state past one entry and returns the entry's first verdict.
// It fails only if a ref table cannot be read; s must then be thrown away.
func (s *State) Apply(e *Entry) (Verdict, error) {
	outcome, verdict := s.Outcome(e.ID)
	s.Position++
	switch outcome {
	case Pending:
		var err error
		verdict, err = s.judge(e)
		if err != nil {
			return Verdict{}, fmt.Errorf("apply position %d: %w", s.Position, err)
		}
		verdict.Position = s.Position
		s.receipts.add(ofEntries, e.ID.Stamp, row{id: e.ID.key(), verdict: verdict})
	case Forgotten:
		verdict = Verdict{Code: Void, Position: s.Position}
	case Decided:
	}
	s.leaveOut(e.Skip)
	if e.closesGeneration() {
		s.Generation++
	}
	s.receipts.forgetBefore(ofEntries, s.memoryFloor())
	s.forgetOldReceipts(e)
	s.ForgottenDeletion = max(s.ForgottenDeletion, s.deletions.forgetOld(s.reach(), s.Timeline))
	return verdict, nil
}

// judge applies an entry that has no verdict yet, if it was meant for this log and
// for this repository among those that have had the name.
func (s *State) judge(e *Entry) (Verdict, error) {
	if !s.Includes(e.After) {
		return verdict(Stale)
	}
	s.noteTime(e)
	switch {
	case s.Deleted <= e.Since && s.mayLackClaim(e):
		return verdict(Stale)
	case s.Deleted <= e.Since && s.Restored > e.Since && !e.outlastsDeletion():
		return verdict(Stale)
	case s.Deleted <= e.Since || e.outlastsDeletion():
		return e.operations()[0].apply(s, e)
	case e.Push != nil:
		return verdict(Stale) // Only its receiver knows if the push came after the deletion.
	case e.Create != nil || e.Fork != nil:
		return verdict(Exists) // It did, at some time since the entry was prepared.
	}
	return verdict(NoRepository)
}

// verdict is for operations that have nothing to add to their code.
func verdict(code Code) (Verdict, error) { return Verdict{Code: code}, nil }
