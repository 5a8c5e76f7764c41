package maintain

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A round is an order to the primary, and a checkpoint. One is due when a cold start would replay dueEntries
	// or dueBytes, or after an import of duePackBytes, which is few entries but needs derived files.
	dueEntries   = 64
	dueBytes     = 1 << 20
	duePackBytes = 2 << 20
	// It waits for roundGap since the last. Every replica holds what is not folded in memory,
	// so with urgentEntries it waits only for urgentGap, and with urgentBytes not at all.
	roundGap      = 10 * time.Second
	urgentGap     = time.Second
	urgentEntries = 4096
	urgentBytes   = 32 << 20

	// A log is fast from fastEntries a second, or 8 MiB, which is about what one processor can search for deltas. Its merges only
	// copy, and its primary is another server than its committer.
	fastEntries = 1000
)

// A backlog is what lies after a checkpoint, or after the start of a round.
type backlog struct {
	from, entries wal.Position
	// packBytes is of the packs that lie outside the records, as far as this server has seen.
	bytes, packBytes int64
}

// backlogOf counts only the bytes of the records that the index itself lists, and not their appendices.
func backlogOf(ix *wal.Index) backlog {
	b := backlog{from: ix.Checkpoint.Position, entries: ix.Position - ix.Checkpoint.Position}
	at := ix.Position
	for _, record := range slices.Backward(ix.Tail) {
		if at <= b.from {
			break
		}
		at -= wal.Position(record.Entries)
		b.bytes += record.Size
	}
	return b
}

func (b backlog) position() wal.Position { return b.from + b.entries }

func (b backlog) due() bool {
	return b.entries >= dueEntries || b.bytes >= dueBytes || b.packBytes >= duePackBytes
}

func (b backlog) urgent() bool { return b.entries >= urgentEntries || b.bytes >= urgentBytes }

// isFast judges a log by a round that took some time. A fast one stays so while its rounds are hurried: under
// overload its rate dips, and dearer folds, which every replica reads whole, would keep it down.
func (b backlog) isFast(took time.Duration, wasFast bool) bool {
	entries := max(float64(b.entries), float64(b.bytes)*urgentEntries/urgentBytes)
	return entries >= max(urgentEntries/2, fastEntries*took.Seconds()) || (wasFast && took < roundGap/2)
}

// overdue means that no server has led for long enough to run a round, so any may.
func (b backlog) overdue() bool { return b.entries >= 4*urgentEntries || b.bytes >= 2*urgentBytes }
