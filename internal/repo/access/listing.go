package access

import (
	"context"
	"crypto/subtle"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A Listing is the snapshot from which a client was given refs, kept so that its fetch of them needs no read of its own.
// The two requests then count as one, which began with the first. See "A fetch after its listing" in docs/design.md.
type Listing struct {
	// snapshot is nil once it has been taken.
	snapshot atomic.Pointer[replica.Snapshot]
	repo     wal.Repo
	position wal.Position
	token    string
	until    time.Time
	expiry   *time.Timer
}

// KeepListing keeps a snapshot that the caller has been served, for one fetch that comes before a deadline.
func (c *Caller) KeepListing(s Confirmed, until time.Time) *Listing {
	l := &Listing{repo: c.Repo(), position: s.Position, token: c.request.Token, until: until}
	l.snapshot.Store(s.Snapshot().Clone())
	l.expiry = time.AfterFunc(time.Until(until), l.release)
	return l
}

// IsFor reports whether a request with that repository and token may still follow the listing.
// It looks at the clock, since the timer is late in a server that was paused.
func (l *Listing) IsFor(repo wal.Repo, token string) bool {
	return time.Now().Before(l.until) && repo == l.repo && subtle.ConstantTimeCompare([]byte(l.token), []byte(token)) == 1
}

// Drop ends a listing before its deadline.
func (l *Listing) Drop() {
	l.expiry.Stop()
	l.release()
}

func (l *Listing) release() {
	if s := l.snapshot.Swap(nil); s != nil {
		s.Release()
	}
}

// ServeListed is [Caller.Serve] for a request that the listing was for when it arrived. That is bound to the listing's repository, so it may
// have been authorized as [Request.OnlyReads]. WasListed says whether the listing has shown all that is wanted.
// No refusal rests on the listing's snapshot: if that will not do for any reason, or the answer has to begin again, it reads.
func (c *Caller) ServeListed(ctx context.Context, l *Listing, wasListed func(Confirmed) bool, answering func() bool, answer func(Confirmed) error) error {
	c.door.bind(l.position)
	take := func(ctx context.Context) (*replica.Snapshot, error) {
		if s := l.snapshot.Swap(nil); s != nil {
			// The first two can wait, so the others come after them.
			if wasListed(Confirmed{s}) && c.door.check(ctx, s) == nil && l.IsFor(c.Repo(), c.request.Token) && !c.door.replica.Outdates(s) {
				return s, nil
			}
			s.Release()
		}
		return c.Read(ctx)
	}
	return c.WithSnapshot(ctx, take, answering, func(s *replica.Snapshot) error { return answer(Confirmed{s}) })
}
