package bucket

import "context"

// MaxGetBytes bounds the memory that one Get takes.
const MaxGetBytes = 256 << 20

// ReadListed is Get for an object of any size, which a listing has shown. A large one must be of a kind that is never changed.
func ReadListed(ctx context.Context, b Bucket, o Info, opts ...Option) ([]byte, Info, error) {
	if o.Size <= MaxGetBytes {
		return b.Get(ctx, o.Key, Absent, opts...)
	}
	const partBytes = 16 << 20
	data := make([]byte, o.Size)
	for at := int64(0); at < o.Size; at += partBytes {
		if err := b.ReadAt(ctx, o.Key, data[at:min(at+partBytes, o.Size)], at); err != nil {
			return nil, Info{}, err
		}
	}
	return data, o, nil
}
