package bucket

import (
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/credit"
)

// One repository has only a few calls under way, however many pushes it takes. But the pushes of many can fill the store, or
// the processors that make the calls, though no committer has a backlog. So gets and swaps each have a [credit.Line].
const (
	// The credit is full while fewer than standingCalls of a kind are under way.
	standingCalls = 64
	// A store that is merely slow answers none quickly. So it is also full up to slowFactor times the quickest of the last timedPeriod or two.
	slowFactor  = 2
	timedPeriod = time.Second
	// That has bounds. A push makes about five gets and two swaps in turn, and they must fit well within its 12 s.
	minGetBacklog, maxGetBacklog   = 150 * time.Millisecond, 600 * time.Millisecond
	minSwapBacklog, maxSwapBacklog = 400 * time.Millisecond, 2500 * time.Millisecond
	// The credit halves backlogSteps times before the backlog is twice what is allowed.
	backlogSteps = 6
	// The rate is over about so many answers.
	ratedAnswers = 256
)

// A backlog is the calls that are under way.
type backlog struct {
	mu          sync.Mutex
	gets, swaps callLine
	// excusedUntil gives the calls that an outage has left as long to end as it lasted.
	excusedUntil time.Time
}

type callLine struct {
	credit.Line
	// quickest is of the answers in the period that began at since, and earlier of those in the one before.
	quickest, earlier time.Duration
	since             time.Time
}

// enter counts a call in one of the backlog's lines, until leave is told how it has ended.
func (b *backlog) enter(line *callLine) (leave func(error)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	begun, entered := time.Now(), line.Enter()
	return func(err error) {
		b.mu.Lock()
		defer b.mu.Unlock()
		line.Leave(entered)
		if !IsAnswer(err) {
			return
		}
		if silence := line.Move(ratedAnswers); silence >= outageTicks*tick && line.Len() >= standingCalls {
			b.excusedUntil = time.Now().Add(min(silence, GiveUpAfter))
		}
		line.noteAnswer(time.Since(begun))
	}
}

func (c *callLine) noteAnswer(took time.Duration) {
	switch age := time.Since(c.since); {
	case age < timedPeriod:
		c.quickest = min(c.quickest, took)
	case age < 2*timedPeriod:
		c.quickest, c.earlier, c.since = took, c.quickest, time.Now()
	default:
		c.quickest, c.earlier, c.since = took, took, time.Now()
	}
}

func (c *callLine) credit(least, most time.Duration) credit.Credit {
	allowed := min(max(least, slowFactor*min(c.quickest, c.earlier)), most)
	return credit.Of(c.Backlog(standingCalls), allowed, allowed/backlogSteps)
}

// Credit falls if calls are piling up while the store answers them.
func (m *Monitor) Credit() credit.Credit {
	b := &m.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Now().Before(b.excusedUntil) {
		return credit.Full
	}
	return min(b.gets.credit(minGetBacklog, maxGetBacklog), b.swaps.credit(minSwapBacklog, maxSwapBacklog))
}
