package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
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
	// Of any crowdRecords of its records in a row, one has minCrowd entries. Those that follow a stall of reads may be small.
	crowdRecords = 8
	// While reads are late, a crowd's records are stalledRecordGap apart. Those that pile up are all read at once, by everyone.
	stalledRecordGap = 750 * time.Millisecond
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
	// written is when it was stored, by our clock.
	written time.Time
}

func markerKey(repo wal.Repo, stamp wal.Position) string {
	return fmt.Sprintf("%s%020d-", repo.MarkerPrefix(), stamp)
}

func writerOfMarker(key string) string { return key[strings.LastIndexByte(key, '-')+1:] }

// announceLocked leaves the waiting proposals in the bucket. The committer keeps
// them too, in case nobody is there to adopt them.
func (c *committer) announceLocked() {
	if c.losses == 0 {
		return // The store is failing. There is no winner.
	}
	var (
		m         marker
		announced []*request
		body      []byte
		stamp     wal.Position
	)
	add := func(requests []*request) {
		for _, r := range requests {
			fits := len(body) == 0 || len(body)+len(r.proposal.Bytes) <= maxRecordBytes
			if r.marker == nil && fits {
				r.marker, announced = &m, append(announced, r)
				m.open++
				body, stamp = append(body, r.proposal.Bytes...), max(stamp, r.proposal.ID.Stamp)
			}
		}
	}
	for _, b := range c.ready {
		add(b.requests)
	}
	add(c.queue)
	if m.open == 0 {
		return
	}
	m.key = markerKey(c.repo, stamp) + wal.NewNonce().String() + "-" + c.nonce.String()
	c.metrics.announced.Add(float64(m.open))
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		begun := time.Now()
		err := c.config.Bucket.Put(ctx, m.key, bytes.NewReader(body), int64(len(body)), hedge)
		if took := time.Since(begun); err == nil {
			// A server that wins no swap has only this from which to tell a slow winner from none.
			return func() {
				m.written = time.Now()
				c.noteWriteLocked(took, len(body))
				c.writeTime = max(minWriteTime, (c.writeTime+min(took, 4*c.writeTime))/2)
			}
		}
		c.config.Log.Warn("cannot announce", "repo", c.repo, "error", err)
		clock.Sleep(ctx, retryPause)
		return func() {
			for _, r := range announced {
				r.marker = nil // It is announced again, since it cannot win by itself.
			}
		}
	})
}

// reminderKey is the one key that a winner can find without a listing. It holds the keys of one server's markers that
// nobody has adopted. It has a marker's form, so that it is swept like one.
func reminderKey(repo wal.Repo) string {
	return markerKey(repo, 0) + wal.Nonce{}.String() + "-" + wal.Nonce{}.String()
}

// remindLocked names in the reminder those of some markers that have waited for long. It is called once in each yield.
func (c *committer) remindLocked(markers []*marker) {
	markers = slices.DeleteFunc(markers, func(m *marker) bool { return m.written.IsZero() || time.Since(m.written) < listTimeout })
	if len(markers) == 0 {
		return
	}
	var keys []string
	for _, m := range markers {
		keys = append(keys, m.key)
	}
	keys = slices.Compact(keys)
	body := strings.Join(keys[:min(len(keys), maxListedMarkers)], "\n")
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		// A marker that has been adopted is gone, though its server may be slow to read the verdicts.
		if bucket.Look(ctx, c.config.Bucket, keys[len(keys)-1], hedge) == nil {
			_ = c.config.Bucket.Put(ctx, reminderKey(c.repo), strings.NewReader(body), int64(len(body)), hedge) // The next yield tries again.
		}
		return func() {}
	})
}

// findMarkers lists the markers from a stamp on. A server that cannot list reads the reminder instead.
func (c *committer) findMarkers(ctx context.Context, oldest wal.Position, timeout time.Duration, hedge bucket.Option) ([]bucket.Info, error) {
	listing, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reminder := reminderKey(c.repo)
	markers, errList := c.config.Bucket.List(listing, c.repo.MarkerPrefix(), markerKey(c.repo, oldest), maxListedMarkers)
	if errList == nil {
		return slices.DeleteFunc(markers, func(m bucket.Info) bool { return m.Key == reminder }), nil
	}
	body, info, err := c.config.Bucket.Get(ctx, reminder, bucket.Absent, hedge)
	if err != nil {
		return nil, errList
	}
	markers = nil
	for key := range strings.SplitSeq(string(body), "\n") {
		if wal.IsMarkerKey(key) && strings.HasPrefix(key, c.repo.MarkerPrefix()) {
			markers = append(markers, bucket.Info{Key: key, Modified: info.Modified})
		}
	}
	_ = c.config.Bucket.Delete(ctx, reminder) // One that stays is only read again.
	return markers, nil
}

