package land

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// A waiting landing that fails without a refusal is never dropped, since the fault may be the store's, a fork's or this server's.
// But it may fail for ever, and take long to. So a server remembers it, and lets the others pass:
//
//   - It takes no place among the changes that a step tries. Each step tries a few such first, for a short time.
//   - After a slow failure, none of the repository's landings that have failed slowly is tried for as long again, or longer.
//   - If it keeps a candidate from landing, that is given up. The log says for how long, since servers may each live for less.
//
// None of this decides what lands, so a server may forget it.

const (
	// slowFailure is also about how long a turn spends on landings that have failed before.
	slowFailure = time.Second
	// A rest is as long as the failure, times the landing's failures, up to maxRestFactor.
	maxRestFactor = 10
	// maxHoldUp is how long a landing may fail before its candidate is given up, which costs runs of CI.
	maxHoldUp = 20 * time.Second
)

var errResting = errors.New("a landing that has failed slowly is left until later")

// troubles is what a server remembers of one repository's.
type troubles struct {
	mu        sync.Mutex
	of        map[wal.Position]trouble
	restUntil time.Time
	// news counts the failures after which another step would get further.
	news int
}

type trouble struct {
	first, last  time.Time
	slowFailures int
	wasSlow      bool
}

func (l *Lander) troublesOf(repo wal.Repo) *troubles {
	t := &troubles{of: map[wal.Position]trouble{}}
	kept, _ := l.troubled.Get(repo)
	if known, ok := kept.(*troubles); ok {
		return known
	}
	l.troubled.Add(repo, t)
	return t
}

// note takes the outcome of an attempt, and the time that was the landing's own.
func (t *troubles) note(p wal.Position, took time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, failure := reasonOf(err); failure == nil {
		delete(t.of, p)
		return
	} else if len(t.of) >= maxRemembered {
		clear(t.of)
	}
	now := time.Now()
	next, isKnown := t.of[p]
	next.first, next.last, next.wasSlow = cmp.Or(next.first, now), now, took >= slowFailure
	if !isKnown || (next.wasSlow && now.After(t.restUntil)) {
		t.news++
	}
	if next.wasSlow {
		next.slowFailures++
		if end := now.Add(min(took, answerTimeout) * time.Duration(min(next.slowFailures, maxRestFactor))); end.After(t.restUntil) {
			t.restUntil = end
		}
	}
	t.of[p] = next
}

func (t *troubles) countNews() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.news
}

// part returns the landings that have not failed, and the others, of which the least lately tried is first.
func (t *troubles) part(waits []wal.Wait) (sound, failing []wal.Wait) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range waits {
		if _, hasFailed := t.of[w.Position]; hasFailed {
			failing = append(failing, w)
		} else {
			sound = append(sound, w)
		}
	}
	slices.SortStableFunc(failing, func(a, b wal.Wait) int { return t.of[a.Position].last.Compare(t.of[b.Position].last) })
	return sound, failing
}

func (t *troubles) isSlow(w wal.Wait) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.of[w.Position].wasSlow
}

func (t *troubles) isResting(w wal.Wait) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.of[w.Position].wasSlow && time.Now().Before(t.restUntil)
}

// holdsUp reports whether a member is failing, and has kept a candidate that could land waiting for too long.
func (t *troubles) holdsUp(m wal.Member, passed time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	known, hasFailed := t.of[m.Position]
	return hasFailed && max(known.last.Sub(known.first), known.last.Sub(passed)) >= maxHoldUp
}
