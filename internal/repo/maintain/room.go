package maintain

import (
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
)

// Scratch files take the room of the cache's blocks. So that some is left, no pack is planned that is larger than one part
// in draftShare of the cache, and the drafts that are being made have about that much together.
const (
	// A draft is on the disk up to three times: as it was written, with its large blobs apart, and with its graph.
	draftShare = 8
	// That room is claimed in roomParts. A draft of under one part claims none, so a short seal never waits for a long merge.
	roomParts = 16
)

func newDraftRoom() *semaphore.Weighted { return semaphore.NewWeighted(roomParts) }

// draftBytes returns the room for drafts.
func (e *env) draftBytes() int64 {
	return max(e.cacheBytes()/draftShare, e.largeBytes())
}

func (e *env) cacheBytes() int64 { return e.config.Replicas.Config().Cache.Capacity() }

// mergeBytes caps a merge.
func (e *env) mergeBytes() int64 { return mergeBytesFor(e.cacheBytes()) }

func mergeBytesFor(cacheBytes int64) int64 {
	return min(max(cacheBytes/draftShare, largePackBytes), maxPackBytes)
}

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
