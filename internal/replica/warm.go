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

// demand counts a replica's requests.
type demand struct {
	mu       sync.Mutex
	requests int
	last     time.Time
	steps    int
	// warming says that steps are being taken.
	warming bool
}

// NoteDemand counts a client's request for refs or objects.
func (s *Snapshot) NoteDemand() {
	d := &s.replica.demand
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.last) >= demandGap {
		d.requests = 0
	}
	d.last = time.Now()
	d.requests++
	if d.requests > demandRequests {
		d.steps = min(d.steps+1, maxWarmSteps)
	}
}

// warmIfDueLocked spends the steps that have been earned. Those that find nothing to read are lost.
func (r *Replica) warmIfDueLocked() {
	d := &r.demand
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.warming || d.steps == 0 {
		return
	}
	steps := d.steps
	d.steps = 0
	d.warming = r.spawnLocked(func() {
		r.warm(steps)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.warming = false
	})
}

// warm reads nothing unless the rest of the copy fits in room that nothing else is using.
func (r *Replica) warm(steps int) {
	s, ok := r.present()
	if !ok {
		return
	}
	defer s.Release()
	r.startOpening(s.current.packs)
	var packs []*storedPack
	var missingBytes int64
	ranked := r.set.config.Peers.Rank(string(r.repo))
	isFull := slices.Contains(ranked[:min(len(ranked), fullCopies)], r.set.config.Peers.Self())
	for _, p := range s.current.packs.stored {
		isYoung := r.busy.Load() && p.stored.Link.Size <= youngPackBytes && time.Since(p.stored.since) < settleTime
		if isYoung || !p.file.IsOpen() || p.stored.head == nil {
			continue
		}
		if onlyLargeBlobs := p.stored.LargeBlobs || p.file.HasEntriesInTail(); isFull || !onlyLargeBlobs {
			packs = append(packs, p.stored)
			missingBytes += p.stored.head.MissingBytes()
		}
	}
	if missingBytes == 0 || missingBytes > r.set.config.Cache.Spare() {
		return
	}
	for _, p := range packs {
		for offset, more := int64(0), time.Now().After(p.warmingResumes); more && steps > 0 && !p.unlisted.Load(); {
			if offset, more = p.head.NextMissing(offset); more {
				steps--
				err := r.set.blocks.Warm(r.ctx, p.head, offset, offset+warmStepBytes) // Whoever needs the blocks will meet the error.
				if errors.Is(err, bucket.ErrMismatch) {
					p.warmingResumes = time.Now().Add(damagedPause)
				}
				more = err == nil
				offset += warmStepBytes
			}
		}
	}
}
