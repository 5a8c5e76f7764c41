package server

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel/trace"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/server/flow"
)

const requestIDHeader = "X-Request-Id"

var validRequestID = regexp.MustCompile(`^[\w.-]{1,64}$`)

// An observer gives each request of a client an id, and counts, times and logs it.
type observer struct {
	log      *slog.Logger
	storage  *bucket.Monitor
	open     prometheus.Gauge
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
}

func newObserver(r prometheus.Registerer, storage *bucket.Monitor, log *slog.Logger) *observer {
	guard.LogTo(log)
	for cause, count := range map[string]func() int64{"bug": guard.Bugs, "bad_page": guard.BadPages} {
		promauto.With(r).NewCounterFunc(prometheus.CounterOpts{
			Name: "kedge_panics_total", Help: "Work that was broken off, by a bug or by a mapped file that could not be read.",
			ConstLabels: prometheus.Labels{"cause": cause},
		}, func() float64 { return float64(count()) })
	}
	return &observer{
		log: log, storage: storage,
		open: promauto.With(r).NewGauge(prometheus.GaugeOpts{
			Name: "kedge_open_requests", Help: "Requests of clients that are being answered.",
		}),
		requests: promauto.With(r).NewCounterVec(prometheus.CounterOpts{
			Name: "kedge_requests_total", Help: `Requests, by kind and HTTP status, or "aborted".`,
		}, []string{"kind", "status"}),
		seconds: promauto.With(r).NewHistogramVec(prometheus.HistogramOpts{
			Name: "kedge_request_seconds", Help: "Time to answer a request, by kind.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 16),
		}, []string{"kind"}),
	}
}

// nameRequest gives a request and its answer the client's id, or else a new one.
func nameRequest(w http.ResponseWriter, r *http.Request) string {
	id := r.Header.Get(requestIDHeader)
	if id == "" || !validRequestID.MatchString(id) {
		id = strconv.FormatUint(rand.Uint64(), 36)
		r.Header.Set(requestIDHeader, id)
	}
	w.Header().Set(requestIDHeader, id)
	return id
}

// sayUnavailable refuses a request that reaches no observer.
func sayUnavailable(w http.ResponseWriter, r *http.Request, reason string) {
	nameRequest(w, r)
	flow.SayUnavailable(w, r, reason)
}

func (o *observer) serve(kind string, w http.ResponseWriter, r *http.Request, handler http.HandlerFunc) {
	ctx := phase.WithRequestID(r.Context(), nameRequest(w, r))
	phase.Of(ctx).Note(slog.String("kind", kind))
	trace.SpanFromContext(ctx).SetName(kind)
	ctx = bucket.WithBudget(bucket.WithCaller(ctx, priorityOf(kind, r)))
	done := o.storage.Watch()
	defer done()

	begun, recorder, status := time.Now(), &statusRecorder{ResponseWriter: w}, "aborted"
	defer func() {
		took := time.Since(begun)
		o.requests.WithLabelValues(kind, status).Inc()
		o.seconds.WithLabelValues(kind).Observe(took.Seconds())
		o.open.Dec()
		o.log.DebugContext(ctx, "request", "kind", kind, "path", r.URL.Path, "status", status, "took", took)
	}()
	o.open.Inc()
	defer o.explainAfter(ctx, longRequest, kind, r.URL.Path)()
	cutIfRevoked(recorder, r.WithContext(ctx), handler)
	status = strconv.Itoa(cmp.Or(recorder.status, http.StatusOK))
}

// priorityOf puts what a change reads first, since it has only seconds for its verdict.
func priorityOf(kind string, r *http.Request) bucket.Priority {
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	if kind == "push" || kind == "push-listing" || (kind == "api" && !reads) {
		return bucket.Urgent
	}
	return bucket.Bulk
}

// longRequest is when a request first logs what it awaits. It does so again whenever its age has doubled.
const longRequest = 15 * time.Second

// explainAfter leaves out the requests that are long by their nature: those of slow clients, and the API's streams and polls.
func (o *observer) explainAfter(ctx context.Context, patience time.Duration, kind, path string) (stop func()) {
	awaits := flow.Watch(ctx)
	if awaits == nil {
		return func() {}
	}
	begun, ended := time.Now(), make(chan struct{})
	timer := time.AfterFunc(patience, func() {
		for {
			age := time.Since(begun)
			if wait, reads := awaits(); wait != flow.OnClient && (wait != flow.OnOthers || kind != "api") {
				o.log.InfoContext(ctx, "a request is taking long", "kind", kind, "path", path, "for", age.Round(time.Second), "awaits", wait, "reads", reads)
			}
			select {
			case <-time.After(age):
			case <-ended:
				return
			}
		}
	})
	return func() {
		close(ended)
		timer.Stop()
	}
}

type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap lets an http.ResponseController reach the connection.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// WithRequestIDs adds the request's id to each record that is logged for one.
func WithRequestIDs(h slog.Handler) slog.Handler { return requestIDs{h} }

type requestIDs struct{ slog.Handler }

func (h requestIDs) Handle(ctx context.Context, record slog.Record) error {
	if id := phase.RequestID(ctx); id != "" {
		record.AddAttrs(slog.String("request", id))
	}
	return h.Handler.Handle(ctx, record)
}

func (h requestIDs) WithAttrs(attrs []slog.Attr) slog.Handler {
	return requestIDs{h.Handler.WithAttrs(attrs)}
}
