package replica

import (
	"errors"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// A replica that is in demand builds a whole copy of its packs, in the background. Requests pay for that step by step,
// so no client can have a server read much more than it could by asking for objects, and the work ends when they do.
const (
	// A replica is in demand after demandRequests, with no gap as long as demandGap.
	demandRequests = 32
	demandGap      = time.Minute
	// Each further request earns a step of warmStepBytes. Up to maxWarmSteps are saved.
	warmStepBytes = 2 << 20
	maxWarmSteps  = 256
	// Most of a busy repository's small packs are replaced within seconds, so they are left for settleTime.
	settleTime = 30 * time.Second
	// A pack that the bucket has damaged is left for damagedPause.
	damagedPause = 10 * time.Minute
	// Only the first fullCopies servers in a repository's ranking copy its large blobs, which are most of the bytes.
	fullCopies = 3
)

// A warmer counts a replica's requests, and takes the steps that they earn.
type warmer struct {
	*Files
	log *follower

	mu       sync.Mutex
	requests int
	last     time.Time
	steps    int
	// warming says that steps are being taken.
	warming bool
}

// NoteDemand counts a client's request for refs or objects.
func (s *Snapshot) NoteDemand() {
	w := s.replica.warmer
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.last) >= demandGap {
		w.requests = 0
	}
	w.last = time.Now()
	w.requests++
	if w.requests > demandRequests {
		w.steps = min(w.steps+1, maxWarmSteps)
	}
}

// warmIfDue spends the steps that have been earned. Those that find nothing to read are lost.
func (w *warmer) warmIfDue() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.warming || w.steps == 0 {
		return
	}
	steps := w.steps
	w.steps = 0
	w.warming = w.tasks.Go(func() {
		w.warm(steps)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.warming = false
	})
}

// warm reads nothing unless the rest of the copy fits in room that nothing else is using.
func (w *warmer) warm(steps int) {
	v := w.log.present()
	if v == nil {
		return
	}
	defer v.release()
	w.log.startOpening(v.packs)
	var packs []*storedPack
	var missingBytes int64
	ranked := w.set.config.Peers.Rank(string(w.repo))
	isFull := slices.Contains(ranked[:min(len(ranked), fullCopies)], w.set.config.Peers.Self())
	for _, p := range v.packs.stored {
		isYoung := w.busy.Load() && p.stored.Link.Size <= youngPackBytes && time.Since(p.stored.since) < settleTime
		if isYoung || !p.file.IsOpen() || p.stored.head == nil {
			continue
		}
		if onlyLargeBlobs := p.stored.LargeBlobs || p.file.HasEntriesInTail(); isFull || !onlyLargeBlobs {
			packs = append(packs, p.stored)
			missingBytes += p.stored.head.MissingBytes()
		}
	}
	if missingBytes == 0 || missingBytes > w.set.config.Cache.Spare() {
		return
	}
	for _, p := range packs {
		for offset, more := int64(0), time.Now().After(p.warmingResumes); more && steps > 0 && !p.unlisted.Load(); {
			if offset, more = p.head.NextMissing(offset); more {
				steps--
				err := w.set.blocks.Warm(w.tasks.Context(), p.head, offset, offset+warmStepBytes) // Whoever needs the blocks will meet the error.
				if errors.Is(err, bucket.ErrMismatch) {
					p.warmingResumes = time.Now().Add(damagedPause)
				}
				more = err == nil
				offset += warmStepBytes
			}
		}
	}
}
