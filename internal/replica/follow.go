package replica

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/chance"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/wal"
)

const (
	// A repository is busy from its busyHeads'th new head until it has had none
	// for quietTime.
	busyHeads = 4
	quietTime = 20 * time.Second
	// fanout is how many children a copy feeds. With 400 copies the tree has
	// three levels below its root.
	fanout = 8
	// largeBytes is the size from which a copy is worth telling peers of, even
	// when it is quiet.
	largeBytes = 64 << 20
	// A server that has relayed warmRequests requests, with no gap as long as
	// demandGap, builds a copy of its own. So copies follow the load.
	warmRequests = 8
	demandGap    = time.Minute
)

// following is a copy's place among the other copies. The copies of a busy
// repository form a tree, in order of rank, with the committer at its root.
// Records and packs flow down it, so no server feeds more than a few others and
// the bucket is asked once.
type following struct {
	heads        int
	lastActivity time.Time
	// warm says that all packs have been here at some time, and held that the
	// peers have been told.
	warm, held bool

	// parent feeds this copy. It is zero if nobody does.
	parent   cluster.Member
	stopFeed context.CancelFunc
	// committer is the peer that last committed for this copy.
	committer     cluster.Member
	committerSeen time.Time
	shunUntil     time.Time

	relayed   int
	lastRelay time.Time
}

// noteActivity counts a new head. The lock is held.
func (c *Copy) noteActivity() {
	if time.Since(c.lastActivity) > quietTime {
		c.heads = 0
	}
	c.lastActivity = time.Now()
	if c.heads++; c.heads == busyHeads {
		c.tendFeed()
	}
}

// tendFeed keeps the copy in its place in the tree. The lock is held.
func (c *Copy) tendFeed() {
	if c.view == nil {
		return
	}
	busy := c.heads >= busyHeads && time.Since(c.lastActivity) < quietTime
	c.warm = c.warm || c.downloading && c.covers(c.view.state.Base+1)
	c.dear.Store(busy || sizeOf(c.view.state) >= largeBytes)
	c.setHeld(c.warm && c.dear.Load())
	var parent cluster.Member
	if busy {
		parent = c.findParent()
	}
	if parent == c.parent {
		return
	}
	if c.stopFeed != nil {
		c.stopFeed()
	}
	if c.parent, c.stopFeed = parent, nil; parent.Name == "" {
		return
	}
	var ctx context.Context
	ctx, c.stopFeed = context.WithCancel(c.ctx)
	c.spawn(func() {
		for ok := true; ok; ok = sleep(ctx, retryPause) {
			err := c.copies.readFeed(ctx, c.repo, parent)
			c.copies.config.Log.Debug("feed ended", "repo", c.repo, "parent", parent.Name, "error", err)
		}
	})
}

func sizeOf(state *wal.State) (bytes int64) {
	for _, p := range state.Packs {
		bytes += p.Link.Size
	}
	for _, table := range state.Tables {
		bytes += table.Size
	}
	return bytes
}

func (c *Copy) setHeld(held bool) {
	if held != c.held {
		c.held = held
		c.copies.config.Peers.Hold(string(c.repo), held)
	}
}

// findParent returns this server's parent, or nothing for the root. A parent
// outranks its child, unless the child has left its own ranking.
func (c *Copy) findParent() cluster.Member {
	peers := c.copies.config.Peers
	self, holders := peers.Self(), peers.Holders(string(c.repo))
	holds := make(map[cluster.Member]bool, len(holders))
	for _, m := range holders {
		holds[m] = true
	}
	var above []cluster.Member
	for i, m := range peers.Rank(string(c.repo)) {
		if m == self {
			break
		}
		if i == 0 || holds[m] {
			above = append(above, m)
		}
	}
	if len(above) == 0 {
		return cluster.Member{}
	}
	return above[(len(above)-1)/fanout]
}

// Relay returns a peer that should answer a request in this copy's stead, if the
// copy is cold and the peer's is warm.
func (c *Copy) Relay() (cluster.Member, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.warm {
		return cluster.Member{}, false
	}
	peers := c.copies.config.Peers
	holders := peers.Holders(string(c.repo))
	if len(holders) == 0 {
		return cluster.Member{}, false
	}
	if time.Since(c.lastRelay) > demandGap {
		c.relayed = 0
	}
	c.lastRelay = time.Now()
	if c.relayed++; c.relayed%warmRequests == 0 {
		c.wanted = true
		c.startDownloads()
		c.startAdvance() // The read would, but only if it brought news.
		c.nextRead()
	}
	peer := holders[chance.Below(len(holders))]
	return peer, peer != peers.Self()
}
