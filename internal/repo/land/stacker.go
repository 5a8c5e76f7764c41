package land

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// A stack takes no more landings once it has maxStackLandings, or has taken maxStackTime to merge, or adds maxStackBytes.
	maxStackLandings = 512
	maxStackTime     = 100 * time.Millisecond
	maxStackBytes    = 1 << 20
	// patience is how long a landing may wait for its turn. After that it is withdrawn, which bounds the queue.
	patience = 3 * time.Second
	// yieldTime is how long a stacker leaves the branch to a rival that has lost a race for it. A rival with
	// no peers may first try three of them again, then announce, and then wait to be adopted.
	yieldTime = 3 * time.Second
	// maxHeld is how long after it was sent a landing waits for a restore. That leaves time to log it within answerTimeout.
	// The time of its upload must not count, since its client chooses that.
	maxHeld = 8 * time.Second
)

// A stacker merges and logs the landings of one branch, one stack at a time. It lasts while any are waiting.
type stacker struct {
	*Lander
	branch
	replica *propose.Proposer
	// waiters is in order of arrival, and guarded by Lander.mu.
	waiters []*waiter
	// lost is the last [wal.LostStack] that needs no yielding to, once started is set.
	lost    wal.Position
	started bool
	// thorough says that the last stack was refused, and not by the log, so each landing's must be checked by itself.
	thorough bool
}

type waiter struct {
	*order
	arrived time.Time
	// gone reports whether whoever sent the order has closed its connection.
	gone func() bool
	done chan error
}

// wait returns once the log has answered a landing.
func (l *Lander) wait(ctx context.Context, o *order, gone func() bool) error {
	w, key := &waiter{order: o, arrived: time.Now(), gone: gone, done: make(chan error, 1)}, branch{o.Repo, o.Branch}
	l.mu.Lock()
	k := l.stackers[key]
	if l.ctx.Err() != nil {
		l.mu.Unlock()
		return errors.New("the server is stopping")
	}
	if k == nil {
		k = &stacker{Lander: l, branch: key}
		l.stackers[key] = k
		l.work.Go(k.run)
	}
	k.waiters = append(k.waiters, w)
	l.mu.Unlock()
	select {
	case err := <-w.done:
		return err
	case <-ctx.Done():
		k.dismiss(nil, func(other *waiter) bool { return other == w })
		return ctx.Err()
	}
}

// dismiss ends the wait of some waiters, and returns the others.
func (k *stacker) dismiss(err error, chosen func(*waiter) bool) []*waiter {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waiters = slices.DeleteFunc(k.waiters, func(w *waiter) bool {
		if !chosen(w) {
			return false
		}
		w.done <- err
		return true
	})
	return slices.Clone(k.waiters)
}

func (k *stacker) run() {
	k.replica = k.Replicas.Open(k.repo)
	defer k.replica.Close()
	for !k.retire() {
		if err := guard.Run(func() error { return k.replica.WithSnapshot(k.ctx, k.replica.Recent, nil, k.round) }); err != nil {
			k.Log.Debug("stacking failed", "repo", k.repo, "branch", k.name, "error", err)
			k.dismiss(err, func(*waiter) bool { return true })
		}
	}
}

func (k *stacker) retire() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.waiters) == 0 {
		delete(k.stackers, k.branch)
	}
	return len(k.waiters) == 0
}

// round lets go of the landings that a snapshot has answered, and proposes a stack of the others.
func (k *stacker) round(s *replica.Snapshot) (err error) {
	// The stack applies only to the branch as this snapshot has it, so not after what a client does once it has gone.
	k.dismiss(hangup.ErrGone, func(w *waiter) bool { return w.gone() })
	waiters := k.dismiss(nil, func(w *waiter) bool {
		outcome, _ := s.Answer(&w.Landing)
		return w.Landing.Since <= s.Position && outcome != wal.Pending
	})
	waiters = slices.DeleteFunc(waiters, func(w *waiter) bool { return w.Landing.Since > s.Position })
	if len(waiters) == 0 {
		return k.unlessIdle()
	}
	if k.yield(s, waiters) {
		return nil
	}
	// Nobody waits any longer for the stack, or pays for the landings that it holds.
	ctx, cancel := context.WithTimeout(k.ctx, answerTimeout)
	defer cancel()
	ctx, done := k.TakeTurns(ctx, k.owner(), "stacks")
	defer done()
	stack, err := k.newStack(ctx, s, k.name)
	if err != nil {
		return err
	}
	defer func() {
		for _, o := range stack.opened {
			o.lost = err != nil && k.replica.Lacks(ctx, o.Upload.Pack.Link.Key) // It would fail every stack.
		}
	}()
	target := &at{Target: k.replica, snapshot: s}
	stack.target = target
	if k.thorough {
		stack.check = k.checker(ctx, target)
	}
	update := wal.Update{Name: k.name, Old: stack.tip.id, ForwardOnly: true}
	format := k.replica.Format()
	landings, tried, err := k.fill(s, stack, waiters, format)
	if err != nil {
		return err
	}
	update.New = stack.tip.id
	data, err := packOf(stack.snapshot.ObjectHash, stack.objects)
	if err != nil {
		return err
	}
	if len(stack.objects) == 0 {
		data = nil // Even an empty pack can be over the limit on pushes, and no refusal could then be logged.
	}
	oldest := slices.MinFunc(waiters, func(a, b *waiter) int { return a.sent.Compare(b.sent) })
	r := push.Request{
		Updates: []wal.Update{update}, Stack: &wal.Stack{Landings: landings}, Included: stack.included,
		Since: s.Position, Pack: bytes.NewReader(data), Limits: k.Limits, Uploaded: stack.uploaded, Tails: map[string][]byte{},
	}
	r.Actor, r.Agent = soleSender(landings)
	for _, u := range stack.uploads {
		r.Stack.Uploads = append(r.Stack.Uploads, u.Pack)
		if len(u.Tail) > 0 {
			r.Tails[u.Pack.Tail.Name()] = u.Tail
		}
	}
	_, err = push.Do(ctx, &guarded{at: target, lander: k.Lander, replica: k.replica, grants: tried, format: format, holdUntil: oldest.sent.Add(maxHeld)}, r)
	return k.judge(err, len(landings))
}

