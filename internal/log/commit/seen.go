package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
//
// The write that is seen must be the one that came before the version. Anyone may write a record whose bytes an index has,
// at any time, so each such write has a [wal.WriteNonce] of its own. And any write may be sent again while an earlier attempt
// is still on its way, so each attempt has a [bucket.Tag]. The rule is applied to one mark and one tag.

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

// end notes which of the files that it looked for it has seen.
func (h *search) end(due []*sighting, failures map[string]error) {
	for _, s := range due {
		s.sought = false
		if !slices.ContainsFunc(s.keys, func(key string) bool { return failures[key] != nil }) {
			s.on = h.on
		}
	}
}

// A sighting is how far some files, all of them written, have come under the rule.
type sighting struct {
	keys []string
	// If markAt is not zero, the one file is a record of that size, and only its write with this mark counts.
	markAt int64
	mark   wal.WriteNonce
	// tags has, by key, the attempt at each file's write that is known to have landed.
	tags map[string]bucket.Tag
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

// recordSighting begins that of one write of a record that an index could hold.
func recordSighting(repo wal.Repo, record wal.RecordRef, mark wal.WriteNonce) sighting {
	return sighting{keys: []string{record.Link(repo).Key}, markAt: record.Size, mark: mark}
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

// withKeptLocked adds those of the records whose bytes the index has.
func (c *committer) withKeptLocked(sightings []*sighting) []*sighting {
	return slices.AppendSeq(slices.Clip(sightings), maps.Values(c.kept))
}

// noteKeptLocked takes a write, which has landed, of a record whose bytes the index has. It forgets those that the head has let go.
func (c *committer) noteKeptLocked(s sighting) {
	if !c.head.Index.Abridged {
		maps.DeleteFunc(c.kept, func(key string, _ *sighting) bool { return !c.head.Index.Carries(c.repo, key) })
	}
	c.kept[s.keys[0]] = &s
}

// noteLinkedLocked takes the records that a swap on old has linked with their bytes.
func (c *committer) noteLinkedLocked(a attempt, old Head) {
	for _, b := range a.batches {
		if b != a.carried { // That one was written beside the swap, and not before it.
			date([]*sighting{&b.files}, old)
		}
		if a.index.Carries(c.repo, b.files.keys[0]) {
			c.noteKeptLocked(b.files)
		}
	}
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

// dateLocked reads the index as a yield begins. Any swap that a rival makes during the yield then
// counts for the files that are waiting. Otherwise each of many racers would need two wins in a row.
func (c *committer) dateLocked() {
	waiting, known := c.sightingsLocked(), c.head
	if !c.mayDate || !slices.ContainsFunc(waiting, func(s *sighting) bool { return !s.dated }) {
		return
	}
	c.mayDate, waiting = false, c.withKeptLocked(waiting)
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		head, err := ReadHead(ctx, c.config.Bucket, c.repo, known, hedge)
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
	for _, s := range c.withKeptLocked(c.sightingsLocked()) {
		if s.seen(old) {
			s.on = next
		}
	}
	for _, s := range c.searches {
		if s.on == old.Version {
			s.on = next
		}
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
	if c.keptSought != head.Version && !slices.ContainsFunc(c.searches, func(s *search) bool { return s.kept }) {
		kept = head.Index.Kept()
	}
	targets, early := targetsOf(c.repo, due, kept), c.early
	if len(targets) == 0 || len(c.searches) == maxSearches {
		return false
	}
	older := slices.DeleteFunc(c.withKeptLocked(slices.Clone(due)), func(s *sighting) bool { return !s.precedes(head) })
	if head.Version == c.hinted && len(older) > 0 {
		c.stale = true // It may be older than the files, in a history that a restore has undone and another brings back.
		c.readLocked()
		return true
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
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		looking, cancel := context.WithCancel(ctx)
		defer cancel()
		if optional {
			defer time.AfterFunc(timeout, cancel).Stop()
		}
		sights := early.found(looking, head.Version)
		maps.Copy(sights, c.look(looking, without(targets, sights), hedge))
		failures := failuresOf(due, sights)
		errKept := c.putBackKept(ctx, kept, sights, hedge)
		return func() {
			if c.awaited == this {
				c.awaited, c.swapping = nil, false
			}
			c.searches = slices.DeleteFunc(c.searches, func(s *search) bool { return s == this })
			this.end(due, failures)
			c.dropUnseenLocked(failures, sights)
			if errKept != nil {
				c.failAllLocked(fmt.Errorf("write a kept record: %w", errKept))
				return
			}
			if this.kept {
				c.keptSought = head.Version
				c.sortKeptLocked(kept, sights, older, this.on)
			}
			if !this.passed && !c.stale && c.head.Version != head.Version {
				c.lostLocked() // Another server has swapped meanwhile, and might do so every time.
			}
		}
	})
	return c.swapping
}

// sortKeptLocked takes what was found of the kept records after a version, and the writes that were known to be older than that.
// Any other may be newer, so it must be seen again after a later version.
func (c *committer) sortKeptLocked(kept []wal.RecordRef, sights map[string]sight, older []*sighting, on bucket.Version) {
	for _, record := range kept {
		key := record.Link(c.repo).Key
		switch found, s := sights[key], c.kept[key]; {
		case found.err != nil:
		case s == nil || s.mark != found.mark || s.overtaken(key, found):
			other := recordSighting(c.repo, record, found.mark)
			other.tags = map[string]bucket.Tag{key: found.tag}
			c.noteKeptLocked(other)
		case slices.Contains(older, s):
			s.on = on
		}
	}
}

// A target is a file to look for, and where its mark is, if it has one.
type target struct {
	key    string
	markAt int64
	// kept, unless zero, links a record whose bytes the index has. They are let go only for a file that has them too.
	kept bucket.Link
}

// A sight is what a look found.
type sight struct {
	mark wal.WriteNonce
	tag  bucket.Tag
	err  error
	// damaged says of a kept record that counts as gone that it is there, with other bytes.
	damaged bool
}

func targetsOf(repo wal.Repo, sightings []*sighting, kept []wal.RecordRef) (targets []target) {
	for _, s := range sightings {
		for _, key := range s.keys {
			targets = append(targets, target{key: key, markAt: s.markAt}) // A marked record rests on no other file.
		}
	}
	for _, record := range kept {
		link := record.Link(repo)
		targets = append(targets, target{key: link.Key, markAt: record.Size, kept: link})
	}
	return targets
}

func without(targets []target, seen map[string]sight) []target {
	return slices.DeleteFunc(targets, func(t target) bool {
		_, ok := seen[t.key]
		return ok
	})
}

// failuresOf returns an error for each file that was not seen. A record that has been written over counts as gone.
func failuresOf(sightings []*sighting, sights map[string]sight) map[string]error {
	failures := map[string]error{}
	for _, s := range sightings {
		for _, key := range s.keys {
			if found := sights[key]; found.err != nil || found.mark != s.mark {
				failures[key] = cmp.Or(found.err, bucket.ErrNotFound)
			} else if s.overtaken(key, found) {
				failures[s.keys[0]] = bucket.ErrNotFound // Of a batch that is the record. No entry's file is gone.
			}
		}
	}
	return failures
}

// An earlyLook begins as soon as a swap is answered, while the record that it carries may still be on its way.
type earlyLook struct {
	after bucket.Version
	done  chan struct{}
	seen  map[string]sight
}

func (c *committer) lookEarly(after bucket.Version, targets []target) *earlyLook {
	l := &earlyLook{after: after, done: make(chan struct{})}
	c.work.Go(func() {
		defer close(l.done)
		l.seen = c.look(c.ctx, targets, bucket.HedgeIf(true))
		maps.DeleteFunc(l.seen, func(_ string, found sight) bool { return found.err != nil })
	})
	return l
}

// found returns what the look has seen after a version.
func (l *earlyLook) found(ctx context.Context, after bucket.Version) map[string]sight {
	if l != nil && l.after == after {
		select {
		case <-l.done:
			return l.seen
		case <-ctx.Done():
		}
	}
	return map[string]sight{}
}

func (s *Service) look(ctx context.Context, targets []target, hedge bucket.Option) map[string]sight {
	var (
		mu     sync.Mutex
		sights = map[string]sight{}
		group  errgroup.Group
	)
	group.SetLimit(maxLooks)
	for _, t := range targets {
		group.Go(func() error {
			found := s.lookAt(ctx, t, hedge)
			mu.Lock()
			defer mu.Unlock()
			sights[t.key] = found
			return nil
		})
	}
	_ = group.Wait() // Each has a result of its own.
	return sights
}

func (s *Service) lookAt(ctx context.Context, t target, hedge bucket.Option) sight {
	if t.markAt == 0 {
		var tag bucket.Tag
		err := bucket.Look(ctx, s.config.Bucket, t.key, hedge, bucket.TagInto(&tag))
		return sight{tag: tag, err: err}
	}
	if !t.kept.IsZero() {
		return s.lookAtKept(ctx, t.kept, hedge)
	}
	mark := make([]byte, wal.WriteNonceBytes)
	var tag bucket.Tag
	err := s.config.Bucket.ReadAt(ctx, t.key, mark, t.markAt, hedge, bucket.TagInto(&tag))
	if errors.Is(err, bucket.ErrMismatch) {
		return sight{} // An earlier build wrote it.
	}
	return sight{mark: wal.WriteNonce(mark), tag: tag, err: err}
}

// dropUnseenLocked gives up what a look did not find. A record is written again. An entry
// whose own files are gone is logged as stale, so that its proposer writes them again.
// A checkpoint whose files are there, with other tags, must be seen again after a later version.
func (c *committer) dropUnseenLocked(failures map[string]error, sights map[string]sight) {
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
		tags := b.files.tagsAfter(sights)
		for _, r := range b.requests { // One file that cannot be read fails none of its entry's neighbours.
			r.tags = tags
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
		if unseen && !slices.ContainsFunc(r.files.keys, func(key string) bool { return sights[key].err != nil }) {
			r.files = &sighting{keys: r.files.keys, tags: r.files.tagsAfter(sights)} // A swap in flight may date the old one.
			return false
		}
		if unseen {
			c.answerLocked([]*request{r}, result{head: c.answerHeadLocked(), err: err})
		}
		return unseen
	})
	if c.page != nil && failures[c.page.link.Key] != nil {
		c.page = nil
	}
}
