package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
)

// A replica that is in demand builds a whole copy of its packs, in the background. Requests pay for that step by step,
// so no client can have a server read much more than it could by asking for objects, and the work ends when they do.
const (
	// Each such request earns a step of warmStepBytes. Up to maxWarmSteps are saved.
	warmStepBytes = 2 << 20
	maxWarmSteps  = 256
	// Most of a busy repository's small packs are replaced within seconds, so they are left for settleTime.
	settleTime = 30 * time.Second
	// A pack that the bucket has damaged is left for damagedPause.
	damagedPause = 10 * time.Minute
	// Only the first fullCopies servers in a repository's ranking copy its large blobs, which are most of the bytes.
	fullCopies = 3
	// Where there are segments, the young packs that are copied take about one part in youngShare of the cache, and so do the segments.
	youngShare = 4
)

// A warmer takes the steps that a replica's requests earn.
type warmer struct {
	*Files
	log *follower

	mu    sync.Mutex
	steps int
	// warming says that steps are being taken.
	warming bool
}

// NoteDemand counts a client's request for refs or objects.
func (s *Snapshot) NoteDemand() {
	w := s.replica.warmer
	w.demand.note()
	if w.demand.isLasting() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.steps = min(w.steps+1, maxWarmSteps)
	}
}

// warmIfDue spends the steps that have been earned. Those that find nothing to read are lost, and so are those of a
// server that reaches no peer. Hundreds of such servers would each read their copies from the bucket, beside the log.
func (w *warmer) warmIfDue() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.warming || w.steps == 0 {
		return
	}
	steps := w.steps
	w.steps = 0
	if w.set.config.Peers.Isolated() {
		return
	}
	w.warming = w.tasks.Go(func() {
		_ = guard.Run(func() error { w.warm(steps); return nil }) // Requests read what it has not.
		w.mu.Lock()
		defer w.mu.Unlock()
		w.warming = false
	})
}

func (w *warmer) isWarming() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.warming
}

// warm reads nothing unless the rest of the copy fits in room that nothing else is using.
func (w *warmer) warm(steps int) {
	v := w.log.present()
	if v == nil {
		return
	}
	defer v.release()
	w.log.startOpening(v.packs.stored)
	if w.isOneOfMany() {
		_ = keepHashTables(w.tasks.Context(), v, steps) // Whoever needs the blocks will meet the error.
		return
	}
	for _, t := range v.tables {
		t.complete(w.tasks.Context(), w.set.config.Cache)
	}
	spans := w.wanted(v)
	var missingBytes int64
	for _, s := range spans {
		missingBytes += min(s.head.MissingBytes(), s.end-s.start)
	}
	if missingBytes == 0 || missingBytes > w.set.config.Cache.Spare() {
		return
	}
	for _, s := range spans {
		for offset, more := s.start, time.Now().After(s.warmingResumes); more && steps > 0 && !s.unlisted.Load(); {
			offset, more = s.head.NextMissing(offset)
			if more = more && offset < s.end; more {
				steps--
				err := w.set.blocks.Warm(w.tasks.Context(), s.head, offset, min(offset+warmStepBytes, s.end)) // Whoever needs the blocks will meet the error.
				if errors.Is(err, bucket.ErrMismatch) {
					s.warmingResumes = time.Now().Add(damagedPause)
				}
				more = err == nil
				offset += warmStepBytes
			}
		}
	}
}

// A span is a part of a pack.
type span struct {
	*storedPack
	start, end int64
}

// hashTables returns all that one replica of many copies. A filter lets one miss in 250 through, and a push has dozens of new
// objects to look for in dozens of packs. It would wait for each of those blocks in turn.
func hashTables(v *readState) (spans []span) {
	for _, p := range slices.Backward(v.packs.stored) {
		if p.file.IsOpen() && p.stored.head != nil {
			start, end := p.file.Buckets()
			if start < min(end, p.stored.Link.Size-int64(len(p.stored.knownTail()))) {
				spans = append(spans, span{p.stored, start, end})
			}
		}
	}
	return spans
}

// keepHashTables takes some steps to pin them, within the share that indexes have. Otherwise a full cache would never have a new
// pack's, and the clones that pass through it would evict the others.
func keepHashTables(ctx context.Context, v *readState, steps int) error {
	for _, s := range hashTables(v) {
		for start := max(s.start, s.tableKeptTo.Load()); start < s.end && s.mayPin(s.end-start); start += warmStepBytes {
			if steps == 0 {
				return nil
			}
			steps--
			end := min(start+warmStepBytes, s.end, s.head.Size())
			if err := s.head.Keep(ctx, start, end); err != nil {
				return err
			}
			s.tableKeptTo.Store(end)
		}
	}
	return nil
}

// wanted returns what a copy should have. If there are segments, the packs between the newest of those and the young ones
// have little that requests need. So a copy keeps only their hash tables, and the blocks that are in use.
func (w *warmer) wanted(v *readState) (spans []span) {
	sealed, old := v.state.SealedPacks(), 0
	roomBytes := w.set.config.Cache.Room() / youngShare
	if sealed > 0 {
		old = len(v.packs.stored) - len(v.packs.young(min(pack.YoungBytes, roomBytes)))
	}
	oldSealed := sealed - len(newest(v.packs.stored[:sealed], roomBytes))
	ranked := w.set.config.Peers.Rank(string(w.repo))
	isFull := slices.Contains(ranked[:min(len(ranked), fullCopies)], w.set.config.Peers.Self())
	for i, p := range v.packs.stored {
		isYoung := w.busy.Load() && p.stored.Link.Size <= youngPackBytes && time.Since(p.stored.since) < settleTime
		if isYoung || !p.file.IsOpen() || p.stored.head == nil {
			continue
		}
		s := span{p.stored, 0, p.stored.Link.Size}
		if i < min(oldSealed, old) || (sealed <= i && i < old) {
			s.start, s.end = p.file.Buckets()
			if !s.thinned {
				s.thinned = true
				s.head.DropUnused(0, s.start)
			}
		}
		if onlyLargeBlobs := p.stored.LargeBlobs || p.file.HasEntriesInTail(); isFull || !onlyLargeBlobs {
			spans = append(spans, s)
		}
	}
	return spans
}
