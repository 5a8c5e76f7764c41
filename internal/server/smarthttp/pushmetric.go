package smarthttp

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/reply"
)

// The outcomes of a push. Its HTTP status does not tell them apart, since Git's refusals come with 200.
const (
	outcomeAccepted = "accepted"
	outcomeRefused  = "refused"
	outcomeFailed   = "failed"
)

// NewPushSeconds registers the metric for [Handler.PushSeconds].
func NewPushSeconds(r prometheus.Registerer) *prometheus.HistogramVec {
	seconds := promauto.With(r).NewHistogramVec(prometheus.HistogramOpts{
		Name: "kedge_push_seconds", Help: "Time to answer a Git push, by outcome: accepted, refused, or failed, which includes unknown.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 16),
	}, []string{"outcome"})
	for _, outcome := range []string{outcomeAccepted, outcomeRefused, outcomeFailed} {
		seconds.WithLabelValues(outcome)
	}
	return seconds
}

// countPush counts a request if it ended a push, as a listing does that fails.
func (x *exchange) countPush(begun time.Time, err error) {
	err = cmp.Or(x.pushErr, err)
	denial, denied := reply.RefusalOf(err)
	_, refused := errors.AsType[*push.Refusal](err)
	outcome := outcomeFailed
	switch {
	case x.service != receivePack, err == nil && !x.pushed, denied && denial.Status == http.StatusUnauthorized && !x.pushed:
		return
	case err == nil:
		outcome = outcomeAccepted
	case refused, denied && denial.Status < http.StatusInternalServerError:
		outcome = outcomeRefused
	}
	phase.Of(x.ctx).Note(slog.String("outcome", outcome))
	x.PushSeconds.WithLabelValues(outcome).Observe(time.Since(begun).Seconds())
}
