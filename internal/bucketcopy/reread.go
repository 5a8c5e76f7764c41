package bucketcopy

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// No listing shows bytes that have changed under their version, and no pass can read whole buckets. So each key has one hour in
// rereadHours, by its hash. The first pass after that hour forgets what it knew of the key, and reads it again.
const rereadHours = 30 * 24

// A rota says which keys' hours have come. Its zero value has none.
type rota struct {
	// done is the Unix time up to which they have all been read. Due counts the hours after that which this pass reads.
	done, due int64
}

const hourSeconds = int64(time.Hour / time.Second)

func (r rota) isDue(key string) bool {
	hour, first := int64(xxhash.Sum64String(key)%rereadHours), r.done/hourSeconds%rereadHours
	return (hour-first+rereadHours)%rereadHours < r.due
}

// beginPass must not run beside any other use of the rota.
func (m *memo) beginPass(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rota.done == 0 || m.rota.done > now.Unix()+hourSeconds { // The clock was wrong.
		m.rota.done, m.changed = now.Unix(), true
	}
	m.rota.due = max(now.Unix()-m.rota.done, 0) / hourSeconds
}

func (m *memo) forget(p pair) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, known := m.pairs[p.hash()]; known {
		delete(m.pairs, p.hash())
		m.changed = true
	}
}

// reread compares the files of a page whose hour has come. One that differs is compared by every audit, until it no longer does.
func (a *audit) reread(ctx context.Context, group *errgroup.Group, page []pair) {
	for _, k := range page {
		if k.from.Key == "" || k.to.Key == "" || k.from.Size != k.to.Size || ownerOf(k.key) == "" || isClaim(k.key) {
			continue
		}
		differs := pair{key: "differs " + k.key}
		if !a.audited.meet(differs) && !a.audited.rota.isDue(k.key) {
			continue
		}
		group.Go(func() error {
			same, err := a.hasSameBytes(ctx, k)
			if same {
				a.audited.forget(differs)
			} else if err == nil {
				a.audited.add(differs)
				a.doubt(k)
			}
			return err
		})
	}
}
