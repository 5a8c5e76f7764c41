package land

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// A merge queue is in the log, and [wal.Queue.Next] says what it needs. This file does the parts that take objects or
// tokens, and needs nothing from one step to the next.

const (
	// maxStepsInARow bounds a repository's steps before its other landings get a turn. Each step wakes a server again.
	maxStepsInARow = 8
	// A step tries up to maxTriedChanges, and takes no more once it has merged for maxBuildTime.
	maxTriedChanges = 4 * wal.MaxMembers
	maxBuildTime    = 2 * time.Second
	maxSpentAtOnce  = 1024
	// maxResumeTime leaves a step the time to log what it has found.
	maxResumeTime = answerTimeout * 2 / 3
)

// advanceQueues takes the steps that a repository's queues need, and deletes its spent refs. It returns the first failure.
func (l *Lander) advanceQueues(ctx context.Context, p *propose.Proposer) (failure error) {
	troubles := l.troublesOf(p.Repo())
	for range maxStepsInARow {
		news := troubles.countNews()
		var state *wal.State
		err := p.WithSnapshot(ctx, p.Recent, nil, func(s *replica.Snapshot) error {
			state = s.State
			return nil
		})
		if err != nil || state.Life != wal.Alive {
			return cmp.Or(failure, err)
		}
		moved := false
		for _, q := range state.Gate.Queues {
			if q.HasCulprits() { // It is a step of its own, so that a fork which cannot be read holds up no other.
				moved = true
				err = errors.Join(err, l.advance(ctx, p, q.Branch, (*step).blame))
			}
			if q.Next() != (wal.Move{}) {
				moved = true
				err = errors.Join(err, l.advance(ctx, p, q.Branch, (*step).move))
			}
		}
		if state.Gate.WaitCounts.Spent > 0 {
			err = errors.Join(err, deleteSpent(ctx, p))
		}
		failure = cmp.Or(failure, err)
		if !moved || (err != nil && troubles.countNews() == news) {
			break
		}
	}
	return failure
}

func deleteSpent(ctx context.Context, p *propose.Proposer) error {
	return p.WithSnapshot(ctx, p.Recent, nil, func(s *replica.Snapshot) error {
		updates, err := s.Waits().Spent(maxSpentAtOnce)
		if err == nil && len(updates) > 0 {
			_, err = p.Propose(ctx, s.State, wal.Entry{Actor: ownActor, Since: s.Position, Push: &wal.Push{Updates: updates, DeletesSpent: true}})
		}
		return err
	})
}

// A plan fills in a step, and reports whether that is to be logged.
type plan func(*step) (bool, error)

// advance takes one step, unless the log has moved on meanwhile.
func (l *Lander) advance(ctx context.Context, p *propose.Proposer, name string, decide plan) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	thorough, begun := false, time.Now()
	return p.WithSnapshot(ctx, p.Recent, nil, func(s *replica.Snapshot) error {
		ctx, done := l.TakeTurns(ctx, branch{repo: s.Repo}.owner(), "stacks")
		defer done()
		k := &step{Lander: l, ctx: ctx, target: &at{Target: p, snapshot: s}, snapshot: s, troubles: l.troublesOf(s.Repo), thorough: thorough}
		k.queue, _ = s.QueueOf(name)
		err := k.take(p, decide)
		switch refused, isRefusal := errors.AsType[*push.Refusal](err); {
		case isRefusal && refused.Verdict != wal.Verdict{}:
			return nil // Whatever has overtaken it has woken a server.
		case isRefusal && !thorough:
			thorough = true
			return replica.ErrOvertaken
		case err != nil && k.costly != 0 && !errors.Is(err, replica.ErrOvertaken):
			k.troubles.note(k.costly, time.Since(begun), err)
		}
		return err
	})
}

// A step is a [wal.QueueStep] while it is made.
type step struct {
	*Lander
	wal.QueueStep
	ctx      context.Context
	target   *at
	snapshot *replica.Snapshot
	queue    wal.Queue
	troubles *troubles
	// costly, unless zero, is the change that has made the new candidate slow or large. It is blamed if the step then fails.
	costly wal.Position
	// thorough is as for a stacker.
	thorough bool

	// update is the branch's, and objects is what the repository lacks of the new candidate.
	update  wal.Update
	objects []object
	// grants are those of the changes that land, and included is the waiting landings that those have beneath them.
	grants   []*auth.Grant
	included []wal.Included
}

