package land

import (
	"cmp"
	"math"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

// Below format 9 only its event tells of a landing, and only of its source.

// landingWeight is the memory of one landing in a ledger, in a line's commits.
const landingWeight = 2

// A ledger is such landings on a branch between two positions. Its line keeps one, so that each event is read once, and
// none from before the oldest merge base that anyone has asked about.
type ledger struct {
	landed         successors
	after, through wal.Position
	// level is that of the branch's value at after, and the highest if that is not known.
	level uint32
}

// unrecordedOf returns what landings from below format 9 have made of some commits.
func (k *stack) unrecordedOf(d *draft, commits []git.ID, p parting) (successors, error) {
	oldest, last := history.Oldest(k.snapshot.State), k.snapshot.LastUnrecorded()
	if last <= oldest {
		return nil, nil
	}
	base, err := rank(d.all, p.bases[0])
	if err != nil {
		return nil, err
	}
	l, err := k.line()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	if l.ledger.landed == nil {
		l.ledger = ledger{landed: successors{}, after: last, through: last, level: math.MaxUint32}
	}
	known := l.ledger
	l.mu.Unlock()

	more := known
	more.landed = successors{}
	_, err = k.readLandings(more.landed, max(known.through, oldest), last, 0)
	if err == nil && known.level > base.Level {
		var reached ledger
		reached, err = k.readLandings(more.landed, oldest, min(known.after, last), base.Level)
		if known.after <= last { // Otherwise the snapshot is older than all that the ledger has.
			more.after, more.level = reached.after, reached.level
		}
	}
	if err != nil {
		return nil, err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	kept := &l.ledger
	for id, made := range more.landed {
		for _, next := range made {
			if !slices.Contains(kept.landed[id], next) {
				kept.landed[id] = append(kept.landed[id], next)
				l.commits.Add(landingWeight)
			}
		}
	}
	kept.through = max(kept.through, last)
	if more.after < kept.after {
		kept.after, kept.level = more.after, more.level
	}
	found := successors{}
	for _, id := range commits {
		found[id] = slices.Clone(kept.landed[id])
	}
	return found, nil
}

// readLandings adds those between two positions, the newest first, until the branch is no higher than a level.
// It returns how far back it came.
func (k *stack) readLandings(landed successors, after, through wal.Position, level uint32) (reached ledger, _ error) {
	if through <= after {
		return ledger{after: after}, nil
	}
	q := history.Query{After: after, Through: through, Refs: history.NamesIn(history.Exactly(k.branch)), Backward: true}
	for e, err := range history.Select(k.ctx, k.snapshot.State, k.snapshot.ReadFile, q) {
		bytes := int64(len(landed) * landingWeight * commitBytes)
		if err := cmp.Or(err, cost.Of(k.ctx).Reserve(linePurpose, bytes), cost.Check(k.ctx)); err != nil {
			return reached, err
		}
		for _, l := range e.Landed {
			if !l.Source.IsZero() && l.Source != l.New {
				landed[l.Source] = append(landed[l.Source], l.New)
			}
		}
		// A branch that was put back is low too, and may have been restored since.
		i := slices.IndexFunc(e.Updates, func(u wal.Update) bool { return u.Name == k.branch && !u.Old.IsZero() && !u.Rewrites() })
		if i < 0 || level == 0 {
			continue
		}
		value, stored, err := k.stored.Find(e.Updates[i].New)
		if stored && value.Level <= level {
			var has bool
			if has, err = k.has(e.Updates[i].New); has {
				return ledger{after: e.Position - 1, level: value.Level}, nil
			}
		}
		if err != nil {
			return reached, err
		}
	}
	return ledger{after: after}, nil
}
