package replica

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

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
	// It opens up to maxPrimed repositories, and is ready after primingTime whatever has become of them.
	maxPrimed   = 4
	primingTime = 10 * time.Second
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

// prime reads what any push needs: the state, and the packs' tails and hash tables.
func (r *Replica) prime(ctx context.Context) error {
	snapshot, err := r.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Release()
	if err := openAll(ctx, snapshot.current.packs.stored); err != nil {
		return err
	}
	return keepHashTables(ctx, snapshot.current, math.MaxInt)
}
