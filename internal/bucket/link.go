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

// ChunkBytes is the unit in which linked bytes are hashed, so it is also the
// unit in which they are downloaded, checked, resumed and passed between peers.
const ChunkBytes = 8 << 20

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

// LinkOf is NewLink for bytes that have to be read.
func LinkOf(key string, body io.ReaderAt, size int64) (Link, error) {
	link := Link{Key: key, Size: size}
	for start := int64(0); start < size; start += ChunkBytes {
		hash := sha256.New()
		if _, err := io.Copy(hash, io.NewSectionReader(body, start, min(ChunkBytes, size-start))); err != nil {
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
	return l.Key != "" && l.Offset >= 0 && l.Size > 0 && int64(len(l.Sums)) == (l.Size-1)/ChunkBytes+1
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
	start = int64(i) * ChunkBytes
	return start, min(start+ChunkBytes, l.Size)
}

// CheckChunk returns ErrMismatch unless data is chunk i.
func (l Link) CheckChunk(i int, data []byte) error {
	if sha256.Sum256(data) != l.Sums[i] {
		return fmt.Errorf("%s, chunk %d: %w", l.Name(), i, ErrMismatch)
	}
	return nil
}

// Write stores data under key and returns its link.
func Write(ctx context.Context, b Bucket, key string, data []byte) (Link, error) {
	link := NewLink(key, data)
	return link, b.Put(ctx, key, bytes.NewReader(data), link.Size)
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
