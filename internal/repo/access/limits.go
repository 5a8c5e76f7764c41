package access

import (
	"context"
	"errors"
	"path"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// refBytes is about what the log stores of a ref's update, besides its name.
	refBytes = 64
	// logBytes is about what a log of one small entry takes.
	logBytes = 1024
)

// overLimit turns the refusal of a limit into a denial.
func overLimit(err error) error {
	exceeded, ok := errors.AsType[*limit.Exceeded](err)
	switch {
	case !ok:
		return err
	case exceeded.RetryAfter > 0:
		return &Denial{Cause: OverRate, Reason: err.Error(), Limit: exceeded}
	}
	return &Denial{Cause: Forbidden, Reason: err.Error(), Limit: exceeded}
}

// CountRequest applies the limits on rate to a request that concerns no repository.
// [Gate.Authorize] does it for the others.
func (g *Gate) CountRequest(token *auth.Grant) error { return overLimit(g.Limits.Request(token, "")) }

func (c *Caller) countRequest(ctx context.Context) error {
	if c.request.counted {
		return nil
	}
	c.overRate = overLimit(c.door.gate.Limits.Request(c.door.token, c.Repo()))
	if c.request.MayDelete {
		return nil
	}
	if c.request.AwaitsRate {
		c.awaitRate(ctx)
	}
	return c.overRate
}

// AwaitRate lets a push that is over a rate wait for it, since no Git repeats one. If that does not help, the refusal is still due.
func (c *Caller) AwaitRate(ctx context.Context, updates []wal.Update) {
	if !onlyDeletes(updates) {
		c.awaitRate(ctx)
	}
}

func (c *Caller) awaitRate(ctx context.Context) {
	if denial, ok := errors.AsType[*Denial](c.overRate); ok {
		c.overRate = overLimit(c.door.gate.Limits.AwaitRequest(ctx, c.door.token, c.Repo(), denial.Limit))
	}
}

// effectOf returns what an entry adds and frees if it is accepted. Bytes are freed only by collection.
// The files that it links were charged as they were stored. A fork shares its parent's, refs included.
func effectOf(base *wal.State, e *wal.Entry) (added, freed limit.Amounts) {
	added, freed = limit.Amounts{}, limit.Amounts{}
	if e.Creates(base) {
		added[limit.Repositories] = 1
	}
	if e.Fork != nil && path.Dir(string(e.Fork.Ancestors[0].Repo)) != path.Dir(string(base.Repo)) {
		added[limit.Bytes] = refBytes // So an owner that has no room cannot go on borrowing.
	}
	if base.Position == 0 && (e.Refuse != nil || e.Skip != nil) {
		added[limit.Bytes] = logBytes
	}
	if e.Delete != nil {
		freed[limit.Repositories] = 1
	}
	if e.Check != nil {
		added[limit.Bytes] = refBytes + int64(len(e.Check.Name)+len(e.Check.URL))
	}
	var refs int64
	if e.Restore != nil {
		refs = e.Restore.RefCount - base.RefStats.Count
		added[limit.Bytes] = push.OptionBytes(e.Restore.Options)
	}
	if e.Push != nil {
		added[limit.Bytes] = int64(len(e.Inline))
		if !onlyDeletes(e.Push.Updates) { // A deletion has been weighed.
			added[limit.Bytes] += push.OptionBytes(e.Push.Options)
		}
		for _, u := range e.Push.Updates {
			if !u.Old.IsZero() {
				refs--
			}
			if !u.New.IsZero() {
				refs++
				added[limit.Bytes] += refBytes + int64(len(u.Name))
			}
		}
	}
	added[limit.Refs] = max(0, refs)
	freed[limit.Refs] = max(0, -refs)
	return added, freed
}