// unlessIdle is for a round with nothing to stack. Any waiter has arrived since its snapshot was taken.
func (k *stacker) unlessIdle() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.waiters) > 0 {
		return replica.ErrOvertaken
	}
	return nil
}

// judge returns an error unless a stack applied. After [replica.ErrOvertaken] it is worth making another at once.
func (k *stacker) judge(err error, landings int) error {
	refused, isRefusal := errors.AsType[*push.Refusal](err)
	k.thorough = isRefusal && refused.Verdict == wal.Verdict{}
	if err == nil {
		k.stacks.WithLabelValues("true").Inc()
		k.stacked.Add(float64(landings))
		return nil
	}
	k.stacks.WithLabelValues("false").Inc()
	if !isRefusal {
		return err
	}
	if refused.Verdict.Code == wal.Moved {
		k.lost = max(k.lost, refused.Verdict.Position)
	}
	return replica.ErrOvertaken
}

// yield waits, and reports true, if a rival has lost a race for the branch. A server that
// reaches no peer is always slower than the committer, and would otherwise never land anything.
func (k *stacker) yield(s *replica.Snapshot, waiters []*waiter) bool {
	lost := s.Pushes.LostStack
	rival := k.started && lost.Branch == k.name && lost.Position > k.lost && s.Awaits(lost)
	k.started = true
	k.lost = max(k.lost, lost.Position)
	if !rival {
		return false
	}
	// After a failover, two servers may stack the same landing.
	if slices.ContainsFunc(waiters, func(w *waiter) bool { return w.Landing.ID == lost.ID }) {
		return false
	}
	// The rival may be unable to tell this server that it has landed, so this reads the index.
	landing := &wal.Landing{ID: lost.ID, Since: lost.Since}
	for end := time.Now().Add(yieldTime); time.Now().Before(end) && k.ctx.Err() == nil; {
		if outcome, _, _ := awaitAnswer(k.ctx, k.replica, landing, pollGap); outcome != wal.Pending {
			break
		}
	}
	return true
}

// fill adds landings to a stack until it is full, and returns their outcomes, and the tokens of those that were not withdrawn.
func (k *stacker) fill(s *replica.Snapshot, stack *stack, waiters []*waiter, format wal.Format) (landings []wal.Landing, tried []*auth.Grant, _ error) {
	begun, seen := time.Now(), make(map[wal.RequestID]bool)
	var textBytes int64
	for _, w := range inTurns(waiters, 0) {
		l := w.Landing
		full := time.Since(begun) > maxStackTime || stack.bytes+textBytes > maxStackBytes
		late := begun.Sub(w.arrived) > patience
		// A repeat waits for the next stack, by when the log has answered its id or its request.
		repeat := seen[l.ID] || seen[l.Request.ID]
		if repeat || len(landings) == maxStackLandings || (full && !late && len(landings) > 0) {
			continue
		}
		code, err := s.AdmitLanding(k.name, &l)
		if err = cmp.Or(err, cost.Check(stack.ctx)); err != nil {
			return nil, nil, err
		}
		if (full && late) || k.Revoked(k.ctx, w.Grant) != nil {
			err = refusal(wal.Withdrawn)
		} else if code != wal.Accepted {
			err = refusal(code)
		} else if err = w.catchUp(stack.ctx, s); err == nil {
			err = stack.add(w.order)
		}
		refused, isRefusal := errors.AsType[*Refusal](err)
		switch {
		case errors.Is(err, errNotNow):
			continue
		case isRefusal:
			l.Code, l.Refusal = refused.Verdict.Code, refused.encode()
		case err != nil && k.replica.Recover(err):
			return nil, nil, err
		case err != nil:
			// It may be this landing's alone, such as a source that has been collected.
			k.Log.Warn("a landing is withdrawn", "repo", k.repo, "branch", k.name, "error", err)
			l.Code = wal.Withdrawn
		}
		if l.Code != wal.Accepted {
			l.Options = nil
		} else if format >= wal.Format9 {
			l.Successors, l.NoChange = stack.last.made, stack.last.noChange
		}
		textBytes += int64(len(l.Refusal)) + push.OptionBytes(l.Options)
		l.New = stack.tip.id
		landings = append(landings, l)
		if l.Code != wal.Withdrawn {
			tried = append(tried, w.Grant)
		}
		seen[l.ID] = true
		seen[l.Request.ID] = l.Request.ID != wal.RequestID{}
	}
	return landings, tried, nil
}

