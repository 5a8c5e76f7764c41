package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// Someone may put the bucket back between a file's write and the swap that links it. If the backup
// has the same version of the index, that swap succeeds, and the log rests on a file that is gone.
// To look after the swap is too late, since the server may die first. So:
//
//	A file is linked only on top of a version of the index that was written after the file,
//	and after which the file was seen.
//
// Any backup that has that version has the file. After a restore, either the swap fails or the file is there.
// The version may be anyone's. A committer that has no other swap to make makes one that links nothing.
// What holds of a version holds of those that follow from it, but a committer knows that only of its own swaps.

const (
	// maxLooks bounds the files that one search looks for at once, and maxSearches the searches.
	maxLooks    = 64
	maxSearches = 8
	// Swaps wait for a search for as long as searchWrites writes. A longer pause would hold up
	// pushes that do not need its files, and servers that have announced would take it for a death, and race.
	searchWrites = 2
)

// A search is the looks that were begun together.
type search struct {
	// on is the version after which it began, or the last that this committer has built on that.
	on      bucket.Version
	overdue time.Time
	// kept says that it looks for kept records, and passed that a swap has been begun since.
	kept, passed bool
}

// A sighting is how far some files, all of them written, have come under the rule.
type sighting struct {
	keys []string
	// If dated, the version of the index with this many swaps was current at some time after they were written.
	dated bool
	swaps uint64
	// on is the version after which they were seen.
	on bucket.Version
	// sought says that a search for them is under way.
	sought bool
}

// precedes reports whether the files were written before a head was.
func (s *sighting) precedes(h Head) bool { return s.dated && h.Index.Swaps > s.swaps }

// seen reports whether the files may be linked on top of a head.
func (s *sighting) seen(h Head) bool { return len(s.keys) == 0 || (s.precedes(h) && s.on == h.Version) }

func (s *sighting) due(h Head) bool { return s.precedes(h) && !s.seen(h) && !s.sought }

// date takes a head that was current at some time after the files were written.
func date(sightings []*sighting, h Head) {
	for _, s := range sightings {
		if !s.dated || h.Index.Swaps < s.swaps { // A restore takes the count back.
			s.dated, s.swaps = true, h.Index.Swaps
		}
	}
}

// A keptSighting is those of a version's kept records that were seen after it.
type keptSighting struct {
	on   bucket.Version
	seen []wal.RecordRef
	// sought is the last version whose kept records were looked for.
	sought bucket.Version
}

func filesOf(repo wal.Repo, record wal.RecordRef, proposals []wal.Proposal) []string {
	keys := []string{record.Link(repo).Key}
	for _, p := range proposals {
		keys = append(keys, p.Files...)
	}
	return keys
}

// sightingsLocked returns those of all that waits to be linked.
func (c *committer) sightingsLocked() (all []*sighting) {
	for _, b := range c.ready {
		all = append(all, &b.files)
	}
	for _, r := range c.checkpoints {
		all = append(all, r.files)
	}
	if c.page != nil {
		all = append(all, &c.page.files)
	}
	return all
}

// needsSwapLocked reports whether something waits for a swap, even for one that links nothing.
func (c *committer) needsSwapLocked(a attempt) bool {
	if len(c.ready)+len(c.checkpoints) == 0 {
		return false
	}
	if len(c.searches) > 0 {
		return slices.ContainsFunc(c.sightingsLocked(), func(s *sighting) bool { return len(s.keys) > 0 && !s.precedes(c.head) })
	}
	unseen := func(s *sighting) bool { return !s.seen(c.head) }
	return slices.ContainsFunc(c.sightingsLocked(), unseen) || a.page != nil || c.head.Index.Seen() < c.head.Index.Position
}

// reachedLocked returns the bucket's time by which the log had reached the head's position, or zero.
// An old date that only one answer of the store has given is doubted: if it were wrong, it would end retention early.
func (c *committer) reachedLocked() (unix int64, doubted bool) {
	if c.head.Index.ReachedUnix != 0 {
		return c.head.Index.ReachedUnix, false
	}
	for _, b := range c.ready {
		for _, r := range b.requests {
			if at := r.proposal.DateOf(c.head.Index); at != 0 {
				return at, false // Its proposer has checked it.
			}
		}
	}
	if c.head.Modified.IsZero() {
		return 0, false
	}
	return c.head.Modified.Unix(), time.Since(c.head.Modified) >= DoubtedAge
}

