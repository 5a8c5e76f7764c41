package blocks

import (
	"sync"
	"time"
)

const (
	// Each attempt that the store turns away adds refusalDebt, and each read that it answers pays answerCredit. So a debt
	// grows only while over three attempts in five are refused. A lesser share may be none of this server's doing, and costs only its retries.
	refusalDebt, answerCredit = 2, 3
	// A debt over freeDebt halves the width, and so does each further halvingDebt.
	freeDebt, halvingDebt = 32, 8
	maxDebt               = freeDebt + 8*halvingDebt
	// A narrow scan that is refused waits yieldTime longer. At a width of one, a large fleet still asks for too much.
	yieldTime = time.Second
	// A debt is forgotten forgiveTime after the last refusal.
	forgiveTime = 10 * time.Second
	// A store that has answered no read of a prefix for answeringTime is not waited for.
	answeringTime = 30 * time.Second
)

// widths says how many stripes one caller may ask for at a time. A store throttles by prefix, and a repository's
// records have the same one as its packs, so scans that go on at full width leave the log no share.
//
// The floor is one stripe for each caller. There is no queue, so no record or push ever waits behind a scan.
type widths struct {
	mu sync.Mutex
	// debts has the prefixes that are being throttled.
	debts map[string]debt
}

type debt struct {
	amount      int
	lastRefusal time.Time
	// lastAnswer is zero if none has come since the first refusal.
	lastAnswer time.Time
}

// prefixOf returns the first three parts of a key, which name its repository.
func prefixOf(key string) string {
	parts := 0
	for i := range len(key) {
		if key[i] == '/' {
			parts++
		}
		if parts == 3 {
			return key[:i]
		}
	}
	return ""
}

func (w *widths) of(key string) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	over := max(0, w.debts[prefixOf(key)].amount-freeDebt)
	return max(1, maxStripes>>((over+halvingDebt-1)/halvingDebt))
}

func (w *widths) isNarrow(key string) bool { return w.of(key) < maxStripes }

// isAnswering tells a store that throttles from one that refuses everything.
func (w *widths) isAnswering(key string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.debts[prefixOf(key)].lastAnswer) < answeringTime
}

func (w *widths) refused(key string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	prefix := prefixOf(key)
	d := w.debts[prefix]
	w.debts[prefix] = debt{min(d.amount+refusalDebt, maxDebt), time.Now(), d.lastAnswer}
}

func (w *widths) answered(key string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	prefix := prefixOf(key)
	if d, ok := w.debts[prefix]; ok {
		w.debts[prefix] = debt{max(0, d.amount-answerCredit), d.lastRefusal, time.Now()}
	}
}

func (w *widths) forgive() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for prefix, d := range w.debts {
		if time.Since(d.lastRefusal) > forgiveTime {
			delete(w.debts, prefix)
		}
	}
}
