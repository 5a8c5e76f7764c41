package commit

import (
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A committer uploads two kinds of file before the swap that links them: pages, and records that no
// index carries. Those are of proposals that do not fit, of barriers, and of a crowd, each of whom would download the index.

// maxRecordWrites bounds such records on their way to the bucket.
const maxRecordWrites = 8

// mayCarry is false if this server commits for a crowd, or may be joining one. Were a newcomer
// to swap at once, it would often win, and so would each of the others. All of them would then adopt.
// A slow store spaces a crowd's records by itself, and its pushes have no write to spare.
func (m *machine) mayCarry() bool {
	spacedBySwaps := m.writes.slow() && m.announcer.recordGap() <= m.writes.time
	return (spacedBySwaps || !m.announcer.forCrowd(m.contest)) && !m.intrudes(m.head)
}

// intrudes reports whether this server is new to the contest and has no peer, and a head shows
// that another has just been committing. A clock that is wrong costs only a race, or a yield.
func (m *machine) intrudes(h Head) bool {
	return m.contest.newcomer() && m.since(h.Modified).Abs() < maxYield && m.isolated()
}

type writeRecord struct {
	batch     *batch
	proposals []wal.Proposal
	head      Head

	took time.Duration
	err  error
}

func (m *machine) writeApart() {
	w := m.waiting
	for w.writing < maxRecordWrites && len(w.queue) > 0 {
		if m.announcer.forCrowd(m.contest) && !m.due(w.lastWrite.Add(m.announcer.recordGap())) {
			return
		}
		b := &batch{requests: w.takeApart(!m.mayCarry())}
		if len(b.requests) == 0 {
			return
		}
		w.writing++
		w.lastWrite = m.now
		m.start(&writeRecord{batch: b, proposals: proposalsOf(b.requests), head: m.head})
	}
}

func (w *writeRecord) run(ctx context.Context, s store) {
	record, data := wal.NewRecord(w.head.Index.Generation, w.proposals)
	w.batch.record, w.batch.data = record, data
	s.config.OnRecord(s.repo, record.Link(s.repo).Key, data)
	w.took, w.err = s.putRecord(ctx, record, data)
}

func (w *writeRecord) apply(m *machine) {
	b := w.batch
	m.waiting.writing--
	if w.err != nil {
		m.waiting.finish(result{err: fmt.Errorf("write record: %w", w.err)}, b.requests...)
		return
	}
	m.contest.timed(w.took, int(b.record.Size))
	m.waiting.written = append(m.waiting.written, b)
	// It could win only while a swap of the crowd's committer is late, and the two would then fight.
	// On a slow store, though, a crowd that has gone would cost a push seconds of its 12.
	if !m.swapping && !m.writes.slow() && m.intrudes(w.head) && w.head.Index.ForCrowd {
		m.lose()
	}
}

type writePage struct {
	page *page
	err  error
}

func (m *machine) writePage() {
	w := m.waiting
	if overflow := m.head.Index.Overflow(); overflow != nil && w.page == nil && !w.writingPage {
		w.writingPage = true
		m.start(&writePage{page: &page{Page: overflow, generation: m.head.Index.Generation}})
	}
}

func (w *writePage) run(ctx context.Context, s store) {
	p := w.page
	p.link, w.err = bucket.Write(ctx, s.config.Bucket, s.repo.NewKey(p.generation, wal.KindPage), p.Encode(), s.hedge)
}

func (w *writePage) apply(m *machine) {
	m.waiting.writingPage = false
	if w.err != nil {
		m.fail(fmt.Errorf("write page: %w", w.err))
		return
	}
	m.waiting.page = w.page
}