// inTurns orders waiters so that their accounts take turns, at this depth and below. So
// minting tokens or opening connections gains nothing. Otherwise the oldest comes first.
func inTurns(waiters []*waiter, depth int) []*waiter {
	var groups [][]*waiter
	places := make(map[wal.Account]int)
	for _, w := range waiters {
		var account wal.Account
		if depth < len(w.Landing.Accounts) {
			account = w.Landing.Accounts[depth]
		}
		if _, known := places[account]; !known {
			places[account] = len(groups)
			groups = append(groups, nil)
		}
		groups[places[account]] = append(groups[places[account]], w)
	}
	for account, i := range places {
		if account != 0 && len(groups[i]) > 1 {
			groups[i] = inTurns(groups[i], depth+1)
		}
	}
	ordered := make([]*waiter, 0, len(waiters))
	for len(groups) > 0 {
		for i, group := range groups {
			ordered = append(ordered, group[0])
			groups[i] = group[1:]
		}
		groups = slices.DeleteFunc(groups, func(group []*waiter) bool { return len(group) == 0 })
	}
	return ordered
}

// soleSender returns the actor of all the accepted landings, if they have only one, and then likewise their agent.
func soleSender(landings []wal.Landing) (actor, agent string) {
	first := true
	for _, l := range landings {
		switch {
		case l.Code != wal.Accepted:
		case first:
			actor, agent = l.Actor, l.Agent
			first = false
		case l.Actor != actor:
			return "", ""
		case l.Agent != agent:
			agent = ""
		}
	}
	return actor, agent
}

// at is a repository whose pushes are checked against a snapshot that is at hand. That needs no
// confirmation, since a stack that was made on an old value does not apply.
type at struct {
	push.Target
	snapshot *replica.Snapshot
}

func (a *at) ConfirmOptimistically(context.Context) (*replica.Snapshot, replica.Pending, error) {
	return a.snapshot.Clone(), nil, nil
}

// guarded lets a stack leave only if none of its landings' tokens has been revoked meanwhile.
type guarded struct {
	*at
	lander    *Lander
	replica   *propose.Proposer
	grants    []*auth.Grant
	holdUntil time.Time
	// format is the one for which the stack was made. An entry of a later one would lack its successors.
	format wal.Format
}

func (g *guarded) Submit(ctx context.Context, s propose.Submission) (wal.Verdict, error) {
	s.HoldUntil = g.holdUntil
	s.Guard = func(ctx context.Context) error {
		if g.replica.Format() != g.format {
			return &push.Refusal{Reason: "the format level was raised"}
		}
		if slices.ContainsFunc(g.grants, func(grant *auth.Grant) bool { return g.lander.Revoked(ctx, grant) != nil }) {
			return &push.Refusal{Reason: "a token was revoked"}
		}
		return nil
	}
	var verdict wal.Verdict
	err := g.lander.InFlight(ctx, func(ctx context.Context) (err error) {
		verdict, err = g.replica.Submit(ctx, s)
		return err
	}, g.grants...)
	return verdict, err
}

// checker returns a function that checks objects as a push's are.
func (l *Lander) checker(ctx context.Context, t push.Target) func(*pack.Set, []object, git.ID) error {
	return func(uploaded *pack.Set, objects []object, tip git.ID) error {
		data, err := packOf(tip.Hash(), objects)
		if err != nil {
			return err
		}
		offer, err := push.Receive(ctx, t, push.Request{Pack: bytes.NewReader(data), Limits: l.Limits, Uploaded: uploaded}, tip)
		offer.Close()
		if refused, ok := errors.AsType[*push.Refusal](err); ok {
			return unlandable("%s", refused.Reason)
		}
		return err
	}
}
