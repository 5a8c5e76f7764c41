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
	// A replica of a busy repository rests once nobody has used it for restAfter. Following for that
	// long costs more than starting again from the checkpoint does.
	restAfter = 10 * time.Second
	// feedFanout is how many children a replica feeds with records. With 400 replicas
	// the tree has five levels below its root, which a record passes long before
	// its swap lands. Each child costs its parent a write for each record.
	feedFanout = 4
	// A parent may be off its place in the order by one part in parentSlack.
	parentSlack = 4
	// largeBytes is the size from which a replica is worth telling peers of, even
	// when it is quiet.
	largeBytes = 64 << 20
)

// following is a replica's place among the other replicas. The replicas of a busy
// repository form a tree, in order of rank, with the committer at its root.
// Records flow down it, so no server feeds more than a few others and the bucket is not asked.
type following struct {
	heads        int
	lastActivity time.Time
	// advertised says that the peers have been told of the replica.
	advertised bool

	// fedBy is the parent. It is zero if there is none.
	fedBy    cluster.Member
	stopFeed context.CancelFunc
}

// noteActivityLocked counts a new head.
func (r *Replica) noteActivityLocked() {
	if time.Since(r.lastActivity) > quietTime && !r.resting {
		r.heads = 0
	}
	r.lastActivity = time.Now()
	r.heads++
	if r.heads == busyHeads {
		r.updateFeedLocked()
	}
}

// rest stops the following of a busy log, until a state is next wanted. The replica keeps its files.
func (r *Replica) rest() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.busyLocked() && r.fedBy.Name != "" && len(r.waiters) == 0 {
		r.wanted = false
		r.resting = true
		r.updateFeedLocked()
	}
}

// updateFeedLocked keeps the replica in its place in the tree.
func (r *Replica) updateFeedLocked() {
	if r.current == nil {
		return
	}
	busy := r.heads >= busyHeads && time.Since(r.lastActivity) < quietTime
	r.busy.Store(busy)
	r.costly.Store(busy || sizeOf(r.current.state, largeBytes) >= largeBytes)
	r.advertiseLocked(r.costly.Load() && r.wanted)
	var parent cluster.Member
	if busy && r.wanted {
		parent = findParent(r.set.config.Peers, r.set.config.Neighbours(), r.repo, r.fedBy)
	}
	if parent == r.fedBy {
		return
	}
	if r.stopFeed != nil {
		r.stopFeed()
	}
	r.fedBy = parent
	r.stopFeed = nil
	r.noteParent(parent)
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

// findParent returns this server's parent, or nothing for the root. A parent outranks its child, unless
// the child has left its own ranking. Each zone has a tree of its own under the root, so a record enters it once.
func findParent(peers Peers, zone []cluster.Member, repo wal.Repo, present cluster.Member) cluster.Member {
	self, ranking := peers.Self(), peers.Rank(string(repo))
	if len(ranking) == 0 || ranking[0] == self {
		return cluster.Member{}
	}
	const inZone, warm = 1, 2
	known := make(map[cluster.Member]int, len(zone))
	for _, m := range zone {
		known[m] = inZone
	}
	for _, m := range append([]cluster.Member{ranking[0]}, peers.WarmPeers(string(repo))...) {
		known[m] |= warm
	}
	var above []cluster.Member
	for _, m := range ranking {
		if m == self {
			break
		}
		if known[m] == inZone|warm {
			above = append(above, m)
		}
	}
	if len(above) == 0 {
		return ranking[0]
	}
	// Whenever a server comes or goes, all below it move by a place. A change of
	// parent loses what is on its way, so one that is nearly right is kept.
	place := (len(above) - 1) / feedFanout
	if i := slices.Index(above, present); i >= 0 && max(i-place, place-i) <= place/parentSlack {
		return present
	}
	return above[place]
}
