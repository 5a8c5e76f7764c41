package main

import (
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/admin"
)

// firstAnswerWait is how long new work waits for a source that has never taken a connection.
const firstAnswerWait = time.Minute

// outlastIf lets a command that is to keep running begin in an outage, as when it starts together with the servers.
// But while its destination says that the work is new, a source that is never reached is more likely mistyped.
func outlastIf(ctx context.Context, follows bool, isNew func(context.Context) bool, run func(context.Context) error) error {
	if !follows {
		return run(ctx)
	}
	began, wasReached := time.Now(), false
	err := admin.Outlast(ctx, progress, func() error {
		err := run(ctx)
		wasReached = wasReached || !admin.IsUnreached(err)
		switch {
		case wasReached:
		case !isNew(ctx):
			began = time.Now() // It may be the destination that is down.
		case time.Since(began) > firstAnswerWait:
			return fmt.Errorf("nothing has been copied, and the source has taken no connection for a minute; check its address (%s)", err.Error())
		}
		return err
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}
