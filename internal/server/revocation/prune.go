package revocation

import (
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

const (
	// An entry is dropped once its token has been expired for clockSlack by the
	// bucket's clock. Up to maxDropped go in one push.
	clockSlack = wal.WaitGrace + 12*time.Hour
	maxDropped = 2000
	pruneActor = "kedge"
)

// pruning is the dropping of expired entries.
type pruning struct {
	// running guards from.
	running sync.Mutex
	// from is the name before which this server has seen all entries dropped. Deleted names
	// stay in the ref tables for a while, and a scan from the start would pass them all.
	from string
}

// pruneSoonLocked drops all that has expired, in the background. Only the primary does, since
// other servers would race to delete the same refs.
func (l *List) pruneSoonLocked() {
	if l.ctx.Err() != nil || l.config.Passive || !l.config.Replicas.Leading(logRepo) {
		return
	}
	if !l.pruning.running.TryLock() {
		return
	}
	l.work.Go(func() {
		defer l.pruning.running.Unlock()
		_ = l.prune() // The next change of the list will try again.
	})
}

func (l *List) prune() error {
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	for {
		var (
			updates []wal.Update
			copies  []string
			next    string
		)
		_, err := change(l.ctx, c, pruneActor, func(s *wal.State) (_ []wal.Update, err error) {
			if updates, next, err = dropExpired(s, l.pruning.from); err == nil {
				copies, err = copiesOf(s, updates)
			}
			return updates, err
		})
		if err != nil || len(updates) == 0 {
			return err
		}
		l.pruning.from = next
		if err := l.config.Bucket.Delete(l.ctx, copies...); err != nil {
			return err // They are empty, and do no harm.
		}
	}
}

// droppedBefore returns the expiry, as [sortable] writes it, before which entries may be dropped.
func droppedBefore(s *wal.State) string {
	return sortable(s.Timeline.Latest.Unix - int64(clockSlack.Seconds()))
}

// copiesOf returns the keys of the copies of the entries that some updates drop.
func copiesOf(s *wal.State, updates []wal.Update) (keys []string, _ error) {
	for _, u := range updates {
		if !strings.HasPrefix(u.Name, byExpiry) {
			continue
		}
		ref, _, err := s.Refs.Get(u.Name)
		if err != nil {
			return nil, err
		}
		keys = append(keys, entryOf(u.Name).copyKey(wal.Position(ref.Version)))
	}
	return keys, nil
}

// dropExpired returns the updates that drop the first expired entries from a name on,
// and the name at which to go on after those.
func dropExpired(s *wal.State, from string) (updates []wal.Update, next string, _ error) {
	// The store's clock may be wrong, so this server's must agree.
	end := byExpiry + min(droppedBefore(s), sortable(time.Now().Unix()))
	for ref, err := range s.Refs.From(byExpiry, from) {
		if err != nil {
			return nil, "", err
		}
		if ref.Name >= end || len(updates) == 2*maxDropped {
			return updates, min(ref.Name, end), nil
		}
		updates = append(updates, wal.Update{Name: ref.Name, Old: refValue}, wal.Update{Name: entryOf(ref.Name).keyName(), Old: refValue})
	}
	return updates, end, nil
}
