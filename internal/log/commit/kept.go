package commit

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// lookAtKept reads a record with its mark. One that is damaged counts as gone, so it is written again.
func (s *Service) lookAtKept(ctx context.Context, link bucket.Link) sight {
	data := make([]byte, link.Size+int64(wal.MarkBytes))
	tag, err := bucket.Tagged(ctx, func(ctx context.Context) error { return s.config.Bucket.ReadAt(ctx, link.Key, data, 0) })
	found := sight{wal.Mark(data[link.Size:]), tag, err}
	if errors.Is(err, bucket.ErrMismatch) { // An earlier build wrote it, or it has been cut short.
		found = sight{err: s.config.Bucket.ReadAt(ctx, link.Key, data[:link.Size], 0)}
	}
	if errors.Is(found.err, bucket.ErrMismatch) || (found.err == nil && link.Check(data[:link.Size]) != nil) {
		return sight{err: bucket.ErrNotFound}
	}
	return found
}