// reachedAgain reads the date of a head once more, and returns the later of the two, or zero.
func (c *committer) reachedAgain(ctx context.Context, head Head) int64 {
	again, err := ReadHead(ctx, c.config.Bucket, c.repo, Head{Index: head.Index})
	if err != nil || again.Modified.IsZero() {
		return 0
	}
	return max(head.Modified.Unix(), again.Modified.Unix())
}

// dateLocked reads the index as a yield begins. Any swap that a rival makes during the yield then
// counts for the files that are waiting. Otherwise each of many racers would need two wins in a row.
func (c *committer) dateLocked() {
	waiting, known := c.sightingsLocked(), c.head
	if !c.mayDate || !slices.ContainsFunc(waiting, func(s *sighting) bool { return !s.dated }) {
		return
	}
	c.mayDate = false
	c.startLocked(func(ctx context.Context) func() {
		head, err := ReadHead(ctx, c.config.Bucket, c.repo, known)
		return func() {
			if err == nil {
				date(waiting, head)
				if c.yieldedAt.Known() {
					c.yieldedAt = head // The swaps before the yield say nothing of how steady the winner is.
				}
			}
		}
	})
}

// followLocked lets what was seen after one version count for the next, which this committer has written.
func (c *committer) followLocked(old Head, next bucket.Version) {
	for _, s := range c.sightingsLocked() {
		if s.seen(old) {
			s.on = next
		}
	}
	for _, s := range c.searches {
		if s.on == old.Version {
			s.on = next
		}
	}
	if c.kept.on == old.Version {
		c.kept.on = next
	}
}

// passSearchLocked lets swaps go on beside a search that is overdue.
func (c *committer) passSearchLocked() {
	if c.awaited != nil && c.dueLocked(c.awaited.overdue) {
		c.awaited, c.swapping = nil, false
	}
}

// lookLocked looks for the files that were written before the head was, and reports
// whether the next swap waits for that. It does not while an earlier search is overdue.
func (c *committer) lookLocked() bool {
	var (
		head = c.head
		kept []wal.RecordRef
	)
	due := slices.DeleteFunc(c.sightingsLocked(), func(s *sighting) bool { return !s.due(head) })
	if c.kept.sought != head.Version && !slices.ContainsFunc(c.searches, func(s *search) bool { return s.kept }) {
		kept = head.Index.Kept()
	}
	keys, early := keysOf(c.repo, due, kept), c.early
	if len(keys) == 0 || len(c.searches) == maxSearches {
		return false
	}
	c.early = nil
	// A kept record can stay so, unless a checkpoint is to pass it. Such a look is not waited for long.
	passes := func(r *request) bool { return r.checkpoint.Position > head.Index.Seen() }
	optional, timeout := len(due) == 0 && !slices.ContainsFunc(c.checkpoints, passes), c.swapTimeoutLocked()
	this := &search{on: head.Version, overdue: time.Now().Add(searchWrites * c.writeTime), kept: len(kept) > 0}
	if len(c.searches) == 0 && !c.pacingLocked() { // In any pause, one of a crowd might win.
		c.awaited, c.swapping = this, true
		c.dueLocked(this.overdue)
	}
	c.searches = append(c.searches, this)
	for _, s := range due {
		s.sought = true
	}
	c.startLocked(func(ctx context.Context) func() {
		looking, cancel := context.WithCancel(ctx)
		defer cancel()
		if optional {
			defer time.AfterFunc(timeout, cancel).Stop()
		}
		failures := c.look(looking, early.without(looking, head.Version, keys))
		seen, errKept := c.sortKept(ctx, kept, failures)
		return func() {
			if c.awaited == this {
				c.awaited, c.swapping = nil, false
			}
			c.searches = slices.DeleteFunc(c.searches, func(s *search) bool { return s == this })
			for _, s := range due {
				s.sought = false
				if !slices.ContainsFunc(s.keys, func(key string) bool { return failures[key] != nil }) {
					s.on = this.on
				}
			}
			c.dropUnseenLocked(failures)
			if errKept != nil {
				c.failAllLocked(fmt.Errorf("write a kept record: %w", errKept))
				return
			}
			if this.kept {
				c.kept = keptSighting{on: this.on, seen: seen, sought: head.Version}
			}
			if !this.passed && !c.stale && c.head.Version != head.Version {
				c.lostLocked() // Another server has swapped meanwhile, and might do so every time.
			}
		}
	})
	return c.swapping
}

