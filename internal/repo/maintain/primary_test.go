package maintain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A network carries calls between servers, which rank each other in order. It has no streams, so no feeds.
type network struct {
	members  []cluster.Member
	handlers sync.Map
}

type peer struct {
	*network
	self cluster.Member
}

type callHandler = func(context.Context, cluster.Member, []byte) ([]byte, error)

func (p peer) Self() cluster.Member                     { return p.self }
func (p peer) Rank(string) []cluster.Member             { return p.members }
func (peer) WarmPeers(string) []cluster.Member          { return nil }
func (peer) Isolated() bool                             { return false }
func (peer) Suspect(cluster.Member)                     {}
func (peer) SetWarm(string, bool)                       {}
func (peer) Hint(string, uint64)                        {}
func (peer) Ping(context.Context, cluster.Member) error { return nil }
func (p peer) Handle(name string, h callHandler)        { p.handlers.Store(p.self.Name+name, h) }

func (peer) HandleStream(string, func(context.Context, cluster.Member, []byte, io.Writer) error) {}

func (peer) Stream(context.Context, cluster.Member, string, []byte) (io.ReadCloser, error) {
	return nil, cluster.ErrUnreachable
}

func (p peer) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	h, _ := p.handlers.Load(to.Name + name)
	return h.(callHandler)(ctx, p.self, body)
}

func (w *world) startCluster(n int) (servers []*server) {
	net := new(network)
	for i := range n {
		net.members = append(net.members, cluster.Member{Name: fmt.Sprint(i)})
	}
	for _, m := range net.members {
		servers = append(servers, w.startWith(func(s *server, c *replica.Config) {
			s.tends = true
			c.Peers = peer{net, m}
		}))
	}
	return servers
}

func (s *server) tipOf(branch string) (id git.ID) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		ref, _, err := snap.Refs.Get("refs/heads/" + branch)
		id = must(ref.ID, err)
	})
	return id
}

func (s *server) wrote(t jobs.Task) float64 {
	return testutil.ToFloat64(s.jobs.Metrics.WrittenBytes.WithLabelValues(string(t)))
}

// holdUploads keeps back the server's uploads of packs for a task, until release is called or their contexts end.
func (s *server) holdUploads(t jobs.Task) (held *atomic.Int64, release func()) {
	held = new(atomic.Int64)
	released := make(chan struct{})
	s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		if task, _ := pprof.Label(ctx, jobs.TaskLabel); call.Op == buckettest.Put && strings.HasSuffix(call.Key, ".pack") && jobs.Task(task) == t {
			held.Add(1)
			defer held.Add(-1)
			select {
			case <-released:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return apply()
	})
	release = sync.OnceFunc(func() { close(released) })
	s.Cleanup(release)
	return held, release
}

// pushRounds pushes enough for a round, so many times, and waits out each gap.
func (s *server) pushRounds(tip git.ID, seed, rounds int) git.ID {
	for i := range rounds {
		tip = s.pushMany(tip, seed+i*dueEntries, dueEntries)
		time.Sleep(roundGap)
	}
	synctest.Wait()
	return tip
}

func TestFastLogHasAnotherPrimaryThanItsCommitter(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		servers := w.startCluster(3)
		committer, first, second := servers[0], servers[1], servers[2]
		tip := committer.pushFor(git.ID{}, 0, 3, fastPace)
		repacked := func(s *server) float64 { return s.wrote(jobs.TaskFold) + s.wrote(jobs.TaskMerge) }
		before := repacked(committer)
		tip = committer.pushFor(tip, 100, 1, fastPace)
		if repacked(committer) > before || repacked(first) == 0 || repacked(second)+first.wrote(jobs.TaskCheckpoint) > 0 {
			w.Error("want the second in rank alone to repack, and the committer to write the checkpoints")
		}
		first.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isWrite(call) {
				return errors.New("the disk is full")
			}
			return apply()
		})
		tip = committer.pushFor(tip, 200, 2, fastPace)
		time.Sleep(time.Minute)
		if repacked(committer) > before || repacked(second) == 0 || slices.ContainsFunc(committer.state().Packs, (*wal.Pack).Loose) {
			w.Error("want the third in rank to fold once the second cannot")
		}
		if slices.ContainsFunc(servers, (*server).busy) {
			w.Error("a quiet repository has work under way")
		}
		w.check(tip)
	})
}

