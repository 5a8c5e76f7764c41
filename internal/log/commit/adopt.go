package commit

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// forCrowd reports whether this server commits for a crowd. Records are then spaced out.
func (a *announcer) forCrowd(c *contest) bool {
	return c.wins > 0 && a.announcers >= minCrowd && a.since(a.lastFound) < maxYield
}

// keepsSwapping reports whether swaps go on even with nothing to link, since a pause would make a crowd race. On a slow store
// they do for a single announcer: if another server won, adoption, which takes most of a push's time, would begin again.
func (a *announcer) keepsSwapping(c *contest) bool {
	adopting := c.wins > 0 && a.announcers > 0 && a.since(a.lastFound) < a.writes.stretch(maxYield)
	return a.forCrowd(c) || (adopting && a.writes.slow())
}

// recordGap returns the least time between a crowd's records.
func (a *announcer) recordGap() time.Duration {
	return max(a.writes.time, time.Duration(a.readers)*time.Second/crowdReadsPerSecond)
}

// likelyReaders estimates a crowd's size. While few of its markers share a writer, most of it has yet to announce. Those read every record too.
func likelyReaders(markers, writers int) int {
	repeats := markers - writers
	if writers < minCrowd {
		return writers
	}
	return max(writers, min(writers*writers/(2*repeats+1), maxUnseenCrowd))
}

// disown leaves the markers that have not been read to the next winner.
func (a *announcer) disown() {
	for _, key := range a.unread {
		delete(a.adopted, key)
	}
	a.unread = nil
}

// advance looks for markers while this server is the one to which others lose.
// It runs beside the swaps and never delays one.
func (a *announcer) advance(c *contest, head Head) {
	if !a.deleting && len(a.spent) > 0 {
		a.start(deleteMarkers{a.spent})
		a.deleting = true
		a.spent = nil
	}
	for ; len(a.unread) > 0 && a.reads < maxMarkerReads; a.unread = a.unread[1:] {
		a.reads++
		a.start(&readMarker{key: a.unread[0]})
	}
	// On a slow store the losers cannot wait until this server is busy, and their markers come a write after its win.
	lostLately := a.since(c.lastLoss) < linger
	contested := c.justWon() && (lostLately || a.writes.slow())
	// Losers wait for as long as the log moves, and many servers may each win once and never lose. So nearly every win looks.
	unchecked := c.justWon() && a.unlisted
	eager := contested || a.since(a.lastFound) < eagerTime
	winning := c.busy() || contested || unchecked || a.forCrowd(c)
	if a.listing || !winning || len(a.unread) > 0 {
		return
	}
	isDue := (eager || a.due(a.lastList.Add(listGap))) && a.due(a.lastList.Add(a.recordGap()/3))
	hasCause := unchecked || lostLately || c.busy() || a.since(a.lastFound) < eagerTime
	switch {
	case !isDue:
	case hasCause || a.mayGuess():
		a.list(head.Index.Position)
	default:
		a.due(a.now.Add(listGap))
	}
}

type listMarkers struct {
	oldest  wal.Position
	timeout time.Duration
	// patient says that the timeout is the full one, and needsTime that the bucket's clock must be read if there are markers.
	patient, needsTime bool

	markers    []bucket.Info
	hung       bool
	bucketTime time.Time
	err        error
}

func (a *announcer) list(at wal.Position) {
	a.listing = true
	a.lastList = a.now
	a.unlisted = false
	l := &listMarkers{
		oldest: at - min(at, wal.Window), timeout: a.writes.stretch(listTimeout),
		patient: a.since(a.lastHung) > adoptedTime, needsTime: a.since(a.bucketTimeRead) > adoptedTime,
	}
	if !l.patient { // Servers overwrite each other's reminders, so for a while after a listing has hung they are read often.
		l.timeout = a.writes.stretch(listGap / 4)
	}
	a.start(l)
}