// sortKept returns the kept records that were seen, and writes those again that are gone.
func (c *committer) sortKept(ctx context.Context, kept []wal.RecordRef, failures map[string]error) (seen []wal.RecordRef, err error) {
	for _, record := range kept {
		switch failure := failures[record.Link(c.repo).Key]; {
		case failure == nil:
			seen = append(seen, record)
		case errors.Is(failure, bucket.ErrNotFound):
			err = errors.Join(err, c.putRecord(ctx, record, record.Carried)) // The next version keeps it too.
		}
	}
	return seen, err
}

func keysOf(repo wal.Repo, sightings []*sighting, kept []wal.RecordRef) (keys []string) {
	for _, s := range sightings {
		keys = append(keys, s.keys...)
	}
	for _, record := range kept {
		keys = append(keys, record.Link(repo).Key)
	}
	return keys
}

// An earlyLook begins as soon as a swap is answered, while the record that it carries may still be on its way.
type earlyLook struct {
	after bucket.Version
	done  chan struct{}
	seen  map[string]bool
}

func (c *committer) lookEarly(after bucket.Version, keys []string) *earlyLook {
	l := &earlyLook{after: after, done: make(chan struct{}), seen: map[string]bool{}}
	c.work.Go(func() {
		defer close(l.done)
		failures := c.look(bucket.Hedge(c.ctx), keys)
		for _, key := range keys {
			l.seen[key] = failures[key] == nil
		}
	})
	return l
}

// without returns the keys that the look has not seen after a version.
func (l *earlyLook) without(ctx context.Context, after bucket.Version, keys []string) []string {
	if l == nil || l.after != after {
		return keys
	}
	select {
	case <-l.done:
		return slices.DeleteFunc(keys, func(key string) bool { return l.seen[key] })
	case <-ctx.Done():
		return keys
	}
}

// look returns an error for each key that it did not see.
func (c *committer) look(ctx context.Context, keys []string) map[string]error {
	var (
		mu       sync.Mutex
		failures = map[string]error{}
		group    errgroup.Group
	)
	group.SetLimit(maxLooks)
	for _, key := range keys {
		group.Go(func() error {
			if err := bucket.Look(ctx, c.config.Bucket, key); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures[key] = err
			}
			return nil
		})
	}
	_ = group.Wait() // Each has a result of its own.
	return failures
}

// dropUnseenLocked gives up what a look did not find. A record is written again. An entry
// whose own files are gone is logged as stale, so that its proposer writes them again.
func (c *committer) dropUnseenLocked(failures map[string]error) {
	if len(failures) == 0 {
		return
	}
	gone := func(key string) bool { return errors.Is(failures[key], bucket.ErrNotFound) }
	// judge returns an error if it is not known whether some key is there.
	judge := func(s *sighting) (unseen bool, err error) {
		for _, key := range s.keys {
			unseen = unseen || failures[key] != nil
			if failures[key] != nil && !gone(key) {
				err = fmt.Errorf("look for %s: %w", key, failures[key])
			}
		}
		return unseen, err
	}
	var again []*request
	c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
		if unseen, _ := judge(&b.files); !unseen {
			return false
		}
		for _, r := range b.requests { // One file that cannot be read fails none of its entry's neighbours.
			if _, err := judge(&sighting{keys: filesOf(c.repo, b.record, []wal.Proposal{r.proposal})}); err != nil {
				c.answerLocked([]*request{r}, result{err: err})
			} else {
				again = append(again, r)
			}
		}
		return true
	})
	for _, r := range again {
		if slices.ContainsFunc(r.proposal.Files, gone) {
			stale := r.proposal.AsStale()
			c.waitingBytes += len(stale.Bytes) - len(r.proposal.Bytes)
			r.proposal = stale
		}
	}
	c.queue = slices.Concat(again, c.queue)
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(r *request) bool {
		unseen, err := judge(r.files)
		if unseen {
			c.answerLocked([]*request{r}, result{head: c.answerHeadLocked(), err: err})
		}
		return unseen
	})
	if c.page != nil && failures[c.page.link.Key] != nil {
		c.page = nil
	}
}
