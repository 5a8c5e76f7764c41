package access

import (
	"context"
	"errors"
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/replica"
)

// InFlight has a server's changes that await their verdicts. A revocation cannot stop one that has
// left for the log, so it waits for it, and comes after it.
type InFlight struct {
	// grants has each change's [*auth.Grant], by a channel that is closed when the change ends.
	grants sync.Map
}

// Send runs a change, which must check its token again. If its outcome is unknown, as when
// its client has gone, it stays in flight for as long as a verdict is waited for.
func (f *InFlight) Send(grant *auth.Grant, change func() error) (err error) {
	if f == nil || grant == nil {
		return change()
	}
	ended := make(chan struct{})
	f.grants.Store(ended, grant)
	end := func() {
		f.grants.Delete(ended)
		close(ended)
	}
	defer func() {
		if errors.Is(err, replica.ErrUnknown) {
			time.AfterFunc(maxUnread, end)
		} else {
			end()
		}
	}()
	return change()
}

// Await returns once the changes whose grants fail a check have ended, or ctx has.
func (f *InFlight) Await(ctx context.Context, check func(context.Context, *auth.Grant) error) error {
	for ended, grant := range f.grants.Range {
		if check(ctx, grant.(*auth.Grant)) == nil {
			continue
		}
		select {
		case <-ended.(chan struct{}):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
