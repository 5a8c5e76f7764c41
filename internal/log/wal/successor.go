package wal

import (
	"crypto/sha256"
	"iter"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// A squash or a rebase leaves the source's commits out of the branch's history, so that history cannot show that they
// have landed. The state records it instead, in rows that are never forgotten.
//
// A row says only that one commit stands for another, which stays true in a fork and after any
// force-push or restore. A commit has landed on whichever branch has one of its successors in its history.

// maxCopiedSuccessors bounds the rows that a fork carries in its entry, if it does not share its parent's tables. A landed commit has two.
const maxCopiedSuccessors = 512

// A Successor is a commit that a landing has made in place of some of its source's.
type Successor struct {
	_      struct{} `cbor:",toarray"`
	Commit git.ID
	Of     []git.ID
}

// Unrecorded stands for the commits whose rows a fork has left behind. Its successor is the commit that the fork began at.
var Unrecorded git.ID

// OnBranch stands for a commit in a row that counts only on the branches of one name. No object has its id.
func OnBranch(commit git.ID, branch string) git.ID {
	sum := sha256.Sum256([]byte(string(commit.Bytes()) + branch))
	return commit.Hash().ID(sum[:])
}

func successorKey(of, commit git.ID) string {
	return successorRows + string(of.Bytes()) + string(commit.Bytes())
}

// IsLeftByForks reports whether a row counts only in the repository that wrote it.
func IsLeftByForks(row refs.Row) bool { return row.Key[:1] != successorRows }

func (s *State) recordSuccessors(successors []Successor) {
	for _, next := range successors {
		for _, of := range next.Of {
			s.Refs.SetRow(refs.Row{Key: successorKey(of, next.Commit), Version: s.Version(s.Position)}, uint64(s.Position))
		}
	}
}

// SuccessorsOf yields those of a commit. An error ends it.
func (s *State) SuccessorsOf(commit git.ID) iter.Seq2[git.ID, error] {
	prefix := successorRows + string(commit.Bytes())
	return func(yield func(git.ID, error) bool) {
		for row, err := range s.Refs.Rows(prefix, "") {
			var id git.ID
			if err == nil {
				err = id.UnmarshalBinary([]byte(row.Key[len(prefix):]))
			}
			if !yield(id, err) {
				return
			}
		}
	}
}

// AllSuccessors yields that of each row, so some more than once. An error ends it.
func (s *State) AllSuccessors() iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		for row, err := range s.Refs.Rows(successorRows, "") {
			var id git.ID
			if err == nil {
				// Both ids have one width, unless the first is Unrecorded.
				ids := row.Key[len(successorRows):]
				if strings.HasPrefix(ids, string(Unrecorded.Bytes())) {
					continue
				}
				err = id.UnmarshalBinary([]byte(ids[len(ids)/2:]))
			}
			if !yield(id, err) {
				return
			}
		}
	}
}

// CopySuccessors gives the rows to a fork that takes only one branch, whose value is tip. If they are too many, it
// records that they are missing.
func (s *State) CopySuccessors(fork *refs.Map, tip git.ID) error {
	var rows []refs.Row
	for row, err := range s.Refs.Rows(successorRows, "") {
		if err != nil {
			return err
		}
		if len(rows) == maxCopiedSuccessors {
			rows = []refs.Row{{Key: successorKey(Unrecorded, tip), Version: s.Version(s.Position)}}
			break
		}
		rows = append(rows, row)
	}
	for _, row := range rows {
		fork.SetRow(row, 0)
	}
	return nil
}

// LastUnrecorded returns the last position at which a landing may have been logged without its successors.
func (s *State) LastUnrecorded() Position {
	if s.Gate.SuccessorsFrom == 0 {
		return s.Position
	}
	return s.Gate.SuccessorsFrom - 1
}
