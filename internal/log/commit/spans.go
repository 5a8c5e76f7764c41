package commit

import (
	"context"
	"slices"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"kedge.dev/kedge/internal/log/wal"
)

const (
	traceIDBytes = len(trace.TraceID{})
	parentBytes  = traceIDBytes + len(trace.SpanID{})
	// maxParents bounds the traces that follow one parcel. All of a repository's pushes wait for its committer.
	maxParents = 32
)

// parents is the spans of the sampled requests that wait for a parcel, as they are sent to peers.
type parents []byte

// with adds the span of a context, if it has one.
func (p parents) with(ctx context.Context) parents {
	span := trace.SpanContextFromContext(ctx)
	if !span.IsSampled() || len(p) >= maxParents*parentBytes {
		return p
	}
	traceID, spanID := span.TraceID(), span.SpanID()
	return append(append(p, traceID[:]...), spanID[:]...)
}

// under returns ctx once for each of the spans.
func (p parents) under(ctx context.Context) (all []context.Context) {
	for one := range slices.Chunk(p[:len(p)/parentBytes*parentBytes], parentBytes) {
		all = append(all, trace.ContextWithRemoteSpanContext(ctx, trace.NewSpanContext(trace.SpanContextConfig{
			TraceID: trace.TraceID(one), SpanID: trace.SpanID(one[traceIDBytes:]), TraceFlags: trace.FlagsSampled,
		})))
	}
	return all
}

// commitParcel is [Service.commit], and then adds what became of the parcel here to each of its traces.
func (s *Service) commitParcel(ctx context.Context, repo wal.Repo, known Head, p parcel, from origin) (Head, error) {
	arrived := time.Now()
	head, err := s.commit(ctx, repo, known, p.requests(from)...)
	head.held = time.Since(arrived)
	tracer := s.config.Tracer
	if tracer == nil {
		return head, err
	}
	swapped, ended := arrived.Add(head.Held()-head.took), arrived.Add(head.Held())
	for _, ctx := range p.parents.under(ctx) {
		ctx, whole := tracer.Start(ctx, "commit", trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(arrived))
		if err != nil {
			whole.SetStatus(codes.Error, err.Error())
		}
		if head.took > 0 {
			_, queued := tracer.Start(ctx, "queued", trace.WithTimestamp(arrived))
			queued.End(trace.WithTimestamp(swapped))
			_, swap := tracer.Start(ctx, "store.swap", trace.WithSpanKind(trace.SpanKindClient), trace.WithTimestamp(swapped),
				trace.WithAttributes(attribute.String("kedge.key", repo.IndexKey())))
			swap.End(trace.WithTimestamp(ended))
		}
		whole.End(trace.WithTimestamp(ended))
	}
	return head, err
}
