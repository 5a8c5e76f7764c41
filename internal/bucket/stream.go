package bucket

import (
	"bufio"
	"context"
	"io"
	"iter"
)

// listKeys is the most keys that S3 gives in one listing.
const listKeys = 1000

// Pages lists the objects under a prefix whose keys sort after the given one. It ends at the first error.
func Pages(ctx context.Context, b Bucket, prefix, after string) iter.Seq2[[]Info, error] {
	return func(yield func([]Info, error) bool) {
		for {
			page, err := b.List(ctx, prefix, after, listKeys)
			if !yield(page, err) || err != nil || len(page) < listKeys {
				return
			}
			after = page[len(page)-1].Key
		}
	}
}

// Objects is Pages, one object at a time.
func Objects(ctx context.Context, b Bucket, prefix, after string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		for page, err := range Pages(ctx, b, prefix, after) {
			if err != nil {
				yield(Info{}, err)
				return
			}
			for _, o := range page {
				if !yield(o, nil) {
					return
				}
			}
		}
	}
}

// ListAll returns every object under a prefix, in order.
func ListAll(ctx context.Context, b Bucket, prefix string) (all []Info, err error) {
	for page, err := range Pages(ctx, b, prefix, "") {
		if err != nil {
			return nil, err
		}
		all = append(all, page...)
	}
	return all, nil
}

// Stream reads an object from start to end, a chunk at a time. It checks nothing.
func Stream(ctx context.Context, b Bucket, object Info) io.Reader {
	whole := io.NewSectionReader(readerAt{ctx, Paced(b), object.Key}, 0, object.Size)
	// The wrapper hides WriteTo, which would pass the writer's small reads on to the bucket.
	return struct{ io.Reader }{bufio.NewReaderSize(whole, int(min(object.Size, ChunkBytes)))}
}

type readerAt struct {
	ctx    context.Context
	bucket Bucket
	key    string
}

func (r readerAt) ReadAt(dst []byte, offset int64) (int, error) {
	if err := r.bucket.ReadAt(r.ctx, r.key, dst, offset); err != nil {
		return 0, err
	}
	return len(dst), nil
}
