package phase

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"
)

// Scope names Kedge's spans to a collector.
const Scope = "kedge.dev/kedge"

// maxCallSpans bounds the calls of one request that get a span. A clone can make thousands.
const maxCallSpans = 128

// spans is the trace of a request that is sampled. Each phase has one span, from its first
// moment to its last, since a long request goes in and out of some phases thousands of times.
type spans struct {
	tracer  trace.Tracer
	root    trace.Span
	ofPhase [len(names)]trace.Span
	ended   [len(names)]time.Duration
	calls   int
}

func spansOf(ctx context.Context) *spans {
	root := trace.SpanFromContext(ctx)
	if !root.IsRecording() {
		return nil
	}
	return &spans{tracer: root.TracerProvider().Tracer(Scope), root: root}
}

func (s *spans) child(parent trace.Span, name string, options ...trace.SpanStartOption) trace.Span {
	_, span := s.tracer.Start(trace.ContextWithSpan(context.Background(), parent), name, options...)
	return span
}

// traceLocked follows the beginning or the end of a stretch.
func (t *Timeline) traceLocked(p Phase) {
	i := p.first()
	if t.spans == nil || p&doings == 0 {
		return
	}
	if t.spans.ofPhase[i] == nil {
		t.spans.ofPhase[i] = t.spans.child(t.spans.root, names[i], trace.WithTimestamp(t.begun.Add(t.counted)))
	}
	t.spans.ended[i] = t.counted
}

// spanLocked returns that of the present phase.
func (t *Timeline) spanLocked() trace.Span {
	if span := t.spans.ofPhase[(t.active&doings | other).first()]; span != nil {
		return span
	}
	return t.spans.root
}

// SpanContext is not valid unless the request is sampled. Other servers' work for the present phase goes under it.
func (t *Timeline) SpanContext() trace.SpanContext {
	if t == nil {
		return trace.SpanContext{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.spans == nil {
		return trace.SpanContext{}
	}
	return t.spanLocked().SpanContext()
}

// A Call is a wait that has a span of its own.
type Call struct {
	wait Stretch
	span trace.Span
}

// BeginCall is [Begin] for a call to the store or a peer, about a key.
func BeginCall(ctx context.Context, wait Phase, name, key string) Call {
	t := Of(ctx)
	c := Call{wait: t.Begin(wait)}
	if t == nil {
		return c
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.spans != nil && t.spans.calls < maxCallSpans {
		t.spans.calls++
		c.span = t.spans.child(t.spanLocked(), name, trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(attribute.String("kedge.key", key)))
	}
	return c
}

// End takes the call's failure, or nil.
func (c Call) End(err error) {
	c.wait.End()
	if c.span == nil {
		return
	}
	if err != nil {
		c.span.SetStatus(codes.Error, strings.ToValidUTF8(err.Error(), "?"))
	}
	c.span.End()
}

// EndTrace ends the request's spans, if it has any. Its own gets all that its line has.
func (t *Timeline) EndTrace(line []slog.Attr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.spans
	if s == nil {
		return
	}
	t.spans = nil
	for i, span := range s.ofPhase {
		if span != nil {
			span.SetAttributes(attribute.Float64("kedge.seconds", t.spent[i].Seconds()))
			span.End(trace.WithTimestamp(t.begun.Add(s.ended[i])))
		}
	}
	s.root.SetAttributes(appendAttributes(nil, "kedge.", line)...)
	s.root.End()
}

func appendAttributes(all []attribute.KeyValue, prefix string, facts []slog.Attr) []attribute.KeyValue {
	for _, fact := range facts {
		switch key, v := prefix+fact.Key, fact.Value; v.Kind() {
		case slog.KindGroup:
			all = appendAttributes(all, key+".", v.Group())
		case slog.KindFloat64:
			all = append(all, attribute.Float64(key, v.Float64()))
		case slog.KindInt64:
			all = append(all, attribute.Int64(key, v.Int64()))
		case slog.KindBool:
			all = append(all, attribute.Bool(key, v.Bool()))
		default: // A collector refuses a whole batch for one text that is not UTF-8.
			all = append(all, attribute.String(key, strings.ToValidUTF8(v.String(), "?")))
		}
	}
	return all
}
