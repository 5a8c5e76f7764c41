package maintain

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A stamp orders the events of one state. Zero is never.
type stamp uint64

// A state is all that a server knows of one repository's upkeep. Its methods note what has happened. They do no I/O.
type state struct {
	now       time.Time
	lastStamp stamp

	// runs are the jobs under way. Began and ended have the last of each kind.
	runs         []*run
	began, ended map[Job]stamp
	// endedRound is when the last round that has ended was started, and stopped when this server last ceased to be the primary.
	endedRound, stopped stamp

	commits ownCommits
	seen    sight
	pace    pace
	primary primary

	// A replica has found a primary stalled, or reads unprepared.
	stall               stall
	stalled, unprepared stamp
	// awaited is nil unless someone needs a checkpoint.
	awaited *awaited
}

func newState() state { return state{began: map[Job]stamp{}, ended: map[Job]stamp{}} }

// ownCommits describes the swaps that this server has won.
type ownCommits struct {
	last stamp
	at   time.Time
	// unstored follows the checkpoint.
	unstored  backlog
	isLeading bool
	// isUnjudged says that one has left enough for a round, and isLeading has not been renewed since.
	isUnjudged bool
}

// A sight is what a look at the log has found.
type sight struct {
	// at is when it began.
	at          time.Time
	err         error
	unstored    backlog
	changed     wal.Position
	oldestLoose string
	// stillAfter is how long the log must stand still to show that it is not busy.
	stillAfter time.Duration
}

// A pace is the committer's side of upkeep. It lasts until the log is quiet, or has another committer.
type pace struct {
	// roundAt is the time of the next ordinary round. It is zero on a server that is only waiting for quiet.
	roundAt, lastRound time.Time
	// unordered follows the last round, if there has been one.
	unordered backlog
	isFast    bool
	// isHurried says that the replica, or its forks, have too much unfolded for the next round to wait, whatever the backlog shows.
	isHurried bool
	// tookOver says that far more was due than this server can have committed. It may have stood in for one swap, and would only repeat a fold.
	tookOver bool
	// The log is quiet at quietAt, unless it is then dueEntries past quietFrom.
	quietAt   time.Time
	quietFrom wal.Position
	rival     lead
}

// A primary is the side that obeys orders.
type primary struct {
	// order is the latest. From is its sender, or zero for this server.
	order                      order
	from                       cluster.Member
	orderedAt                  time.Time
	roundOrdered, quietOrdered stamp
	// rival shows a committer that has gone without a word: a round is overdue, so its order has gone elsewhere.
	rival lead
	// packsChanged is when a merge last became possible. One found nothing to do at mergesPaused, or in a quiet log at mergesDone.
	packsChanged, mergesPaused, mergesDone stamp
	// mergeFailed keeps a merge from being tried again before the next order.
	mergeFailed bool
	plans       []plannedSweep
}

type plannedSweep struct {
	at   time.Time
	plan *sweepPlan
}

// patience is how long the next order may be overdue.
func (p *primary) patience() time.Duration {
	if p.order.Quiet {
		return callTimeout
	}
	return callTimeout + roundGap
}

// A lead says since when the log has been far ahead of a position.
type lead struct {
	of    wal.Position
	since time.Time
}

func (l *lead) note(now time.Time, at, margin wal.Position) {
	if at < l.of+margin {
		l.since = time.Time{}
	} else if l.since.IsZero() {
		l.since = now
	}
}

func (l *lead) hasLasted(now time.Time, d time.Duration) bool {
	return !l.since.IsZero() && now.Sub(l.since) >= d
}

// A stall is a replica's watch over a primary that is far behind. Its patience is zero if there is none.
type stall struct {
	patience time.Duration
	from     sight
}

// lasts reports whether the watch has seen no fold, or no checkpoint, though one is due.
func (w stall) lasts(v sight) bool {
	noFold := w.from.oldestLoose != "" && v.oldestLoose == w.from.oldestLoose
	noCheckpoint := w.from.unstored.due() && v.unstored.from == w.from.unstored.from
	return noFold || noCheckpoint
}

