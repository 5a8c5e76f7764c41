package maintain

import (
	"context"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func (s *server) round() {
	s.runJob(func(ctx context.Context, j *job) error { return routine{j}.round(ctx) })
}

// forkAround forks child, and calls meanwhile once the fork has the snapshot whose files it shares, and has yet to pin them. It reports whether it did.
func (s *server) forkAround(meanwhile func()) bool {
	reached := s.pauseAt(0, writesPin, meanwhile)
	s.fork(child)
	return reached()
}

// On a slow store, each attempt at a fork lasts as long as its parent takes to fold its packs and replace its tables.
func TestForkDoesNotBeginAgainForEachRoundOfItsParent(t *testing.T) {
	inWorld(t, func(w *world) {
		slow, primary := w.start(), w.start()
		forked := primary.push("main", git.ID{}, adding(blob(1, 100)))
		main, writes := forked, 0
		slow.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if writesPin(call) {
				writes++
				main = primary.push("main", main, adding(blob(1+writes, 100), main))
				primary.round()
			}
			return apply()
		})
		if err := slow.tryFork(w.Context(), child, primary.state().Born); err != nil || writes != 2 {
			w.Fatalf("%d writes of pins; want the two of one attempt: %v", writes, err)
		}
		primary.destroy()
		w.checkFork(child, forked)
	})
}

// The files that the restore removes are of the generation that is open before it and after it.
func TestForkSharesNothingThatARestoreHasRemoved(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		files := w.backUp()
		index, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		s.push("main", main, adding(blob(2, 100), main))
		reached := s.forkAround(func() {
			for key := range w.backUp() {
				if files[key] == nil {
					must(0, w.bucket.Delete(w.Context(), key))
				}
			}
			must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index))
			other := w.start()
			main = other.push("main", main, adding(blob(3, 100), main))
			other.round()
		})
		if !reached {
			w.Fatal("the bucket was not restored")
		}
		w.checkFork(child, main)
	})
}

// The waits are by the world's fake clock. The parent takes pushes all the time, and is collected every few seconds.
// At a lag of zero, the first collection falls in the instant of the read with which the fork checks its pin.
func TestForkOnASlowStoreEndsInTime(t *testing.T) {
	const limit = 15 * time.Second
	lags := []time.Duration{-time.Millisecond, time.Millisecond}
	for lag := -time.Second; lag < 2*time.Second; lag += time.Second / 4 {
		lags = append(lags, lag)
	}
	for _, lag := range lags {
		if took := forkBesideCollections(t, lag); took > limit {
			t.Errorf("at a lag of %v the fork took %v, at a second a write", lag, took)
		}
	}
}

// A collection comes before every write of a pin. Its files are swept unless the second attempt's pin spares them.
func TestForkIsOvertakenOnlyOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		s, primary := w.start(), w.start()
		main, writes := primary.pushMany(git.ID{}, 0, 2), 0
		var forked git.ID
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isPin := strings.HasPrefix(call.Key, testRepo.PinPrefix()); isPin && call.Op == buckettest.Swap {
				writes++
				forked, main = main, primary.pushMany(main, 10+writes, 1)
				primary.gc()
			}
			return apply()
		})
		if err := s.tryFork(w.Context(), child, primary.state().Born); err != nil || writes != 3 {
			w.Fatalf("%d writes of pins; want one that is overtaken, and the two of the next attempt: %v", writes, err)
		}
		primary.destroy()
		w.checkFork(child, forked)
	})
}

// forkBesideCollections forks on a slow store, while the parent is collected every three writes' time.
func forkBesideCollections(t *testing.T, lag time.Duration) (forkTook time.Duration) {
	const write = time.Second
	inWorld(t, func(w *world) {
		s, primary := w.start(), w.start()
		main := primary.pushMany(git.ID{}, 0, 2)
		born := s.state().Born
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			time.Sleep(write / 4)
			if isWrite(call) {
				time.Sleep(write * 3 / 4)
			}
			return apply()
		})
		took := make(chan time.Duration, 1)
		go func() {
			time.Sleep(write)
			begun := time.Now()
			must(0, s.tryFork(w.Context(), child, born))
			took <- time.Since(begun)
		}()
		time.Sleep(write + lag)
		for i := 0; len(took) == 0; i++ {
			main = primary.pushMany(main, 10+i, 1)
			if i%3 == 2 {
				primary.gc()
			}
			time.Sleep(write)
		}
		forkTook = <-took
		must(w.start().Verify(w.Context(), child, func(string) {}))
	})
	return forkTook
}

// A checkpoint takes no position. So the log that is put back from just before one still continues the log that had it.
func TestForkSharesNoTableOfACheckpointThatARestoreHasUndone(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		s.fold()
		image := w.image()
		s.round()
		reached := s.forkAround(func() { w.turn(w.image(), image) })
		if !reached {
			w.Fatal("the bucket was not restored")
		}
		w.checkFork(child, main)
	})
}

// The index that is put back is whole, and its generation is open again.
func TestForkSharesNothingThatWasSweptBeforeItsParentsIndexWasPutBack(t *testing.T) {
	inWorld(t, func(w *world) {
		s, primary := w.start(), w.start()
		main := primary.push("main", git.ID{}, adding(blob(1, 100)))
		primary.round()
		reached := s.forkAround(func() {
			main = primary.push("main", main, adding(blob(2, 100), main))
			primary.round()
			index, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
			primary.log(wal.Entry{Condemn: &wal.Condemn{}})
			primary.runJob(func(ctx context.Context, j *job) error { return must(planSweep(ctx, j)).sweep(ctx) })
			must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index))
			w.check(main)
		})
		if !reached {
			w.Fatal("the index was not put back")
		}
		w.checkFork(child, main)
	})
}