func (k *step) take(p *propose.Proposer, decide plan) error {
	ref, _, err := k.snapshot.Refs.Get(k.queue.Branch)
	if err != nil {
		return err
	}
	k.update = wal.Update{Name: k.queue.Branch, Old: ref.ID, New: ref.ID}
	if isNeeded, err := decide(k); err != nil || !isNeeded {
		return err
	}
	updates, err := k.snapshot.CandidateUpdates(k.queue.After(&k.QueueStep, k.update.New))
	if err != nil {
		return err
	}
	for _, u := range updates {
		// The log would refuse it, and each refusal would wake a server to try again.
		if other, err := k.obstacleTo(u); err != nil || other != "" {
			return cmp.Or(err, fmt.Errorf("the ref %s is in the way of a candidate", other))
		}
	}
	r := push.Request{Actor: ownActor, Updates: append([]wal.Update{k.update}, updates...), Queue: &k.QueueStep, Since: k.snapshot.Position, Limits: k.Limits}
	if len(k.Landed) > 0 {
		r.Included = k.included
	}
	if len(k.objects) > 0 {
		data, err := packOf(k.snapshot.ObjectHash, k.objects)
		if err != nil {
			return err
		}
		r.Pack = bytes.NewReader(data)
	}
	_, err = push.Do(k.ctx, &guarded{at: k.target, lander: k.Lander, replica: p, grants: k.grants, format: p.Format()}, r)
	return err
}

func (k *step) move() (isNeeded bool, err error) {
	move := k.queue.Next()
	switch {
	case move.Land > 0:
		err = k.landOrRelease(k.queue.Passed(move.Land))
	case move.Build:
		if err = k.build(); err != nil && k.queue.Untidy {
			k.QueueStep, k.objects = wal.QueueStep{}, nil
			err = nil // A search need not wait for that.
		}
	}
	return move != wal.Move{}, err
}

// blame has each search's culprit dropped, unless a landing beside which it has failed may no longer land. It drops
// that one instead, which ends the search.
func (k *step) blame() (isNeeded bool, failure error) {
	var waits []wal.Wait
	inDoubt := map[wal.Position]bool{}
	for _, cleared := range k.queue.Culprits() {
		for _, position := range cleared {
			w, err := k.snapshot.Waits().At(k.queue.Branch, position)
			if err != nil {
				return false, err
			} else if w.Position != 0 && !inDoubt[position] { // Otherwise it has landed, or is listed already.
				waits, inDoubt[position] = append(waits, w), true
			}
		}
	}
	if slices.ContainsFunc(waits, k.troubles.isResting) {
		waits, failure = slices.DeleteFunc(waits, k.troubles.isResting), errResting
	}
	for _, t := range k.resumeAndNote(waits) {
		reason, err := reasonOf(t.err)
		if reason != "" {
			k.Ended = append(k.Ended, wal.Ending{Position: t.Position, Reason: reason})
		}
		inDoubt[t.Position], failure = t.err != nil, cmp.Or(failure, err)
	}
	for commit, cleared := range k.queue.Culprits() {
		if !slices.ContainsFunc(cleared, func(p wal.Position) bool { return inDoubt[p] }) {
			k.Blamed = append(k.Blamed, commit)
		}
	}
	if len(k.Ended)+len(k.Blamed) > 0 {
		return true, nil
	}
	return false, failure
}

// obstacleTo returns the ref, if any, that keeps a candidate's from being made.
func (k *step) obstacleTo(u wal.Update) (string, error) {
	if ref, _, err := k.snapshot.Refs.Get(u.Name); err != nil || ref.ID != u.Old {
		return u.Name, err
	}
	return k.snapshot.Refs.Conflict(u.Name, "")
}

// resumeAndNote notes the failures. A success is for its caller to note, since the landing may yet fail.
func (k *step) resumeAndNote(waits []wal.Wait) []turn {
	ctx, cancel := context.WithTimeout(k.ctx, maxResumeTime)
	defer cancel()
	turns := k.resume(ctx, k.snapshot.Repo, waits...)
	for _, t := range turns {
		if t.err != nil {
			k.troubles.note(t.Position, t.took, t.err)
		}
	}
	return turns
}

