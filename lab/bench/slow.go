package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/report"
)

// spareFiles are left for the load beside the slow clones.
const spareFiles = 2000

// slowClones are clients that read depth-1 clones slowly. They drop what they read,
// and hang up when the event ends.
type slowClones struct {
	*run
	// reading counts those that have had the first byte of a pack, and not the last.
	reading, received atomic.Int64
	// answered counts the clones that have had a first byte, or have ended without one.
	answered atomic.Int64
}

// cloneSlowly starts the clients evenly over one period, and keeps them for another.
func (r *run) cloneSlowly(ctx context.Context, at time.Time) (string, error) {
	e, s := r.load.Event, &slowClones{run: r}
	all, end := e.Clones*len(r.Cluster.Servers), at.Add(2*e.For)
	mine := r.load.eventClients(all)
	if len(mine) == 0 {
		return "", nil
	}
	// Not a deadline, which a dialer can notice before the context has ended.
	ctx, hangUp := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for _, i := range mine {
		if !sleepUntil(ctx, at.Add(e.For*time.Duration(i)/time.Duration(all))) {
			break
		}
		clients.Go(func() {
			for ctx.Err() == nil {
				s.clone(ctx, i%len(r.Cluster.Servers))
				sleepUntil(ctx, time.Now().Add(time.Second))
			}
		})
	}
	if r.closed { // The last to be answered is kept for a period too.
		for giveUp := time.Now().Add(r.load.Timeout); s.answered.Load() < int64(len(mine)) && time.Now().Before(giveUp) && ctx.Err() == nil; {
			sleepUntil(ctx, time.Now().Add(readyEvery))
		}
		sleepUntil(ctx, time.Now().Add(e.For))
	}
	sleepUntil(ctx, end)
	reading := s.reading.Load()
	r.result.Event.SlowClones = float64(reading) / float64(len(r.Cluster.Servers)) // nothing else touches it until the run has ended
	hangUp()
	clients.Wait()
	return fmt.Sprintf("%d of %d clones were being read at the end, and each client had had %d KB", reading, len(mine), s.received.Load()/1000/int64(len(mine))), nil
}

var errNoFirstByte = errors.New("no byte of the pack had come when the event ended")

// clone records the time to the first byte of the pack, unless it fails.
func (s *slowClones) clone(ctx context.Context, server int) {
	due, random := time.Now(), newRandom()
	answered := sync.OnceFunc(func() { s.answered.Add(1) })
	defer answered()
	b := s.branches.take(random)
	if b == nil {
		s.record(due, ended(errAllBusy), report.SlowClone)
		s.blame(report.SlowClone, errAllBusy)
		return
	}
	q, remote := s.newQuery(random, report.Shallow, b), s.remote(server, b.view)
	remote.ReadRate = s.load.Event.ReadRate
	session := remote.Open(ctx)
	defer session.Close()
	var o outcome
	session.Pack = io.Discard
	session.OnPiece = func() {
		if o.at.IsZero() {
			o.at = time.Now()
			s.reading.Add(1)
			answered()
		}
	}
	o.err = s.generator.list(session, &q)
	s.branches.release(b)
	if o.err == nil {
		_, o.err = session.Ask(nil, requestOf(q))
	}
	s.received.Add(session.Received)
	began := !o.at.IsZero()
	if began {
		s.reading.Add(-1)
	}
	switch stopped := ctx.Err() != nil; {
	case stopped && began:
		o.err = nil
	case stopped && time.Since(due) < s.load.Event.For:
		return // It was begun again shortly before the end.
	case stopped:
		o.err = errNoFirstByte
	}
	s.record(due, o, report.SlowClone)
	s.blame(report.SlowClone, o.err)
}

// fitsFiles catches slow clones that this process could not hold open.
func (l Load) fitsFiles(servers int) error {
	e := l.Event
	if need, limit := len(l.eventClients(e.Clones*servers))+spareFiles, maxOpenFiles(); e.Kind == SlowClones && need > limit {
		return fmt.Errorf("%d slow clones on each of %d servers need %d open files here, and the limit is %d; use more shards", e.Clones, servers, need, limit)
	}
	return nil
}

func maxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for bad arguments
	return int(min(limit.Cur, 1<<30))
}
