// Package tracing sends traces to an OpenTelemetry collector, as the standard OTEL_ variables say.
// Package phase makes the spans of a request, and package commit those of its committer.
package tracing

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/base/version"
)

const (
	// closeTimeout is how long a server that stops waits for its collector.
	closeTimeout = 2 * time.Second
	// A collector's failures are logged once in warningGap.
	warningGap = time.Minute
)

// Traces is one server's. Nil sends none.
type Traces struct {
	// sampler has the operator's sampler, and exports nothing. Provider exports all that it is given.
	sampler  trace.Tracer
	provider *sdk.TracerProvider
}

// Open returns nil unless the environment names a collector. Where OpenTelemetry's default is
// localhost, a server with no collector would spend time on spans that nobody takes.
func Open(ctx context.Context, server string, log *slog.Logger) (*Traces, error) {
	setting := func(name string) string {
		return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
	}
	exporters := cmp.Or(strings.ToLower(os.Getenv("OTEL_TRACES_EXPORTER")), "otlp")
	if setting("ENDPOINT") == "" || exporters == "none" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		return nil, nil
	}
	// A platform may set these for all its programs, so that is no reason to refuse to start.
	if !strings.Contains(exporters, "otlp") {
		log.Warn("no traces are sent, since that needs OTLP; add otlp to OTEL_TRACES_EXPORTER")
		return nil, nil
	}
	if setting("PROTOCOL") == "grpc" {
		log.Warn("no traces are sent, since that needs OTLP over HTTP; set OTEL_EXPORTER_OTLP_TRACES_PROTOCOL=http/protobuf, and an endpoint that takes it")
		return nil, nil
	}
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return nil, fmt.Errorf("the OTEL_EXPORTER_OTLP_ variables: %w", err)
	}
	return New(ctx, server, &reporting{SpanExporter: exporter, log: log, warn: rate.Sometimes{Interval: warningGap}}), nil
}

// New exports in the background, and drops spans if the exporter falls behind.
func New(ctx context.Context, server string, exporter sdk.SpanExporter) *Traces {
	own := resource.WithAttributes(
		attribute.String("service.name", "kedge"), attribute.String("service.version", version.Release), attribute.String("service.instance.id", server))
	about, _ := resource.New(ctx, own, resource.WithTelemetrySDK(), resource.WithFromEnv()) // It has all but the attributes that are malformed.
	return &Traces{
		sampler:  sdk.NewTracerProvider().Tracer(phase.Scope),
		provider: sdk.NewTracerProvider(sdk.WithSampler(sdk.AlwaysSample()), sdk.WithBatcher(exporter), sdk.WithResource(about)),
	}
}

// reporting puts an exporter's failures in the server's log.
type reporting struct {
	sdk.SpanExporter
	log  *slog.Logger
	warn rate.Sometimes
}

func (r *reporting) ExportSpans(ctx context.Context, spans []sdk.ReadOnlySpan) error {
	if err := r.SpanExporter.ExportSpans(ctx, spans); err != nil {
		r.warn.Do(func() { r.log.Warn("traces are being dropped", "error", err) })
	}
	return nil
}

// Tracer is for work that another server has sampled. It is nil if t is.
func (t *Traces) Tracer() trace.Tracer {
	if t == nil {
		return nil
	}
	return t.provider.Tracer(phase.Scope)
}

// Begin returns a request's context, with its span if it is sampled. That joins the trace that its client names.
//
// But the sampler sees only a trusted client's trace. Any other could have all its requests
// sampled, by the flag or by choosing its trace's id, and so crowd out the others' spans.
func (t *Traces) Begin(r *http.Request, trusted bool, begun time.Time) context.Context {
	if t == nil {
		return r.Context()
	}
	headers := http.Header{"Traceparent": r.Header["Traceparent"]}
	if trusted {
		headers = r.Header
	}
	ctx := propagation.TraceContext{}.Extract(r.Context(), propagation.HeaderCarrier(headers))
	seen := context.Background()
	if trusted {
		seen = ctx
	}
	if _, trial := t.sampler.Start(seen, ""); !trial.SpanContext().IsSampled() {
		return r.Context()
	}
	ctx, _ = t.Tracer().Start(ctx, "request", trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(begun)) //nolint:spancheck // Its timeline ends it.
	return ctx
}

// Close sends the spans that are waiting.
func (t *Traces) Close() {
	if t != nil {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = t.provider.Shutdown(ctx) // They are lost.
	}
}
