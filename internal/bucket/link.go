package bucket

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
)

// Linked bytes are hashed in chunks, which are therefore the least that can be read and checked.
// A link's chunks have one of three sizes, and the number of its sums tells which.
const (
	// ChunkBytes keeps a link short. It is for what is read whole.
	ChunkBytes = 8 << 20
	// StripeBytes is for what many servers read whole at once, and so share the reading of.
	StripeBytes = 4 * BlockBytes
	// BlockBytes is for what is read in parts.
	BlockBytes = 256 << 10
)

// ErrMismatch means that bytes are not the ones that their link names.
var ErrMismatch = errors.New("bytes do not match their checksum")

// A Sum is the SHA-256 of one chunk.
type Sum [sha256.Size]byte

// A Link names a range of an immutable object and pins its content. Whoever
// holds a link can take the bytes from anywhere: a disk, a peer or the bucket.
type Link struct {
	Key    string `cbor:"1,keyasint"`
	Offset int64  `cbor:"2,keyasint,omitempty"`
	Size   int64  `cbor:"3,keyasint"`
	Sums   []Sum  `cbor:"4,keyasint"`
}

// NewLink returns the link to data, were it stored under key.
func NewLink(key string, data []byte) Link {
	link := Link{Key: key, Size: int64(len(data))}
	for chunk := range slices.Chunk(data, ChunkBytes) {
		link.Sums = append(link.Sums, sha256.Sum256(chunk))
	}
	return link
}

// LinkOf is NewLink for bytes that have to be read, in chunks of one of those sizes.
func LinkOf(key string, body io.ReaderAt, size, chunkBytes int64) (Link, error) {
	link, hash, buffer := Link{Key: key, Size: size}, sha256.New(), make([]byte, min(size, BlockBytes/8))
	for start := int64(0); start < size; start += chunkBytes {
		hash.Reset()
		if _, err := io.CopyBuffer(hash, io.NewSectionReader(body, start, min(chunkBytes, size-start)), buffer); err != nil {
			return Link{}, err
		}
		link.Sums = append(link.Sums, Sum(hash.Sum(nil)))
	}
	return link, nil
}

// IsZero reports whether l names nothing.
func (l Link) IsZero() bool { return l.Key == "" }

// Valid reports whether l has one sum for each of its chunks.
func (l Link) Valid() bool {
	return l.Key != "" && l.Offset >= 0 && l.Size > 0 && l.Offset+l.Size > 0 && int64(len(l.Sums)) == (l.Size-1)/l.ChunkBytes()+1
}

// ChunkBytes returns the size of all but the last of l's chunks.
func (l Link) ChunkBytes() int64 {
	for _, size := range [...]int64{BlockBytes, StripeBytes} {
		if int64(len(l.Sums)) == (l.Size-1)/size+1 {
			return size
		}
	}
	return ChunkBytes
}

// Slice returns the link to the chunks from first up to end.
func (l Link) Slice(first, end int) Link {
	from, _ := l.Chunk(first)
	_, to := l.Chunk(end - 1)
	return Link{Key: l.Key, Offset: l.Offset + from, Size: to - from, Sums: l.Sums[first:end]}
}

// Name tells l from every other link, since keys are never used twice.
func (l Link) Name() string {
	if l.Offset == 0 {
		return l.Key
	}
	return l.Key + "@" + strconv.FormatInt(l.Offset, 10)
}

// Chunk returns where chunk i starts and ends within the linked bytes.
func (l Link) Chunk(i int) (start, end int64) {
	size := l.ChunkBytes()
	return int64(i) * size, min(int64(i+1)*size, l.Size)
}

// CheckChunk returns ErrMismatch unless data is chunk i.
func (l Link) CheckChunk(i int, data []byte) error {
	if sha256.Sum256(data) != l.Sums[i] {
		return fmt.Errorf("%s, chunk %d: %w", l.Name(), i, ErrMismatch)
	}
	return nil
}

// Check returns ErrMismatch unless data, which has the link's size, is the linked bytes.
func (l Link) Check(data []byte) (err error) {
	for i := 0; i < len(l.Sums) && err == nil; i++ {
		start, end := l.Chunk(i)
		err = l.CheckChunk(i, data[start:end])
	}
	return err
}

// Write stores data under key and returns its link.
func Write(ctx context.Context, b Bucket, key string, data []byte, opts ...Option) (Link, error) {
	link := NewLink(key, data)
	return link, b.Put(ctx, key, bytes.NewReader(data), link.Size, opts...)
}

// ReadChunk fills dst with chunk i of the link, and checks it.
func ReadChunk(ctx context.Context, b Bucket, l Link, i int, dst []byte) error {
	start, _ := l.Chunk(i)
	if err := b.ReadAt(ctx, l.Key, dst, l.Offset+start); err != nil {
		return err
	}
	return l.CheckChunk(i, dst)
}

// Read returns the linked bytes, checked. It is for what fits in memory.
func Read(ctx context.Context, b Bucket, l Link) ([]byte, error) {
	if !l.Valid() {
		return nil, fmt.Errorf("malformed link to %q", l.Key)
	}
	data := make([]byte, l.Size)
	for i := range l.Sums {
		start, end := l.Chunk(i)
		if err := ReadChunk(ctx, b, l, i, data[start:end]); err != nil {
			return nil, err
		}
	}
	return data, nil
}
