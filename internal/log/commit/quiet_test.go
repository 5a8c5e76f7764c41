package commit

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// pushQuietly pushes once the last committer has retired.
func (s *server) pushQuietly() {
	time.Sleep(2 * linger)
	known := s.w.head().stored()
	s.Warn(s.w.Context(), testRepo, known)
	if _, _, err := s.Submit(s.w.Context(), testRepo, newPush(100, nil), known); err != nil {
		s.w.Fatal(err)
	}
}

func TestQuietPushCostsItsCommitterOneReadBeforeItsSwapAndOneAfter(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		var reads atomic.Int64
		w.servers[0].fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op != buckettest.Put && call.Op != buckettest.Swap {
				reads.Add(1)
			}
			return apply()
		}
		for i := range 20 {
			w.servers[i%2].pushQuietly()
			before := reads.Swap(0)
			time.Sleep(time.Second)
			if after, kept := reads.Swap(0), len(w.head().Index.Unsettled); before > 1 || after != 1 || kept > 1 {
				w.Fatalf("push %d made %d reads before its answer and %d after, and left %d records unsettled; want at most 1 each", i, before, after, kept)
			}
		}
	})
}

// A backup can have a version of the index, and not the record that it carries.
func TestQuietLogLosesNoRecordToARollback(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a := w.servers[0]
		for range 4 {
			a.pushQuietly()
		}
		record, _ := w.head().Index.Carried()
		key := record.Link(testRepo).Key
		must(0, w.bucket.Delete(w.Context(), key))
		for i := 0; w.head().Index.Carries(testRepo, key); i++ {
			if i == 10 {
				w.Fatal("the record is never settled")
			}
			a.pushQuietly()
		}
		if err := bucket.Look(w.Context(), w.bucket, key); err != nil {
			w.Errorf("the index has let go of a record that the bucket lacks: %v", err)
		}
	})
}

func TestQuietCommittersThatTakeTurnsLoseNoSwap(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.Suspect(a.self)
		for range 4 {
			a.pushQuietly()
			b.pushQuietly()
		}
		if swaps, index := a.swaps.Load()+b.swaps.Load(), w.head().Index; swaps != 8 || index.Position != 8 || len(index.Unsettled) > 1 {
			w.Errorf("%d swaps reached position %d and left %d records unsettled, want 8, 8 and 1", swaps, index.Position, len(index.Unsettled))
		}
	})
}

// The hint is old, so only the swap can show that the log has moved on.
func TestHintThatARivalHasOvertakenUndoesNothing(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.Suspect(a.self)
		for range 3 {
			a.pushQuietly()
		}
		old, rivals, own := w.head(), newApart(), newProposal()
		b.submit(rivals)
		swept := old.Index.Tail[2].Link(testRepo).Key
		data, _, err := w.bucket.Get(w.Context(), swept, bucket.Absent)
		must(0, errors.Join(err, w.bucket.Delete(w.Context(), swept)))
		time.Sleep(2 * linger)
		if _, _, err := a.Submit(w.Context(), testRepo, own, old.stored()); err != nil || bucket.Look(w.Context(), w.bucket, swept) == nil {
			w.Fatalf("want a commit that leaves %s deleted, got %v", swept, err)
		}
		must(bucket.Write(w.Context(), w.bucket, swept, data))
		if log := w.logOf(w.head()); !slices.Equal(log[3:], []wal.EntryID{rivals.ID, own.ID}) {
			w.Errorf("the log ends in %v, want the rival's entry and then this one", log[3:])
		}
	})
}
