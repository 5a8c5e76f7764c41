package commit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// durable reports whether the record that the head carries, if any, is known to have been written.
func (m *machine) durable() bool {
	record, carried := m.head.Index.MayCarry() // A hint is abridged whether or not its record has been written.
	return !carried || record.Nonce == m.written
}

// noteWritten takes a record that the bucket has confirmed. Only the head's last is worth remembering.
func (m *machine) noteWritten(record wal.RecordRef) {
	if last, ok := m.head.Index.MayCarry(); ok && last.Nonce == record.Nonce {
		m.written = record.Nonce
	}
}

// A readCarried looks for a record that another committer has sent beside its swap, and writes it if it is missing or damaged.
type readCarried struct {
	// record lacks its bytes if the head was abridged. It can then only be read.
	record  wal.RecordRef
	after   bucket.Version
	begun   time.Time
	timeout time.Duration

	err, writeErr error
}

func (m *machine) readCarried() {
	record, ok := m.head.Index.MayCarry()
	if ok && record.Nonce != m.written && record.Nonce != m.sought {
		m.sought = record.Nonce
		m.start(&readCarried{record: record, after: m.head.Version, begun: m.now, timeout: m.contest.swapTimeout()})
	}
}

func (r *readCarried) run(ctx context.Context, s store) {
	reading, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	if r.err = s.readRecord(reading, r.record); r.err != nil && r.record.Carried != nil {
		r.writeErr = s.mend(ctx, r.record, r.err)
		r.err = r.writeErr
	}
}

func (r *readCarried) apply(m *machine) {
	if m.sought == r.record.Nonce {
		m.sought = wal.Nonce{}
	}
	// Another server has swapped during the read, as it might do every time.
	if m.lastSwap.Before(r.begun) && m.hinted && !m.stale && !m.reading && m.head.Version != r.after {
		m.lose()
	}
	switch {
	case r.err == nil:
		m.noteWritten(r.record)
		if m.contest.losses == 0 {
			m.progressed = m.now
		}
	case r.record.Carried == nil:
		m.warned = bucket.Absent // Only the whole index has the bytes.
	case errors.Is(r.writeErr, errLetGo):
		m.stale = true
	case r.writeErr != nil:
		m.fail(fmt.Errorf("write a record from the index: %w", r.writeErr))
	}
}
