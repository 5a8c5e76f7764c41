package maintain

import (
	"context"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

// claims keep the jobs of one server from repacking the same packs. They only save work: of two
// rivals, the log refuses the later. Background work goes round what others have claimed.
// Work that was asked for takes what it needs, and the background jobs that had it are abandoned.
type claims struct {
	mu     sync.Mutex
	byRepo map[wal.Repo][]*claim
}

// A claim is on some packs. A collection's has none, and is on all that come before the first which is newer than a position.
type claim struct {
	job      *job
	packs    map[packID]bool
	through  wal.Position
	released chan struct{}
}

type packID struct {
	key    string
	offset int64
}

func idOf(p *wal.Pack) packID { return packID{p.Link.Key, p.Link.Offset} }

func (c *claim) hasAny(packs []*wal.Pack) bool {
	return slices.ContainsFunc(packs, func(p *wal.Pack) bool { return c.packs[idOf(p)] })
}

// packsThrough returns the mergeable packs, up to the first that a repack has dated after a position.
// The dates in the segments do not count, since a seal moves young packs of large blobs ahead of all the old packs.
func packsThrough(s *wal.State, at wal.Position) []*wal.Pack {
	packs, sealed := s.Mergeable(), s.SealedPacks()
	if i := slices.IndexFunc(packs[sealed:], func(p *wal.Pack) bool { return p.Newest > at }); i >= 0 {
		return packs[:sealed+i]
	}
	return packs
}

// takenLocked says which of a state's packs a job must leave alone.
func (c *claims) takenLocked(j *job, s *wal.State) []bool {
	taken := make([]bool, len(s.Packs))
	for _, other := range c.byRepo[j.Repo] {
		if other.job == j || !j.Unasked {
			continue
		}
		first := 0
		if other.packs == nil {
			first = len(packsThrough(s, other.through))
		}
		for i, p := range s.Packs {
			taken[i] = taken[i] || i < first || other.packs[idOf(p)]
		}
	}
	return taken
}

// addLocked returns the background jobs' claims on any of some packs.
func (c *claims) addLocked(mine *claim, packs []*wal.Pack) (rivals []*claim) {
	repo := mine.job.Repo
	for _, other := range c.byRepo[repo] {
		if other.job != mine.job && other.job.abandon != nil && other.hasAny(packs) {
			rivals = append(rivals, other)
			if !mine.job.Unasked {
				other.job.abandon()
			}
		}
	}
	if c.byRepo == nil {
		c.byRepo = map[wal.Repo][]*claim{}
	}
	mine.released = make(chan struct{})
	c.byRepo[repo] = append(c.byRepo[repo], mine)
	return rivals
}

func (c *claims) release(mine *claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	repo := mine.job.Repo
	c.byRepo[repo] = slices.DeleteFunc(c.byRepo[repo], func(other *claim) bool { return other == mine })
	if len(c.byRepo[repo]) == 0 {
		delete(c.byRepo, repo)
	}
	close(mine.released)
}

func (j *job) claimedByOthers(s *wal.State) []bool {
	j.claims.mu.Lock()
	defer j.claims.mu.Unlock()
	return j.claims.takenLocked(j, s)
}

// withClaim runs work on the repacks that plan returns, if there are any, and holds their inputs meanwhile.
func (j *job) withClaim(s *wal.State, plan func(taken []bool) []*repack, work func([]*repack) error) error {
	mine := &claim{job: j, packs: map[packID]bool{}}
	repacks := func() []*repack {
		j.claims.mu.Lock()
		defer j.claims.mu.Unlock()
		repacks := plan(j.claims.takenLocked(j, s))
		var inputs []*wal.Pack
		for _, r := range repacks {
			inputs = append(inputs, r.inputs...)
		}
		for _, p := range inputs {
			mine.packs[idOf(p)] = true
		}
		j.claims.addLocked(mine, inputs)
		return repacks
	}()
	defer j.claims.release(mine)
	if len(repacks) == 0 {
		return nil
	}
	// A job may have replaced some of them, and released them, since s was read.
	if _, latest := j.Replica.Latest(); latest != nil && slices.ContainsFunc(repacks, func(r *repack) bool { return r.startIn(latest) < 0 }) {
		return errOvertaken
	}
	return work(repacks)
}

// reserve keeps background merges from the packs through a position, until unreserve.
// A background collection first lets those finish that have begun, and then needs a newer state.
func (j *job) reserve(ctx context.Context, s *wal.State, through wal.Position) error {
	earlier := j.reserved
	j.reserved = &claim{job: j, through: through}
	j.claims.mu.Lock()
	rivals := j.claims.addLocked(j.reserved, packsThrough(s, through))
	j.claims.mu.Unlock()
	if earlier != nil {
		j.claims.release(earlier)
	}
	if !j.Unasked || len(rivals) == 0 {
		return nil
	}
	cost.Of(ctx).Pause()
	for _, rival := range rivals {
		select {
		case <-rival.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errOvertaken
}

// unreserve reports whether the job had reserved anything.
func (j *job) unreserve() bool {
	if j.reserved == nil {
		return false
	}
	j.claims.release(j.reserved)
	j.reserved = nil
	return true
}
