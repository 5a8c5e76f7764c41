package commit

import (
	"context"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// inSplit has a busy winner on one side, and on the other a loser with a busy receiver.
func inSplit(t *testing.T, prepare func(winner, loser *server), story func(loser, receiver *server, stopWinner func())) {
	inWorld(t, 3, func(w *world) {
		winner, loser, receiver := w.servers[0], w.servers[1], w.servers[2]
		loser.peerless.Store(true)
		receiver.Suspect(winner.self)
		prepare(winner, loser)
		stopWinner := winner.keepBusy()
		defer stopWinner()
		defer receiver.keepBusy()()
		story(loser, receiver, stopWinner)
	})
}

func TestLosingSideIsFedAndAnsweredWithoutARace(t *testing.T) {
	var fed sync.Map
	inSplit(t, func(_, loser *server) {
		loser.config.OnRecord = func(_ wal.Repo, key string, _ []byte) { fed.Store(key, nil) }
	}, func(loser, receiver *server, _ func()) {
		swaps := loser.swaps.Load()
		time.Sleep(3 * busyGap)
		records := loser.w.head().Index.Tail
		if by := receiver.submit(newProposal()); by != loser.self.Name {
			t.Errorf("%s answered, want the side's own committer", by)
		}
		for _, record := range records {
			if _, ok := fed.Load(record.Link(testRepo).Key); !ok {
				t.Fatal("a record of the winner was not passed on")
			}
		}
		if more := loser.swaps.Load() - swaps; more > 0 {
			t.Errorf("the loser tried %d swaps, want none", more)
		}
	})
}

func TestLoserTakesOverOnceTheWinnerHasOnlyItsEntries(t *testing.T) {
	inSplit(t, func(_, _ *server) {}, func(loser, _ *server, stopWinner func()) {
		stopWinner()
		loser.peerless.Store(false)
		time.Sleep(5 * busyGap)
		if !loser.Leading(testRepo) {
			t.Error("want the server that has the pushes to commit them")
		}
	})
}

// A head without the carried bytes gives verdicts, and the winner's swap can land long before its record.
func TestRelayedHeadHasItsRecordsInTheBucket(t *testing.T) {
	inSplit(t, func(winner, loser *server) {
		winner.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put {
				time.Sleep(2 * writeTime)
			}
			return apply()
		}
		loser.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				return bucket.ErrConflict
			}
			return apply()
		}
		loser.config.OnRival = func(_ wal.Repo, head Head) {
			last := head.Index.Tail[len(head.Index.Tail)-1]
			if err := bucket.Look(context.Background(), loser.w.bucket, last.Link(testRepo).Key); err != nil {
				t.Errorf("a head was passed on before its record was written: %v", err)
			}
		}
	}, func(loser, receiver *server, _ func()) {
		if by := receiver.submit(newProposal()); by != loser.self.Name {
			t.Errorf("%s answered, want the side's own committer", by)
		}
	})
}

func TestReceiverPassesOverManyThatAreNotReached(t *testing.T) {
	inWorld(t, maxForwards+3, func(w *world) {
		lost, next, receiver := w.servers[:maxForwards+1], w.servers[maxForwards+1], w.servers[maxForwards+2]
		for _, s := range lost {
			s.silent.Store(true)
		}
		if by := receiver.submit(newProposal()); by != next.self.Name {
			t.Errorf("%s committed, want the first that answers", by)
		}
	})
}
