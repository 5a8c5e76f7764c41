package maintain

import (
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Scratch files take the room of the cache's blocks. So that some is left, no pack is planned that is larger than one part
// in draftShare of the cache, and the drafts that are being made have about that much together.
const (
	// A draft can be on the disk twice: as it was written, and with its large blobs apart or beside the deltas of its search.
	draftShare = 8
	// A segment is written alone, and may have a part in segmentShare.
	segmentShare = 4
	// However small the cache, a pack may have a part in leastDraftShare of a large one. Twice that is within what scratch files are sure of.
	leastDraftShare = 4
	// In a repository that outgrows the cache, no more than a part in searchShare of that is searched at once.
	searchShare = 64
	// That room is claimed in roomParts. A draft of under one part claims none, so a short seal never waits for a long merge.
	roomParts = 16
)

func newDraftRoom() *semaphore.Weighted { return semaphore.NewWeighted(roomParts) }

// draftBytes returns the room for drafts.
func (e *env) draftBytes() int64 { return draftBytesFor(e.cacheBytes(), e.largeBytes()) }

func draftBytesFor(cacheBytes, largeBytes int64) int64 {
	return max(cacheBytes/draftShare, largeBytes/leastDraftShare, 1)
}

// segmentBytes returns the size at which this server's segments are full.
func (e *env) segmentBytes() int64 {
	return min(e.config.SegmentBytes, max(e.cacheBytes()/segmentShare, e.draftBytes()))
}

// hasRoomFor reports whether a pack of so many bytes can be written again in one piece. It can if this server could have taken it in a push.
// Otherwise the work that only saves cost is left to a server with a larger cache. A collection cuts such a pack up.
func (e *env) hasRoomFor(bytes int64) bool {
	return bytes <= max(e.cacheBytes()*2/3, 2*e.draftBytes())
}

// maySearch reports whether some packs can be searched for deltas. That goes to and fro in them, and in all the packs that
// their chains reach. Unless the cache takes those, only the few bases of a small run do not evict each other's blocks.
func (e *env) maySearch(s *wal.State, run []*wal.Pack) bool {
	bytes, roomBytes := sum(sizes(run)), e.config.Replicas.Config().Cache.Reach()
	return e.hasRoomFor(bytes) && (jobs.WalkedBytes(s.Packs...) <= roomBytes || bytes <= roomBytes/searchShare)
}

func (e *env) cacheBytes() int64 { return e.config.Replicas.Config().Cache.Capacity() }

// mergeBytes caps a merge.
func (e *env) mergeBytes() int64 { return min(e.draftBytes(), maxPackBytes) }

// awaitRoom claims room for drafts of so many bytes, until the rewriter is closed. Drafts that outgrow the room are made alone.
// Its job must have claimed its packs already, since whoever has room waits for no other job.
func (w *rewriter) awaitRoom(bytes int64) error {
	parts := min(bytes*roomParts/w.draftBytes(), roomParts)
	if parts > 0 && !w.draftRoom.TryAcquire(parts) {
		cost.Of(w.ctx).Pause()
		if err := w.draftRoom.Acquire(w.ctx, parts); err != nil {
			return err
		}
	}
	w.roomParts += parts
	return nil
}
