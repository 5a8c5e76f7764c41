package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/fence"
)

const (
	// stoppedCall has a peer read whether the cluster is stopped. It would find that out by itself within seconds.
	stoppedCall   = "stopped"
	reviewTimeout = 10 * time.Second
	maxStopCalls  = 32
)

// raiseFence follows the joining of the cluster. A server that starts on a stopped one runs as any other does, and waits.
func (s *server) raiseFence(ctx context.Context) error {
	id := fence.ParseID(s.cluster.ID())
	if foreign := s.cache.Bind(id.Cluster); foreign > 0 {
		s.Log.Warn("the cache has files of another bucket, which will not be used", "files", foreign)
	}
	s.fence.Begin(id, s.BucketAddress, s.cache.PathFor("seen"))
	if id.Stopped {
		s.Log.Error(fence.ErrStopped.Error())
	}
	s.cluster.Handle(stoppedCall, func(ctx context.Context, _ cluster.Member, _ []byte) ([]byte, error) {
		_ = s.fence.Review(ctx) // The outcome is the fence's state.
		return nil, nil
	})
	id.Stopped = false
	s.pinned.Pin(cluster.IDKey, id.String())
	s.pinned.SetWitness(s.cluster.Witness())
	return s.untilStorageAnswers(ctx, func() error {
		if err := s.fence.Review(ctx); s.fence.Stopped() {
			return nil
		} else if err != nil {
			return err
		}
		return s.served.Open(ctx) // The cluster may have been resumed since that was read.
	})
}

func (s *server) tellPeersOfStop() {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), reviewTimeout)
		defer cancel()
		var calls errgroup.Group
		calls.SetLimit(maxStopCalls)
		for _, peer := range s.cluster.Members() {
			if peer != s.cluster.Self() {
				calls.Go(func() error {
					_, err := s.cluster.Call(ctx, peer, stoppedCall, nil)
					return err
				})
			}
		}
		_ = calls.Wait() // It only saves time.
	}()
}

// watchFence fails with [fence.ErrResumed] once the server must start again. It reads nothing while all is well.
func (s *server) watchFence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	if !s.fence.Stopped() && !s.pinned.Astray() {
		s.fence.RecountHeld(ctx)
	} else if err := s.fence.Review(ctx); errors.Is(err, fence.ErrResumed) {
		s.Log.Warn(err.Error())
		return err
	}
	return nil
}

// refuseWhileStopped spares clients the wait for a bucket that will not be used.
func (s *server) refuseWhileStopped(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path := r.URL.Path
		if !s.fence.Stopped() || path == "/healthz" || path == "/readyz" || path == "/metrics" {
			next.ServeHTTP(w, r)
			return
		}
		sayUnavailable(w, r, fence.ErrStopped.Error())
	})
}
