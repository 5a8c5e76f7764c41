package commit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// submitBeside submits proposals at once, through a server whose last record had so many entries.
// The first caller gives up before its proposal can have left.
func (s *server) submitBeside(entries int, proposals int) {
	known := Head{Index: &wal.Index{Tail: []wal.RecordRef{{Entries: uint64(entries)}}}}
	var all sync.WaitGroup
	for i := range proposals {
		all.Go(func() {
			time.Sleep(time.Duration(i) * time.Microsecond)
			ctx, cancel := context.WithTimeout(s.w.Context(), time.Millisecond+time.Duration(i)*time.Minute)
			defer cancel()
			p := newPush(1000, nil)
			head, _, err := s.Submit(ctx, testRepo, p, known)
			if i > 0 && (err != nil || !slices.Contains(s.w.logOf(head), p.ID)) {
				s.w.Errorf("proposal %d is not in the head that it got: %v", i, err)
			}
		})
	}
	all.Wait()
}

func TestProposalsShareACallOnlyWhenTheLogIsCrowded(t *testing.T) {
	const proposals = 100 // More than an index carries, so two swaps commit them.
	for entries, want := range map[int]int64{crowdedEntries - 1: proposals, crowdedEntries: 1} {
		inWorld(t, 2, func(w *world) {
			var calls atomic.Int64
			committer := w.servers[0]
			committer.Handle(commitCall, func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
				calls.Add(1)
				return committer.serveCommit(ctx, from, body)
			})
			committer.warmUp()
			w.servers[1].submitBeside(entries, proposals)
			if calls.Load() != want {
				t.Errorf("after a record of %d entries: %d calls, want %d", entries, calls.Load(), want)
			}
		})
	}
}

func TestSharedCallPassesOverASilentCommitter(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.servers[0].silent.Store(true)
		w.servers[2].submitBeside(crowdedEntries, 10)
	})
}
