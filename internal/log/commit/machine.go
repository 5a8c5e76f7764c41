package commit

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// linger is how long a committer outlives its last request, so that the next request
// finds the head and the recent wins and losses still known.
const linger = 5 * time.Second

// A machine decides how one repository's requests are committed. It does no I/O and reads no clock.
//
// It has one swap in flight at most. Each takes the requests that are ready, writes their record, and at
// the same time swaps in an index that carries the record's bytes. They are answered when both writes have ended.
// Everything else runs beside the swaps: pages, and the records that no index carries.
type machine struct {
	*step
	repo wal.Repo
	// format returns the one to write, and isolated whether this server has no peer.
	format   func() wal.Format
	isolated func() bool
	// hasPeers differs from !isolated for a server that knows of no other.
	hasPeers func() bool

	// head is the latest known. It is a guess: only a swap proves it current.
	head Head
	// hinted says that only someone else's word shows that the head was ever current.
	hinted bool
	// warned is the version that a [warning] has named.
	warned bucket.Version
	// stale says that the index must be read before the next swap.
	stale, reading, swapping bool
	lastSwap, lastActive     time.Time
	// lastNonce is that of the last swap's index.
	lastNonce wal.Nonce
	// written is the last record of the head's that was known to be durable, and sought the one that is being read (carried.go).
	written, sought wal.Nonce
	// progressed is when it last saw a swap of its own land, got a step nearer to one with no rival, or was given work while it had none.
	progressed time.Time
	// looks and judging count those calls (look.go). unanswered, unless nil, has ended during a judgement.
	looks, judging int
	unanswered     *swap

	writes    *estimate
	waiting   *batcher
	contest   *contest
	announcer *announcer
	relay     relay
}

// An event is something that has happened: an [arrival], a [warning], an [alarm], or a [call] that has ended.
type event interface{ apply(m *machine) }

// An action is for the driver to do, in order: a [start], an [answer], a [publish], a [passOn] or a [retire].
type action any

type (
	// start begins a call, which comes back as an event.
	start struct {
		call  call
		hedge bool
	}
	// answer ends a request.
	answer struct {
		to chan<- result
		result
	}
	// publish tells this server of a swap that it has won.
	publish struct {
		head  Head
		added Added
	}
	// passOn tells it of a rival's.
	passOn struct{ head Head }
	// retire ends the committer.
	retire struct{}
)

// A step is what the parts of a machine share while it handles one event.
type step struct {
	now time.Time
	// wake is the earliest time for which something waits, or zero.
	wake    time.Time
	actions []action
	// calls counts those in flight.
	calls int
}

func (s *step) do(a action) { s.actions = append(s.actions, a) }

func (s *step) start(c call) {
	s.calls++
	s.do(&start{call: c})
}

func (s *step) since(t time.Time) time.Duration { return s.now.Sub(t) }

// due reports whether a time has come. If not, it asks for an [alarm] then.
func (s *step) due(at time.Time) bool {
	if !at.After(s.now) {
		return true
	}
	if s.wake.IsZero() || at.Before(s.wake) {
		s.wake = at
	}
	return false
}

// newMachine takes the nonce that tells this server's markers from others'.
func newMachine(repo wal.Repo, server wal.Nonce, format func() wal.Format, isolated func() bool) *machine {
	s := new(step)
	writes := &estimate{time: firstWriteTime}
	return &machine{
		step: s, repo: repo, format: format, isolated: isolated, hasPeers: func() bool { return false }, writes: writes,
		waiting: new(batcher),
		contest: &contest{step: s, writes: writes},
		announcer: &announcer{
			step: s, writes: writes, repo: repo, server: server, adopted: map[string]time.Time{}, mayGuess: func() bool { return true },
		},
	}
}

// Step takes an event. It returns what is to be done, and when an [alarm] is due, if ever.
func (m *machine) Step(e event, now time.Time) (actions []action, wake time.Time) {
	*m.step = step{now: now, calls: m.calls}
	if _, ended := e.(call); ended {
		m.calls--
	}
	e.apply(m)
	m.waiting.dropAbandoned(now)
	m.advance()
	for _, r := range m.waiting.takeFinished() {
		m.announcer.finished(r)
		if r.done != nil {
			m.do(answer{r.done, r.result})
		}
	}
	m.announcer.advance(m.contest, m.head)
	if !m.hasWork() && m.calls == 0 && m.due(m.lastActive.Add(linger)) {
		m.do(retire{})
	}
	for _, a := range m.actions {
		if s, ok := a.(*start); ok {
			s.hedge = m.contest.smooth() // All of the repository's pushes wait for it.
		}
	}
	return m.actions, m.wake
}

// hasWork counts a page, since a quiet repository's next push may be days away. But no page is worth a contest.
func (m *machine) hasWork() bool {
	return m.waiting.any() || (m.waiting.page != nil && m.contest.winning())
}

func (m *machine) isIdle() bool { return !m.waiting.any() && !m.swapping && m.waiting.writing == 0 }

