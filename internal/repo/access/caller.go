package access

import (
	"context"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// A Caller is one request's use of one repository, and all that a handler has of it. Every
// snapshot is checked against the caller's access at that moment, and every entry bears
// the caller's name. It is not for concurrent use.
type Caller struct {
	// Grant is nil for someone who is there only because the repository is public.
	Grant   *auth.Grant
	request Request
	door    door
	// overRate is the refusal that is due unless the request only deletes.
	overRate error
	origin   Origin
	// isUnambiguous says that [Caller.CheckAmbiguous] has passed the request.
	isUnambiguous bool
}

// Repo returns the name of the repository.
func (c *Caller) Repo() wal.Repo { return c.door.Repo() }

// Close ends the request's use of the replica.
func (c *Caller) Close() { c.door.replica.Close() }

// TempDir returns a folder for scratch files.
func (c *Caller) TempDir() string { return c.door.TempDir() }

// Warmup is how a Git request makes the replica ready. It gives no access to refs or objects.
type Warmup interface {
	Preload() bool
	KnownHash(context.Context) (git.Hash, bool)
	Prefetch(prefixes []string)
}

// Warmup returns that side of the replica.
func (c *Caller) Warmup() Warmup { return c.door.replica }

// Require fails unless the caller's token gives some access.
func (c *Caller) Require(need auth.Access) error {
	switch {
	case c.Grant == nil:
		return c.door.unlessPublic
	case !c.Grant.Allows(string(c.Repo()), need):
		return lacks(need, c.Repo())
	}
	return nil
}

// BeginUpload is for a request that has said what it wants, and has only bytes left to send.
// It judges the token's expiry for the last time, so that a slow upload still lands.
// Revocation is judged to the end.
func (c *Caller) BeginUpload(ctx context.Context) error {
	err := c.door.checkToken(ctx)
	c.door.uploading = c.door.uploading || err == nil
	return err
}

// Read returns a fresh snapshot of a repository that exists, and that the caller
// may read at that position. The caller must release it.
func (c *Caller) Read(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.door.Confirm(ctx)
	return c.ifAlive(ctx, s, err)
}

// ReadAsMeant is Read, but finds no repository that was made after the position which the client has named.
func (c *Caller) ReadAsMeant(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.Read(ctx)
	if named := c.origin.named(); err == nil && named > 0 && s.Born > named {
		s.Release()
		return nil, ErrNotFound
	}
	return s, err
}

// ReadRecent is Read for a snapshot that was fresh a moment ago.
func (c *Caller) ReadRecent(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.door.Recent(ctx)
	return c.ifAlive(ctx, s, err)
}

// ReadName is Read for what outlasts a name's repositories. While there is none, an administrator gets the
// snapshot, and so does a token that may read if the name has bans.
func (c *Caller) ReadName(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.door.Confirm(ctx)
	if err == nil && (c.Require(auth.Admin) == nil || (c.Require(auth.Read) == nil && len(s.Log.Banned.Objects) > 0)) {
		return c.unlessLost(ctx, s)
	}
	return c.ifAlive(ctx, s, err)
}

func (c *Caller) ifAlive(ctx context.Context, s *replica.Snapshot, err error) (*replica.Snapshot, error) {
	if err == nil {
		s, err = c.unlessLost(ctx, s)
	}
	if err == nil && s.Life != wal.Alive {
		s.Release()
		return nil, ErrNotFound
	}
	return s, err
}

// unlessLost does not call a name free whose index is lost. Only a token that covers the name gets so far.
func (c *Caller) unlessLost(ctx context.Context, s *replica.Snapshot) (*replica.Snapshot, error) {
	if !s.Head.Index.Unused() {
		return s, nil
	}
	if err := c.door.replica.CheckNamed(ctx); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

// ReadEvenDeleted is Read, but lets an administrator see a deleted repository, and
// so export it, until it is purged.
func (c *Caller) ReadEvenDeleted(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.door.Confirm(ctx)
	if err == nil && s.Life == wal.Deleted && c.Require(auth.Admin) == nil {
		return s, nil
	}
	return c.ifAlive(ctx, s, err)
}

// ReadDeletions is ReadEvenDeleted for undeleting, which goes on after a purge has erased only the name's last repository.
func (c *Caller) ReadDeletions(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.door.Confirm(ctx)
	if err == nil && (s.Life == wal.Deleted || len(s.Log.Recoverable) > 0) && c.Require(auth.Admin) == nil {
		return s, nil
	}
	return c.ifAlive(ctx, s, err)
}

// ReadToWrite is Read for a caller who may write, and so may create the repository:
// the snapshot need not have one.
func (c *Caller) ReadToWrite(ctx context.Context) (*replica.Snapshot, error) {
	if err := c.Require(auth.Write); err != nil {
		return nil, err
	}
	return c.door.Confirm(ctx)
}

// ReadRecentToWrite is ReadToWrite for a snapshot that was fresh a moment ago.
func (c *Caller) ReadRecentToWrite(ctx context.Context) (*replica.Snapshot, error) {
	if err := c.Require(auth.Write); err != nil {
		return nil, err
	}
	return c.door.Recent(ctx)
}

// WithSnapshot is [replica.Replica.WithSnapshot]. Take is one of the Read methods.
func (c *Caller) WithSnapshot(ctx context.Context, take replica.Source, answering func() bool, use func(*replica.Snapshot) error) error {
	return c.door.WithSnapshot(ctx, take, answering, use)
}

// Position returns the present end of the log, without building the replica. It is
// zero if nothing was ever logged under the name.
func (c *Caller) Position(ctx context.Context) (wal.Position, error) {
	head, err := c.door.confirmHead(ctx)
	if err != nil {
		return 0, err
	}
	return head.Index.Position, nil
}

// HasLog reports whether anything has ever been logged under the name. In a copy of a bucket, its position does not tell.
func (c *Caller) HasLog(ctx context.Context) (bool, error) {
	head, err := c.door.confirmHead(ctx)
	return err == nil && !head.Index.Unused(), err
}

// Push applies a push in the caller's name, with the caller's rights. Its errors are those of
// [push.Do], or a [*Denial]. MayWaiveChecks is honoured only for an administrator of all refs.
// It is bound to the request's arrival, unless the server has chosen its old values and gives their Since.
func (c *Caller) Push(ctx context.Context, r push.Request) (wal.Position, error) {
	if err := c.Require(auth.Write); err != nil {
		return 0, err
	}
	if err := c.BeginUpload(ctx); err != nil {
		return 0, c.RefusePush(ctx, r, err)
	}
	if c.overRate != nil && !onlyDeletes(r.Updates) {
		return 0, c.RefusePush(ctx, r, c.overRate)
	}
	for i, u := range r.Updates {
		if !c.Grant.MayWrite(u.Name) {
			return 0, &push.Refusal{Update: i, Reason: c.Grant.OnlyWrites()}
		}
		// A stored ref of such a name stops everyone's landings by Git.
		if strings.HasPrefix(u.Name, auth.LandingPrefix) && !u.New.IsZero() && !c.Grant.MayWrite("refs/") {
			return 0, &push.Refusal{Update: i, Reason: "only a token that may write every ref can store one under " + auth.LandingPrefix}
		}
	}
	c.door.uploads = true
	allRefs := len(c.Grant.RefPrefixes) == 0
	administers := c.administers()
	r.Actor, r.Agent = c.Actor(), c.Grant.Agent
	switch {
	case administers:
		r.Rights = wal.MayChangeDefault
	case allRefs:
		r.Rights = wal.MayChooseDefault
	default:
		r.Rights = 0
	}
	r.MayWaiveChecks = r.MayWaiveChecks && administers
	if r.Since == 0 {
		r.Arrived = func() wal.Position { return c.door.since }
	}
	position, err := c.push(ctx, r)
	return position, c.copies().unlessCopied(ctx, c.copies().sendingOfPush(r), err)
}

func (c *Caller) push(ctx context.Context, r push.Request) (wal.Position, error) {
	if err := c.CheckAmbiguous(ctx, r); err != nil {
		return 0, err
	}
	if onlyDeletes(r.Updates) {
		return c.door.deleteRefs(ctx, r, c.overRate)
	}
	return push.Do(ctx, &c.door, r)
}

func (c *Caller) administers() bool { return c.Grant.CoversAllRefs() && c.Require(auth.Admin) == nil }

// Propose logs any other entry in the caller's name, once, as [propose.Proposer.Propose] does.
// Base must have come from this caller.
func (c *Caller) Propose(ctx context.Context, base *wal.State, e wal.Entry) (wal.Verdict, error) {
	if err := c.Require(auth.Write); err != nil {
		return wal.Verdict{}, err
	}
	e.Actor, e.Agent = c.Actor(), c.Grant.Agent
	e.Since = base.Position
	return c.door.Submit(ctx, propose.Submission{Base: base, Entry: e})
}

// Change logs the entry that draft makes from a fresh snapshot, which need not have a
// repository. If the entry loses a race with another, it is drafted again, but never
// over a change, since the request arrived, to what it would change.
func (c *Caller) Change(ctx context.Context, draft func(*replica.Snapshot) (wal.Entry, error)) (wal.Verdict, error) {
	return c.ChangeFrom(ctx, c.ReadToWrite, draft)
}

// ChangeFrom is Change with snapshots from one of the Read methods, for a request that has had a fresh one already.
func (c *Caller) ChangeFrom(ctx context.Context, take replica.Source, draft func(*replica.Snapshot) (wal.Entry, error)) (verdict wal.Verdict, err error) {
	err = c.WithSnapshot(ctx, take, nil, func(s *replica.Snapshot) error {
		e, err := draft(s)
		if err == nil {
			err = c.door.checkUnchanged(s.State, e)
		}
		if err == nil {
			verdict, err = c.Propose(ctx, s.State, e)
		}
		if err == nil && (verdict.Code == wal.Stale || verdict.Code == wal.Outdated) {
			return replica.ErrOvertaken
		}
		return err
	})
	return verdict, err
}

// Deletion drafts that of the repository. It destroys no change that came after the position which its client has named.
// A busy repository could then never be deleted, so one that may race is refused only once the position is old.
func (c *Caller) Deletion(s *wal.State, mayRace bool) (wal.Entry, error) {
	named := c.origin.named()
	binds := named > 0 && (!mayRace || named < s.Timeline.Ago(wal.LandingLifetime))
	if binds && s.Born <= named && s.Changed > named {
		return wal.Entry{}, &Denial{Cause: Conflict, Reason: "the repository has changed since the position that the request names; read it before you try again"}
	}
	return wal.Entry{Delete: &wal.Delete{Exclusive: binds}}, nil
}

// checkUnchanged refuses an entry that could undo what its client has done since giving it up.
func (d *door) checkUnchanged(s *wal.State, e wal.Entry) error {
	conflict := func(what string) error {
		return &Denial{Cause: Conflict, Reason: "the " + what + " have changed since the request was made, perhaps by a copy of it; read them before you try again"}
	}
	needsRepository := e.Delete != nil || e.Configure != nil || e.Subscribe != nil || e.DropWait != nil
	switch {
	case needsRepository && s.Born > d.since:
		return ErrNotFound
	case e.Configure != nil && s.Settings.Revision > d.since:
		return conflict("settings")
	case e.Subscribe != nil && s.HooksChanged > d.since:
		return conflict("hooks")
	case e.DropWait != nil && e.DropWait.Position > d.since:
		return conflict("waiting landings")
	}
	return nil
}

// Actor names the caller in the log.
func (c *Caller) Actor() string {
	if c.Grant == nil {
		return ""
	}
	return c.Grant.Subject
}

// Format returns the format in which this server writes entries.
func (c *Caller) Format() wal.Format { return c.door.Format() }