func TestLargeFleetHasAnotherPrimaryThanItsCommitter(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		servers := w.startCluster(smallFleet + 1)
		committer, next := servers[0], servers[1]
		tip := committer.pushRounds(git.ID{}, 0, 2)
		if committer.wrote(jobs.TaskFold) > 0 || next.wrote(jobs.TaskFold) == 0 || committer.wrote(jobs.TaskCheckpoint) == 0 {
			w.Error("want the second in rank to fold, and the committer to write the checkpoints")
		}
		time.Sleep(time.Minute)
		if slices.ContainsFunc(servers, (*server).busy) {
			w.Error("a quiet repository has work under way")
		}
		w.check(tip)
	})
}

func TestPrimaryThatIsSlowToReadOldPacksStillFolds(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		loader := w.start()
		var tip git.ID
		for i := range 24 {
			tip = loader.push("main", tip, adding(blob(1000+i, 100<<10)))
		}
		must(loader.GC(w.Context(), testRepo, Options{}, func(string) {}))
		old := loader.state().Packs
		servers := w.startCluster(smallFleet + 1)
		committer, primary := servers[0], servers[1]
		var waited atomic.Bool
		primary.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if slices.ContainsFunc(old, func(p *wal.Pack) bool { return p.Link.Key == call.Key }) {
				waited.Store(true)
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		})
		const last = 2*coldRounds - 1
		tip = committer.pushMany(committer.pushRounds(tip, 0, last), last*dueEntries, dueEntries)
		time.Sleep(roundGap - time.Millisecond) // At roundGap itself the log may count as quiet, and then has no primary.
		synctest.Wait()
		if deputy, _ := committer.Primary(testRepo); !waited.Load() || deputy.Name != "1" || primary.wrote(jobs.TaskFold) == 0 {
			w.Errorf("waited: %v; the primary is %q, and the first has folded %v bytes", waited.Load(), deputy.Name, primary.wrote(jobs.TaskFold))
		}
		primary.client.Intercept(nil)
		time.Sleep(time.Minute)
		w.check(tip)
	})
}

func TestReplacedPrimaryStops(t *testing.T) {
	t.Parallel()
	for name, quietFirst := range map[string]time.Duration{"during its rounds": 0, "after they have ended": 3 * roundGap} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				old, next := w.startTending(), w.startTending()
				merging, _ := old.holdUploads(jobs.TaskMerge)
				tip := old.pushRounds(git.ID{}, 0, 2)
				time.Sleep(quietFirst)
				if merging.Load() != 1 {
					w.Fatalf("%d merges are under way, want one", merging.Load())
				}
				next.keepBusy(roundGap + 2*callTimeout + quietFirst/6) // It has no peers, so only a read tells it.
				if merging.Load() > 0 || old.busy() {
					w.Error("it goes on working")
				}
				if testutil.ToFloat64(old.jobs.Metrics.Failures.WithLabelValues(string(jobs.TaskMerge))) > 0 {
					w.Error("the merge that it abandoned counts as a failure, and would raise an alert")
				}
				w.check(tip)
			})
		})
	}
}

func TestLongMergeOutlastsTheLastPushes(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.startTending()
		s.holdUploads(jobs.TaskMerge)
		tip := s.pushRounds(git.ID{}, 0, 2)
		var merging *run
		s.scheduled(func(s *state) bool {
			merging = s.find(func(r *run) bool { return r.job == jobMerge })
			return true
		})
		time.Sleep(urgentGap)
		s.pushMany(tip, 1000, 4*dueEntries)
		time.Sleep(4 * roundGap)
		if merging == nil || !s.scheduled(func(s *state) bool { return slices.Contains(s.runs, merging) }) {
			w.Error("the primary has abandoned its merge, though its server was the last to commit")
		}
	})
}

