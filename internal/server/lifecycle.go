package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/datakey"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/server/flow"
)

const (
	// maxStartWait is how long a starting server waits for the bucket.
	maxStartWait = time.Minute
	// maxStartHold is how long a request waits for a starting server.
	maxStartHold = 10 * time.Second
	watchGap     = time.Second

	otherStore = "the bucket is not the one that this server started on: " + cluster.IDKey + " is missing or has changed. " +
		"See where --bucket leads. If the bucket was replaced on purpose, restart the server"
)

var errStarting = errors.New("the server is still starting, and waits for its storage; try again shortly, or on another server")

// A startup handler makes requests wait until the server has its routes, and refuses
// them in an outage, or if that takes long. Without it they would sit unanswered in the listener's queue.
type startup struct {
	storage *bucket.Monitor
	// routes is set before done is closed.
	routes http.Handler
	done   chan struct{}
	// peers takes their connections meanwhile too, once it is set.
	peers atomic.Pointer[http.Handler]
}

func (s *startup) finish(routes http.Handler) {
	s.routes = routes
	close(s.done)
}

func (s *startup) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPost && r.URL.Path == cluster.FormatPath {
		cluster.ServeFormat(w, r)
		return
	}
	if peers := s.peers.Load(); peers != nil && r.Method == http.MethodPost && isPeersPath(r.URL.EscapedPath()) {
		(*peers).ServeHTTP(w, r)
		return
	}
	switch err := s.await(r.Context()); {
	case errors.Is(err, errStarting):
		sayUnavailable(w, r, err.Error())
	case err != nil:
		sayUnavailable(w, r, replica.Explain(err))
	default:
		s.routes.ServeHTTP(w, r)
	}
}

func (s *startup) await(ctx context.Context) error {
	select {
	case <-s.done:
		return nil
	default:
	}
	ctx, stop := s.storage.Wait(ctx)
	defer stop()
	select {
	case <-s.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(maxStartHold):
		// A store that answers reads and holds writes is no outage to the monitor.
		return errStarting
	}
}

// untilStorageAnswers repeats a step of starting up while the bucket is unreachable. A mistake in a setting ends it at once.
func (s *server) untilStorageAnswers(ctx context.Context, step func() error) error {
	var cause error
	for deadline := time.Now().Add(maxStartWait); ; {
		err := step()
		// Once storage counts as down, calls are not sent, and their error no longer says why.
		if err != nil && (cause == nil || err.Error() != bucket.ErrUnavailable.Error()) {
			cause = err
		}
		switch {
		case err == nil, errors.Is(err, bucket.ErrUnsafe), errors.Is(err, wal.ErrOldVersion), errors.Is(err, wal.ErrVersion),
			errors.Is(err, datakey.ErrWrongSecret), errors.Is(err, datakey.ErrLost), errors.Is(err, bucketcopy.ErrNotPromoted), errors.Is(err, cluster.ErrOlderServer):
			return err
		case errors.Is(err, cluster.ErrGossipAddress):
			return fmt.Errorf("%w: give another --gossip-listen, or stop what is using it", err)
		case bucket.Mistake(err) != "":
			return fmt.Errorf("cannot use the bucket: %s (%w)", bucket.Mistake(err), err)
		case time.Now().After(deadline):
			return fmt.Errorf("cannot start: %w", cause)
		}
		s.Log.Warn("cannot start yet", "error", err)
		select {
		case <-ctx.Done():
			return err
		case <-time.After(watchGap):
		}
	}
}

// The disk is tested at one in diskWatchGaps of the looks at storage.
const diskWatchGaps = 3

// watchStorage keeps the server out of its peers' rankings while it cannot reach the bucket, or use it
// as they can, or its disk would fail a job. It returns when ctx ends, serving fails or the server must start again.
func (s *server) watchStorage(ctx context.Context, failed <-chan error) error {
	ticker := time.NewTicker(watchGap)
	defer ticker.Stop()
	defer s.fitness.Close()
	for ticks, astray, diskFault := 0, false, ""; ; ticks++ {
		select {
		case <-ctx.Done():
			return nil
		case err := <-failed:
			return err
		case <-ticker.C:
		}
		if err := s.watchFence(ctx); err != nil {
			return err
		}
		if ticks%diskWatchGaps == 0 {
			diskFault = s.diskFault()
		}
		// Storage is only asked after it has failed, so an idle server is silent.
		s.cluster.SetReady(diskFault == "" && !s.fitness.StandsAside() && (!s.bucket.LastCallFailed() || s.bucket.Ready(ctx) == nil))
		if s.pinned.Astray() && !astray && !s.fence.Stopped() {
			s.Log.Error(otherStore)
		}
		astray = s.pinned.Astray()
	}
}

func (s *server) serveReady(w http.ResponseWriter, r *http.Request) {
	if why := s.unready(r.Context()); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

// unready says why the server should get no requests, or nothing if it is ready.
func (s *server) unready(ctx context.Context) string {
	switch {
	case s.draining.Load():
		return "draining"
	case s.fence.Stopped():
		return fence.ErrStopped.Error()
	case s.flow.Exhausted():
		return "out of memory"
	case s.replicas.IsPriming():
		return "opening the busiest repositories"
	case s.replicas.IsLeftBehind():
		return "far behind a log with which other servers keep up"
	case s.late != nil && s.late.failsAlone():
		return "the store takes other servers' writes, but none of this one's"
	}
	switch err := s.bucket.Ready(ctx); {
	case s.pinned.Astray():
		return otherStore
	case err != nil:
		return "storage is unreachable"
	case s.fitness != nil && s.fitness.IsReplaced():
		return "storage fails this server, and serves most others"
	}
	return s.diskFault()
}

// Jobs are ended lastWordsTimeout before the drain is, so that their clients can be told.
const lastWordsTimeout = 10 * time.Second

// drain stops the server without failing a request. First other servers take over
// committing, then load balancers see /readyz fail, and then the port closes, and all that has reached it is answered.
func (s *server) drain(acceptEnded <-chan error) {
	s.Log.Info("draining", "grace", s.DrainGrace)
	s.draining.Store(true)
	last := min(lastWordsTimeout, s.DrainTimeout/2)
	ctx, cancel := context.WithTimeout(context.Background(), s.DrainGrace+s.DrainTimeout-last)
	defer cancel()
	brief, cancelBrief := context.WithTimeout(ctx, leaveTimeout)
	defer cancelBrief()
	s.cluster.Drain(brief)
	time.Sleep(s.DrainGrace)
	s.api.AwaitRestores(ctx)
	s.replicas.StopFeeding()
	s.api.StopWatching()
	if err := flow.ClosePort(ctx, s.Listener); err != nil {
		s.Log.Warn("closed the port with connections waiting in it", "error", err)
	}
	if err := <-acceptEnded; !errors.Is(err, net.ErrClosed) {
		s.Log.Warn("the port failed during the drain", "error", err)
	}
	if s.finishAnswers(ctx) == nil {
		return
	}
	s.api.StopJobs()
	ending, cancelEnding := context.WithTimeout(context.Background(), last)
	defer cancelEnding()
	if err := s.finishAnswers(ending); err != nil {
		s.Log.Warn("cutting off requests that outlasted the drain", "error", err)
	}
}

// finishAnswers goes on taking peers' calls for as long as it has clients.
func (s *server) finishAnswers(ctx context.Context) error {
	if err := s.conns.Drain(ctx); err != nil {
		return err
	}
	return s.cluster.FinishCalls(ctx)
}
