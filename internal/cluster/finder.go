package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
)

const (
	// unknownAtOnce is how many entries are read before looking again at who
	// is still unknown. With gossip, the first peer met tells of all the others.
	unknownAtOnce = 4
	// In a cluster of up to smallCluster entries a server meets all the others, so that no later call waits for a key.
	smallCluster = 16

	// The pause between listings doubles from the minimum while they bring
	// nothing new. Its ceiling grows with the cluster, so that even a large one
	// lists about ten times a second in all.
	minListPause       = 250 * time.Millisecond
	maxListPause       = 30 * time.Second
	listPausePerMember = 100 * time.Millisecond

	// maxRoundTime bounds one listing and the meetings that follow from it.
	maxRoundTime = time.Minute
)

// A finder meets the servers that have entries in the directory.
type finder struct{ *Cluster }

// discover looks for unknown servers in the bucket until ctx ends, and calls
// done after each round.
func (c finder) discover(ctx context.Context, done func()) {
	pause := minListPause
	for {
		met, err := c.discoverOnce(ctx)
		if err != nil && ctx.Err() == nil {
			c.log.Warn("cannot look for peers", "error", err)
		}
		done()
		if met {
			pause = minListPause
		}
		if !clock.Sleep(ctx, pause+rand.N(pause/2)) {
			return
		}
		pause = min(2*pause, max(maxListPause, time.Duration(len(c.Members()))*listPausePerMember))
	}
}

// discoverOnce lists the entries and tries the unknown servers among them, a few at a
// time, and reports whether any answered. If none of a group does, the round ends, so that
// neither stale entries nor a cut network cause many reads.
func (c finder) discoverOnce(ctx context.Context) (met bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxRoundTime)
	defer cancel()
	entries, err := c.directory.list(ctx)
	if err != nil {
		return false, err
	}
	unknown, err := c.directory.reconcile(ctx, entries)
	c.forgetKeys(entries)
	// Newest first, as the likeliest to be alive; ties are broken at random.
	rand.Shuffle(len(unknown), func(i, j int) { unknown[i], unknown[j] = unknown[j], unknown[i] })
	slices.SortStableFunc(unknown, func(a, b bucket.Info) int { return b.Modified.Compare(a.Modified) })
	for {
		if len(entries) > smallCluster {
			unknown = slices.DeleteFunc(unknown, c.directory.gossiped)
		}
		group := unknown[:min(unknownAtOnce, len(unknown))]
		if !c.meetGroup(ctx, group) {
			return met, err
		}
		met, unknown = true, unknown[len(group):]
	}
}

// meetGroup tries the servers of some entries, and reports whether any answered.
func (c finder) meetGroup(ctx context.Context, group []bucket.Info) bool {
	var met atomic.Bool
	var meetings sync.WaitGroup
	versions := make([]bucket.Version, len(group))
	for i, entry := range group {
		meetings.Go(func() {
			e, version, err := c.directory.readEntry(ctx, entry.Key)
			versions[i] = version
			if err == nil {
				err = c.meet(ctx, e)
			}
			if err != nil {
				c.log.Debug("cannot meet peer", "entry", entry.Key, "error", err)
				return
			}
			met.Store(true)
		})
	}
	meetings.Wait()
	for i, entry := range group {
		c.directory.read[entry.Key] = versions[i]
	}
	return met.Load()
}

// meet pings the server of an entry. If that fails it stays in the roster, silent, and probes go on
// trying. Gossip comes second, since it cannot tell a peer from a server on a copy of the bucket.
func (c finder) meet(ctx context.Context, e entry) error {
	c.keys.byName.LoadOrStore(e.Name, peerKey{e.Key, e.Run})
	c.roster.heardOf(e.status)
	if err := c.pingBriefly(ctx, e.member()); err != nil {
		return err
	}
	if peer, gossiped := c.roster.lookup(e.Name); !gossiped {
		_ = c.gossip.join(peer) // A probe tries again.
	}
	return nil
}

// forgetKeys drops those of servers that have no entry, and are not in the roster.
func (c finder) forgetKeys(entries []bucket.Info) {
	for key := range c.keys.byName.Range {
		name := key.(string)
		_, listed := slices.BinarySearchFunc(entries, entryKey(name), func(e bucket.Info, key string) int { return strings.Compare(e.Key, key) })
		if peer, _ := c.roster.lookup(name); !listed && peer.Name == "" {
			c.keys.byName.Delete(name)
		}
	}
}
