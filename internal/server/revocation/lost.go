package revocation

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// If the whole bucket is put back, the copies are lost too, and only the running servers know the latest
// revocations. So no server gives up its snapshot for one that lacks an entry: it first logs that entry again.

// maxCopying bounds the copies that are written at once.
const maxCopying = 16

// lostIn returns the entries that a state lacks and may not have dropped, of those given and those of the cached snapshot.
func (l *List) lostIn(s *wal.State, own []entry) (lost []entry, _ error) {
	oldest := droppedBefore(s)
	look := func(e entry) error {
		_, logged, err := s.Refs.Get(e.keyName())
		if !logged && e.until >= oldest {
			lost = append(lost, e)
		}
		return err
	}
	for _, e := range own {
		if err := look(e); err != nil {
			return nil, err
		}
	}
	known := l.cached.borrow()
	if known == nil {
		return lost, nil
	}
	defer known.Release()
	if s.Continues(known.State) {
		return lost, nil
	}
	for ref, unreadable := range known.Refs.From(byExpiry, byExpiry+oldest) {
		if unreadable != nil {
			break // The disk has damaged the rest, so this server no longer knows them.
		}
		if err := look(entryOf(ref.Name)); err != nil {
			return nil, err
		}
	}
	return lost, nil
}

// restoreLocked logs lost entries. In the background it then tells the other servers, and stores the copies.
func (l *List) restoreLocked(ctx context.Context, c *replica.Replica, lost []entry) error {
	copies, err := logMissing(ctx, c, lost)
	if len(copies) == 0 || l.ctx.Err() != nil {
		return err
	}
	l.work.Go(func() {
		l.notify()
		group, ctx := errgroup.WithContext(l.ctx)
		group.SetLimit(maxCopying)
		for _, key := range copies {
			group.Go(func() error { return l.config.Bucket.Put(ctx, key, strings.NewReader(""), 0) })
		}
		_ = group.Wait() // The log has them, and so does every running server.
	})
	return err
}
