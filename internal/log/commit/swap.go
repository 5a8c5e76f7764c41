package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A swap writes an index and, at the same time, the record that it carries. The index is
// whole whichever lands first. Three rules make that safe, and lab/model checks them:
//
//   - Nobody swaps on a head that carries a record until that record is durable. So only the last record can be unwritten.
//   - Whoever knows the record to be durable drops the bytes from the heads that it passes on, and only such a
//     head, or a later one, gives the verdicts of that record.
//   - Later versions of the index keep the bytes until the record is settled (settle.go). So
//     a backup of any version has the record, in one place or the other.
type swap struct {
	attempt
	old     Head
	lineage lineage
	// written is the files that were in the bucket before the swap.
	written []*fileSet
	timeout time.Duration
	// patient says that the store's speed is in doubt. The timeout then counts from the end of the record's write.
	patient bool
	// unchecked says that it would create the index, and that nobody has looked for the files of a lost one.
	unchecked bool

	head             Head
	write            wal.Write
	took, recordTook time.Duration
	err, recordErr   error
	// found, unless nil, is a read-back of written that began after the swap.
	found [][]finding
}

// swap begins one if anything is ready, or needs a later version of the index to become so.
func (m *machine) swap() {
	a := attempt{index: m.head.Index.Next()}
	a.index.Format = max(a.index.Format, m.format().Usual())
	a.index.ForCrowd = m.announcer.forCrowd(m.contest)
	m.settler.update(a.index)
	if refused := m.waiting.link(&a, m.settler.settled, m.mayCarry()); len(refused) > 0 {
		m.waiting.finish(result{head: m.answerHead()}, refused...)
	}
	if m.mayCarry() {
		m.waiting.cancel(func(r *request) bool { return !r.wanted(m.now) })
		m.waiting.carry(&a, m.settler.settled)
	}
	written := m.waiting.fileSets()
	if a.empty() && !m.needsVersion(written) && (!m.announcer.keepsSwapping(m.contest) || !m.due(m.lastSwap.Add(minWriteTime))) {
		return
	}
	m.swapping = true
	m.lastSwap = m.now
	m.lastNonce = a.index.Nonce
	m.start(&swap{
		attempt: a, old: m.head, lineage: m.settler.lineage, written: written,
		timeout: m.contest.swapTimeout(), patient: !m.contest.smooth(), unchecked: m.beginsUnchecked(&a),
	})
}

// If the last paceRecords records had manyEntries each, a pause between two swaps delays more pushes than the bytes that it saves are worth.
const (
	paceRecords = 12
	manyEntries = 5
)

func takesManyEntries(index *wal.Index) bool {
	var entries uint64
	for _, record := range index.Tail[max(0, len(index.Tail)-paceRecords):] {
		entries += record.Entries
	}
	return entries >= paceRecords*manyEntries
}

// awaitsReadBack holds a busy committer's swap for a read-back, but only until half a write after the last swap.
// One of files saves their entries a whole swap. One of a record leaves that in two versions of the index and not three,
// without which TestFleet writes too many bytes. See journal/decisions/loop-at-its-floor.md.
func (m *machine) awaitsReadBack() bool {
	uncontested := m.contest.smooth() && m.since(m.announcer.lastFound) > busyGap // In a pause, a server that has just announced might win.
	worthIt := m.settler.fileReads > 0 || (m.settler.settling(m.head) && !takesManyEntries(m.head.Index))
	return uncontested && worthIt && !m.due(m.contest.lastWin.Add(m.writes.time/2))
}

// needsVersion reports whether something waits for a swap, even for one that links nothing.
func (m *machine) needsVersion(written []*fileSet) bool {
	if slices.ContainsFunc(written, func(f *fileSet) bool { return !f.precedes(m.head) }) {
		return true
	}
	// A checkpoint, a barrier or a full tail waits for the records in the index to be settled.
	w := m.waiting
	ready := func(r *request) bool { return m.settler.settled(r.files) && !r.apart }
	blocked := len(w.written) > 0 || slices.ContainsFunc(w.checkpoints, ready) || (m.mayCarry() && slices.ContainsFunc(w.queue, ready))
	return blocked && len(m.head.Index.Unsettled) > 0 && len(m.settler.begun) == 0 && !w.writingPage
}