// landOrRelease gives up the candidate of a member that keeps others from landing.
func (k *step) landOrRelease(members wal.Members) error {
	err := k.land(members)
	if err == nil || k.snapshot.Gate.WaitCounts.All == 1 || k.target.Format() < wal.Format10 {
		return err
	}
	// A member could have landed since its own candidate or any later one passed.
	released, passed := wal.Position(0), time.Now()
	for _, c := range slices.Backward(k.queue.Chain[:k.queue.Next().Land]) {
		if at, isKnown := k.passedAt(c); isKnown && at.Before(passed) {
			passed = at
		}
		if i := slices.IndexFunc(c.Members, func(m wal.Member) bool { return k.troubles.holdsUp(m, passed) }); i >= 0 {
			released = c.Members[i].Position
		}
	}
	if released == 0 {
		return err
	}
	k.QueueStep, k.grants = wal.QueueStep{Released: released}, nil
	return nil
}

// passedAt returns the time of the last report on a candidate that has passed.
func (k *step) passedAt(c wal.Candidate) (_ time.Time, isKnown bool) {
	var last int64
	for report, err := range k.snapshot.Checks().Of(c.Members.Commit()) {
		if err != nil || c.State != wal.CheckSuccess {
			return time.Time{}, false
		}
		last = max(last, report.UnixMillis)
	}
	return time.UnixMilli(last), last != 0
}

// land moves the branch to the last of some members, unless some may no longer land. It then only drops those.
func (k *step) land(members wal.Members) (err error) {
	if code, _, err := k.snapshot.Checks().Judge(k.queue.Branch, members.Commit()); code != wal.Accepted || err != nil {
		return err // The reports have been forgotten, which an empty step makes the queue notice.
	}
	waits := make([]wal.Wait, len(members))
	for i, m := range members {
		if waits[i], err = k.snapshot.Waits().At(k.queue.Branch, m.Position); err != nil {
			return err
		}
	}
	undone := map[git.ID]bool{}
	turns := k.resumeAndNote(waits)
	for _, t := range turns {
		if t.err == nil {
			k.troubles.note(t.Position, t.took, nil)
		}
	}
	for _, t := range turns {
		if t.err == nil && undone[t.Undoes] {
			t.err = unlandable("another revert of the commit is ahead of it")
		}
		if reason, err := reasonOf(t.err); err != nil {
			return err
		} else if reason != "" {
			k.Ended = append(k.Ended, wal.Ending{Position: t.Position, Reason: reason})
			continue
		}
		undone[t.Undoes] = !t.Undoes.IsZero()
		k.Landed = append(k.Landed, wal.QueuedLanding{Position: t.Position, Options: t.request.Options})
		k.grants = append(k.grants, t.request.Grant)
	}
	if len(k.Ended) > 0 {
		k.Landed, k.grants = nil, nil
	} else {
		k.update.New, k.included = members.Commit(), k.includedBy(members, waits)
	}
	return nil
}

