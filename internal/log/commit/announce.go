package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A busy committer lists markers every listGap, and without a pause for
	// eagerTime after it has found one.
	listGap   = 250 * time.Millisecond
	eagerTime = 5 * time.Second
	// maxGuesses is how many listings a server makes in a second only because writes are slow. When it is overloaded
	// they all seem so, and each of its hundreds of committers would add a dozen listings to the load.
	maxGuesses = 100
	// maxListedMarkers bounds the markers that are listed at once, and maxMarkerReads those that
	// are read at once. A committer that takes over a long backlog must go on swapping meanwhile.
	maxListedMarkers = 1000
	maxMarkerReads   = 32
	// adoptedTime is how long a marker is not adopted again, unless that failed.
	adoptedTime = 10 * time.Second
	// A marker is deleted unread at abandonedAge, by the bucket's clock. Its server
	// has given up by then, or is dead, and no client expects it to land.
	abandonedAge = 30 * time.Second
	// The servers that have announced within adoptedTime are a crowd if they number minCrowd. Each
	// reads every record from the bucket, and they may do so crowdReadsPerSecond times in all.
	minCrowd            = 8
	crowdReadsPerSecond = 1200
	// A crowd is not taken to be larger than maxUnseenCrowd, until more have announced.
	maxUnseenCrowd = 300
	// A listing is given up after listTimeout, and a marker that has waited for that long is put in the reminder.
	listTimeout = 2 * time.Second
)

// A marker is an object that holds proposals for anyone to commit. Its key
// starts with their latest stamp, so a listing can skip those that are void. It ends
// with its writer's nonce, so a listing tells how many servers are announcing.
//
// Whoever adopts it copies the proposals into a record of its own. The log thus
// never names a marker, and when hundreds of servers announce, each replica still
// reads one record for a batch and not one for a push.
type marker struct {
	key string
	// open counts the proposals that are not known to be in the log.
	open int
	// written is when it was stored or found, by our clock.
	written time.Time
}

func markerKey(repo wal.Repo, stamp wal.Position) string {
	return fmt.Sprintf("%s%020d-", repo.MarkerPrefix(), stamp)
}

func writerOfMarker(key string) string { return key[strings.LastIndexByte(key, '-')+1:] }

// An announcer writes a loser's markers, and adopts others' for a winner (adopt.go).
type announcer struct {
	*step
	writes *estimate
	repo   wal.Repo
	// server tells this server's markers from others'.
	server wal.Nonce
	// mayGuess reports whether the server can spare a listing for which a slow write is the only cause.
	mayGuess func() bool

	listing, deleting   bool
	lastList, lastFound time.Time
	// lastHung is when a listing was last given up after its full time.
	lastHung time.Time
	// unlisted says that a swap has been won since the last listing began.
	unlisted bool
	// adopted holds the markers that were found within adoptedTime, and announcers counts their writers.
	adopted    map[string]time.Time
	announcers int
	// readers is the [likelyReaders] of those.
	readers int
	// unread holds those of them that wait for one of the reads to end.
	unread []string
	reads  int
	// spent holds the markers whose proposals are all in the log.
	spent []string
	// bucketTime is a reading of the bucket's clock, taken at bucketTimeRead by ours.
	bucketTime, bucketTimeRead time.Time
}

type writeMarker struct {
	marker   *marker
	requests []*request
	body     []byte

	took time.Duration
	err  error
}

// announcesAtOnce is true of a server that reaches no peer, and is not in the lead. It announces beside its own
// attempt. If it first waited to lose, a push would take five or six writes in turn, where it takes three.
func (m *machine) announcesAtOnce() bool {
	leads := m.contest.winning() && m.contest.justWon()
	return !leads && m.head.Version != bucket.Absent && m.isolated()
}

