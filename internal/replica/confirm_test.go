package replica_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func TestRequestsShareTheNextReadAndNeverThePresentOne(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.tick()
		var reads atomic.Int64
		reader.when(indexReads, func(_ context.Context, apply func() error) error {
			reads.Add(1)
			defer time.Sleep(time.Second) // The answer is decided, and on its way.
			return apply()
		})
		var requests sync.WaitGroup
		requests.Go(func() { reader.confirm().Release() })
		synctest.Wait()

		writer.tick()
		for range 100 {
			requests.Go(func() {
				snap := reader.confirm()
				snap.Release()
				if snap.Position != 2 {
					t.Errorf("position %d is served after 2 was acknowledged", snap.Position)
				}
			})
		}
		requests.Wait()
		if reads.Load() != 2 {
			t.Errorf("the index was read %d times", reads.Load())
		}
	})
}

func TestLaterReadAnswersForOneThatHangs(t *testing.T) {
	inWorld(t, func(t *testing.T, _, reader *server) {
		defer reader.holdBack(indexReads)()
		first := make(chan error)
		go func() {
			_, err := reader.ConfirmHead(t.Context())
			first <- err
		}()
		synctest.Wait()
		reader.store.Intercept(nil)
		reader.confirm().Release()
		if err := <-first; err != nil {
			t.Fatal(err)
		}
	})
}

func TestRequestThatALaterReadHasOvertakenNeedsNoThird(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.tick()
		var reads atomic.Int64
		reader.when(indexReads, func(_ context.Context, apply func() error) error {
			reads.Add(1)
			return apply()
		})
		first := reader.BeginConfirm()
		must(first.Head(t.Context()))
		writer.tick()
		reader.confirm().Release()
		snap := must(first.Snapshot(t.Context()))
		defer snap.Release()
		if snap.Position != 2 || reads.Load() != 2 {
			t.Errorf("position %d after %d reads, want 2 after 2", snap.Position, reads.Load())
		}
	})
}

// Each read in flight holds a connection, and a fleet shares one store.
func TestStalledStoreIsNotFloodedWithReads(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.tick()
		var reads atomic.Int64
		stall := make(chan struct{})
		reader.when(indexReads, func(_ context.Context, apply func() error) error {
			reads.Add(1)
			<-stall
			return apply()
		})
		var requests sync.WaitGroup
		for range 3000 {
			requests.Go(func() { must(reader.ConfirmHead(t.Context())) })
			time.Sleep(time.Millisecond)
		}
		if reads.Load() > 32 {
			t.Errorf("%d reads are in flight", reads.Load())
		}
		close(stall)
		resumed := time.Now()
		requests.Wait()
		if time.Since(resumed) > 0 {
			t.Errorf("requests waited %v longer than the store", time.Since(resumed))
		}
	})
}

func TestWarmReplicaRefusesWhileItCannotConfirm(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, 100))
		reader.serves(b)
		letGo := reader.holdBack(indexReads)
		if _, err := reader.Confirm(t.Context()); !errors.Is(err, replica.ErrUnconfirmed) {
			t.Fatalf("got %v", err)
		}
		letGo()
		reader.serves(b)
	})
}

func TestReplicaFollowsABucketThatWasPutBack(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		kept := writer.push(newBlob(1, 100))
		backup, _, _ := writer.store.Get(t.Context(), testRepo.IndexKey(), bucket.Absent)
		lost := writer.push(newBlob(2, 100))
		reader.serves(lost)
		writer.store.Put(t.Context(), testRepo.IndexKey(), bytes.NewReader(backup), int64(len(backup)))

		snap := reader.confirm()
		defer snap.Release()
		if snap.Position != 1 || read(snap.Objects(t.Context()), lost) == nil {
			t.Fatalf("position %d is served", snap.Position)
		}
		reader.serves(kept, writer.push(newBlob(3, 100)))
	})
}

func TestEntryWhoseSwapMayYetLandIsUnknown(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		swaps := make(chan func() error, 1000)
		writer.when(func(call buckettest.Call) bool { return call.Op == buckettest.Swap },
			func(_ context.Context, apply func() error) error {
				swaps <- apply
				return errStore
			})
		if _, err := writer.propose(wal.Entry{Create: &wal.Create{}}); !errors.Is(err, replica.ErrUnknown) {
			t.Fatalf("got %v", err)
		}
		(<-swaps)()
		if v := must(reader.propose(wal.Entry{Create: &wal.Create{}})); v.Code != wal.Exists {
			t.Fatalf("the first entry has not landed: %v", v.Code)
		}
	})
}

func TestVoidEntryIsStampedAnewAndAForgottenOneIsNot(t *testing.T) {
	for windows, want := range map[int]error{1: nil, 3: replica.ErrUnknown} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			var flood sync.Once
			writer.when(func(call buckettest.Call) bool { return call.Op == buckettest.Swap },
				func(_ context.Context, apply func() error) error {
					flood.Do(func() { reader.flood(windows * int(wal.Window)) })
					return apply()
				})
			if v, err := writer.propose(wal.Entry{Create: &wal.Create{}}); !errors.Is(err, want) || v.Code != wal.Accepted {
				t.Fatalf("after %d windows: %v, %v", windows, v.Code, err)
			}
		})
	}
}

// flood begins the log with one record of many entries.
func (s *server) flood(entries int) {
	proposals := make([]wal.Proposal, entries)
	for i := range proposals {
		proposals[i] = must(wal.Propose(&wal.Entry{Revoke: &wal.Revoke{}}))
	}
	record, data := wal.NewRecord(0, proposals)
	index := new(wal.Index).Next()
	index.Append(record)
	must(bucket.Write(s.t.Context(), s.store, record.Link(testRepo).Key, data))
	must(s.store.Swap(s.t.Context(), testRepo.IndexKey(), bucket.Absent, index.Encode()))
}

func TestBusyReplicaStaysConfirmedBetweenRareRequests(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		follow := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				writer.tick()
				head, _ := writer.Latest()
				reader.set.SpreadOwnHead(testRepo, head)
			}
		}
		writer.tick()
		reader.confirm().Release()
		must(reader.LatelyConfirmedHead(t.Context()))
		follow(3 * time.Second)
		reads := reader.count(indexReads)
		must(reader.LatelyConfirmedHead(t.Context()))
		if reads.Load() > 0 {
			t.Error("the request had to wait for a read")
		}
		follow(20 * time.Second)
		if n := reads.Load(); n > 7 {
			t.Errorf("with no more requests, the index was read %d times", n)
		}
	})
}