// includedBy returns those that it can find in a short time, since no change may keep a candidate from landing.
func (k *step) includedBy(members wal.Members, waits []wal.Wait) (included []wal.Included) {
	if k.target.Format() < wal.Format10 || k.snapshot.Gate.WaitCounts.All == int64(len(waits)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(k.ctx, maxBuildTime)
	defer cancel()
	before, err := k.newStack(ctx, k.snapshot, k.queue.Branch)
	if err != nil {
		return nil
	}
	d := newDraft(ctx, k.snapshot.ObjectHash, before.stored, nil, nil)
	for i := 0; i < len(waits) && ctx.Err() == nil; i++ {
		if p, err := before.part(d, waits[i].Commit); err == nil && len(p.own) > 1 {
			included, _ = k.snapshot.Waits().AppendIncluded(included, wal.Included{New: members[i].New}, k.queue.Branch, new(order).commits(p)[1:]...)
			for _, c := range p.own {
				before.merged[c.id] = true // A change on top of it need not read them again.
			}
		}
	}
	return included
}

// build merges free changes onto the end of the chain.
func (k *step) build() (failure error) {
	m := k.mannersOf(k.snapshot.State, k.queue.Branch)
	var welcome, benched []wal.Wait
	for limit := maxTriedChanges; ; limit *= 4 {
		free, err := k.snapshot.Waits().Free(k.queue.Branch, limit)
		if err != nil {
			return err
		}
		welcome, benched = m.part(free, k.Now())
		if sound, _ := k.troubles.part(welcome); len(sound) >= maxTriedChanges || len(free) < limit {
			break
		}
	}
	k.Onto = k.queue.Tail(k.update.Old)
	candidate, err := k.stackOn(k.Onto)
	if err != nil {
		return err
	}
	groups := [][]wal.Wait{welcome}
	if len(k.queue.Chain) == 0 {
		groups = append(m.byTimesMerged(welcome), m.byTimesMerged(benched)...)
	}
	begun := time.Now()
	for i := 0; i < len(groups) && len(k.Added) == 0; i++ {
		failure = errors.Join(failure, k.fill(candidate, groups[i], begun))
		if err := cost.Check(k.ctx); err != nil {
			return err
		}
	}
	for _, w := range benched[:min(len(benched), maxSpentAtOnce)] {
		if len(k.queue.Chain) > 0 {
			k.Parked = append(k.Parked, w.Position)
		}
	}
	m.noteStep(&k.QueueStep)
	k.objects = candidate.objects
	if len(k.Added)+len(k.Parked)+len(k.Ended) > 0 {
		return nil
	}
	return failure
}

// fill adds changes until the candidate is full. An error may be one change's alone, such as a key that this server
// has yet to be given. That change stays free.
func (k *step) fill(candidate *stack, waits []wal.Wait, begun time.Time) (failure error) {
	isOver := func() bool { return len(k.Added) == wal.MaxMembers || k.costly != 0 || cost.Check(k.ctx) != nil }
	try := func(t turn) error {
		started, err := time.Now(), t.err
		if _, failure := reasonOf(err); failure == nil {
			err = guard.Run(func() error { return k.add(candidate, t) })
			k.troubles.note(t.Position, time.Since(started), err)
		}
		isSlowOrLarge := time.Since(started) > maxBuildTime || candidate.bytes > maxStackBytes
		if isSlowOrLarge && len(k.Added) > 0 && k.Added[len(k.Added)-1].Position == t.Position {
			k.costly = t.Position
		}
		failure = cmp.Or(failure, err)
		return err
	}
	sound, failing := k.troubles.part(waits)
	if slices.ContainsFunc(failing, k.troubles.isResting) {
		failing, failure = slices.DeleteFunc(failing, k.troubles.isResting), errResting
	}
	for t := range k.turnsOf(failing[:min(len(failing), wal.MaxMembers)]) {
		_ = try(t) // It is in failure.
		if isOver() {
			return failure
		} else if time.Since(begun) > slowFailure && t.err == nil {
			break
		}
	}
	for t := range k.turnsOf(sound[:min(len(sound), maxTriedChanges)]) {
		if err := try(t); isOver() || (err == nil && time.Since(begun) > maxBuildTime) {
			break
		}
	}
	return failure
}

// turnsOf resumes landings a candidate's worth at a time.
func (k *step) turnsOf(waits []wal.Wait) iter.Seq[turn] {
	return func(yield func(turn) bool) {
		for some := range slices.Chunk(waits, wal.MaxMembers) {
			for _, t := range k.resumeAndNote(some) {
				if !yield(t) {
					return
				}
			}
		}
	}
}

func (k *step) stackOn(commit git.ID) (*stack, error) {
	made, err := k.newStackOn(k.ctx, k.snapshot, k.queue.Branch, commit)
	if err != nil {
		return nil, err
	}
	made.target = k.target
	if k.thorough {
		made.check = k.checker(k.ctx, k.target)
	}
	return made, nil
}

// add decides one change. Only what the branch itself says of it is final, since the chain may yet fail.
func (k *step) add(candidate *stack, t turn) error {
	var alone *stack
	o := k.orderOf(k.snapshot.Repo, t)
	if t.err == nil {
		alone, t.err = k.judge(k.ctx, k.target, k.snapshot, o, t.request, k.thorough)
	}
	if reason, err := reasonOf(t.err); err != nil {
		return err
	} else if reason != "" || alone.last.noChange != nil {
		k.Ended = append(k.Ended, wal.Ending{Position: t.Position, Reason: reason})
		return nil
	}
	before := candidate.tip.id
	err := candidate.add(o)
	switch _, isRefusal := errors.AsType[*Refusal](err); {
	case err != nil && !isRefusal && !errors.Is(err, errNotNow):
		return err
	case candidate.tip.id == before:
		k.Parked = append(k.Parked, t.Position)
	default:
		k.Added = append(k.Added, wal.Member{Position: t.Position, New: candidate.tip.id, IsSource: candidate.tip.id == t.Commit})
		k.Successors = append(k.Successors, candidate.last.made...)
	}
	return nil
}
