package main

import (
	"context"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

func TestOnlyNewWorkGivesUpASourceThatWasNeverReached(t *testing.T) {
	refused := fmt.Errorf("%w: %w", bucket.ErrUnavailable, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED})
	for _, c := range []struct {
		first          error
		isNew, givesUp bool
	}{{refused, true, true}, {refused, false, false}, {bucket.ErrUnavailable, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			began, next := time.Now(), c.first
			err := outlastIf(ctx, true, func(context.Context) bool { return c.isNew }, func(context.Context) (err error) {
				time.Sleep(30 * time.Second)
				err, next = next, refused
				return err
			})
			if gaveUp := strings.Contains(fmt.Sprint(err), "check its address"); gaveUp != c.givesUp || time.Since(began) < time.Minute {
				t.Errorf("%+v gives %v after %v", c, err, time.Since(began))
			}
		})
	}
}
