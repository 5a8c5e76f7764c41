package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/maintain"
)

// backUp returns a function that puts the present content of the bucket back.
func (s *server) backUp() (restore func()) {
	ctx, store, saved := s.t.Context(), s.store.Client(), map[string][]byte{}
	for _, o := range must(store.List(ctx, "", "", 1000)) {
		saved[o.Key], _, _ = store.Get(ctx, o.Key, bucket.Absent)
	}
	return func() {
		for key, data := range saved {
			must(0, store.Put(ctx, key, bytes.NewReader(data), int64(len(data))))
		}
	}
}

// links applies a call, and reports whether it was a swap that added to the log.
func (s *server) links(call buckettest.Call, apply func() error) (bool, error) {
	position := func() wal.Position {
		return must(commit.ReadHead(s.t.Context(), s.store.Client(), testRepo, commit.Head{})).Index.Position
	}
	if call.Op != buckettest.Swap {
		return false, apply()
	}
	before, err := position(), apply()
	return position() > before, err
}

func (s *server) lacks(b blob) {
	s.t.Helper()
	snap := s.confirm()
	defer snap.Release()
	_, listed, _ := snap.Refs.Get(b.ref())
	if err := read(snap.Objects(s.t.Context()), b); listed || !errors.Is(err, pack.ErrMissing) {
		s.t.Fatalf("a blob of the abandoned log: listed %v, %v", listed, err)
	}
}

func TestWarmReplicaFollowsARestoredLog(t *testing.T) {
	for pushes := range 5 {
		t.Run(fmt.Sprint(pushes, " pushes later"), func(t *testing.T) {
			inWorld(t, func(t *testing.T, writer, reader *server) {
				kept := []blob{writer.push(newBlob(0, 100))}
				restore := writer.backUp()
				lost := writer.push(newBlob(1, 100))
				reader.serves(lost, writer.push(newBlob(2, 100)))
				restore()
				for i := range pushes {
					kept = append(kept, writer.push(newBlob(byte(10+i), largeBytes)))
				}
				reader.lacks(lost)
				reader.serves(kept...)
				reader.gc()
				writer.serves(kept...)
				must(writer.upkeep.Verifier.Verify(t.Context(), testRepo, func(string) {}))
			})
		})
	}
}

func TestNothingIsWrittenBackAfterARestore(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(0, 100))
		restore := writer.backUp()
		lost := writer.push(newBlob(1, 100))
		old := reader.confirm()
		defer old.Release()
		restore()
		writer.push(newBlob(2, 100))

		checkpoint := must(old.NewCheckpoint(&wal.Manifest{Position: old.Position, Facts: old.Facts}, nil))
		if must(reader.Install(t.Context(), old.State, checkpoint)) {
			t.Error("the abandoned log's state became the checkpoint")
		}
		revival := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/revived", New: lost.id()}}}}
		if v := must(reader.Propose(t.Context(), old.State, revival)); v.Code != wal.Stale {
			t.Errorf("a push that needs the abandoned log's objects: %v", v.Code)
		}
	})
}

func TestSweepThatWasPlannedBeforeARestoreDeletesNothingAfterIt(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		kept := []blob{writer.push(newBlob(0, 100))}
		restore := writer.backUp()
		var once sync.Once
		reader.when(func(call buckettest.Call) bool {
			return call.Op == buckettest.List && strings.HasPrefix(call.Key, wal.DataPrefix)
		}, func(_ context.Context, apply func() error) error {
			once.Do(func() {
				restore()
				kept = append(kept, writer.push(newBlob(1, largeBytes)))
			})
			return apply()
		})
		reader.upkeep.GC(t.Context(), testRepo, maintain.Options{}, func(string) {})
		must(writer.upkeep.Verifier.Verify(t.Context(), testRepo, func(string) {}))
		reader.serves(kept...)
	})
}

func TestLateNewsOfAnAbandonedLogDoesNotBringItBack(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(0, 100))
		restore := writer.backUp()
		writer.tick()
		writer.tick()
		// The answer to the reader's swap is slow, and so are its packs.
		answered, arrived := make(chan struct{}), make(chan struct{})
		reader.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			linked, err := reader.links(call, apply)
			if linked {
				<-answered
			} else if packReads(call) {
				<-arrived
			}
			return err
		})
		var requests sync.WaitGroup
		requests.Go(func() { reader.propose(wal.Entry{Revoke: &wal.Revoke{}}) })
		time.Sleep(10 * time.Millisecond)
		restore()
		kept := writer.push(newBlob(1, largeBytes))
		requests.Go(func() { reader.serves(kept) })
		time.Sleep(10 * time.Millisecond)
		close(answered)
		time.Sleep(10 * time.Millisecond)
		close(arrived)
		requests.Wait()
	})
}

func TestAbandonedHeadThatOvertakesAConfirmingReadIsNotServed(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(0, 100))
		restore := writer.backUp()
		reader.serves()
		// The reader's swap lands at once, but is answered after the restore. The answers
		// to its reads of the index then take longer still.
		var swapped atomic.Bool
		reader.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			linked, err := reader.links(call, apply)
			if linked {
				swapped.Store(true)
				time.Sleep(10 * time.Millisecond)
			} else if indexReads(call) && swapped.Load() {
				time.Sleep(20 * time.Millisecond)
			}
			return err
		})
		lost := newBlob(1, 100)
		var pushing sync.WaitGroup
		defer pushing.Wait()
		pushing.Go(func() { reader.push(lost) })
		time.Sleep(time.Millisecond)
		restore()
		reader.lacks(lost)
	})
}

func TestAbandonedHeadDoesNotMakeAQuietReplicaLookBusy(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(0, 100))
		for range 30 {
			reader.tick()
		}
		time.Sleep(5 * time.Second)
		restore := writer.backUp()
		reader.serves()
		var swapped atomic.Bool
		reader.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			linked, err := reader.links(call, apply)
			if linked {
				swapped.Store(true)
				time.Sleep(10 * time.Millisecond)
			} else if indexReads(call) && swapped.Load() {
				time.Sleep(20 * time.Millisecond)
			}
			return err
		})
		lost := newBlob(1, 100)
		var pushing sync.WaitGroup
		defer pushing.Wait()
		pushing.Go(func() { reader.push(lost) })
		time.Sleep(time.Millisecond)
		restore()
		reader.lacks(lost)
	})
}

func TestAbandonedHeadThatOvertakesABusyReplicasReadIsNotServed(t *testing.T) {
	inWorld(t, func(t *testing.T, _, s *server) {
		for i := range 30 {
			s.push(newBlob(byte(i), 100))
		}
		restore := s.backUp()
		// The swap's answer comes after the restore, and before that of a read which was sent after the restore.
		landed, readSent, pushed := make(chan struct{}), make(chan struct{}), make(chan struct{})
		var restored atomic.Bool
		land, send := sync.OnceFunc(func() { close(landed) }), sync.OnceFunc(func() { close(readSent) })
		s.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			linked, err := s.links(call, apply)
			if linked {
				land()
				<-readSent
			} else if indexReads(call) && restored.Load() {
				send()
				<-pushed
			}
			return err
		})
		lost := newBlob(100, 100)
		go func() {
			defer close(pushed)
			s.push(lost)
		}()
		<-landed
		restore()
		restored.Store(true)
		s.lacks(lost)
	})
}
