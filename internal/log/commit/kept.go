package commit

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// lookAtKept reads a record with its mark. One that is damaged counts as gone, so it is written again.
func (s *Service) lookAtKept(ctx context.Context, link bucket.Link, hedge bucket.Option) sight {
	data := make([]byte, link.Size+int64(wal.WriteNonceBytes))
	var tag bucket.Tag
	err := s.config.Bucket.ReadAt(ctx, link.Key, data, 0, hedge, bucket.TagInto(&tag))
	found := sight{mark: wal.WriteNonce(data[link.Size:]), tag: tag, err: err}
	if errors.Is(err, bucket.ErrMismatch) { // An earlier build wrote it, or it has been cut short.
		found = sight{err: s.config.Bucket.ReadAt(ctx, link.Key, data[:link.Size], 0, hedge)}
	}
	if errors.Is(found.err, bucket.ErrMismatch) || (found.err == nil && link.Check(data[:link.Size]) != nil) {
		return sight{err: bucket.ErrNotFound, damaged: true}
	}
	return found
}

// putBackKept writes the kept records again that are gone or damaged, and notes their new marks in sights.
func (c *committer) putBackKept(ctx context.Context, kept []wal.RecordRef, sights map[string]sight, hedge bucket.Option) (err error) {
	for _, record := range kept {
		if key := record.Link(c.repo).Key; errors.Is(sights[key].err, bucket.ErrNotFound) {
			if sights[key].damaged {
				c.config.Log.Warn("a record is damaged in the bucket, and is written again", "repo", c.repo, "key", key)
			}
			s := recordSighting(c.repo, record, wal.NewWriteNonce())
			errPut := c.putRecord(ctx, record, record.Carried, &s, hedge)
			sights[key] = sight{mark: s.mark, tag: s.tags[key], err: errPut}
			err = errors.Join(err, sights[key].err)
		}
	}
	return err
}

// Unmended returns the oldest record whose bytes the index has, if the bucket does not give it back even when it has been
// written again. The tail cannot be spilled past it, so the index fills up. It is the zero link if that is not known to be so.
func (s *Service) Unmended(ctx context.Context, repo wal.Repo) (link bucket.Link, damaged bool) {
	head, err := ReadHead(ctx, s.config.Bucket, repo, Head{})
	if err != nil || len(head.Index.Kept()) == 0 {
		return bucket.Link{}, false
	}
	record := head.Index.Kept()[0]
	link = record.Link(repo)
	if !errors.Is(s.lookAtKept(ctx, link, bucket.HedgeIf(false)).err, bucket.ErrNotFound) {
		return bucket.Link{}, false
	}
	if _, err := bucket.Write(ctx, s.config.Bucket, link.Key, wal.NewWriteNonce().After(record.Carried)); err != nil {
		return bucket.Link{}, false
	}
	found := s.lookAtKept(ctx, link, bucket.HedgeIf(false))
	if !errors.Is(found.err, bucket.ErrNotFound) {
		return bucket.Link{}, false
	}
	s.config.Log.Error("the bucket does not give back a record that has been written again", "repo", repo, "key", link.Key)
	return link, found.damaged
}
