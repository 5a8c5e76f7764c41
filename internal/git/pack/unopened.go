package pack

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
)

// PrefixBytes of each id are enough for a Set to know which small pack to open. Ids that share a prefix cost only a needless read.
const PrefixBytes = 6

// AppendPrefixes appends the start of each id, in pack order, for a pack from [Open]. It appends none if that is damaged.
func (f *File) AppendPrefixes(dst []byte) []byte {
	had := len(dst)
	for o, err := range f.All() {
		if err != nil {
			return dst[:had]
		}
		dst = append(dst, o.ID.Head()[:PrefixBytes]...)
	}
	return dst
}

// WithPrefixes returns a small pack that a Set opens only for an id that has one of its prefixes. They must be all of
// [File.AppendPrefixes], and the source's tail must be the whole pack.
func WithPrefixes(size int64, prefixes []byte, source Source) *File {
	f := &File{size: size, source: source}
	if count := len(prefixes) / PrefixBytes; count <= maxGroupedRows {
		keys := make([]groupKey, count)
		for row := range keys {
			keys[row] = groupKey(prefixHash(prefixes[row*PrefixBytes:]))<<32 | groupKey(row+1)
		}
		f.keys.Store(&keys)
	}
	return f
}

// Batched is a [Source] whose pack may lie beside many others, which one read can bring together.
type Batched interface {
	// Batch is the same for all of those, or else nil.
	Batch() any
	// ReadBatch tries to give some files of the batch their tails. Whoever opens them will meet any error.
	ReadBatch(ctx context.Context, files []*File)
}

func (f *File) batch() any {
	if source, ok := f.source.(Batched); ok {
		return source.Batch()
	}
	return nil
}

// OpenAll reads the tails of some packs side by side, the last first.
func OpenAll(ctx context.Context, files []*File) error {
	var group errgroup.Group
	group.SetLimit(MaxOpenings)
	for files = slices.DeleteFunc(slices.Clone(files), (*File).IsOpen); len(files) > 0; {
		first := len(files) - 1
		for batch := files[first].batch(); batch != nil && first > 0 && files[first-1].batch() == batch; {
			first--
		}
		some := files[first:]
		files = files[:first]
		group.Go(guard.Func(func() error {
			if len(some) > 1 {
				some[0].source.(Batched).ReadBatch(ctx, some)
			}
			for _, f := range some {
				if err := f.Open(ctx); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	return group.Wait()
}
