package smarthttp

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	commits "kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// Nothing retains a base. If a push were shown one that no ref has reached for a window, a collection could take it before the pack arrives.

// maxBaseSteps bounds the refs, and again the events and commits, that one listing reads to find that out.
const maxBaseSteps = 2048

var errTooManySteps = errors.New("the search for the bases is too long")

// A baseSearch looks for some commits behind the values of refs.
type baseSearch struct {
	toucher
	snap    access.Confirmed
	objects *pack.Set
	// unmet has the levels of those that it has not found.
	unmet map[git.ID]uint32
	steps int
}

// doomedBases returns those of some stored bases that no ref has reached for half a window. If it cannot tell, it returns none:
// a push that is not shown its base uploads its whole tree, while one that loses this race succeeds when it is repeated.
func (x toucher) doomedBases(s access.Confirmed, stored []git.ID) map[git.ID]uint32 {
	if s.RefStats.Count > maxBaseSteps {
		return nil
	}
	since := x.window().Add(x.Gate.Replicas.Config().Retain / 2)
	reached := reachedBy(s.State, since)
	old := s.Recent.BasesThrough(x.writer(), reached)
	if len(old) == 0 {
		return nil
	}
	b := baseSearch{toucher: x, snap: s, objects: s.Objects(x.ctx), unmet: map[git.ID]uint32{}}
	for _, id := range old {
		if !slices.Contains(stored, id) {
			continue
		}
		if o, err := b.objects.Get(id); err == nil && o.Type == git.TypeCommit {
			b.unmet[id] = o.Level
		}
	}
	tip, _, err := s.Refs.Get(s.DefaultBranch)
	if err == nil {
		err = b.walk([]git.ID{tip.ID})
	}
	var values []git.ID
	if err == nil && len(b.unmet) > 0 {
		values, err = b.valuesSince(reached, since)
	}
	if err != nil || b.walk(values) != nil {
		return nil
	}
	return b.unmet
}

// reachedBy returns a position that the log had reached by a time, and reads nothing. A quiet log's timeline can be empty.
func reachedBy(s *wal.State, t time.Time) wal.Position {
	reached := max(history.Oldest(s), s.Timeline.Reached(t))
	for _, e := range s.Events() {
		if e.UnixMillis >= t.UnixMilli() {
			break
		}
		reached = max(reached, e.Position)
	}
	return reached
}

func (b *baseSearch) step() error {
	b.steps++
	if b.steps > maxBaseSteps {
		return errTooManySteps
	}
	return nil
}

// valuesSince returns the present values of the refs, and those that they have lost since a time, by which the log had reached a position.
func (b *baseSearch) valuesSince(reached wal.Position, since time.Time) (values []git.ID, _ error) {
	s := b.snap.State
	for e, err := range history.After(b.ctx, s, b.snap.ReadFile, reached) {
		if err = cmp.Or(err, b.step()); err != nil {
			return nil, err
		}
		for _, u := range e.Updates {
			if e.UnixMillis >= since.UnixMilli() && u.MayDiscard() {
				values = append(values, u.Old)
			}
		}
	}
	for ref, err := range s.Refs.Scan("", "") {
		if err != nil {
			return nil, err
		}
		values = append(values, cmp.Or(ref.Peeled, ref.ID))
	}
	return values, nil
}

// walk strikes off the bases that some values reach.
func (b *baseSearch) walk(values []git.ID) error {
	if len(b.unmet) == 0 {
		return nil
	}
	if len(values) > 2*maxBaseSteps {
		return errTooManySteps
	}
	var span commits.Span
	for _, id := range values {
		o, _, err := b.objects.Find(id)
		if err != nil {
			return err
		}
		if o.Type == git.TypeCommit {
			span.Wants = append(span.Wants, id)
		}
	}
	lowest := slices.Min(slices.Collect(maps.Values(b.unmet)))
	return commits.NewGraph(b.ctx, b.objects, nil).Walk(span, func(s commits.Step) error {
		delete(b.unmet, s.ID)
		if len(b.unmet) == 0 || s.Level < lowest {
			return commits.ErrStop
		}
		return b.step()
	})
}