// announce leaves the waiting proposals in the bucket. The committer keeps
// them too, in case nobody is there to adopt them.
func (m *machine) announce() {
	if m.contest.losses == 0 && !m.announcesAtOnce() {
		return // The store is failing. There is no winner.
	}
	m.waiting.requeue((*batch).stored) // Their proposers then send what can be announced.
	w := &writeMarker{marker: new(marker)}
	var stamp wal.Position
	for _, r := range m.waiting.proposals() {
		fits := len(w.body) == 0 || len(w.body)+len(r.proposal.Bytes) <= maxRecordBytes
		if r.marker == nil && fits {
			r.marker = w.marker
			w.requests = append(w.requests, r)
			w.body = append(w.body, r.proposal.Bytes...)
			stamp = max(stamp, r.proposal.ID.Stamp)
		}
	}
	if len(w.requests) > 0 {
		w.marker.open = len(w.requests)
		w.marker.key = markerKey(m.repo, stamp) + wal.NewNonce().String() + "-" + m.announcer.server.String()
		m.start(w)
	}
}

func (w *writeMarker) run(ctx context.Context, s store) {
	s.metrics.announced.Add(float64(len(w.requests)))
	begun := time.Now()
	w.err = s.config.Bucket.Put(ctx, w.marker.key, bytes.NewReader(w.body), int64(len(w.body)), s.hedge)
	w.took = time.Since(begun)
	if w.err != nil {
		s.config.Log.Warn("cannot announce", "repo", s.repo, "error", w.err)
		clock.Sleep(ctx, retryPause)
	}
}

func (w *writeMarker) apply(m *machine) {
	if w.err != nil {
		for _, r := range w.requests {
			r.marker = nil // It is announced again, since it cannot win by itself.
		}
		return
	}
	w.marker.written = m.now
	m.announcer.spend(w.marker)
	// A server that wins no swap has little else from which to tell a slow winner from none.
	m.contest.timed(w.took, len(w.body))
	m.writes.time = max(minWriteTime, (m.writes.time+min(w.took, 4*m.writes.time))/2)
}

// reminderKey is the one key that a winner can find without a listing. It holds the keys of one server's markers that
// nobody has adopted. It has a marker's form, so that it is swept like one.
func reminderKey(repo wal.Repo) string {
	return markerKey(repo, 0) + wal.Nonce{}.String() + "-" + wal.Nonce{}.String()
}

type writeReminder struct{ keys []string }

// remind names in the reminder those of some markers that have waited for long. It is called once in each yield.
func (a *announcer) remind(markers []*marker) {
	var keys []string
	for _, m := range markers {
		if !m.written.IsZero() && a.since(m.written) >= listTimeout {
			keys = append(keys, m.key)
		}
	}
	if len(keys) > 0 {
		a.start(writeReminder{slices.Compact(keys)})
	}
}

func (w writeReminder) run(ctx context.Context, s store) {
	body := strings.Join(w.keys[:min(len(w.keys), maxListedMarkers)], "\n")
	// A marker that has been adopted is gone, though its server may be slow to read the verdicts.
	if bucket.Look(ctx, s.config.Bucket, w.keys[len(w.keys)-1], s.hedge) == nil {
		_ = s.config.Bucket.Put(ctx, reminderKey(s.repo), strings.NewReader(body), int64(len(body)), s.hedge) // The next yield tries again.
	}
}

func (writeReminder) apply(*machine) {}

// finished has a marker deleted once the last of its proposals is logged, and adopted again if one has failed.
func (a *announcer) finished(r *request) {
	switch {
	case r.marker == nil:
	case r.result.err == nil:
		r.marker.open--
		a.spend(r.marker)
	case r.origin == adopted && !errors.Is(r.result.err, ErrBusy):
		delete(a.adopted, r.marker.key)
	}
}

// spend leaves a marker that is still being written, or that write could land after the deletion.
func (a *announcer) spend(m *marker) {
	if m.open == 0 && !m.written.IsZero() {
		a.spent = append(a.spent, m.key)
	}
}

// A deleteMarkers may fail. A marker that is left behind is only adopted again, or skipped as void and in the end swept.
type deleteMarkers struct{ keys []string }

func (d deleteMarkers) run(ctx context.Context, s store) {
	if err := s.config.Bucket.Delete(ctx, d.keys...); err != nil {
		s.config.Log.Warn("cannot delete markers", "repo", s.repo, "error", err)
	}
}

func (deleteMarkers) apply(m *machine) { m.announcer.deleting = false }
