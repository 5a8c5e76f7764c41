package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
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
	// maxListedMarkers bounds the markers that are listed at once. A committer starts with
	// firstMarkers and lists more as it adopts them, since it may soon lose a swap.
	maxListedMarkers = 1000
	firstMarkers     = 16
	// adoptedTime is how long a marker is not adopted again, unless that failed.
	adoptedTime = 10 * time.Second
	// A marker is deleted unread at abandonedAge, by the bucket's clock. Its server
	// has given up by then, or is dead, and no client expects it to land.
	abandonedAge = 30 * time.Second
	// Each marker of the last adoptedTime adds gapPerMarker to the time between
	// records, up to maxRecordGap.
	gapPerMarker = 200 * time.Microsecond
	maxRecordGap = 150 * time.Millisecond
)

// A marker is an object that holds proposals for anyone to commit. Its key
// starts with their latest stamp, so a listing can skip those that are void.
//
// Whoever adopts it copies the proposals into a record of its own. The log thus
// never names a marker, and when hundreds of servers announce, each replica still
// reads one record for a batch and not one for a push.
type marker struct {
	key string
	// open counts the proposals that are not known to be in the log.
	open int
	// since is when this server wrote it, if it did.
	since time.Time
}

func markerKey(repo wal.Repo, stamp wal.Position) string {
	return fmt.Sprintf("%s%020d-", repo.MarkerPrefix(), stamp)
}

// announceLocked leaves the waiting proposals in the bucket. The committer goes on
// racing for them, in case nobody is there to adopt them.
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
			if r.marker == nil && r.origin != prewritten && fits {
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
	m.key, m.since = markerKey(c.repo, stamp)+wal.NewNonce().String(), time.Now()
	c.metrics.announced.Add(float64(m.open))
	c.startLocked(func(ctx context.Context) func() {
		err := c.config.Bucket.Put(ctx, m.key, bytes.NewReader(body), int64(len(body)))
		if err == nil {
			return func() {}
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

// adoption is the winner's side of announcing.
type adoption struct {
	listing, deleting   bool
	lastList, lastFound time.Time
	// seen holds the markers that were adopted within adoptedTime.
	seen map[string]time.Time
	// spent holds the markers whose proposals are all in the log.
	spent []string
	// bucketTime is a reading of the bucket's clock, taken at bucketTimeRead by ours.
	bucketTime, bucketTimeRead time.Time
}

// recordGapLocked returns the least time between records. A server that announces has no
// feed, and reads every record from the bucket, so when many do, records must be fewer and
// larger. A few markers make no noticeable gap.
func (c *committer) recordGapLocked() time.Duration {
	if !c.busyLocked() || time.Since(c.lastFound) > eagerTime {
		return 0
	}
	return min(maxRecordGap, time.Duration(len(c.seen))*gapPerMarker)
}

// pacingLocked reports whether the gap between records is longer than a write. Swaps then
// go on even with nothing to link. In any pause an announcing server would win one, and
// with hundreds racing, nobody would again lead for long enough to adopt the rest.
func (c *committer) pacingLocked() bool { return c.recordGapLocked() > c.writeTime }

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
	contested := c.wins > 0 && time.Since(c.lastWin) < busyGap && time.Since(c.lastLoss) < linger
	eager := contested || time.Since(c.lastFound) < eagerTime
	winning := c.busyLocked() || contested
	if c.listing || !winning {
		return
	}
	if !eager && !c.dueLocked(c.lastList.Add(listGap)) {
		return
	}
	if !c.dueLocked(c.lastList.Add(c.writeTime / 3)) {
		return
	}
	c.listing, c.lastList = true, time.Now()
	oldest := c.head.Index.Position - min(c.head.Index.Position, wal.Window)
	limit := min(maxListedMarkers, firstMarkers+2*len(c.seen))
	now, needTime := c.bucketTime, time.Since(c.bucketTimeRead) > adoptedTime
	c.startLocked(func(ctx context.Context) func() {
		markers, err := c.config.Bucket.List(ctx, c.repo.MarkerPrefix(), markerKey(c.repo, oldest), limit)
		needTime = needTime && len(markers) > 0
		if needTime {
			// The index has just been written, so its date is the bucket's time now.
			var head Head
			head, err = ReadHead(ctx, c.config.Bucket, c.repo, Head{})
			now = head.Modified
		}
		if err != nil && c.ctx.Err() == nil {
			c.config.Log.Warn("cannot list markers", "repo", c.repo, "error", err)
		}
		return func() {
			c.listing = false
			if err != nil {
				return
			}
			if needTime {
				c.bucketTime, c.bucketTimeRead = now, time.Now()
			}
			maps.DeleteFunc(c.seen, func(_ string, at time.Time) bool { return time.Since(at) > adoptedTime })
			for _, info := range markers {
				if now.Sub(info.Modified) > abandonedAge {
					c.spent = append(c.spent, info.Key)
				} else {
					c.adoptMarkerLocked(info.Key)
				}
			}
		}
	})
}

func (c *committer) adoptMarkerLocked(key string) {
	if _, ok := c.seen[key]; ok || c.retired.Load() {
		return
	}
	if c.seen == nil {
		c.seen = map[string]time.Time{}
	}
	c.seen[key], c.lastFound = time.Now(), time.Now()
	c.startLocked(func(ctx context.Context) func() {
		var proposals []wal.Proposal
		body, _, err := c.config.Bucket.Get(ctx, key, bucket.Absent)
		unread := err != nil
		if err == nil {
			proposals, err = wal.ParseProposals(body)
		}
		if err != nil {
			c.config.Log.Debug("cannot adopt", "marker", key, "error", err)
		}
		return func() {
			if unread {
				delete(c.seen, key)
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
	c.startLocked(func(ctx context.Context) func() {
		if err := c.config.Bucket.Delete(ctx, keys...); err != nil {
			c.config.Log.Warn("cannot delete markers", "repo", c.repo, "error", err)
		}
		return func() { c.deleting = false }
	})
}
