package replica

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A new server of a large fleet is sure to be asked for the repositories that are busy on all the others. Its first requests
// would wait seconds for those, which the others could answer at once. So it opens them before it says that it is ready.
const (
	busyCall = "busy"
	// It asks askedPeers, since some may be as new as itself, and gives them askingTime.
	askedPeers = 4
	askingTime = time.Second
	// It opens up to maxPrimed repositories. A whole zone may be doing so on the same links, so it is ready without them only
	// once it has got no further for primingPatience, or after primingTime.
	maxPrimed       = 4
	primingPatience = 10 * time.Second
	primingTime     = 40 * time.Second
	// It reads the index up to maxPrimingReads times more, primingGap apart, until the log feeds it.
	maxPrimingReads = 2 * busyHeads
	primingGap      = 50 * time.Millisecond
)

// Prime begins that work, if the fleet is large.
func (s *Set) Prime() {
	others := slices.DeleteFunc(slices.Clone(s.config.Peers.Rank(busyCall)), func(m cluster.Member) bool { return m == s.config.Peers.Self() })
	if len(others) < crowdReplicas {
		return
	}
	s.priming.Store(true)
	s.work.Go(func() {
		defer s.priming.Store(false)
		ctx, cancel := context.WithTimeout(s.ctx, primingTime)
		defer cancel()
		go s.whenStuck(ctx, cancel)
		var opening sync.WaitGroup
		for _, repo := range s.askForBusy(ctx, others[:askedPeers]) {
			opening.Go(func() {
				r := s.Open(repo)
				defer r.Close()
				begun := time.Now()
				err := guard.Run(func() error { return r.prime(ctx) })
				s.config.Log.Info("opened a busy repository", "repo", repo, "took", time.Since(begun), "error", err)
			})
		}
		opening.Wait()
	})
}

// whenStuck calls giveUp once no stored bytes have come for primingPatience.
func (s *Set) whenStuck(ctx context.Context, giveUp func()) {
	for bytes, since := s.blocks.FetchedBytes(), time.Now(); clock.Sleep(ctx, primingPatience/20); {
		if now := s.blocks.FetchedBytes(); now != bytes {
			bytes, since = now, time.Now()
		} else if time.Since(since) >= primingPatience {
			giveUp()
		}
	}
}

// IsPriming reports whether [Set.Prime] is still at work. Requests are answered all the same.
func (s *Set) IsPriming() bool { return s.priming.Load() }

func (s *Set) askForBusy(ctx context.Context, peers []cluster.Member) (repos []wal.Repo) {
	ctx, cancel := context.WithTimeout(ctx, askingTime)
	defer cancel()
	answers := make([][]byte, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() { answers[i], _ = s.config.Peers.Call(ctx, peer, busyCall, nil) })
	}
	asking.Wait()
	for _, answer := range answers {
		for name := range strings.FieldsSeq(string(answer)) {
			if repo, err := wal.ParseRepo(name); err == nil && len(repos) < maxPrimed && !slices.Contains(repos, repo) {
				repos = append(repos, repo)
			}
		}
	}
	return repos
}

// serveBusy names some repositories that a crowd of replicas is following.
func (s *Set) serveBusy(context.Context, cluster.Member, []byte) ([]byte, error) {
	var names []string
	for _, r := range s.residents.all() {
		if len(names) < maxPrimed && r.busy.Load() && len(s.config.Peers.WarmPeers(string(r.repo))) > crowdReplicas {
			names = append(names, string(r.repo))
		}
	}
	return []byte(strings.Join(names, "\n")), nil
}

// prime leaves the replica as one that has long had requests: fed, with what any push needs, and connected to those whom a request calls.
func (r *Replica) prime(ctx context.Context) error {
	if err := r.primePacks(ctx); err != nil {
		return err
	}
	r.demand.presume()
	// Until it has seen that the log is busy, it would be sent no records, and borrow nothing.
	for reads := 0; reads < maxPrimingReads && r.log.feed.fedBy().Name == "" && clock.Sleep(ctx, primingGap); reads++ {
		snapshot, err := r.Confirm(ctx)
		if err != nil {
			return err
		}
		snapshot.Release()
	}
	r.connect(ctx)
	return r.primePacks(ctx) // Folds have made more meanwhile.
}

// primePacks reads the state, and the packs' tails and hash tables.
func (r *Replica) primePacks(ctx context.Context) error {
	snapshot, err := r.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Release()
	if err := openAll(ctx, snapshot.current.packs.stored); err != nil {
		return err
	}
	var bytes int64
	for _, s := range hashTables(snapshot.current) { // Dozens would otherwise be read one after another.
		if s.tableKeptTo.Load() == 0 && s.mayPin(bytes+s.end-s.start) {
			bytes += s.end - s.start
			s.head.Prefetch(s.start, s.end)
		}
	}
	return keepHashTables(ctx, snapshot.current, math.MaxInt)
}

// connect pings the committer and the keepers. A first call waits for two reads of the bucket, which is longer than a borrower does.
func (r *Replica) connect(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askingTime)
	defer cancel()
	peers := r.set.config.Peers
	var pings sync.WaitGroup
	for _, m := range append(r.keepersToAsk(), peers.Rank(string(r.repo))[0]) {
		if m != peers.Self() {
			pings.Go(func() { _ = peers.Ping(ctx, m) }) // A request does without one that is silent.
		}
	}
	pings.Wait()
}
