package access

import (
	"context"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

var errReadOnly = &Denial{http.StatusForbidden, "the token does not give write access"}

// A Caller has been admitted to one repository. It is all that a handler has of that
// repository, so every snapshot is checked against the caller's access, and every
// entry bears the caller's name.
type Caller struct {
	// Grant is nil for someone who is there only because the repository is public.
	Grant *auth.Grant

	replica *replica.Replica
	disk    *scratch.Budget
	// denial is what a caller without a grant is told if the repository is not public.
	denial error
}

// Repo returns the name of the repository.
func (c *Caller) Repo() wal.Repo { return c.replica.Repo() }

// Close ends the request's use of the replica.
func (c *Caller) Close() { c.replica.Close() }

// TempDir returns a folder for scratch files.
func (c *Caller) TempDir() string { return c.replica.TempDir() }

// Disk returns the account for the caller's scratch files.
func (c *Caller) Disk() scratch.Account { return scratch.Account{Budget: c.disk, Name: c.Account()} }

// Warmup is how a Git request makes the replica ready, or finds a peer whose replica
// is. It gives no access to refs or objects.
type Warmup interface {
	Preload() bool
	Prefetch(prefixes []string)
	Relay(tried ...cluster.Member) (cluster.Member, bool)
	Watch(peer cluster.Member, silent func()) (stop func())
}

// Warmup returns that side of the replica.
func (c *Caller) Warmup() Warmup { return c.replica }

// Read returns a fresh snapshot of a repository that exists, and that the caller
// may read at that position. The caller must release it.
func (c *Caller) Read(ctx context.Context) (*replica.Snapshot, error) {
	return c.checked(c.replica.Confirm(ctx))
}

// ReadRecent is Read for a snapshot that was fresh a moment ago.
func (c *Caller) ReadRecent(ctx context.Context) (*replica.Snapshot, error) {
	return c.checked(c.replica.Recent(ctx))
}

// ReadEvenDeleted is Read, but lets an administrator see a deleted repository, and
// so export it, until it is purged.
func (c *Caller) ReadEvenDeleted(ctx context.Context) (*replica.Snapshot, error) {
	if !c.has(auth.Admin) {
		return c.Read(ctx)
	}
	snapshot, err := c.replica.Confirm(ctx)
	if err == nil && snapshot.Life == wal.Unborn {
		snapshot.Release()
		return nil, ErrNotFound
	}
	return snapshot, err
}

// ReadToWrite is Read for a caller who may write, and so may create the repository:
// the snapshot need not have one.
func (c *Caller) ReadToWrite(ctx context.Context) (*replica.Snapshot, error) {
	if !c.has(auth.Write) {
		return nil, errReadOnly
	}
	return c.replica.Confirm(ctx)
}

// ReadRecentToWrite is ReadToWrite for a snapshot that was fresh a moment ago.
func (c *Caller) ReadRecentToWrite(ctx context.Context) (*replica.Snapshot, error) {
	if !c.has(auth.Write) {
		return nil, errReadOnly
	}
	return c.replica.Recent(ctx)
}

// WithSnapshot is [replica.Replica.WithSnapshot]. Take is one of the Read methods.
func (c *Caller) WithSnapshot(ctx context.Context, take replica.Source, answering func() bool, use func(*replica.Snapshot) error) error {
	return c.replica.WithSnapshot(ctx, take, answering, use)
}

// Position returns the present end of the log, without building the replica. It is
// zero if nothing was ever logged under the name.
func (c *Caller) Position(ctx context.Context) (wal.Position, error) {
	head, err := c.replica.ConfirmHead(ctx)
	if err != nil {
		return 0, err
	}
	return head.Index.Position, nil
}

// Push applies a push in the caller's name, with the caller's rights. Its errors are
// those of [push.Do]. MayWaiveChecks is honoured only for an administrator of all refs.
func (c *Caller) Push(ctx context.Context, r push.Request) (wal.Position, error) {
	if !c.has(auth.Write) {
		return 0, errReadOnly
	}
	for i, u := range r.Updates {
		if !c.Grant.MayWrite(u.Name) {
			prefixes := strings.Join(c.Grant.RefPrefixes, " or ")
			return 0, &push.Refusal{Update: i, Reason: "the token may only write refs that start with " + prefixes}
		}
	}
	allRefs := len(c.Grant.RefPrefixes) == 0
	administers := allRefs && c.has(auth.Admin) && c.Grant.View == ""
	r.Actor, r.Rights, r.Disk = c.Actor(), 0, c.Disk()
	switch {
	case administers:
		r.Rights = wal.MayChangeDefault
	case allRefs:
		r.Rights = wal.MayChooseDefault
	}
	r.MayWaiveChecks = r.MayWaiveChecks && administers
	return push.Do(ctx, c.replica, r)
}

// Propose logs any other entry in the caller's name, as [replica.Replica.Propose] does.
func (c *Caller) Propose(ctx context.Context, base *wal.State, e wal.Entry) (wal.Verdict, error) {
	if !c.has(auth.Write) {
		return wal.Verdict{}, errReadOnly
	}
	e.Actor = c.Actor()
	return c.replica.Propose(ctx, base, e)
}

func (c *Caller) has(need auth.Access) bool {
	return c.Grant != nil && c.Grant.Allows(string(c.Repo()), need)
}

func (c *Caller) checked(snapshot *replica.Snapshot, err error) (*replica.Snapshot, error) {
	if err != nil {
		return nil, err
	}
	if err := c.check(snapshot); err != nil {
		snapshot.Release()
		return nil, err
	}
	return snapshot, nil
}

func (c *Caller) check(s *replica.Snapshot) error {
	switch {
	case c.Grant == nil && (s.Life != wal.Alive || !s.Settings.PublicRead):
		return c.denial
	case s.Life != wal.Alive:
		return ErrNotFound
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

// Account is [AccountOf] the caller's grant.
func (c *Caller) Account() string { return AccountOf(c.Grant) }

// AccountOf returns the key by which a busy server shares its capacity. A token and
// those narrowed from it have the same key, so that minting tokens gains no extra
// share. Anonymous callers, whose grant is nil, all have one key too.
func AccountOf(grant *auth.Grant) string {
	if grant == nil {
		return ""
	}
	return grant.Subject
}
