package maintain

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

func (s *server) round() {
	s.runJob(func(ctx context.Context, j *job) error { return routine{j}.round(ctx) })
}

// forkAround forks child, and calls meanwhile once the fork has the snapshot whose files it shares, and has yet to hold them. It reports whether it did.
func (s *server) forkAround(meanwhile func()) (reached bool) {
	parent, to := access.Own(s.replicas, s.repo, ""), access.Own(s.replicas, child, "")
	defer parent.Close()
	defer to.Close()
	take := func(ctx context.Context) (*replica.Snapshot, error) {
		snap, err := parent.Read(ctx)
		if err == nil && !reached && snap.Head.Index.Checkpoint.Position >= snap.Changed {
			reached = true
			meanwhile()
		}
		return snap, err
	}
	if forked := must(s.Service.fork(s.Context(), s.repo, take, &forker{child: to})); forked.Verdict.Code != wal.Accepted {
		s.Fatalf("the fork got %v", forked.Verdict.Code)
	}
	return reached
}

// On a slow store, each attempt at a fork lasts as long as its parent takes to fold its packs and replace its tables.
func TestForkDoesNotBeginAgainForEachRoundOfItsParent(t *testing.T) {
	inWorld(t, func(w *world) {
		slow, primary := w.start(), w.start()
		forked := primary.push("main", git.ID{}, adding(blob(1, 100)))
		main, attempts := forked, 0
		slow.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && strings.HasPrefix(call.Key, testRepo.HoldPrefix()) {
				attempts++
				main = primary.push("main", main, adding(blob(1+attempts, 100), main))
				primary.round()
			}
			return apply()
		})
		if err := slow.tryFork(w.Context(), child, primary.state().Born); err != nil || attempts != 1 {
			w.Fatalf("%d attempts: %v", attempts, err)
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

// The primary has just had a round, and by the world's fake clock its next is a whole gap away.
// On a slow store its pushes are logged in bursts, with the time of a swap between them.
func TestFirstForkOfABusyRepositoryGetsThePrimarysCheckpointSoon(t *testing.T) {
	for _, swap := range []time.Duration{busyGap / 3, 3 * busyGap} {
		inWorld(t, func(w *world) {
			primary := w.startTending()
			tip := primary.pushMany(git.ID{}, 0, dueEntries)
			time.Sleep(urgentGap / 2)
			tip = primary.pushMany(tip, 100, 1)
			born, forked := primary.state().Born, make(chan error, 1)
			go func() { forked <- primary.tryFork(w.Context(), child, born) }()
			begun, burst := time.Now(), int(6*swap/busyGap)
			for seed := 200; len(forked) == 0; seed += burst {
				tip = primary.pushMany(tip, seed, burst)
				time.Sleep(swap)
			}
			if err, took := <-forked, time.Since(begun); err != nil || took < forkedRoundGap/2 || took > (forkedRoundGap+roundGap)/2 {
				w.Fatalf("with a swap each %v the fork took %v: %v; want it at the next round of a repository that has forks", swap, took, err)
			}
			if holds := primary.state().Holds; len(holds) != 1 || len(holds[0].Holders) != 1 {
				w.Errorf("the holds are %v; want only the fork's", holds)
			}
			w.check(tip)
		})
	}
}

// The wait is by the world's fake clock. A fork takes the time of 20 writes, most of it for a fold and a checkpoint.
func TestForkOnASlowStoreEndsInTime(t *testing.T) {
	const write, limit = time.Second, 15 * time.Second
	var err error
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.push("other", git.ID{}, adding(blob(2, 100)))
		born := s.state().Born
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			time.Sleep(write / 4)
			if isWrite(call) {
				time.Sleep(write * 3 / 4)
			}
			return apply()
		})
		begun := time.Now()
		must(0, s.tryFork(w.Context(), child, born))
		if took := time.Since(begun); took > limit {
			err = fmt.Errorf("the fork took %v, at %v a write", took, write)
		}
	})
	knownbug.Shows(t, "slow-forks-under-overload", err)
}

// A checkpoint takes no position. So the log that is put back from just before one still continues the log that had it.
func TestForkSharesNoTableOfACheckpointThatARestoreHasUndone(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		s.fold()
		image := w.image()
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
