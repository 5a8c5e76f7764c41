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
	// Only a write of up to maxTimedBytes says how slow the store is.
	maxTimedBytes = 64 << 10
	// No wait for another swap is shorter than gapWrites writes.
	gapWrites = 3
	// A slow committer's peers give it slowForwardWrites writes more, but not beyond maxForwardTimeout.
	slowForwardWrites = 4

	slowCall = "commit-slow"
)

func (c *committer) slowLocked() bool { return c.writeTime >= slowWrite }

// stretchLocked lengthens a time that would hold too few writes.
func (c *committer) stretchLocked(d time.Duration) time.Duration {
	return max(d, gapWrites*c.writeTime)
}

// keepsSwappingLocked reports whether swaps go on even with nothing to link. On a slow store they do for a single
// announcer. In a pause another server would win, and adoption, which takes most of a push's time, would begin again.
func (c *committer) keepsSwappingLocked() bool {
	adopting := c.wins > 0 && c.announcers > 0 && time.Since(c.lastFound) < c.stretchLocked(maxYield)
	return c.pacingLocked() || (adopting && c.slowLocked())
}

// noteWriteLocked lets the estimate of a write leap when the store turns slow, and when it
// recovers. The running average needs thirty won swaps for that, and a loser wins none.
func (c *committer) noteWriteLocked(took time.Duration, size int) {
	switch {
	case took >= slowWrite && took > 2*c.writeTime && size <= maxTimedBytes:
		c.writeTime = max(c.writeTime, min(took, maxLeap))
	case c.slowLocked() && took < c.writeTime/4:
		c.writeTime = max(minWriteTime, took)
		if end := time.Now().Add(yieldWrites * c.writeTime); end.Before(c.yieldUntil) {
			c.yieldUntil = end
		}
	}
}

// giveWayLocked takes the head with which a record was begun. If another server has swapped since, a newcomer
// counts that as a loss. It might win with a fresher head, but all that the other has adopted would start again.
// So does one that finds a crowd. It could win only while one of the committer's swaps is late, and the two would then fight.
// Not on a slow store, though: a crowd that has gone would cost it seconds of its 12.
func (c *committer) giveWayLocked(before Head) {
	newcomer := c.wins+c.losses+c.unanswered == 0 && !c.swapping
	overtaken := c.slowLocked() && c.head.Index.Swaps > before.Index.Swaps
	crowded := !c.slowLocked() && c.findsCrowd(before)
	if newcomer && (overtaken || crowded) {
		c.lostLocked()
	}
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
	return []byte(c.writeTime.String()), nil
}
