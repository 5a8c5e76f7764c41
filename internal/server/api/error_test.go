package api

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A guard can fail in any way after the log has accepted its entry.
func TestChangeThatMayHaveAppliedIsNeverCalledRefused(t *testing.T) {
	x := &exchange{Handler: new(Handler), ctx: t.Context(), r: httptest.NewRequest(http.MethodPost, "/", nil)}
	x.Log = slog.New(slog.DiscardHandler)
	for _, cause := range []error{
		jobs.ErrDamaged, jobs.ErrNoRepository, history.ErrExpired, fork.ErrBanned, fork.ErrTooManyAncestors, cost.ErrBusy, wal.ErrHeld,
		replica.ErrOvertaken, bucket.ErrNotFound, &access.Denial{Reason: "no"}, invalid("no"),
	} {
		unknown := replica.Unknown(cause)
		if errors.Is(unknown, cause) {
			t.Errorf("an unknown outcome is also %q", cause)
		}
		for _, err := range []error{unknown, errors.Join(cause, unknown)} {
			if e := x.explain(err); e.Code != CodeUnknown {
				t.Errorf("%q is answered with %d %s; want %s", err, e.Status, e.Code, CodeUnknown)
			}
		}
	}
}
