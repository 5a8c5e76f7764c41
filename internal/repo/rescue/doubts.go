package rescue

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// CandidatePrefix and an id name a ref that keeps another value which a doubtful ref may have.
const CandidatePrefix = "refs/rescued/"

// A doubt says that the verdict of a ref's update was guessed, since lost changes came before it.
type doubt struct {
	// other is the ref's value if the guess is wrong.
	other git.ID
	// It holds from one position, and until another unless that is zero.
	from, until wal.Position
	// gaps counts those that came before it.
	gaps int
}

// isGuessed reports whether a ref got its value at a position after a gap. Records have no verdicts, and any may have rested on what is lost.
func (r *Remains) isGuessed(ref git.Ref, at wal.Position) bool {
	if r.known == nil || at <= r.knownAt {
		return false
	}
	known, _, err := r.known.Get(ref.Name)
	return err != nil || known.ID != ref.ID
}

// noteVerdict takes an update as it was logged. A client that moves a ref on from a guessed value has very likely seen it there, so the other values are dropped.
func (r *Remains) noteVerdict(u wal.Update, before git.ID, accepted bool) {
	doubts := r.doubts[u.Name]
	followsGuess := len(doubts) > 0 && doubts[len(doubts)-1].gaps == len(r.Gaps)
	switch {
	case followsGuess && accepted && u.Old == before:
		for i := range doubts {
			if doubts[i].until == 0 {
				doubts[i].until = r.Position
			}
		}
	case followsGuess && !accepted && doubts[len(doubts)-1].until != 0:
	default:
		for _, other := range []git.ID{before, u.New} {
			r.doubts[u.Name] = append(r.doubts[u.Name], doubt{other: other, from: r.Position, gaps: len(r.Gaps)})
		}
	}
}

// Doubtful returns the refs whose values at a position rest on a guess, each with all the values that are known to be possible.
// The zero id stands for no ref. Keepers has a ref for each of those that is whole.
func (r *Remains) Doubtful(ctx context.Context, at wal.Position) (values map[string][]git.ID, keepers []git.Ref) {
	values = map[string][]git.ID{}
	w, met := &walk{objects: r.objects, whole: map[git.ID]bool{}}, map[git.ID]bool{{}: true}
	for name, doubts := range r.doubts {
		for _, d := range doubts {
			hasEnded := d.until != 0 && d.until <= at
			if d.from > at || hasEnded || slices.Contains(values[name], d.other) {
				continue
			}
			values[name] = append(values[name], d.other)
			if !met[d.other] && d.other.Fits(r.ObjectHash) && w.isWhole(ctx, d.other) {
				keepers = append(keepers, git.Ref{Name: CandidatePrefix + d.other.String(), ID: d.other})
			}
			met[d.other] = true
		}
	}
	return values, keepers
}
