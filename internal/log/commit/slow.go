package commit

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A push has 12 s for its verdict, however slow the store is. At a second a write, that leaves no
// time for a contest: the first winner must adopt the others' entries, and they must wait for it.
const (
	// The store is slow if a write takes slowWrite. One write cannot raise the estimate above maxLeap.
	slowWrite = 200 * time.Millisecond
	maxLeap   = time.Second
	// The estimate begins at firstWriteTime. Pauses are multiples of it, so without a floor a committer would spin on a very fast store.
	firstWriteTime = 30 * time.Millisecond
	minWriteTime   = time.Millisecond
	// No wait for another swap is shorter than gapWrites writes.
	gapWrites = 3
	// A slow committer's peers give it slowForwardWrites writes more, but not beyond maxForwardTimeout.
	slowForwardWrites = 4

	slowCall = "commit-slow"
)

// An estimate is how long a small write takes.
type estimate struct{ time time.Duration }

func (e *estimate) slow() bool { return e.time >= slowWrite }

// stretch lengthens a time that would hold too few writes.
func (e *estimate) stretch(d time.Duration) time.Duration { return max(d, gapWrites*e.time) }

// average takes the time of a swap that was won.
func (e *estimate) average(took time.Duration) {
	e.time = max(minWriteTime, e.time+(min(took, 2*e.time)-e.time)/8)
}

// leap follows the store at once when it turns slow, and when it recovers.
// The average needs thirty won swaps for that, and a loser wins none.
func (e *estimate) leap(took time.Duration, size int) (recovered bool) {
	switch {
	case took >= slowWrite && took > 2*e.time && size <= wal.MaxCarryingBytes:
		e.time = max(e.time, min(took, maxLeap))
	case e.slow() && took < e.time/4:
		e.time = max(minWriteTime, took)
		return true
	}
	return false
}

// giveUpAfter calls giveUp once a committer has had its time, unless stop is called first. Just before, it
// asks whether the committer's writes are slow. Only the committer knows, since this server may write nothing.
// A commit waits for reads too, but those are judged here: if only the committer's are slow, the next will do better.
func (s *Service) giveUpAfter(ctx context.Context, timeout time.Duration, r route, giveUp func()) (stop func()) {
	deadline := time.Now().Add(timeout)
	late := time.AfterFunc(timeout, giveUp)
	ask := time.AfterFunc(timeout*7/8, func() {
		reply, err := s.config.Peers.Call(ctx, r.to, slowCall, []byte(r.repo))
		if err != nil {
			return
		}
		write, err := time.ParseDuration(string(reply))
		if call := max(write, s.storage.SlowRead()); err == nil && call >= slowWrite && late.Stop() {
			extra := min(slowForwardWrites*min(call, maxLeap), max(0, maxForwardTimeout-timeout))
			late.Reset(time.Until(deadline) + extra)
		}
	})
	return func() {
		ask.Stop()
		late.Stop()
	}
}

// serveSlow answers with the estimate of a write, or with nothing if the repository has no committer here.
func (s *Service) serveSlow(_ context.Context, _ cluster.Member, repo []byte) ([]byte, error) {
	c := s.peek(wal.Repo(repo))
	if c == nil {
		return nil, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return []byte(c.machine.writes.time.String()), nil
}
