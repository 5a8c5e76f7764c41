package propose

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
)

// An entry can land at any time after it is sent, so it cannot bring its own date. Instead each server notes how far
// its logs have come, and then reads the counter. Its next entry to a log brings that date. If none does, and
// something is to be deleted by that date, the server that proposed it leaves a note in the bucket for the collector.

const (
	// roundTimeout bounds a round, and lastRoundTimeout the round of a process that is stopping.
	roundTimeout     = 12 * time.Second
	lastRoundTimeout = 2 * time.Second
	// noteDelay lets an entry bring a busy log its date, or each of its servers would write a note at each tick.
	noteDelay = 500 * time.Millisecond
	// noteWrites bounds the notes that are written at once.
	noteWrites = 32
)

// A dater dates one server's logs.
type dater struct {
	set   *Set
	clock *age.Clock

	mu sync.Mutex
	// owed has, for each log with an entry of this server's that needs a date, a point at or after the last such entry.
	owed map[wal.Repo]wal.Fingerprint
}

// KeepTime dates the logs and keeps the bucket's counter going, until the set is closed. Every server calls it once.
func (s *Set) KeepTime() {
	s.dater.everyTick(func(ctx context.Context) {
		if notes := s.dater.date(ctx); len(notes) > 0 {
			s.tasks.Go(func() { s.dater.writeNotesSoon(notes) })
		}
		s.dater.report(s.dater.clock.RaiseIfDue(ctx))
	})
}

// FollowTime is KeepTime for a command, which may have no right to write. It only reads the counter, by which long answers are marked.
func (s *Set) FollowTime() {
	s.dater.everyTick(func(ctx context.Context) {
		_, err := s.dater.clock.Peek(ctx)
		s.dater.report(err)
	})
}

func (d *dater) everyTick(round func(context.Context)) {
	d.set.tasks.Go(func() {
		for ctx, more := d.set.tasks.Context(), true; more; {
			next := time.Now().Add(d.clock.Interval())
			bounded, cancel := context.WithTimeout(ctx, roundTimeout)
			round(bounded)
			cancel()
			more = ctx.Err() == nil && clock.Sleep(ctx, time.Until(next))
		}
	})
}

// report need do no more, since the next round makes up for one that has failed.
func (d *dater) report(err error) {
	if err != nil {
		d.set.Config().Log.Debug("cannot keep time", "error", err)
	}
}

// owe follows the verdict of an entry. The state is taken under the lock, so that a later call names no earlier point.
func (d *dater) owe(p *Proposer, e *wal.Entry) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, s := p.Latest()
	if s == nil || !s.NeedsDate(e) {
		return
	}
	if d.owed == nil {
		d.owed = map[wal.Repo]wal.Fingerprint{}
	}
	d.owed[s.Repo] = s.Fingerprint()
}

// date gives each proposer a date for its next entry, and returns the notes that are owed.
func (d *dater) date(ctx context.Context) map[wal.Repo]wal.DateNote {
	d.mu.Lock()
	owed := maps.Clone(d.owed)
	d.mu.Unlock()
	d.set.mu.Lock()
	proposers := slices.Collect(maps.Values(d.set.byRepo))
	d.set.mu.Unlock()
	reached := map[*Proposer]wal.Fingerprint{}
	for _, p := range proposers {
		if _, s := p.Latest(); s != nil && s.Fingerprint() != p.lastDate().Of {
			reached[p] = s.Fingerprint()
		}
	}

	now, err := d.clock.Read(ctx)
	if err != nil {
		d.report(err)
		return nil
	}
	for p, at := range reached {
		p.dated.Store(&wal.DateNote{Of: at, Tick: now.Tick()})
	}
	notes := make(map[wal.Repo]wal.DateNote, len(owed))
	for repo, at := range owed {
		notes[repo] = wal.DateNote{Of: at, Tick: now.Tick()}
	}
	return notes
}

func (d *dater) writeNotesSoon(notes map[wal.Repo]wal.DateNote) {
	ctx, cancel := context.WithTimeout(d.set.tasks.Context(), roundTimeout)
	defer cancel()
	if clock.Sleep(ctx, noteDelay) {
		d.writeNotes(ctx, notes)
	}
}

// writeNotes leaves out those whose logs have been dated. One that fails stays owed.
func (d *dater) writeNotes(ctx context.Context, notes map[wal.Repo]wal.DateNote) {
	var writes errgroup.Group
	writes.SetLimit(noteWrites)
	for repo, note := range notes {
		writes.Go(func() error {
			if d.owes(repo) && !d.isDated(repo, note.Of.Position) {
				if err := d.set.storage.Put(ctx, repo.DateKey(note), strings.NewReader(""), 0); err != nil {
					return err
				}
			}
			d.settle(repo, note.Of)
			return nil
		})
	}
	d.report(writes.Wait())
}

func (d *dater) owes(repo wal.Repo) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, owed := d.owed[repo]
	return owed
}

func (d *dater) isDated(repo wal.Repo, at wal.Position) bool {
	d.set.mu.Lock()
	p := d.set.byRepo[repo]
	d.set.mu.Unlock()
	if p == nil {
		return false
	}
	_, s := p.Latest()
	return s != nil && max(s.Dates.Last(), s.Log.Purged) >= at
}

func (d *dater) settle(repo wal.Repo, at wal.Fingerprint) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.owed[repo] == at {
		delete(d.owed, repo)
	}
	if len(d.owed) == 0 {
		d.owed = nil // A map never shrinks by itself.
	}
}

// close writes the notes that are still owed.
func (d *dater) close() {
	d.mu.Lock()
	owes := len(d.owed) > 0
	d.mu.Unlock()
	if owes {
		ctx, cancel := context.WithTimeout(context.Background(), lastRoundTimeout)
		defer cancel()
		d.writeNotes(ctx, d.date(ctx))
	}
}

func (p *Proposer) lastDate() wal.DateNote {
	if note := p.dated.Load(); note != nil {
		return *note
	}
	return wal.DateNote{}
}

// addTime has an entry that follows base say what this server knows of the log's age.
func (p *Proposer) addTime(e *wal.Entry, base *wal.State) {
	e.UnixMillis = p.set.Config().Now().UnixMilli()
	if seen := p.DatedHead(); seen.Known() && base.Includes(seen.Index.Fingerprint()) {
		e.Seen = wal.TimeMark{Position: seen.Index.Position, Unix: seen.Modified.Unix()}
	}
	if date, ofLog := p.lastDate().In(base); ofLog && !base.Dates.Implies(date) {
		e.Dates = e.Dates.With(date)
	}
	if expired := p.set.dater.clock.Now().Add(-wal.KeyLifetime).Reached(base.Dates.With(e.Dates...)); base.HasKeyThrough(expired) {
		e.ExpiredKeys = expired
	}
}
