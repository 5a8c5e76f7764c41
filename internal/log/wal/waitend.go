package wal

import (
	"math"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// Git can ask about a waiting landing only by sending it again. So from format 10 on, the state remembers how the last
// landing of each [KeptRef] has ended, for as long as it does the checks that were reported by then.

// maxEndReasonBytes bounds the reason that is remembered. The event has all of it.
const maxEndReasonBytes = 1024

// A WaitEnd says that the landing which began to wait at a position has landed as New, or was dropped for a Reason.
type WaitEnd struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	New      git.ID
	Reason   string
}

func endKey(source string) string { return endRows + source + "\x00" }

// EndOf returns that of a source's last landing to have ended. Its position is zero if none is remembered.
func (q Waits) EndOf(source string) (WaitEnd, error) {
	for end, err := range rowsOf[WaitEnd](q.state, endKey(source), "") {
		return end, err
	}
	return WaitEnd{}, nil
}

func (s *State) recordEnds(event *Event) {
	for _, w := range event.Waits {
		if hasEnded := w.Reason != "" || !w.New.IsZero(); hasEnded && strings.HasPrefix(w.Source, KeptPrefix) {
			s.setRow(endKey(w.Source), WaitEnd{Position: w.Position, New: w.New, Reason: w.Reason[:min(len(w.Reason), maxEndReasonBytes)]})
		}
	}
}

// revertOf stands for all the reverts of a commit on a branch, each of which has a source of its own.
func revertOf(undone git.ID, branch string) git.ID { return OnBranch(undone, "revert "+branch) }

// OriginOf returns a [Wait.Origin]. Each holder of a token has its own, as with a [KeptRef].
func OriginOf(hash git.Hash, fork Repo, branch, holder string) git.ID {
	return hash.Sum(git.TypeBlob, []byte("origin\x00"+string(fork)+"\x00"+branch+"\x00"+holder))
}

// names returns the ids by which rows find a landing: its commit, and those that it shares with other landings of its change.
func (w Wait) names() []git.ID {
	names := []git.ID{w.Commit}
	if !w.Undoes.IsZero() {
		names = append(names, revertOf(w.Undoes, w.Branch))
	}
	if !w.Origin.IsZero() {
		names = append(names, w.Origin)
	}
	return names
}

// names returns those of the waiting landings that would make the same change to a branch.
func (l Landed) names(branch string) []git.ID {
	if l.Undoes.IsZero() {
		return []git.ID{l.Source}
	}
	return []git.ID{l.Source, revertOf(l.Undoes, branch)}
}

// Of returns the landings whose source is a commit.
func (q Waits) Of(commit git.ID) ([]Wait, error) { return q.named(commitKey(commit), "", math.MaxInt) }

// Replaced returns the landings in whose place one would wait.
func (q Waits) Replaced(by Wait) (waits []Wait, err error) {
	if !by.Origin.IsZero() {
		if waits, err = q.Of(by.Origin); err != nil {
			return nil, err
		}
	}
	earlier, err := q.Get(by.Source)
	if earlier.Position != 0 && (len(waits) == 0 || waits[0].Position != earlier.Position) {
		waits = append(waits, earlier)
	}
	return waits, err
}
