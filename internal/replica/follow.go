package replica

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A repository is busy from its busyHeads'th new head until it has had none
	// for quietTime.
	busyHeads = 4
	quietTime = 20 * time.Second
	// feedFanout is how many children a replica feeds with records. With 400 replicas
	// the tree has five levels below its root, which a record passes long before
	// its swap lands. Each child costs its parent a write for each record.
	feedFanout = 4
	// packFanout is the same for packs, which are large and seldom waited for, so
	// half of the replicas share the sending.
	packFanout = 2
	// A parent may be off its place in the order by one part in parentSlack.
	parentSlack = 4
	// largeBytes is the size from which a replica is worth telling peers of, even
	// when it is quiet.
	largeBytes = 64 << 20
)

// following is a replica's place among the other replicas. The replicas of a busy
// repository form a tree, in order of rank, with the committer at its root.
// Records flow down it, and packs down a narrower one, so no server feeds more than
// a few others and the bucket is asked once.
type following struct {
	heads        int
	lastActivity time.Time
	// warm says that all packs have been here at some time, and advertised that the peers
	// have been told.
	warm, advertised bool

	// parent feeds this replica. It is zero if nobody does.
	parent   cluster.Member
	stopFeed context.CancelFunc
	// committer is the peer that last committed for this replica.
	committer     cluster.Member
	committerSeen time.Time
	// Until backOffUntil, no peer is asked for what must come within backOffWithin.
	backOffUntil  time.Time
	backOffWithin time.Duration
	// Until packBackOffUntil, no peer is asked while a request is waiting for a pack.
	packBackOffUntil time.Time
}

// noteActivityLocked counts a new head.
func (r *Replica) noteActivityLocked() {
	if time.Since(r.lastActivity) > quietTime {
		r.heads = 0
	}
	r.lastActivity = time.Now()
	r.heads++
	if r.heads == busyHeads {
		r.updateFeedLocked()
	}
}

// updateFeedLocked keeps the replica in its place in the tree.
func (r *Replica) updateFeedLocked() {
	if r.current == nil {
		return
	}
	busy := r.heads >= busyHeads && time.Since(r.lastActivity) < quietTime
	if !r.warm {
		r.warm = r.downloading && r.covers(r.current.state.Base+1)
	}
	r.costly.Store(busy || sizeOf(r.current.state, largeBytes) >= largeBytes)
	r.advertiseLocked(r.warm && r.costly.Load())
	var parent cluster.Member
	if busy {
		parent = r.findParent(feedFanout, r.parent)
	}
	if parent == r.parent {
		return
	}
	if r.stopFeed != nil {
		r.stopFeed()
	}
	r.parent, r.stopFeed = parent, nil
	if parent.Name == "" {
		return
	}
	var ctx context.Context
	ctx, r.stopFeed = context.WithCancel(r.ctx)
	r.spawnLocked(func() {
		for ok := true; ok; ok = clock.Sleep(ctx, retryPause) {
			err := r.set.readFeed(ctx, r.repo, parent)
			r.set.config.Log.Debug("feed ended", "repo", r.repo, "parent", parent.Name, "error", err)
			r.mu.Lock()
			r.updateFeedLocked() // A parent that has died has left the ranking by now.
			r.mu.Unlock()
		}
	})
}

// sizeOf returns the size of a state's packs and ref tables, or stops counting
// when that is enough.
func sizeOf(state *wal.State, enough int64) (bytes int64) {
	for _, table := range state.Tables {
		bytes += table.Size
	}
	for _, p := range state.Packs {
		if bytes >= enough {
			break
		}
		bytes += p.Link.Size
	}
	return bytes
}

func (r *Replica) advertiseLocked(advertised bool) {
	if advertised != r.advertised {
		r.advertised = advertised
		r.set.config.Peers.SetWarm(string(r.repo), advertised)
	}
}

// findParent returns this server's parent, or nothing for the root. A parent
// outranks its child, unless the child has left its own ranking.
func (r *Replica) findParent(fanout int, present cluster.Member) cluster.Member {
	peers := r.set.config.Peers
	self, warmPeers := peers.Self(), peers.WarmPeers(string(r.repo))
	isWarm := make(map[cluster.Member]bool, len(warmPeers))
	for _, m := range warmPeers {
		isWarm[m] = true
	}
	var above []cluster.Member
	for i, m := range peers.Rank(string(r.repo)) {
		if m == self {
			break
		}
		if i == 0 || isWarm[m] {
			above = append(above, m)
		}
	}
	if len(above) == 0 {
		return cluster.Member{}
	}
	// Whenever a server comes or goes, all below it move by a place. A change of
	// parent loses what is on its way, so one that is nearly right is kept.
	place := (len(above) - 1) / fanout
	if i := slices.Index(above, present); i >= 0 && max(i-place, place-i) <= place/parentSlack {
		return present
	}
	return above[place]
}