// advance starts everything that can start.
func (m *machine) advance() {
	if m.waiting.any() && m.announcesAtOnce() {
		m.announce()
	}
	switch {
	case !m.hasWork() && !m.announcer.keepsSwapping(m.contest):
	case m.contest.yielding():
		m.announce()
		m.followWinner()
	case m.swapping:
		m.writeApart()
	case m.reading, m.judging > 0:
	case m.stale || !m.head.Known() || m.doubtsHint():
		m.read()
	default:
		m.readCarried()
		m.writePage()
		if m.durable() {
			m.swap()
		}
		m.writeApart()
	}
}

// doubtsHint reports whether the index is read before a swap on an abridged head. Such a head is probably behind if it was
// passed on from a committer that has failed. A warning's is of a quiet log, and its sender has just listed the refs.
func (m *machine) doubtsHint() bool { return m.head.Index.Abridged && m.head.Version != m.warned }

// answerHead returns the head as others are to have it.
func (m *machine) answerHead() Head {
	if m.durable() {
		return m.head.stored()
	}
	return m.head
}

// fail answers every request that is not part of a write or swap in flight.
func (m *machine) fail(err error) {
	m.waiting.failAll(err)
	m.announcer.announcers, m.announcer.readers = 0, 0 // Or the swaps for a crowd would try the store again at once.
}

// An alarm says that the time for which a step asked has come.
type alarm struct{}

func (alarm) apply(*machine) {}

// An arrival is new requests, and the latest head that their sender knows.
type arrival struct {
	requests []*request
	known    Head
}

func (a arrival) apply(m *machine) {
	if a.known.After(m.head) && (!m.head.Known() || a.known.Version != m.head.Version) {
		m.head, m.hinted = a.known, true
	}
	m.lastActive = m.now
	if m.progressed.IsZero() || (m.isIdle() && m.contest.unanswered == 0) {
		m.progressed = m.now
	}
	for _, r := range a.requests {
		idle := !m.waiting.any() && !m.swapping
		if !m.waiting.add(r) {
			continue
		}
		if r.checkpoint == nil {
			m.react(m.contest.arrived(r.origin, idle))
		} else if a.known.Known() && !a.known.Within(m.head) {
			m.stale = true // One of the two is of a lost log. A refusal makes no swap, which would tell.
		}
	}
}

// A warning says that a request is about to arrive. A new committer looks for the carried record meanwhile.
type warning struct{ known Head }

func (w warning) apply(m *machine) {
	arrival{known: w.known}.apply(m)
	if m.contest.newcomer() && m.calls == 0 {
		m.warned = w.known.Version
		m.readCarried()
	}
}

// A readIndex follows a swap that was lost or got no answer, and precedes the first.
type readIndex struct {
	known Head

	head Head
	err  error
}

func (m *machine) read() {
	m.reading = true
	m.start(&readIndex{known: m.head})
	if m.head.Known() && m.contest.newcomer() {
		m.readCarried() // The hint is probably right, and a quiet repository's push then waits for one read.
	}
}

func (r *readIndex) run(ctx context.Context, s store) {
	known := r.known
	if known.Known() && known.Index.Abridged {
		known.Version = bucket.Absent
	}
	r.head, r.err = s.readHead(ctx, known)
}

func (r *readIndex) apply(m *machine) {
	m.reading = false
	if r.err != nil {
		m.fail(r.err)
		return
	}
	if m.contest.newcomer() || (r.head.Index.Nonce == m.lastNonce && r.head.After(r.known)) {
		m.progressed = m.now
	}
	m.head, m.hinted = r.head, false
	m.stale = false
	landed := m.waiting.takeLanded(r.head.Index)
	for _, b := range landed {
		m.noteWritten(b.record)
	}
	m.look(filesOf(m.repo, landed, nil))
	for _, b := range landed {
		m.waiting.finish(result{head: m.answerHead()}, b.requests...)
	}
	if m.contest.lostUntold(r.known, r.head, len(landed) > 0) {
		m.lose()
	}
	// A proposal that came as the yield ended has no marker yet. Were it to race, a crowd would change its committer every second.
	markers := m.waiting.markers(m.now)
	joinsCrowd := r.head.Index.ForCrowd && len(m.waiting.proposals()) > 0
	if m.contest.awaitsAdoption(r.head, len(markers) > 0 || joinsCrowd || m.contest.split()) {
		m.announcer.remind(markers)
		m.react(yield)
	}
}

// lose counts a swap as lost, whether it was made or not.
func (m *machine) lose() {
	m.react(m.contest.lost(m.since(m.announcer.lastFound) < busyGap, m.announcer.forCrowd(m.contest)))
}

func (m *machine) react(r reaction) {
	switch r {
	case raceOn:
	case announceAndRace:
		m.announce()
	case yield:
		m.contest.yield(m.head)
		m.stale = true
		m.announcer.disown()
		m.waiting.disown()
	}
}
