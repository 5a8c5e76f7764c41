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
	pushed  Pushed

	Recent   Recent
	Timeline Timeline
	Dates    Dates

	ancestry
	receipts receipts
	// receiptSegments hold the receipts of keys up to Base.
	receiptSegments []Segment
	deletions       deletions
	setbacks        deletions
	// restoreTables is for the restores after Base.
	restoreTables []restoreTables
	// gaps is what each [Skip] after Base left out, whatever its verdict.
	gaps Gaps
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
		born, branch := s.Born, s.DefaultBranch
		verdict, err = s.judge(e)
		if err != nil {
			return Verdict{}, fmt.Errorf("apply position %d: %w", s.Position, err)
		}
		if !e.Format.Legacy().NoFormerDefaults && s.Born == born && branch != "" && s.DefaultBranch != branch {
			s.noteFormerDefault(branch)
		}
		s.noteListings(e)
		if verdict.Code == Accepted {
			s.noteSubmodules(e)
		}
		verdict.Position = s.Position
		s.receipts.add(ofEntries, e.ID.Stamp, row{id: e.ID.key(), verdict: verdict})
	case Forgotten:
		verdict = Verdict{Code: Void, Position: s.Position}
	case Decided:
	}
	s.noteLatePack(e)
	s.leaveOut(e.Skip)
	if e.closesGeneration() {
		s.Generation++
	}
	s.receipts.forgetBefore(ofEntries, s.memoryFloor())
	s.forgetOldReceipts(e)
	s.RefStats.ForgottenDeletion = max(s.RefStats.ForgottenDeletion, s.deletions.forgetOld(s.reach(), s.Timeline))
	s.Gate.ForgottenSetback = max(s.Gate.ForgottenSetback, s.setbacks.forgetOld(s.reach(), s.Timeline))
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
	case s.Log.Deleted <= e.Since && s.mayLackClaim(e):
		return verdict(Stale)
	case s.Log.Deleted <= e.Since && s.Restores.Last > e.Since && !e.outlastsDeletion():
		return verdict(Stale)
	case s.Log.Deleted <= e.Since || e.outlastsDeletion():
		return e.operation().apply(s, e)
	case e.Push != nil:
		return verdict(Stale) // Only its receiver knows if the push came after the deletion.
	case e.Create != nil || e.Fork != nil:
		return verdict(Exists) // It did, at some time since the entry was prepared.
	}
	return verdict(NoRepository)
}

// verdict is for operations that have nothing to add to their code.
func verdict(code Code) (Verdict, error) { return Verdict{Code: code}, nil }
