package replica

import (
	"context"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A peer has this long to hand over a record or a page, which requests are
	// waiting for; a file of one chunk; and a chunk of a larger or a paced file,
	// which may be queued behind others all the way up the tree. Then the bucket
	// is asked.
	recordTimeout    = 60 * time.Millisecond
	fileTimeout      = time.Second
	longChunkTimeout = 30 * time.Second
	// waitedTimeout cuts that short while a request is waiting for packs. The peer
	// may be paused, or be waiting itself on storage that it cannot reach.
	waitedTimeout = 3 * time.Second
	// backOffTime is how long a replica leaves peers alone after one was too slow.
	backOffTime = time.Second
	// longBackOffTime is the same for a peer that kept a request waiting for a pack.
	longBackOffTime = 10 * time.Second
)

// A route says whom to ask for a chunk, how, and when to ask the bucket instead.
// What one replica does here, hundreds do at the same moment, and together they can
// swamp the bucket. So timeouts are short only for what a request waits for.
type route struct {
	chunkRequest
	peer    cluster.Member
	timeout time.Duration
	// promoted, unless nil, ends when the peer should be given up at once.
	promoted context.Context
}

func is(link bucket.Link, kind wal.Kind) bool { return strings.HasSuffix(link.Key, string(kind)) }

func isRecord(link bucket.Link) bool { return is(link, wal.KindRecord) }

// isLog reports whether a file is one that a replica needs in order to catch up.
func isLog(link bucket.Link) bool { return isRecord(link) || is(link, wal.KindPage) }

// route reports false if no peer is likely to have the chunk.
func (r *Replica) route(link bucket.Link, chunk int) (route, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	via := route{chunkRequest: chunkRequest{Repo: r.repo, Key: link.Key, Offset: link.Offset, Size: link.Size, Chunk: chunk}}
	via.peer = r.sourceLocked(link)
	via.Seeded = !r.warm && via.peer == r.seed
	// A parent has no use for the pages, memory and history that a cold replica reads,
	// and a wait for each of those in turn would add seconds to a cold start.
	via.Expect = r.warm && (is(link, wal.KindPack) || is(link, wal.KindTable) || is(link, wal.KindManifest))
	if is(link, wal.KindPack) {
		via.Pace, via.promoted = r.urgencyLocked(link)
	}
	switch {
	case via.Pace != 0 || len(link.Sums) > 1:
		via.timeout = longChunkTimeout
	case isLog(link) && link.Size <= smallFileBytes && !via.Seeded:
		via.timeout = recordTimeout
	default:
		via.timeout = fileTimeout
	}
	backingOff := time.Now().Before(r.backOffUntil) && via.timeout <= r.backOffWithin
	backingOffForPacks := time.Now().Before(r.packBackOffUntil) && r.packWaiters.Load() > 0
	return via, via.peer.Name != "" && !backingOff && !backingOffForPacks
}

// urgencyLocked returns the pace at which a pack should come, and what may end the wait
// for it.
func (r *Replica) urgencyLocked(link bucket.Link) (pace int64, promoted context.Context) {
	var background bool
	if i := slices.IndexFunc(r.pending, func(p *localPack) bool { return p.link.Key == link.Key }); i >= 0 {
		background, promoted = r.isBackgroundLocked(r.pending[i]), r.pending[i].promoted
	} else {
		background = r.partialPackLocked(link.Key) != nil
	}
	switch {
	case link.Size < minBackgroundBytes:
	case background:
		pace = r.backgroundPaceLocked()
	case promoted != nil:
		pace = backgroundBytesPerSecond
	}
	return pace, promoted
}

// sourceLocked picks the peer that is likeliest to have a file.
func (r *Replica) sourceLocked(link bucket.Link) (peer cluster.Member) {
	switch {
	case !r.warm && slices.Contains(r.set.config.Peers.WarmPeers(string(r.repo)), r.seed):
		return r.seed
	case isLog(link) && r.parent.Name != "":
		return r.parent
	case isLog(link):
		if isRecord(link) && time.Since(r.committerSeen) < recentTime {
			return r.committer
		}
	case !r.warm:
		return r.anyWarmPeer()
	case r.advertised:
		return r.findParent(packFanout, peer) // Packs go down a tree even when there is no feed.
	}
	return peer
}

// giveUpIfAwaited ends a call with a long timeout once it is keeping a request waiting. A
// peer that is paused or cut off is given up at once.
func (r *Replica) giveUpIfAwaited(ctx context.Context, via route, giveUp func()) {
	for deadline := time.Now().Add(r.parentTimeout()); clock.Sleep(ctx, retryPause); {
		if r.packWaiters.Load() > 0 && r.backOffForPacks(via, !time.Now().Before(deadline) || !r.set.watchdog.Alive(via.peer)) {
			giveUp()
		}
	}
}

// backOffForPacks reports whether a call that keeps a request waiting should end. The first
// that is late sends all packs to the bucket for a while, or the request
// would wait as long again for each further chunk, and for each new parent.
func (r *Replica) backOffForPacks(via route, late bool) bool {
	if late {
		r.tooSlow(via)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if late {
		r.packBackOffUntil = time.Now().Add(longBackOffTime)
	}
	return time.Now().Before(r.packBackOffUntil)
}

// tooSlow turns to the bucket for a while, for all that has as little time as via
// had. Only a peer that is still too slow after that is suspected, because a wrong
// suspicion moves the committer.
func (r *Replica) tooSlow(via route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.warm && !via.Seeded {
		// The replica is being built for a request that could not be relayed. It asks
		// peers at random, and in a partition each file might meet another bad one.
		r.backOffUntil, r.backOffWithin = time.Now().Add(longBackOffTime), longChunkTimeout
		return
	}
	if since := time.Since(r.backOffUntil); since > 0 {
		if since < backOffTime {
			r.set.config.Peers.Suspect(via.peer)
		}
		r.backOffUntil, r.backOffWithin = time.Now().Add(backOffTime), 0
	}
	r.backOffWithin = max(r.backOffWithin, via.timeout)
}
