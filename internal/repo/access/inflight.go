package access

import (
	"context"
	"sync"

	"kedge.dev/kedge/internal/auth"
)

// InFlight has a server's changes that await their verdicts. A revocation cannot stop one that has
// left for the log, so it waits for it, and comes after it.
type InFlight struct {
	// grants has each change's [*auth.Grant], by a channel that is closed when the change ends.
	grants sync.Map
}

// begin must come before the last check of the token.
func (f *InFlight) begin(grant *auth.Grant) (end func()) {
	if f == nil || grant == nil {
		return func() {}
	}
	ended := make(chan struct{})
	f.grants.Store(ended, grant)
	return func() {
		f.grants.Delete(ended)
		close(ended)
	}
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