func TestFoldsAndMergesGoSideBySide(t *testing.T) {
	t.Parallel()
	for task, want := range map[jobs.Task]int64{jobs.TaskFold: 2, jobs.TaskMerge: 2} {
		inWorld(t, func(w *world) {
			s := w.startTending()
			held, release := s.holdUploads(task)
			tip := s.pushRounds(git.ID{}, 0, 4)
			if state := s.state(); held.Load() < want || state.Base < 2*dueEntries {
				w.Errorf("%d uploads of a %s are under way, and the checkpoint is at %d; want several, and checkpoints meanwhile", held.Load(), task, state.Base)
			}
			release()
			time.Sleep(time.Minute)
			if packs := s.state().Packs; len(packs) != 1 {
				w.Errorf("there are %d packs in the end", len(packs))
			}
			w.check(tip)
		})
	}
}

func TestRequestedCollectionDoesNotWaitForAMerge(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.startTending()
		l := s.litter()
		s.gc()
		merging, _ := s.holdUploads(jobs.TaskMerge)
		garbage := s.push("gone", git.ID{}, adding(blob(7, 100)))
		s.delete("gone", garbage)
		l.main = s.pushRounds(l.main, 100, 2)
		if merging.Load() == 0 {
			w.Fatal("no merge is under way")
		}
		s.client.Intercept(nil) // That one stays held.
		s.gc()
		synctest.Wait()
		if merging.Load() > 0 {
			w.Error("the merge of packs that gc has replaced goes on")
		}
		w.check(l.main)
	})
}

func TestCollectionHoldsUpNoMergeOfLaterPacks(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.startTending()
		l := s.litter()
		staging, release := s.holdUploads(jobs.TaskCollect)
		asked := s.ask(Options{}, nil)
		time.Sleep(time.Minute)
		l.main = s.pushRounds(l.main, 100, 2)
		if staging.Load() != 1 || s.wrote(jobs.TaskMerge) == 0 {
			w.Errorf("%d collections are under way, and merges wrote %.0f bytes; want both", staging.Load(), s.wrote(jobs.TaskMerge))
		}
		release()
		if err := asked.wait(); err != nil || s.stores(l.garbage) {
			w.Errorf("the garbage is kept: %v", err)
		}
		w.check(l.main)
	})
}

func TestFoldsResumeAfterAnOlderIndexIsPutBack(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.startTending()
		tip := s.pushRounds(git.ID{}, 0, 1)
		tip = s.pushMany(tip, 100, dueEntries/2)
		older, _, err := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		must(0, err)
		s.pushRounds(tip, 200, 2)
		s.pushMany(s.tipOf("main"), 400, dueEntries/2)
		_, present, err := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		must(0, err)
		must(w.bucket.Swap(w.Context(), testRepo.IndexKey(), present.Version, older))
		tip = s.pushRounds(s.tipOf("main"), 500, 2)
		state := w.start().state()
		if entries := state.Position - state.Base; entries >= dueEntries+8 {
			w.Errorf("with upkeep's own, %d entries follow the checkpoint", entries)
		}
		if unfolded := len(state.Packs) - len(state.Mergeable()); unfolded >= dueEntries || len(state.Mergeable()) > 8 || w.pushesAfter(state.Base) >= dueEntries {
			w.Errorf("at position %d the checkpoint is at %d, and %d of %d packs are not folded", state.Position, state.Base, unfolded, len(state.Packs))
		}
		w.check(tip)
	})
}

// pushesAfter leaves out upkeep's own entries, which may follow a checkpoint.
func (w *world) pushesAfter(base wal.Position) (pushes int) {
	fetch := func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, w.bucket, link) }
	index := must(commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})).Index
	at := index.Position
	for _, record := range slices.Backward(index.Tail) {
		if at <= base {
			break
		}
		for _, e := range must(record.Read(w.Context(), testRepo, fetch)) {
			if e.Push != nil {
				pushes++
			}
		}
		at -= wal.Position(record.Entries)
	}
	return pushes + int(at-min(at, base)) // Those in pages all count.
}

// The checkpoint's backlog would start the rounds too, so only the committer's own count shows this.
func TestCommitterCountsFromAnOlderIndexThatIsPutBack(t *testing.T) {
	s := state{pace: pace{unordered: backlog{from: 200}}}
	for _, position := range []wal.Position{100, 110} {
		s.committed(backlogOf(&wal.Index{Position: position}), commit.Added{})
	}
	if s.pace.unordered.entries != 10 {
		t.Errorf("%d entries are counted toward the next round, want 10", s.pace.unordered.entries)
	}
}
