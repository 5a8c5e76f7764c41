package maintain

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

func (s *server) busy() bool {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.schedulers)+len(s.claims.byRepo) > 0 || !s.queue.IsEmpty()
}

func (s *server) runRound() {
	s.runJob(func(ctx context.Context, j *job) error { return routine{j}.round(ctx) })
}

// tend has the server obey an order, and returns once all the work that follows has ended.
func (s *server) tend(o order) {
	o.Repo = s.repo
	must(s.begin(cluster.Member{}, o))
	for s.scheduled((*state).isTending) {
		time.Sleep(urgentGap)
	}
}

// scheduled reports whether the repository has a scheduler whose state passes a test, once all has settled.
func (s *server) scheduled(test func(*state) bool) bool {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.schedulers[s.repo]
	return u != nil && test(&u.state)
}

func (s *server) pushMany(tip git.ID, seed, n int) git.ID {
	for i := range n {
		if tip.IsZero() {
			tip = s.push("main", tip, adding(blob(seed+i, 10)))
		} else {
			tip = s.push("main", tip, adding(blob(seed+i, 10), tip))
		}
	}
	return tip
}

func TestQuietRepositoryCostsNothingUntilACheckpointIsDue(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		tip := s.pushMany(git.ID{}, 0, dueEntries-1)
		if keys, _ := w.usage(""); s.busy() || keys != dueEntries+2 { // The records, the index and the two signs that there is one.
			w.Fatalf("a few pushes left %d keys, or work under way", keys)
		}
		tip = s.pushMany(tip, 100, 1)
		time.Sleep(2 * roundGap)
		if state := w.start().state(); state.Base < dueEntries || len(state.Packs) != 1 || s.busy() {
			w.Fatalf("the checkpoint is at %d, with %d packs", state.Base, len(state.Packs))
		}
		touched := s.pauseAt(0, anyCall, func() {})
		time.Sleep(24 * time.Hour)
		if touched() {
			w.Error("an idle repository caused a request")
		}
		w.check(tip)
	})
}

func TestLastPushesHaveTheirRoundThoughTheCommitterHasFallenIdle(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		tip := s.pushMany(git.ID{}, 0, dueEntries)
		time.Sleep(urgentGap)
		s.pushMany(tip, 100, dueEntries)
		time.Sleep(roundGap)
		if slices.ContainsFunc(s.state().Packs, (*wal.Pack).Loose) {
			w.Error("the gap has ended with no fold")
		}
	})
}

func TestPushesDuringTheLastFoldAreFoldedToo(t *testing.T) {
	for name, burst := range map[string]func(*server, git.ID) git.ID{
		"many":  func(s *server, tip git.ID) git.ID { return s.pushMany(tip, 100, dueEntries) },
		"large": func(s *server, tip git.ID) git.ID { return s.push("main", tip, adding(blob(100, duePackBytes), tip)) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.startTending()
				burstEnded, uploads := make(chan struct{}), new(atomic.Int64)
				s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.Put && strings.HasSuffix(call.Key, ".pack") && uploads.Add(1) == 1 {
						<-burstEnded
					}
					return apply()
				})
				tip := s.pushMany(git.ID{}, 0, dueEntries)
				synctest.Wait()
				if uploads.Load() != 1 {
					w.Error("no fold is under way")
				}
				tip = burst(s, tip)
				close(burstEnded)
				time.Sleep(time.Minute)
				state := w.start().state()
				if slices.ContainsFunc(state.Packs, (*wal.Pack).Loose) || s.busy() {
					w.Errorf("an idle repository has %d unfolded packs, or work under way", len(state.Packs)-len(state.Mergeable()))
				}
				w.check(tip)
			})
		})
	}
}

// Branches live for a few seconds, and one push in twenty stays.
func TestBusyRepositoryLevelsOffByItself(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		w.retain = 20 * time.Second
		s := w.startTending()
		main := s.pushMany(git.ID{}, 0, 1)
		var (
			tips            []git.ID
			keys, packs     [2]int // the most in each half
			pushed, largest int64
		)
		const pushes, fileBytes = 2400, 4 << 10
		for i := range pushes {
			tips = append(tips, s.push(fmt.Sprint("agent/", i), git.ID{}, adding(blob(1000+i, fileBytes), main)))
			pushed += fileBytes
			if i >= 20 {
				s.delete(fmt.Sprint("agent/", i-20), tips[i-20])
			}
			if i%20 == 0 {
				main = s.pushMany(main, 100000+i, 1)
				n, _ := w.usage("")
				state, half := s.state(), 2*i/pushes
				keys[half], packs[half] = max(keys[half], n), max(packs[half], len(state.Mergeable()))
				largest = max(largest, sum(sizes(state.Packs)))
			}
			time.Sleep(250 * time.Millisecond)
		}
		var written float64
		for _, t := range []jobs.Task{jobs.TaskFold, jobs.TaskMerge, jobs.TaskCollect, jobs.TaskRescue} {
			written += testutil.ToFloat64(s.jobs.Metrics.WrittenBytes.WithLabelValues(string(t)))
		}
		w.Logf("keys %v, packs %v; %d bytes pushed, %.0f written, at most %d kept", keys, packs, pushed, written, largest)
		if keys[1] > keys[0]*5/4 || packs[1] > mergePatience/2 || largest > pushed/3 || written > 5*float64(pushed) {
			w.Error("the repository is not bounded")
		}
		w.check(main, tips[pushes-1])
	})
}

func TestCheckpointsGoOnWhileACollectionIsStuck(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		l := s.litter()
		s.log(wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(s.state().Packs)}})
		l.main = s.pushMany(l.main, 500, 1) // It copies all that it needs.
		stuck, uploads := make(chan struct{}), new(atomic.Int64)
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			// The first pack is a fold's, and the second the rescue's.
			if call.Op == buckettest.Put && strings.HasSuffix(call.Key, ".pack") && uploads.Add(1) == 2 {
				<-stuck
			}
			return apply()
		})
		for round := range 3 {
			l.main = s.pushMany(l.main, 1000*(round+1), dueEntries)
			time.Sleep(2 * roundGap)
		}
		if state := s.state(); !state.Collecting() || state.Position-state.Base >= dueEntries {
			w.Errorf("at position %d the checkpoint is at %d", state.Position, state.Base)
		}
		close(stuck)
		time.Sleep(time.Minute)
		if s.state().Collecting() {
			w.Error("the primary did not finish the collection that it found open")
		}
		w.check(l.main)
	})
}

func TestCostlyFoldsDoNotStopOtherRepositoriesCheckpoints(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		s.largeFold.Lock()                                                                             // As a long fold would.
		defer s.occupy(jobs.TaskMerge, func(i int) string { return fmt.Sprint("owner", i, "/app") })() // As merges that take hours would.
		file := object{kind: git.TypeBlob, body: make([]byte, maxFoldHeldBytes/2)}
		for i := range s.pools.prompt.OwnerSlots {
			costly := s.on(wal.Repo(fmt.Sprint("other/app", i)))
			next := file.edited("more")
			costly.push("main", git.ID{}, change{id: adding(next).id, objects: append(adding(next).objects, file)})
		}
		time.Sleep(time.Minute)
		s.pushMany(git.ID{}, 0, dueEntries)
		time.Sleep(time.Minute)
		if state := w.start().state(); state.Base < dueEntries {
			w.Errorf("the checkpoint is at %d; want one after %d entries", state.Base, dueEntries)
		}
		if s.on("other/app0").state().Base == 0 {
			w.Error("a costly fold has kept its own repository from a checkpoint")
		}
	})
}
