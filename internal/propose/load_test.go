package propose

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A server with no peers learns its verdicts only by polls, and has too few of those for so many logs.
func TestEveryWatchedLogIsPolledInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repos = 60
		store := buckettest.NewMemory()
		watcher, writer := newSet(t, store, nil), newSet(t, store, nil)
		ctx, stop := context.WithCancel(t.Context())
		var (
			watches sync.WaitGroup
			seen    atomic.Int64
		)
		for i := range repos {
			repo := wal.Repo(fmt.Sprint("acme/app", i))
			r, w := watcher.Open(repo), writer.Open(repo)
			defer r.Close()
			defer w.Close()
			before, err := propose(t, r, wal.Entry{Create: new(wal.Create)})
			if err != nil {
				t.Fatal(err)
			}
			watches.Go(func() { r.Watch(ctx, func(*wal.State, *wal.Index) bool { return false }) })
			watches.Go(func() {
				time.Sleep(10 * time.Second) // The server's saved polls are used up by then.
				v, err := propose(t, w, wal.Entry{Touch: new(wal.Touch)})
				if err == nil && v.Position > before.Position && r.Watch(ctx, func(s *wal.State, _ *wal.Index) bool { return s.Position >= v.Position }) == nil {
					seen.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(10*time.Second + decideTimeout/2)
		stop()
		watches.Wait()
		if seen.Load() != repos {
			t.Errorf("%d of %d logs were seen to move within %v", seen.Load(), repos, decideTimeout/2)
		}
	})
}

// Receivers' records fill the tail faster than a page is settled. That is no sign of a lost record, and not worth a read for each push.
func TestTailThatIsOnlyBusyCostsAPushNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		base := logOne(t, store, wal.Entry{Create: new(wal.Create)})
		client := store.Client()
		p := newSet(t, client, nil).Open(peerRepo)
		defer p.Close()
		head, err := commit.ReadHead(t.Context(), store, peerRepo, commit.Head{})
		if err != nil {
			t.Fatal(err)
		}
		index := head.Index.Next()
		for _, u := range head.Index.Unsettled {
			index.LetGo(u.Record)
		}
		for index.TailRoom() >= minTailRoomForPushBytes {
			record, _ := wal.NewRecord(index.Generation, make([]wal.Proposal, 1))
			index.Append(record)
		}
		index.Carry(wal.NewRecord(index.Generation, make([]wal.Proposal, 1)))
		if _, err := store.Swap(t.Context(), peerRepo.IndexKey(), head.Version, index.Encode()); err != nil {
			t.Fatal(err)
		}
		if _, err := p.ConfirmHead(t.Context()); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		var reads atomic.Int64
		client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == peerRepo.IndexKey() {
				reads.Add(1)
			}
			return apply()
		})
		if err := p.check(t.Context(), base, &wal.Entry{Push: new(wal.Push)}); err != nil || reads.Load() > 0 {
			t.Errorf("got %v after %d reads of the index, want neither", err, reads.Load())
		}
	})
}
