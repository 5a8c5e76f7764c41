package console

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/reply"
)

var errNoPage = &reply.Refusal{Status: http.StatusNotFound, Reason: "there is no such page"}

// A visit is one request and its answer.
type visit struct {
	*Handler
	ctx   context.Context
	r     *http.Request
	query url.Values
	w     *reply.Writer

	// grant is nil without a valid token, and caller outside a repository.
	grant    *auth.Grant
	caller   *access.Caller
	location location
}

func (h *Handler) serve(w http.ResponseWriter, r *http.Request, steps ...func(*visit) error) {
	v := &visit{Handler: h, ctx: r.Context(), r: r, query: r.URL.Query(), w: reply.NewWriter(w)}
	defer func() {
		if v.caller != nil {
			v.caller.Close()
		}
	}()
	for _, step := range steps {
		if err := step(v); err != nil {
			v.fail(err)
			return
		}
	}
}

// read calls fn, perhaps more than once, with the repository at its latest position.
func (v *visit) read(fn func(*browse.Repository) error) error {
	return browse.Read(v.ctx, v.caller, 0, func(r *browse.Repository) error {
		v.location.describe(r)
		return fn(r)
	})
}

// skip returns how many items of a list were on earlier pages.
func (v *visit) skip() int { return v.number("skip") }

func (v *visit) number(parameter string) int {
	n, _ := strconv.ParseUint(v.query.Get(parameter), 10, 30) // Anything else reads as zero.
	return int(n)
}

// explain returns what a visitor may be told of an error, and logs the server's own failures.
func (v *visit) explain(err error) (status int, reason string) {
	if denial, ok := reply.RefusalOf(err); ok {
		return denial.Status, denial.Reason
	}
	switch {
	case errors.Is(err, browse.ErrNotFound):
		return http.StatusNotFound, err.Error()
	case errors.Is(err, browse.ErrTooLarge):
		return http.StatusRequestEntityTooLarge, err.Error()
	case errors.Is(err, browse.ErrOtherHash):
		return http.StatusConflict, err.Error()
	case errors.Is(err, history.ErrExpired):
		return http.StatusGone, err.Error()
	case errors.Is(err, cost.ErrBusy):
		return http.StatusServiceUnavailable, cost.ErrBusy.Error()
	}
	if v.ctx.Err() == nil {
		v.Log.WarnContext(v.ctx, "page failed", "path", v.r.URL.Path, "error", err)
	}
	return http.StatusServiceUnavailable, replica.Explain(err)
}

type errorPage struct {
	Status int
	Reason string
}

func (v *visit) fail(err error) {
	v.w.Retract()
	v.w.Header().Set("Content-Security-Policy", contentPolicy)
	reply.SetRetryAfter(v.w.Header(), err)
	// If this fails too, there is nobody left to tell.
	if status, reason := v.explain(err); status == http.StatusUnauthorized {
		_ = v.askForToken(reason)
	} else {
		_ = v.render(status, "error", frame{Title: http.StatusText(status)}, errorPage{status, reason})
	}
}
