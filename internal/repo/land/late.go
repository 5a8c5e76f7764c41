package land

import (
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// A landing is made on whatever the branch has become, so no old value stops one whose client has given
// up and moved on. If the client has closed its connection, the socket says so. For when that close never
// arrives, a landing is checked against the branch's events since its request began:
//
//   - one with an old value does not apply once the branch has left that;
//   - one with a source does not apply once the branch has been rewritten, or has had that source landed;
//   - edits with no old value and no key do not overwrite a file that was written after they arrived, if they are late;
//   - edits that name a position do not follow a rewrite of the branch, or overwrite a file that was written after it;
//   - one that is to wait does not begin to once its source's waiting landing has changed.

// CheckLate refuses edits with no old value and no key, if they would overwrite what was written while they lay waiting.
func (l *Lander) CheckLate(ctx context.Context, s *replica.Snapshot, r Request) error {
	o := l.newOrder(s.Repo, r)
	o.Old = nil
	if err := o.catchUp(ctx, s); err != nil || !o.Overtaken {
		return err
	}
	return o.tooLate()
}

// checkAge refuses a landing that has lain in this server for its whole lifetime, as in a pause, whatever key or position it has.
// The log counts only from the order's Since, so that must be set first. A large landing may take any time to check and upload.
func (l *Lander) checkAge(ctx context.Context, o *order) error {
	age := hangup.Unread(ctx)
	if o.Upload == nil {
		age = max(age, hangup.Silence(ctx))
	}
	stalled := !o.began.IsZero() && l.stalls.lastEnded().After(o.began)
	if age < l.MaxAge && !stalled {
		return nil
	}
	return withdrawn("the landing was delayed for so long that you may have given it up; nothing was changed, so try again")
}

// catchUp sets Overtaken if the events up to a snapshot call for that. It reads each of them once.
func (o *order) catchUp(ctx context.Context, s *replica.Snapshot) error {
	if o.Checked == 0 || o.Checked >= s.Position || o.Overtaken || o.races() {
		return nil
	}
	if s.Log.Deleted > o.Checked {
		return refusal(wal.NoRepository)
	}
	ref, exists, err := s.Refs.Get(o.Branch)
	if err == nil && (!exists || s.ChangedAt(ref) > o.Checked) {
		o.Overtaken, err = o.findOvertaking(ctx, s)
	}
	if err == nil {
		o.Checked = s.Position
	}
	return err
}

// races reports whether the order is of edits that may overwrite whatever files the branch has.
func (o *order) races() bool {
	r := o.Landing.Request
	namesNothing := o.Strategy == Edit && o.Old == nil && r.Since == nil
	return namesNothing && (r.Key != nil || time.Since(o.began) < o.lateAfter)
}

// checkStillMeant refuses a landing that is to wait, for any event up to a snapshot that would have dropped it.
func (o *order) checkStillMeant(ctx context.Context, s *replica.Snapshot, r Request, w wal.Wait) error {
	switch err := o.catchUp(ctx, s); {
	case err != nil:
		return err
	case o.Overtaken:
		return o.tooLate()
	case s.Restores.Last > r.Since:
		return refusal(wal.Outdated)
	case s.Gate.WaitCounts.Marker == "" || s.Changed <= r.Since:
		return nil
	}
	hasSameSource := func(other wal.WaitChange) bool {
		return other.Source == w.Source || (other.Origin == w.Origin && !w.Origin.IsZero())
	}
	for event, err := range history.After(ctx, s.State, s.ReadFile, max(r.Since+1, s.Born)-1) {
		if err != nil {
			return o.explainExpiry(err)
		}
		if slices.ContainsFunc(event.Waits, hasSameSource) {
			return refusal(wal.Superseded)
		}
	}
	return nil
}

func (o *order) explainExpiry(err error) error {
	switch {
	case !errors.Is(err, history.ErrExpired):
		return err
	case o.Landing.Request.Since != nil:
		return &Refusal{Verdict: wal.Verdict{Code: wal.Outdated}, Reason: "the position that the request names is before the retention window"}
	}
	return withdrawn("the request began before the retention window; try again")
}

func (o *order) findOvertaking(ctx context.Context, s *replica.Snapshot) (bool, error) {
	for event, err := range history.After(ctx, s.State, s.ReadFile, max(o.Checked+1, s.Born)-1) {
		if err != nil {
			return false, o.explainExpiry(err)
		}
		i := slices.IndexFunc(event.Updates, func(u wal.Update) bool { return u.Name == o.Branch && u.Old != u.New })
		if i < 0 {
			continue
		}
		if overtakes, err := o.isOvertakenBy(ctx, s.Objects(ctx), event.Updates[i], event.Landed); overtakes || err != nil {
			return overtakes, err
		}
	}
	return false, nil
}

func (o *order) isOvertakenBy(ctx context.Context, objects *pack.Set, u wal.Update, landed []wal.Landed) (bool, error) {
	switch {
	case o.Old != nil:
		return u.Old == *o.Old, nil
	case u.Rewrites():
		return true, nil
	case o.Strategy != Edit:
		return slices.ContainsFunc(landed, o.repeats), nil
	}
	values := []git.ID{u.Old, u.New}
	for _, l := range landed[:max(0, len(landed)-1)] {
		values = slices.Insert(values, len(values)-1, l.New)
	}
	trees := make([]git.ID, len(values))
	for i, id := range values {
		if id.IsZero() {
			continue
		}
		c, err := newDraft(ctx, id.Hash(), objects, nil, nil).commit(id)
		if err != nil {
			return false, err
		}
		trees[i] = c.Tree
	}
	return o.overwrites(objects, trees)
}

// overwrites reports whether edits touch a path that differs between any of a branch's successive trees.
func (o *order) overwrites(objects compose.Reader, trees []git.ID) (bool, error) {
	for i := 1; i < len(trees); i++ {
		if paths, err := compose.Conflicts(objects, trees[i-1], trees[i], o.Edits); len(paths) > 0 || err != nil {
			return len(paths) > 0, err
		}
	}
	return false, nil
}

// checkStacked leaves edits or a revert for the next stack if an earlier landing of this one overtakes them. The events will then show that.
func (k *stack) checkStacked(o *order) error {
	if k.undone[o.Landing.Undoes] {
		return errNotNow
	}
	if o.Strategy != Edit || o.Checked == 0 || o.races() {
		return nil
	}
	overwrites, err := o.overwrites(newDraft(k.ctx, k.snapshot.ObjectHash, k.stored, nil, k.added), k.trees)
	if overwrites || errors.Is(err, errTooLarge) {
		return errNotNow
	}
	return err
}

// tooLate is the refusal of an order that has been overtaken.
func (o *order) tooLate() *Refusal {
	r := refusal(wal.Outdated)
	switch {
	case o.Old != nil:
		r.Verdict.Code, r.Reason = wal.Moved, push.ChangedBack
	case o.Strategy != Edit:
		r.Reason = "since the request began, the branch has been rewritten or has had this source landed; try again if you still mean it"
	case o.Landing.Request.Since != nil:
		r.Reason = "the commit's files or its branch have been replaced since the position that it names"
	default:
		r = withdrawn("the commit was delayed, and its files or its branch have been replaced since it arrived; try again, " +
			"or give it an idempotency key")
	}
	return r
}

func withdrawn(reason string) *Refusal {
	return &Refusal{Verdict: wal.Verdict{Code: wal.Withdrawn}, Reason: reason}
}
