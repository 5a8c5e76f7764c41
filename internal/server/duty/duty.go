// Package duty decides whether a server is fit for the work that falls to it by rank: commits, landings, upkeep,
// webhooks and sweeps. All of those follow [cluster.Cluster.Rank], so one that leaves the ranks passes them all on.
//
// A server leaves them when the store fails it and serves a peer. If the store fails all alike, nobody would do
// better, and a change of ranks would only empty caches and make rivals. See journal/bugs/fixed/server-that-cannot-write-keeps-every-fork.md.
package duty

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	trialCall = "store-trial"

	// A trial has trialTime. Those that send a server aside or bring it back have asideTime, so that a store which is slow for all keeps none out.
	trialTime = 3 * time.Second
	asideTime = 2 * trialTime
	// Failures are looked for, in memory, once in lookGap. After a trial the next look waits for restTime.
	lookGap  = time.Second
	restTime = 5 * time.Second
	// witnesses is how many peers are asked at once.
	witnesses = 8
)

// Peers is what a [Fitness] needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Members() []cluster.Member
	MostPeersAreFit() bool
	Rank(repo string) []cluster.Member
	Handle(name string, handler func(context.Context, cluster.Member, []byte) ([]byte, error))
	Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error)
}

// A Fitness sends no request until a call of the store has failed, here or on a peer.
type Fitness struct {
	store *bucket.Monitor
	peers Peers
	log   *slog.Logger

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	trials singleflight.Group
	// failing says that the last trial failed.
	failing, aside atomic.Bool
}

// Watch judges a server in the background, and answers its peers, until [Fitness.Close].
func Watch(store *bucket.Monitor, peers Peers, log *slog.Logger) *Fitness {
	f := &Fitness{store: store, peers: peers, log: log}
	f.ctx, f.stop = context.WithCancel(context.Background())
	peers.Handle(trialCall, f.answer)
	f.work.Go(f.watch)
	return f
}

// Close ends the trials.
func (f *Fitness) Close() {
	f.stop()
	f.work.Wait()
}

// StandsAside reports whether the server should be left out of the ranks.
func (f *Fitness) StandsAside() bool { return f.aside.Load() }

// IsReplaced reports whether the server stands aside, and most of its peers do not, so that they can take its clients too.
func (f *Fitness) IsReplaced() bool { return f.aside.Load() && f.peers.MostPeersAreFit() }

func (f *Fitness) watch() {
	for seen := f.store.Failures(); clock.Sleep(f.ctx, lookGap); {
		failures := f.store.Failures()
		if (failures == seen && !f.failing.Load() && !f.aside.Load()) || (len(f.peers.Members()) == 1 && !f.aside.Load()) {
			continue
		}
		seen = failures
		f.judge()
		clock.Sleep(f.ctx, restTime)
	}
}

// judge tries before and after the peers do, so that an outage for all cannot begin or end in a way that singles this server out.
func (f *Fitness) judge() {
	if f.aside.Load() {
		if f.try(asideTime) == nil {
			f.aside.Store(false)
			f.log.Info("storage serves this server again, so it takes back its work")
		}
		return
	}
	if f.shareTrial() == nil || !f.anyPeerPasses() {
		return
	}
	if err := f.try(asideTime); err != nil && f.ctx.Err() == nil {
		f.aside.Store(true)
		f.log.Error("storage fails this server and serves others, so they take over its work", "error", err)
	}
}

// answer refuses at once if this server is failing too. One that only now finds that out will ask its own peers, so
// a whole zone stands aside together, and not one server after another as the work reaches each.
func (f *Fitness) answer(ctx context.Context, _ cluster.Member, _ []byte) ([]byte, error) {
	if f.failing.Load() {
		return nil, bucket.ErrUnavailable
	}
	cost.Of(ctx).Pause()
	return nil, f.shareTrial()
}

// anyPeerPasses prefers those that are still ranked, in a new order each time.
func (f *Fitness) anyPeerPasses() bool {
	ctx, cancel := context.WithTimeout(f.ctx, trialTime+lookGap)
	defer cancel()
	var (
		asked  []cluster.Member
		calls  sync.WaitGroup
		passed atomic.Bool
	)
	for _, m := range slices.Concat(f.peers.Rank(rand.Text()), f.peers.Members()) {
		if len(asked) == witnesses || m == f.peers.Self() || slices.Contains(asked, m) {
			continue
		}
		asked = append(asked, m)
		calls.Go(func() {
			if _, err := f.peers.Call(ctx, m, trialCall, nil); err == nil {
				passed.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return passed.Load()
}

func (f *Fitness) shareTrial() error {
	_, err, _ := f.trials.Do("", func() (any, error) { return nil, f.try(trialTime) })
	return err
}

// try makes each kind of call that work needs, beside the indexes and among the data. It leaves nothing behind if it passes.
func (f *Fitness) try(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(f.ctx, limit)
	defer cancel()
	index, data := wal.TrialRepo.TrialIndexKey(), wal.TrialRepo.TrialKey(int(cluster.Score(0, f.peers.Self())&math.MaxInt32))
	var calls errgroup.Group
	for _, call := range []func() error{
		func() error { return bucket.TrySwap(ctx, f.store, index) },
		func() error { return bucket.Look(ctx, f.store, data, bucket.AnyStore()) },
		func() error {
			_, _, err := f.store.Get(ctx, index, bucket.Absent)
			return err
		},
		func() error {
			_, err := f.store.List(ctx, index, "", 1)
			return err
		},
		func() error {
			if err := bucket.TryPut(ctx, f.store, data); err != nil {
				return err
			}
			return f.store.Delete(ctx, data)
		},
	} {
		calls.Go(guard.Func(func() error {
			if err := call(); !errors.Is(err, bucket.ErrNotFound) {
				return err
			}
			return nil
		}))
	}
	err := calls.Wait()
	f.failing.Store(err != nil)
	return err
}