// adoption is the winner's side of announcing.
type adoption struct {
	listing, deleting   bool
	lastList, lastFound time.Time
	// lastHung is when a listing was last given up after its full time.
	lastHung time.Time
	// unlisted says that a swap has been won since the last listing began.
	unlisted bool
	// seen holds the markers that were adopted within adoptedTime.
	seen map[string]time.Time
	// announcers counts their writers.
	announcers int
	// unread holds those of them that wait for one of the reads to end.
	unread []string
	reads  int
	// spent holds the markers whose proposals are all in the log.
	spent []string
	// bucketTime is a reading of the bucket's clock, taken at bucketTimeRead by ours.
	bucketTime, bucketTimeRead time.Time
}

// pacingLocked reports whether this server commits for a crowd. Records are then spaced out,
// and swaps go on even with nothing to link: a pause would make the crowd race.
func (c *committer) pacingLocked() bool {
	return c.wins > 0 && c.announcers >= minCrowd && time.Since(c.lastFound) < maxYield
}

// findsCrowd reports whether this server has no peer, and a head shows that another has just been committing for many.
// A clock that is wrong costs only a race, or a yield.
func (s *Service) findsCrowd(h Head) bool {
	last := h.Index.Tail[max(0, len(h.Index.Tail)-crowdRecords):]
	many := func(r wal.RecordRef) bool { return r.Entries >= minCrowd }
	return time.Since(h.Modified).Abs() < maxYield && slices.ContainsFunc(last, many) && s.config.Peers.Isolated()
}

// recordGapLocked returns the least time between a crowd's records.
func (c *committer) recordGapLocked() time.Duration {
	return max(c.writeTime, time.Duration(c.announcers)*time.Second/crowdReadsPerSecond)
}

// disownLocked lets go of adopted proposals that are in no record yet. They are the next winner's.
func (c *committer) disownLocked() {
	for _, key := range c.unread {
		delete(c.seen, key)
	}
	c.unread = nil
	c.queue = slices.DeleteFunc(c.queue, func(r *request) bool {
		if r.origin == adopted {
			c.answerLocked([]*request{r}, result{err: context.Canceled})
		}
		return r.origin == adopted
	})
}

// countLoggedLocked has a marker deleted once the last of its proposals is logged.
func (c *committer) countLoggedLocked(r *request, logged bool) {
	if r.marker == nil || !logged {
		return
	}
	r.marker.open--
	if r.marker.open == 0 {
		c.spent = append(c.spent, r.marker.key)
	}
}

// adoptLocked looks for markers while this server is the one to which others lose.
// It runs beside the swaps and never delays one.
func (c *committer) adoptLocked() {
	c.deleteSpentLocked()
	for ; len(c.unread) > 0 && c.reads < maxMarkerReads; c.unread = c.unread[1:] {
		c.readMarkerLocked(c.unread[0])
	}
	justWon := c.justWonLocked()
	// On a slow store the losers cannot wait until this server is busy, and their markers come a write after its win.
	contested := justWon && (time.Since(c.lastLoss) < linger || c.slowLocked())
	// Losers wait for as long as the log moves, and many servers may each win once and never lose. So every win looks.
	unchecked := justWon && c.unlisted
	eager := contested || time.Since(c.lastFound) < eagerTime
	winning := c.busyLocked() || contested || unchecked || c.pacingLocked()
	if c.listing || !winning || len(c.unread) > 0 {
		return
	}
	if !eager && !c.dueLocked(c.lastList.Add(listGap)) {
		return
	}
	if !c.dueLocked(c.lastList.Add(c.recordGapLocked() / 3)) {
		return
	}
	c.listLocked()
}