// An awaited is the wait for the checkpoint at a position to be replaced.
type awaited struct {
	after wal.Position
	since time.Time
	// changed is the first sight of the log's last change.
	changed sight
	isStill bool
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// isLate leaves a busy log some time. Its committer writes a checkpoint in any case, and extra ones would cost every replica a download.
func (a *awaited) isLate(now time.Time) bool {
	return a != nil && (a.isStill || now.Sub(a.since) >= 2*roundGap)
}

func (s *state) stamp() stamp {
	s.lastStamp++
	return s.lastStamp
}

func (s *state) find(match func(*run) bool) *run {
	if i := slices.IndexFunc(s.runs, match); i >= 0 {
		return s.runs[i]
	}
	return nil
}

// has reports whether any of some jobs is under way, with a slot or not.
func (s *state) has(jobs ...Job) bool {
	return slices.ContainsFunc(s.runs, func(r *run) bool { return slices.Contains(jobs, r.job) })
}

func (s *state) isRunning(job Job) bool {
	return slices.ContainsFunc(s.runs, func(r *run) bool { return r.job == job && r.hasSlot })
}

// waiting returns a run of a job that has no slot yet, or nil.
func (s *state) waiting(job Job) *run {
	return s.find(func(r *run) bool { return r.job == job && !r.hasSlot })
}

// asked returns a job that someone has asked for, and that has not been started.
func (s *state) asked() Job {
	if r := s.find(func(r *run) bool { return r.started == 0 }); r != nil {
		return r.job
	}
	return noJob
}

// follows reports whether any of some events has come since a job last began, and that has ended.
func (s *state) follows(job Job, events ...stamp) bool {
	return s.followsBeside(job, events...) && !s.has(job)
}

// followsBeside is follows for a job of which several may run at once. One that is waiting for a slot will see the event.
func (s *state) followsBeside(job Job, events ...stamp) bool {
	since := s.began[job]
	if job.isOfPrimary() {
		since = max(since, s.stopped)
	}
	return slices.Max(events) > since && s.waiting(job) == nil
}

func (s *state) isPacing() bool    { return !s.pace.quietAt.IsZero() }
func (s *state) isCommitter() bool { return !s.pace.roundAt.IsZero() }

// isTending reports whether this server has work as the primary.
func (s *state) isTending() bool {
	return len(s.primary.plans) > 0 || slices.ContainsFunc(s.runs, func(r *run) bool { return r.job.isOfPrimary() })
}

// isTimed reports whether the passing of time can call for a job.
func (s *state) isTimed() bool {
	return s.isPacing() || s.isTending() || s.commits.isUnjudged || s.stall.patience > 0 || s.awaited != nil
}

func (s *state) isIdle() bool { return len(s.runs) == 0 && !s.isTimed() }

// advance drops the runs that are obsolete, and starts those that are due.
func (s *state) advance(started, dropped func(*run)) {
	for {
		if r := s.find(func(r *run) bool { return isObsolete(s, r) }); r != nil {
			s.drop(r)
			dropped(r)
		} else if job := Next(s); job != noJob {
			started(s.start(job))
		} else {
			return
		}
	}
}

// start notes what [Next] has chosen, and returns the run.
func (s *state) start(job Job) *run {
	r := s.find(func(r *run) bool { return r.job == job && r.started == 0 })
	if r == nil {
		r = &run{job: job}
		s.runs = append(s.runs, r)
	}
	r.started, r.since = s.stamp(), s.now
	s.began[job] = r.started
	switch c := &s.pace; job {
	case jobRound:
		isFast := c.unordered.from > 0 && c.unordered.isFast(s.now.Sub(c.lastRound), c.isFast)
		r.order.Fast, r.isUrgent = isFast, c.unordered.urgent()
		*c = pace{roundAt: s.now.Add(roundGap), lastRound: s.now, unordered: backlog{from: s.commits.unstored.position()}, isFast: isFast, rival: c.rival}
		s.awaitQuiet(c.unordered.from)
	case jobQuiet:
		*c = pace{}
	case jobResign:
		*c = pace{}
		s.ordered(cluster.Member{}, order{Stop: true})
	case jobStepDown:
		s.stop()
	case jobSweep:
		r.plan, s.primary.plans = s.primary.plans[0].plan, s.primary.plans[1:]
	}
	return r
}

// begin notes that a run has its slot.
func (s *state) begin(r *run) {
	r.hasSlot, r.order = true, s.primary.order
	s.began[r.job] = s.stamp()
}

// drop forgets a run, so that nothing follows from it.
func (s *state) drop(r *run) {
	s.runs = slices.DeleteFunc(s.runs, func(other *run) bool { return other == r })
}

func (s *state) end(r *run, err error) {
	s.drop(r)
	s.ended[r.job] = s.stamp()
	switch r.job {
	case jobRound, jobStandIn:
		s.endedRound = max(s.endedRound, r.started)
	case jobAwaitedRound:
		s.endWait(err)
	}
}

func (s *state) awaitQuiet(from wal.Position) {
	s.pace.quietAt, s.pace.quietFrom = s.now.Add(roundGap), from
}

// committed notes a swap that this server has won.
func (s *state) committed(b backlog, added commit.Added) {
	c := &s.commits
	if b.from == c.unstored.from {
		b.bytes = max(b.bytes, c.unstored.bytes+added.RecordBytes)
		b.packBytes += c.unstored.packBytes
	}
	c.last, c.at, c.unstored = s.stamp(), s.now, b
	c.isUnjudged = !s.isCommitter() && b.due()
	s.pace.rival = lead{of: b.position()}
	if u := &s.pace.unordered; u.from > 0 {
		u.from = min(u.from, b.position()) // An older index may have been put back.
		u.entries = b.position() - u.from
		u.bytes += added.RecordBytes
		u.packBytes += added.PackBytes
	}
}

// heard notes what a server could tell with no request, after some event. A position of zero is unknown.
func (s *state) heard(asOf stamp, at wal.Position, isLeading bool) {
	// A committer ceases to lead when it falls idle, but still owes a round for its last commits.
	if isLeading || s.now.Sub(s.commits.at) < 2*urgentGap {
		s.commits.isLeading = isLeading
	}
	if s.commits.isUnjudged && s.isBehind() {
		s.pace.roundAt = s.now
		if s.pace.tookOver = s.commits.unstored.entries >= 2*dueEntries; s.pace.tookOver {
			s.pace.roundAt = s.now.Add(urgentGap)
		}
		s.awaitQuiet(s.commits.unstored.position())
	}
	s.commits.isUnjudged = s.commits.isUnjudged && !s.isCommitter() && s.commits.last > asOf
	if at > 0 {
		s.reached(at)
	}
}

func (s *state) reached(at wal.Position) {
	s.pace.rival.note(s.now, at, dueEntries)
	p := &s.primary
	if isOwn := p.from == (cluster.Member{}); p.rival.of == 0 || (isOwn && s.isCommitter()) { // A committer will tell itself when to stop.
		p.rival.of = at
	}
	p.rival.note(s.now, at, 2*dueEntries)
}

// saw notes a look at the log.
func (s *state) saw(v sight) {
	s.seen = v
	at := v.unstored.position()
	if v.err == nil {
		s.reached(at)
	}

	switch {
	case !s.isPacing(), v.at.Before(s.pace.quietAt):
	case v.err != nil && !s.wantsRound(): // A log that cannot be read is not known to be quiet.
		s.pace = pace{}
	case at >= s.pace.quietFrom+dueEntries:
		s.awaitQuiet(at)
	}

	switch w := s.stall; {
	case w.patience == 0, v.err != nil:
		s.stall = stall{}
	case w.from.at.IsZero():
		s.stall.from = v
	case v.at.Sub(w.from.at) >= w.patience:
		s.stall = stall{}
		if w.lasts(v) {
			s.stalled = s.stamp()
		}
	}

	switch a := s.awaited; {
	case a == nil, v.at.Before(a.since), s.has(jobAwaitedRound):
	case v.err != nil, v.unstored.from > a.after:
		s.endWait(v.err)
	case v.changed != a.changed.changed:
		a.changed = v
	default:
		a.isStill = v.at.Sub(a.changed.at) >= v.stillAfter
	}
}

func (s *state) endWait(err error) {
	s.awaited.err = err
	close(s.awaited.done)
	s.awaited = nil
}

// ordered notes an order. From is zero if it is this server's own.
func (s *state) ordered(from cluster.Member, o order) {
	p := &s.primary
	switch {
	case o.Hurry:
		s.pace.isHurried = s.isCommitter()
	case o.Unprepared:
		s.unprepared = s.stamp()
	case o.Stop:
		if from == p.from { // An earlier committer's word does not count.
			s.stop()
		}
	default:
		p.order, p.from, p.orderedAt, p.rival, p.mergeFailed = o, from, s.now, lead{}, false
		if o.Quiet {
			p.quietOrdered = s.stamp()
		} else {
			p.roundOrdered = s.stamp()
		}
	}
}

// stop ends this server's time as the primary.
func (s *state) stop() { s.primary, s.stopped = primary{}, s.stamp() }

// overdue notes that a replica holds too much that is not folded. A committer with a full disk still wins the swaps, so no other server would fold.
func (s *state) overdue(patience time.Duration) {
	if s.isCommitter() {
		s.pace.isHurried = true
	} else if s.stall.patience == 0 && !s.has(jobStandIn, jobCheckpoint) {
		s.stall.patience = patience
	}
}

// lacksDerived notes that a log has come so far without the derived files that it should have. A server that has just started has no pace, however busy the log is.
func (s *state) lacksDerived(at wal.Position) {
	if !s.isPacing() {
		s.pace.rival = lead{of: at}
		s.awaitQuiet(at)
	}
}

// merged notes how a merge has ended.
func (s *state) merged(outcome mergeOutcome, err error, isQuiet bool) {
	switch p := &s.primary; {
	case err == nil && outcome == merged && !p.mergeFailed:
		p.packsChanged = s.stamp()
	case !isQuiet:
		p.mergesPaused = s.stamp()
	case err != nil, outcome != othersAtWork:
		p.mergesDone = s.stamp()
	}
	s.primary.mergeFailed = s.primary.mergeFailed || err != nil
}

// planned notes what may be swept, unless that is nil.
func (s *state) planned(plan *sweepPlan) {
	if plan != nil {
		s.primary.plans = append(s.primary.plans, plannedSweep{s.now, plan})
	}
}
