package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxReadBacks bounds those of files that are in flight, and maxReads the reads of each.
	maxReadBacks = 8
	maxReads     = 64
	// The read-back of a record whose bytes the index has is given up after recordTimeout, and begun again.
	recordTimeout = 10 * time.Second
)

// A finding is the write that a read has found under a key.
type finding struct {
	write wal.Write
	err   error
}

// A readBack is reads that are begun together, after a version of the index.
type readBack struct {
	after   bucket.Version
	lineage lineage
	begun   time.Time
}

func (m *machine) beginReadBack() readBack {
	m.settler.begun = append(m.settler.begun, m.now)
	return readBack{after: m.head.Version, lineage: m.settler.lineage, begun: m.now}
}

// end counts a loss if the committer has waited for the reads while another server swapped, as it might do every time.
func (r readBack) end(m *machine) {
	m.settler.end(r.begun)
	if m.lastSwap.Before(r.begun) && m.hinted && !m.stale && !m.reading && m.head.Version != r.after {
		m.lose()
	}
}

// A readRecords reads back records whose bytes the index has, and writes again those that are missing or damaged.
type readRecords struct {
	readBack
	checks  []recordCheck
	timeout time.Duration
}

type recordCheck struct {
	record wal.RecordRef
	// named is the write that the index names, if any.
	named *wal.Write
	// required says that the head carries the record, so no swap can begin until it is durable.
	required bool

	finding
	writeErr error
}

func (m *machine) readBackRecords() {
	checks := m.settler.dueRecords(m.head)
	if len(checks) == 0 {
		return
	}
	timeout := recordTimeout
	if m.head.Index.Abridged || !m.settler.durable(m.head) {
		timeout = m.contest.swapTimeout()
	}
	m.start(&readRecords{readBack: m.beginReadBack(), checks: checks, timeout: timeout})
}

func (r *readRecords) run(ctx context.Context, s store) {
	reading, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	inParallel(len(r.checks), func(i int) {
		c := &r.checks[i]
		c.finding = s.readRecord(reading, c.record)
		if c.record.Carried != nil && (errors.Is(c.err, bucket.ErrNotFound) || (c.err != nil && c.required)) {
			c.write, c.writeErr = s.mend(ctx, c.record, c.err)
			c.err = c.writeErr
		}
	})
}

func (r *readRecords) apply(m *machine) {
	r.end(m)
	for _, c := range r.checks {
		m.settler.checked(c, r.lineage)
		if c.required && c.err == nil && m.contest.losses == 0 {
			m.progressed = m.now
		}
		if errors.Is(c.writeErr, errLetGo) {
			m.stale = true
		} else if c.writeErr != nil {
			m.fail(fmt.Errorf("write a record from the index: %w", c.writeErr))
		}
	}
}

// A readTags learns which writes of a request's files are in the bucket, so that their read-back can tell whether it finds the same.
type readTags struct {
	request *request
	keys    []string

	found []finding
}

func (r *readTags) run(ctx context.Context, s store) {
	r.found = make([]finding, len(r.keys))
	inParallel(len(r.keys), func(i int) { r.found[i] = s.find(ctx, r.keys[i], 0) })
}

func (r *readTags) apply(*machine) { r.request.files = r.request.files.with(r.found) }

// with returns a set for the writes that were found. It is a new one, since a swap in flight may date the old.
// A store may show a tag on only some reads, so the last that is known stands.
func (f *fileSet) with(found []finding) *fileSet {
	writes := map[string]wal.Write{}
	for i, key := range f.keys {
		writes[key] = wal.Write{Tag: cmp.Or(found[i].write.Tag, f.writes[key].Tag)}
	}
	return &fileSet{keys: f.keys, writes: writes}
}

// A readFiles reads back files that were written before the head was.
type readFiles struct {
	readBack
	sets []*fileSet
	// head is the answer for a checkpoint whose files are missing.
	head Head

	found [][]finding
}

// restsOnHint reports whether files would be settled by a head that is only someone's word. It may
// be older than they are, in a history that one rollback has undone and another brings back.
func (m *machine) restsOnHint() bool {
	return m.hinted && len(m.settler.dueFiles(m.waiting.fileSets(), m.head)) > 0
}

func (m *machine) readBackFiles() {
	due := m.settler.dueFiles(m.waiting.fileSets(), m.head)
	if len(due) == 0 || m.settler.fileReads >= maxReadBacks {
		return
	}
	for _, f := range due {
		f.reading = true
	}
	m.settler.fileReads++
	m.start(&readFiles{readBack: m.beginReadBack(), sets: due, head: m.answerHead()})
}

func (r *readFiles) run(ctx context.Context, s store) { r.found = s.findAll(ctx, r.sets) }

// findAll returns a finding for each key of each set.
func (s store) findAll(ctx context.Context, sets []*fileSet) [][]finding {
	found := make([][]finding, len(sets))
	var reads []func()
	for i, f := range sets {
		found[i] = make([]finding, len(f.keys))
		for j, key := range f.keys {
			reads = append(reads, func() { found[i][j] = s.find(ctx, key, f.nonceAt) })
		}
	}
	inParallel(len(reads), func(i int) { reads[i]() })
	return found
}

func (f *fileSet) isIntact(found []finding) bool {
	missing, rewritten, err := f.compare(found)
	return err == nil && !missing && !rewritten
}

func (r *readFiles) apply(m *machine) {
	m.settler.fileReads--
	for i, f := range r.sets {
		found := r.found[i]
		f.reading = false
		if f.isIntact(found) {
			f.settledIn = r.lineage
			continue
		}
		missing, _, err := f.compare(found)
		requests := append(m.waiting.proposals(), m.waiting.checkpoints...)
		owner := slices.IndexFunc(requests, func(r *request) bool { return r.files == f })
		if err == nil && !missing && owner >= 0 {
			requests[owner].files = f.with(found) // That write may be newer than the version, so it needs a later one.
		} else {
			m.waiting.giveUp(f, result{head: r.head, err: err})
		}
	}
	r.end(m)
}

// compare returns an error if it is not known whether some file is there.
func (f *fileSet) compare(found []finding) (missing, rewritten bool, err error) {
	for i, key := range f.keys {
		switch {
		case errors.Is(found[i].err, bucket.ErrNotFound):
			missing = true
		case found[i].err != nil:
			err = fmt.Errorf("read back %s: %w", key, found[i].err)
		case !f.writes[key].Matches(found[i].write):
			rewritten = true
		}
	}
	return missing, rewritten, err
}
