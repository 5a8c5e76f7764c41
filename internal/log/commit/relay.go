package commit

import (
	"bytes"
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// When a fleet is split, the losing side hears nothing from the winner. Each of its servers would poll for
// its verdicts, and fetch every record as a request needed it. So while that side's committer yields, it
// reads the winner's swaps, and passes them on as it would its own: down the feeds, and in its answers.

const (
	// The index is read relayReads times in the time of a write, but no more than once in minRelayGap.
	relayReads  = 3
	minRelayGap = 5 * time.Millisecond
	// maxRelayedRecords bounds the records that one read passes on. Replicas fetch any others themselves.
	maxRelayedRecords = 8
)

// A relay is how far a committer has followed the winner.
type relay struct {
	head     Head
	reading  bool
	lastRead time.Time
}

type readWinner struct {
	known Head

	// head is known only if it is news, and its carried record is durable.
	head Head
	// records is the bytes of some of its new records.
	records [][]byte
}

func (m *machine) followWinner() {
	r := &m.relay
	relied := m.contest.losses > 0 && m.since(m.contest.lastForward) < busyGap
	if !relied || r.reading || !m.due(r.lastRead.Add(max(minRelayGap, m.writes.time/relayReads))) {
		return
	}
	if m.since(r.lastRead) > busyGap {
		r.head = m.head
	}
	r.reading = true
	r.lastRead = m.now
	m.start(&readWinner{known: r.head})
}

func (r *readWinner) run(ctx context.Context, s store) {
	head, err := s.readHead(ctx, r.known)
	if err != nil || !head.After(r.known) {
		return // The read after the yield meets any error.
	}
	if record, carried := head.Index.Carried(); carried {
		s.config.OnRecord(s.repo, record.Link(s.repo).Key, bytes.Clone(record.Carried))
		if s.readRecord(ctx, record) != nil {
			return
		}
	}
	news := slices.Clone(head.Index.Tail[max(0, len(head.Index.Tail)-maxRelayedRecords):])
	news = slices.DeleteFunc(news, r.known.Index.Has)
	r.records = make([][]byte, len(news))
	inParallel(len(news), func(i int) { r.records[i] = s.passOn(ctx, news[i]) })
	r.head = head.stored()
}

// passOn returns a record's bytes, unless it is large enough to be a receiver's, or cannot be read.
func (s store) passOn(ctx context.Context, record wal.RecordRef) []byte {
	link, data := record.Link(s.repo), bytes.Clone(record.Carried)
	if data == nil && link.Size >= wal.MinStoredBytes {
		return nil
	}
	if data == nil {
		var err error
		if data, err = bucket.Read(ctx, s.config.Bucket, link); err != nil {
			return nil
		}
	}
	s.config.OnRecord(s.repo, link.Key, data)
	return data
}

func (r *readWinner) apply(m *machine) {
	m.relay.reading = false
	if !r.head.Known() {
		return
	}
	m.relay.head = r.head
	logged := m.waiting.takeLogged(func(req *request) bool {
		return req.marker != nil && slices.ContainsFunc(r.records, func(data []byte) bool { return bytes.Contains(data, req.proposal.Bytes) })
	})
	m.waiting.finish(result{head: r.head}, logged...)
	if len(logged) > 0 && r.head.Index.Position > r.known.Index.Position+wal.Position(len(logged)) {
		m.contest.lastShared = m.now
	}
	m.do(passOn{r.head})
}
