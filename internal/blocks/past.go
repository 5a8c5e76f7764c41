package blocks

import (
	"context"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
)

// ReadPast fills dst with whole blocks, for a reader who goes once through more than the cache may hold.
// It takes those that are here, and keeps none of the others. It asks no peer, whose cache that would flush.
func (f *File) ReadPast(ctx context.Context, dst []byte, offset int64) error {
	first, stop := f.blocksOf(offset, offset+int64(len(dst)))
	isCopied := func(i int) bool {
		start, end := f.link.Chunk(i)
		return f.isHere(i, toCopy) && f.local.CopyChecked(dst[start-offset:end-offset], i, 0)
	}
	for first < stop && isCopied(first) {
		first++
	}
	if first == stop {
		return nil
	}
	piece := f.link.Slice(first, stop)
	return f.store.readPast(ctx, piece, dst[piece.Offset-f.link.Offset-offset:])
}

func (s *Store) readPast(ctx context.Context, piece bucket.Link, dst []byte) error {
	ctx, done := s.config.Bucket.Wait(ctx)
	defer done()
	defer context.AfterFunc(s.ctx, done)()
	_, err := s.pace(ctx, piece.Key, func(turn *bucket.Turn) (*flight, error) {
		leave, err := s.awaitRoom(ctx, forPassing, piece.Size)
		if err != nil {
			return nil, err
		}
		defer leave()
		return nil, s.readBucket(cost.With(ctx, cost.Free{}), turn, piece, forPassing, dst)
	})
	if err == nil {
		s.inBlocks.Add(float64(len(dst)))
	}
	return err
}
