package wal

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// A branch can gain a waiting landing's commit beneath another's. The log cannot see that, so the push that does it says so.

// MaxIncluded bounds those of one push. Any others end at their own turns.
const MaxIncluded = 4096

// An Included is the landing that began to wait at a position, and the update of a [Push] by which its branch gains its commit.
type Included struct {
	_        struct{} `cbor:",toarray"`
	Update   uint32
	Position Position
	// New is the branch's value after the landing that has brought it, or after a plain push.
	New git.ID
}

// AnyFor reports whether any landing waits for a branch.
func (q Waits) AnyFor(branch string) (bool, error) {
	waits, err := q.named(branchKey(branch), "", 1)
	return len(waits) > 0, err
}

// AppendIncluded adds the landings that wait to bring one of some commits to a branch. Each is as by, with its own position.
func (q Waits) AppendIncluded(included []Included, by Included, branch string, commits ...git.ID) ([]Included, error) {
	for i := 0; i < len(commits) && len(included) < MaxIncluded && q.state.Gate.WaitCounts.All > 0; i++ {
		waits, err := q.Of(commits[i])
		if err != nil {
			return included, err
		}
		for _, w := range waits {
			if w.Branch == branch {
				by.Position = w.Position
				included = append(included, by)
			}
		}
	}
	return included, nil
}

func (p *Push) validIncluded(e *Entry) bool {
	isStray := func(c Included) bool { return int(c.Update) >= len(p.Updates) || c.New.IsZero() }
	return len(p.Included) == 0 || (e.Format >= Format10 && !slices.ContainsFunc(p.Included, isStray))
}

// endIncluded ends them as landed.
func (q Waits) endIncluded(event *Event, p *Push) error {
	for i := 0; p != nil && i < len(p.Included); i++ {
		u := p.Updates[p.Included[i].Update]
		w, err := q.At(u.Name, p.Included[i].Position)
		if err == nil && w.Position != 0 && u.Old != u.New {
			err = q.end(event, WaitChange{Wait: w, New: p.Included[i].New, IsIncluded: true})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
