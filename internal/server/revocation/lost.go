package revocation

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// If the whole bucket is put back, the copies are lost too. The cluster then stops, and once it is resumed each server starts again
// with the entries in its file (file.go). It admits nobody until it has logged those that the list lacks.

// maxCopying bounds the copies that are written at once.
const maxCopying = 16

// lostIn returns those of some entries that a snapshot lacks, and may not have dropped.
func lostIn(s *replica.Snapshot, known []entry) (lost []entry, _ error) {
	oldest := droppedBefore(s.State)
	for _, e := range known {
		_, logged, err := s.Refs.Get(e.keyName())
		if err != nil {
			return nil, err
		} else if !logged && e.until >= oldest {
			lost = append(lost, e)
		}
	}
	return lost, nil
}

// restoreLocked logs lost entries. In the background it then tells the other servers, and stores the copies.
func (l *List) restoreLocked(ctx context.Context, c *propose.Proposer, lost []entry) error {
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