func (l *listMarkers) run(ctx context.Context, s store) {
	begun := time.Now()
	l.markers, l.err = s.findMarkers(ctx, l.oldest, l.timeout)
	l.hung = l.patient && time.Since(begun) >= l.timeout
	if l.needsTime && len(l.markers) > 0 {
		// The index has just been written, so its date is the bucket's time now.
		var head Head
		head, l.err = s.readHead(ctx, Head{})
		l.bucketTime = head.Modified
	}
	if l.err != nil && ctx.Err() == nil {
		s.config.Log.Warn("cannot list markers", "repo", s.repo, "error", l.err)
	}
}

// findMarkers lists the markers from a stamp on. A server that cannot list reads the reminder instead.
func (s store) findMarkers(ctx context.Context, oldest wal.Position, timeout time.Duration) ([]bucket.Info, error) {
	listing, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reminder := reminderKey(s.repo)
	markers, errList := s.config.Bucket.List(listing, s.repo.MarkerPrefix(), markerKey(s.repo, oldest), maxListedMarkers)
	if errList == nil {
		return slices.DeleteFunc(markers, func(m bucket.Info) bool { return m.Key == reminder }), nil
	}
	body, info, err := s.config.Bucket.Get(ctx, reminder, bucket.Absent, s.hedge)
	if err != nil {
		return nil, errList
	}
	markers = nil
	for key := range strings.SplitSeq(string(body), "\n") {
		if wal.IsMarkerKey(key) && strings.HasPrefix(key, s.repo.MarkerPrefix()) {
			markers = append(markers, bucket.Info{Key: key, Modified: info.Modified})
		}
	}
	_ = s.config.Bucket.Delete(ctx, reminder) // One that stays is only read again.
	return markers, nil
}

func (l *listMarkers) apply(m *machine) {
	a := m.announcer
	a.listing = false
	if l.hung {
		a.lastHung = a.now
	}
	if l.err != nil || m.contest.wins == 0 {
		return
	}
	if !l.bucketTime.IsZero() {
		a.bucketTime, a.bucketTimeRead = l.bucketTime, a.now
	}
	maps.DeleteFunc(a.adopted, func(_ string, at time.Time) bool { return a.since(at) > adoptedTime })
	for _, info := range l.markers {
		switch {
		case !wal.IsMarkerKey(info.Key):
		case a.bucketTime.Sub(info.Modified) > abandonedAge:
			a.spent = append(a.spent, info.Key)
		default:
			a.adopt(info.Key)
		}
	}
	writers := map[string]bool{}
	for key := range a.adopted {
		writers[writerOfMarker(key)] = true
	}
	a.announcers, a.readers = len(writers), likelyReaders(len(a.adopted), len(writers))
}

func (a *announcer) adopt(key string) {
	own := writerOfMarker(key) == a.server.String() // It has those proposals, if anyone still waits for them.
	if _, ok := a.adopted[key]; !ok && !own {
		a.adopted[key], a.lastFound = a.now, a.now
		a.unread = append(a.unread, key)
	}
}

type readMarker struct {
	key string

	proposals []wal.Proposal
	unread    bool
}

func (r *readMarker) run(ctx context.Context, s store) {
	body, _, err := s.config.Bucket.Get(ctx, r.key, bucket.Absent, s.hedge, bucket.Recognize(func([]byte) bool { return true }))
	r.unread = err != nil
	if err == nil {
		r.proposals, err = wal.ParseProposals(body)
	}
	if err == nil {
		err = s.screenForks(ctx, r.proposals)
		r.unread = err != nil
	}
	if err != nil {
		s.config.Log.Debug("cannot adopt", "marker", r.key, "error", err)
	}
	s.metrics.adopted.Add(float64(len(r.proposals)))
}

func (r *readMarker) apply(m *machine) {
	a := m.announcer
	a.reads--
	if r.unread || m.contest.wins == 0 {
		delete(a.adopted, r.key)
		return
	}
	var found arrival
	from := &marker{key: r.key, open: len(r.proposals), written: m.now}
	deadline := m.now.Add(m.writes.time*yieldWrites + busyGap)
	for _, p := range r.proposals {
		found.requests = append(found.requests, &request{proposal: p, origin: adopted, marker: from, deadline: deadline})
	}
	found.apply(m)
	a.lastFound = m.now
}