func (w *swap) run(ctx context.Context, s store) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.AfterFunc(w.timeout, cancel)
	defer deadline.Stop()
	if w.unchecked {
		if w.err = s.checkBeginning(ctx, w.old); w.err != nil {
			w.recordErr = w.err
			return
		}
	}
	var beside sync.WaitGroup
	if b := w.carried; b != nil {
		if w.patient {
			deadline.Reset(max(w.timeout, maxSwapTimeout))
		}
		s.config.OnRecord(s.repo, b.record.Link(s.repo).Key, b.data)
		beside.Go(func() {
			w.recordErr = guard.Run(func() (err error) {
				w.write, w.recordTook, err = s.putRecord(ctx, b.record, b.data)
				return err
			})
			if w.patient {
				deadline.Reset(max(w.timeout, min(w.recordTook, maxYield)))
			}
		})
	}
	w.head, w.took, w.err = s.swapIndex(ctx, w.old.Version, w.index, func() {
		if w.empty() { // A fork would otherwise wait for the check of the store, and then for this.
			w.found = s.findAll(ctx, w.written)
		}
	})
	beside.Wait()
	s.count(&w.attempt, cmp.Or(w.err, w.recordErr))
}

func (w *swap) apply(m *machine) {
	m.swapping = false
	switch b := w.carried; {
	case b == nil:
	case w.recordErr != nil:
		// The index may have it even so. Its entries are then logged twice, and apply once.
		m.waiting.queue = slices.Concat(b.requests, m.waiting.queue)
	default:
		if w.patient {
			m.contest.timed(w.recordTook, len(b.data))
		}
		b.file = written(b.record.Link(m.repo), w.write)
		w.batches = append(w.batches, b)
	}
	if err := cmp.Or(w.err, w.recordErr); err != nil {
		w.retry(m, err)
	} else {
		w.commit(m)
	}
}

// retry puts back the work of a swap that was lost or got no answer. Neither is ever reported as
// a failure to commit: the index is read again, and what is not in it is tried again.
func (w *swap) retry(m *machine, err error) {
	m.waiting.written = slices.Concat(w.batches, m.waiting.written)
	m.waiting.checkpoints = slices.Concat(w.checkpoints, m.waiting.checkpoints)
	m.stale = true
	if errors.Is(err, wal.ErrLostIndex) {
		m.fail(err)
		return
	}
	if errors.Is(err, bucket.ErrConflict) {
		m.lose()
		return
	}
	m.contest.noAnswer(w.index.Nonce, errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded))
}

func (w *swap) commit(m *machine) {
	m.contest.timed(w.took, w.head.Size())
	m.writes.average(w.took)
	// A loser races again unless it sees steadySwaps, so a quiet push need not look for markers. The next win does. But
	// many servers that have no peers may each win once.
	m.announcer.unlisted = !m.contest.newcomer() || !m.hasPeers()
	m.contest.won(w.empty())
	m.progressed = m.now
	date(w.written, w.old)
	for i, found := range w.found {
		if f := w.written[i]; f.isIntact(found) { // Any other is read back again.
			f.settledIn = w.lineage
		}
	}
	if !m.head.After(w.head) || m.head.Version == w.head.Version {
		m.head = w.head
		m.hinted = false
		m.settler.lineage = w.lineage // A hint of this very version may have broken it.
	}
	var added Added
	head := w.head.stored()
	head.took = max(w.took, w.recordTook)
	for _, b := range w.batches {
		m.settler.wrote(b.record, b.write())
		added.RecordBytes += b.record.Size
		for _, r := range b.requests {
			added.PackBytes += r.proposal.PackBytes
		}
		m.waiting.finish(result{head: head}, b.requests...)
	}
	m.waiting.finish(result{head: head}, w.checkpoints...)
	m.settler.prune(w.head.Index)
	if !w.empty() || m.contest.busy() || m.announcer.forCrowd(m.contest) { // Else the swap that has the news comes next.
		m.do(publish{head, added})
	}
}

// Added is what one swap has linked: records, and clients' packs that are stored apart from them.
type Added struct {
	RecordBytes, PackBytes int64
}