// withinLimits charges for an entry before it leaves, so that those in flight count, and no
// limit has anything to say afterwards. An entry whose outcome is unknown stays charged.
func (d *door) withinLimits(ctx context.Context, base *wal.State, e *wal.Entry, propose func() (wal.Verdict, error)) (wal.Verdict, error) {
	limits := d.gate.Limits
	added, freed := effectOf(base, e)
	take := limits.Take
	if e.Fork != nil && e.Fork.Ancestors[0].Undeleted {
		take = limits.TakeToUndelete
	} else if e.Fork != nil {
		// Its refs are shared, so they count for its owner but not for the token.
		if err := limits.Check(ctx, nil, d.Repo(), 0, limit.Amounts{limit.Refs: e.Fork.RefCount}); err != nil {
			return wal.Verdict{}, overLimit(err)
		}
	}
	if err := d.weigh(ctx, base, e, added, take); err != nil {
		return wal.Verdict{}, err
	}
	verdict, err := propose()
	switch {
	case errors.Is(err, replica.ErrUnknown):
		return verdict, err
	case err != nil:
		freed = added
	case verdict.Code != wal.Accepted:
		freed = added
		delete(freed, limit.Bytes) // Its record has them all the same.
	case added[limit.Repositories] > 0 && !d.bornAt(ctx, verdict.Position):
		freed[limit.Repositories] = 1 // Another push made it first.
	}
	limits.Give(d.token, d.Repo(), freed)
	return verdict, err
}

// A scale is [limit.Keeper.Take] or the like.
type scale func(ctx context.Context, token *auth.Grant, repo wal.Repo, refs int64, growth limit.Amounts) error

// weigh judges what an entry adds, beside the refs that its repository has.
func (d *door) weigh(ctx context.Context, base *wal.State, e *wal.Entry, added limit.Amounts, judge scale) error {
	judgeAt := func(s *wal.State) error {
		var refs int64
		if s.Life == wal.Alive {
			refs = s.RefStats.Count
		}
		return overLimit(judge(ctx, d.token, d.Repo(), refs, added))
	}
	if e.Push != nil && added[limit.Refs] > 0 {
		return d.withPresentRefs(ctx, judgeAt)
	}
	return judgeAt(base)
}

// withPresentRefs is for counting the refs before a push, whose own snapshot may never have been confirmed. The replica
// has passed a confirmed position since. But as with any refusal, only a confirmed snapshot has the last word.
func (d *door) withPresentRefs(ctx context.Context, take func(*wal.State) error) error {
	s, err := d.replica.Await(ctx, func(*wal.State) bool { return true })
	if err != nil {
		return err
	}
	defer s.Release()
	err = take(s.State)
	if denial, ok := errors.AsType[*Denial](err); !ok || denial.Limit.Resource != limit.Refs || denial.Limit.RetryAfter > 0 {
		return err
	}
	confirmed, err := d.Confirm(ctx)
	if err != nil {
		return err
	}
	defer confirmed.Release()
	return take(confirmed.State)
}

func (d *door) bornAt(ctx context.Context, position wal.Position) bool {
	s, err := d.replica.Await(ctx, func(*wal.State) bool { return true })
	if err != nil {
		return true
	}
	defer s.Release()
	return s.Born >= position
}

// CheckRoom fails if the limits would refuse a change of that size. It spares the work of preparing one.
func (c *Caller) CheckRoom(ctx context.Context, growth limit.Amounts) error {
	return overLimit(c.door.gate.Limits.Check(ctx, c.door.token, c.Repo(), 0, growth))
}

func (d *door) storeWithinLimits(ctx context.Context, bytes int64, store func() error) error {
	growth := limit.Amounts{limit.Bytes: bytes}
	if err := d.gate.Limits.Take(ctx, d.token, d.Repo(), 0, growth); err != nil {
		return overLimit(err)
	}
	err := store()
	if err != nil && !errors.Is(err, replica.ErrUnknown) { // As for an entry, what may yet apply stays charged.
		d.gate.Limits.Give(d.token, d.Repo(), growth)
	}
	return err
}
