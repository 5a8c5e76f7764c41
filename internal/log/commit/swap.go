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
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// A swap writes an index and, at the same time, the record that it carries. The index is
// whole whichever lands first. Three rules make that safe, and lab/model checks them:
//
//   - Nobody swaps on a head that carries a record until that record is durable. So only the last record can be unwritten.
//   - Whoever knows the record to be durable drops the bytes from the heads that it passes on, and only such a
//     head, or a later one, gives the verdicts of that record.
//   - The next version drops the bytes. It does not wait until the record has been read back (look.go).
type swap struct {
	attempt
	old     Head
	timeout time.Duration
	// patient says that the store's speed is in doubt. The timeout then counts from the end of the record's write.
	patient bool
	// unchecked says that it would create the index, and that nobody has looked for the files of a lost one.
	unchecked bool

	head             Head
	took, recordTook time.Duration
	err, recordErr   error
	// looked says that its files have been read back already.
	looked bool
}

// swap begins one if anything is ready.
func (m *machine) swap() {
	a := attempt{index: m.head.Index.Next()}
	a.index.Format = max(a.index.Format, m.format())
	a.index.Abridged = false // The next index has none of those bytes anyway.
	a.index.ForCrowd = m.announcer.forCrowd(m.contest)
	if refused := m.waiting.link(&a); len(refused) > 0 {
		m.waiting.finish(result{head: m.answerHead()}, refused...)
	}
	if m.mayCarry() {
		m.waiting.cancel(func(r *request) bool { return !r.wanted(m.now) })
		m.waiting.carry(&a)
	}
	if a.empty() && (!m.announcer.keepsSwapping(m.contest) || !m.due(m.lastSwap.Add(minWriteTime))) {
		return
	}
	m.lookBeforeLettingGo()
	m.swapping = true
	m.lastSwap = m.now
	m.lastNonce = a.index.Nonce
	m.start(&swap{
		attempt: a, old: m.head, timeout: m.contest.swapTimeout(), patient: !m.contest.smooth(), unchecked: m.beginsUnchecked(&a),
	})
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
				w.recordTook, err = s.putRecord(ctx, b.record, b.data)
				return err
			})
			if w.patient {
				deadline.Reset(max(w.timeout, min(w.recordTook, maxYield)))
			}
		})
	}
	w.head, w.took, w.err = s.swapIndex(ctx, w.old.Version, w.index)
	beside.Wait()
	s.count(&w.attempt, cmp.Or(w.err, w.recordErr))
	if w.looked = s.config.LooksFirst && w.err == nil && w.recordErr == nil; w.looked {
		deadline.Stop()
		batches := w.batches
		if w.carried != nil {
			batches = append(slices.Clip(batches), w.carried)
		}
		w.err = s.lookFor(ctx, filesOf(s.repo, batches, w.page))
	}
}

func (w *swap) apply(m *machine) {
	if m.judging > 0 {
		m.unanswered = w
		return
	}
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
	if w.err == nil || fence.MayBeStop(w.err) { // It has landed, or may have, and no read may ever tell.
		m.look(filesOf(m.repo, w.batches, w.page))
	}
	if errors.Is(err, wal.ErrLostIndex) {
		m.fail(err)
		return
	}
	if errors.Is(err, bucket.ErrConflict) {
		// It has probably lost to its own swap, which was slow. A rival would win the next race too.
		if w.index.Swaps == m.contest.givenUp {
			m.progressed = m.now
		} else {
			m.lose()
		}
		m.contest.givenUp = 0
		return
	}
	m.contest.givenUp = w.index.Swaps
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
	if !m.head.After(w.head) || m.head.Version == w.head.Version {
		m.head = w.head
		m.hinted = false
	}
	var added Added
	head := w.head.stored()
	head.took = max(w.took, w.recordTook, time.Microsecond) // Zero would say that it was not timed.
	for _, b := range w.batches {
		m.noteWritten(b.record)
		added.RecordBytes += b.record.Size
		for _, r := range b.requests {
			added.PackBytes += r.proposal.PackBytes
			if r.stored != nil {
				added.RecordBytes += r.stored.AppendixBytes
			}
		}
		m.waiting.finish(result{head: head}, b.requests...)
	}
	m.waiting.finish(result{head: head}, w.checkpoints...)
	m.do(publish{head, added})
	if !w.looked {
		m.look(filesOf(m.repo, w.batches, w.page))
	}
}

// Added is what one swap has linked: records with their appendices, and clients' packs that are stored apart from them.
type Added struct {
	RecordBytes, PackBytes int64
}
