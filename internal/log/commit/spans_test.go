package commit

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func TestTraceReachesTheCommitterThroughAGatherer(t *testing.T) {
	inWorld(t, smallFleet+1, func(w *world) {
		recorded := tracetest.NewSpanRecorder()
		tracer := sdk.NewTracerProvider(sdk.WithSpanProcessor(recorded)).Tracer("")
		w.servers[0].config.Tracer = tracer
		w.servers[0].warmUp()
		var pushes sync.WaitGroup
		wanted := map[trace.SpanID]bool{}
		for range 2 * fleetGatherers { // So some share a parcel.
			ctx, span := tracer.Start(w.Context(), "push")
			wanted[span.SpanContext().SpanID()] = true
			push := &wal.Push{Updates: []wal.Update{{Name: "refs/heads/x", New: git.SHA1.Sum(git.TypeBlob, nil)}}, Lead: fastLead}
			pushes.Go(func() {
				if head, _, err := w.servers[smallFleet].Submit(ctx, testRepo, proposalOf(wal.Entry{Push: push}), Head{}); err != nil || head.Took() == 0 {
					w.Errorf("the swap took %v, %v", head.Took(), err)
				}
			})
		}
		pushes.Wait()
		for _, span := range recorded.Ended() {
			if span.Name() == "commit" {
				delete(wanted, span.Parent().SpanID())
			}
		}
		if len(wanted) > 0 {
			w.Errorf("the committer has no span for %d pushes", len(wanted))
		}
	})
}

type lines struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *lines) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func TestOnlyACommitterThatIsAtFaultIsBlamed(t *testing.T) {
	const named = "committer="
	for want, stage := range map[string]func(a, b *server){
		"commits are waiting for the store": func(a, b *server) {
			a.fault, b.fault = delayed(10*time.Second), delayed(10*time.Second)
			a.Handle(commitCall, func(context.Context, cluster.Member, []byte) ([]byte, error) {
				time.Sleep(3 * time.Second)
				return nil, context.Canceled // As a busy committer does when the store is silent.
			})
		},
		"answers, but is waiting for the store": func(a, _ *server) { a.fault = delayed(10 * time.Second) },
		"the committer does not answer":         func(a, _ *server) { a.silent.Store(true) },
	} {
		inWorld(t, 2, func(w *world) {
			a, b, log := w.servers[0], w.servers[1], new(lines)
			b.config.Log = slog.New(slog.NewTextHandler(log, nil))
			stage(a, b)
			ctx, cancel := context.WithTimeout(w.Context(), 12*time.Second)
			defer cancel()
			_, _, _ = b.Submit(ctx, testRepo, newProposal(), Head{}) // Only its log matters.
			time.Sleep(time.Minute)
			log.mu.Lock()
			defer log.mu.Unlock()
			if got := log.text.String(); !strings.Contains(got, want) || strings.Contains(got, named) != (b.fault == nil) {
				w.Errorf("want %q, and a name only if the committer is at fault; got\n%s", want, got)
			}
		})
	}
}

func TestCallAtFormat8IsThatOfTheLastRelease(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := newProposal()
		old := append(wal.AppendField(wal.AppendField(wal.AppendField(nil, []byte(testRepo)), nil), nil), p.Bytes...)
		untimed := parcel{proposals: []wal.Proposal{p}, parents: make(parents, parentBytes)}
		if string(commitCallOf(testRepo, Head{}, untimed)) != string(old) {
			w.Error("the call has changed")
		}
		answer, err := w.servers[0].serveCommit(w.Context(), cluster.Member{}, old)
		if head, errHead := parseAnswer(answer, untimed); err != nil || errHead != nil || !head.Known() {
			w.Errorf("the answer has changed: %v, %v", err, errHead)
		}
	})
}
