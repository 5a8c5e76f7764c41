package tracing

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
)

func TestOnlyATrustedClientDecidesOnSampling(t *testing.T) {
	const lowest = "00000000000000010000000000000001" // A sampler that goes by the id takes this one first.
	for _, c := range []struct {
		sampler, flags string
		trusted, want  bool
	}{
		{"parentbased_always_off", "01", true, true},
		{"parentbased_always_off", "01", false, false},
		{"traceidratio", "01", true, true},
		{"traceidratio", "01", false, false},
		{"parentbased_always_on", "00", true, false},
		{"parentbased_always_on", "00", false, true},
	} {
		t.Setenv("OTEL_TRACES_SAMPLER", c.sampler)
		t.Setenv("OTEL_TRACES_SAMPLER_ARG", "0.000000000000001")
		traces := New(t.Context(), "a", tracetest.NewNoopExporter())
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		r.Header.Set("Traceparent", "00-"+lowest+"-0000000000000002-"+c.flags)
		span := trace.SpanFromContext(traces.Begin(r, c.trusted, time.Now()))
		if span.IsRecording() != c.want || (c.want && span.SpanContext().TraceID().String() != lowest) {
			t.Errorf("%+v: got %v", c, span.SpanContext().TraceID())
		}
		traces.Close()
	}
}

func TestNothingIsTracedWithoutACollector(t *testing.T) {
	for _, off := range [][2]string{
		{"OTEL_EXPORTER_OTLP_ENDPOINT", ""}, {"OTEL_TRACES_EXPORTER", "none"}, {"OTEL_SDK_DISABLED", "true"}, {"OTEL_EXPORTER_OTLP_PROTOCOL", "grpc"},
		{"OTEL_TRACES_EXPORTER", "zipkin,console"},
	} {
		t.Run(off[0], func(t *testing.T) {
			t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", "")
			t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://collector.invalid")
			t.Setenv(off[0], off[1])
			if traces, err := Open(t.Context(), "a", slog.New(slog.DiscardHandler)); traces != nil || err != nil {
				t.Errorf("got %v, %v", traces, err)
			}
		})
	}
}

type hanging struct{ *tracetest.NoopExporter }

func (hanging) ExportSpans(ctx context.Context, _ []sdk.ReadOnlySpan) error {
	<-ctx.Done()
	return nil
}

func TestCollectorThatHangsHoldsUpNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		traces, begun := New(t.Context(), "a", hanging{}), time.Now()
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		for range 4 * sdk.DefaultMaxQueueSize {
			trace.SpanFromContext(traces.Begin(r, false, begun)).End()
		}
		traces.Close()
		if took := time.Since(begun); took != closeTimeout {
			t.Errorf("the requests and the stop took %v", took)
		}
		time.Sleep(time.Hour) // The exports time out.
	})
}