func (c *committer) listLocked() {
	c.listing, c.lastList = true, time.Now()
	c.unlisted = false
	oldest := c.head.Index.Position - min(c.head.Index.Position, wal.Window)
	// Servers overwrite each other's reminders, so for a while after a listing has hung they are read often.
	begun, timeout := time.Now(), c.stretchLocked(listTimeout)
	patient := time.Since(c.lastHung) > adoptedTime
	if !patient {
		timeout = c.stretchLocked(listGap / 4)
	}
	now, needTime := c.bucketTime, time.Since(c.bucketTimeRead) > adoptedTime
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		markers, err := c.findMarkers(ctx, oldest, timeout, hedge)
		hung := patient && time.Since(begun) >= timeout
		needTime = needTime && len(markers) > 0
		if needTime {
			// The index has just been written, so its date is the bucket's time now.
			var head Head
			head, err = ReadHead(ctx, c.config.Bucket, c.repo, Head{}, hedge)
			now = head.Modified
		}
		if err != nil && c.ctx.Err() == nil {
			c.config.Log.Warn("cannot list markers", "repo", c.repo, "error", err)
		}
		return func() {
			c.listing = false
			if hung {
				c.lastHung = time.Now()
			}
			if err != nil || c.wins == 0 {
				return
			}
			if needTime {
				c.bucketTime, c.bucketTimeRead = now, time.Now()
			}
			c.noteListingLocked(markers, now)
		}
	})
}

// noteListingLocked takes the markers that were there at a time by the bucket's clock.
func (c *committer) noteListingLocked(markers []bucket.Info, now time.Time) {
	maps.DeleteFunc(c.seen, func(_ string, at time.Time) bool { return time.Since(at) > adoptedTime })
	for _, info := range markers {
		if !wal.IsMarkerKey(info.Key) {
			continue
		}
		if now.Sub(info.Modified) > abandonedAge {
			c.spent = append(c.spent, info.Key)
		} else {
			c.adoptMarkerLocked(info.Key)
		}
	}
	writers := map[string]bool{}
	for key := range c.seen {
		writers[writerOfMarker(key)] = true
	}
	c.announcers = len(writers)
}

func (c *committer) adoptMarkerLocked(key string) {
	own := writerOfMarker(key) == c.nonce.String() // It has those proposals, if anyone still waits for them.
	if _, ok := c.seen[key]; ok || own || c.retired.Load() {
		return
	}
	if c.seen == nil {
		c.seen = map[string]time.Time{}
	}
	c.seen[key], c.lastFound = time.Now(), time.Now()
	c.unread = append(c.unread, key)
}

func (c *committer) readMarkerLocked(key string) {
	c.reads++
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		var proposals []wal.Proposal
		body, _, err := c.config.Bucket.Get(ctx, key, bucket.Absent, hedge, bucket.Recognize(func([]byte) bool { return true }))
		unread := err != nil
		if err == nil {
			proposals, err = wal.ParseProposals(body)
		}
		if err != nil {
			c.config.Log.Debug("cannot adopt", "marker", key, "error", err)
		}
		return func() {
			c.reads--
			if unread || c.wins == 0 {
				delete(c.seen, key)
				return
			}
			m := &marker{key: key, open: len(proposals)}
			for _, p := range proposals {
				ctx, cancel := context.WithTimeout(c.ctx, c.writeTime*yieldWrites+busyGap)
				c.enqueueLocked(&request{ctx: ctx, proposal: p, origin: adopted, marker: m, finish: func(res result) {
					cancel()
					if res.err != nil && !errors.Is(res.err, ErrBusy) {
						delete(c.seen, key)
					}
				}})
			}
			c.lastFound = time.Now()
			c.metrics.adopted.Add(float64(len(proposals)))
		}
	})
}

// deleteSpentLocked removes markers. One that is left behind is only adopted again,
// or skipped as void and in the end swept.
func (c *committer) deleteSpentLocked() {
	if c.deleting || len(c.spent) == 0 {
		return
	}
	keys := c.spent
	c.deleting, c.spent = true, nil
	c.startLocked(func(ctx context.Context, _ bucket.Option) func() {
		if err := c.config.Bucket.Delete(ctx, keys...); err != nil {
			c.config.Log.Warn("cannot delete markers", "repo", c.repo, "error", err)
		}
		return func() { c.deleting = false }
	})
}
