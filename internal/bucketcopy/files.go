package bucketcopy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// memoryBytes bounds the files that are on their way. Each counts as requestBytes at least, which bounds their number too.
	memoryBytes  = 512 << 20
	requestBytes = 512 << 10
	// A file of over windowBytes is not read whole. That many are enough for the parts that a Put sends side by side.
	windowBytes = 24 * bucket.ChunkBytes
)

// errUnreadable means that the source has swept a file, or lost it.
var errUnreadable = errors.New("is missing from the source, or damaged")

// ofSource marks the failure of a read from the source, so that none of the copy's is taken for one.
func ofSource(key string, err error) error {
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
		return fmt.Errorf("%s %w", key, errUnreadable)
	}
	return err
}

func put(ctx context.Context, b bucket.Bucket, key string, data []byte) error {
	return b.Put(ctx, key, bytes.NewReader(data), int64(len(data)))
}

func (c *Copier) reserve(ctx context.Context, size int64) (release func(), _ error) {
	size = min(max(size, requestBytes), memoryBytes)
	return func() { c.memory.Release(size) }, c.memory.Acquire(ctx, size)
}

// once lets the callers with one key share a call.
func (c *Copier) once(key string, call func() error) error {
	_, err, _ := c.flights.Do(key, func() (any, error) { return nil, call() })
	return err
}

// ensure calls write unless the copy has a key. Whatever it has was checked before it was written, but see records.go.
func (r *repoCopy) ensure(ctx context.Context, key string, write func() error) error {
	if _, known := r.borrowed.Load(key); known {
		return nil
	}
	err := r.once(key, func() error {
		if err := bucket.Look(ctx, r.To, key); !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		return write()
	})
	if err == nil && wal.OwnerOf(key) != r.repo && wal.IsDataKey(key) {
		r.borrowed.Store(key, nil)
	}
	return err
}

// isNew reports whether a file is so small, and so unlikely to be in the copy, that it is not worth a request to ask.
func (r *repoCopy) isNew(f *file) bool {
	return r.to.Version == bucket.Absent && r.doubted == nil && wal.OwnerOf(f.key) == r.repo && f.size <= requestBytes
}

func (r *repoCopy) ensureFile(ctx context.Context, f *file) error {
	switch {
	case wal.KindOf(f.key) == wal.KindRecord:
		return r.ensureRecord(ctx, f)
	case r.isNew(f):
		return r.copyFile(ctx, f)
	}
	return r.ensure(ctx, f.key, func() error { return r.copyFile(ctx, f) })
}

// matches reports whether data has all that the links vouch for.
func (f *file) matches(data []byte) bool {
	differs := func(l bucket.Link) bool { return l.Check(data[l.Offset:][:l.Size]) != nil }
	return int64(len(data)) >= f.size && !slices.ContainsFunc(f.links, differs)
}

// copyFile writes nothing unless the bytes match the links.
func (c *Copier) copyFile(ctx context.Context, f *file) error {
	return c.vouching(ctx, f.key, f.size, func() error {
		if f.size > windowBytes && f.links[0].Size == f.size {
			return c.stream(ctx, f.links[0])
		}
		return c.copyWhole(ctx, f, f.matches)
	})
}

// vouching tells the audit of the versions that a checked copying has made equal. Under SSE-KMS, or with parts of another size, equal files
// have unequal versions, and it would read both again. For a small file that costs no more than these two listings.
func (c *Copier) vouching(ctx context.Context, key string, size int64, write func() error) error {
	if size <= requestBytes || c.takesBack {
		return write()
	}
	from, err := c.From.List(ctx, key, "", 1)
	if err == nil {
		err = write()
	}
	if err != nil {
		return err
	}
	to, err := c.To.List(ctx, key, "", 1)
	if both := merge(from, to); len(both) == 1 && both[0].key == key && both[0].from.Size == both[0].to.Size && both[0].from.Version != both[0].to.Version {
		c.audited.add(both[0])
	}
	return err
}

func (c *Copier) copyWhole(ctx context.Context, f *file, isRight func([]byte) bool) error {
	release, err := c.reserve(ctx, f.size)
	if err != nil {
		return err
	}
	defer release()
	data, err := c.readWhole(ctx, f, isRight)
	if err != nil {
		return err
	}
	c.written.Add(int64(len(data)))
	return put(ctx, c.To, f.key, data)
}

func (c *Copier) readWhole(ctx context.Context, f *file, isRight func([]byte) bool) (data []byte, err error) {
	switch {
	case f.carried != nil:
		data = f.carried
	case wal.KindOf(f.key) == wal.KindRecord: // A pack's link reaches only a part of it, and another position may need the rest.
		data, _, err = c.From.Get(ctx, f.key, bucket.Absent, bucket.Recognize(func([]byte) bool { return true }))
	default:
		data = make([]byte, f.size)
		_, err = io.ReadFull(bucket.Stream(ctx, c.From, bucket.Info{Key: f.key, Size: f.size}), data)
	}
	if err == nil && !isRight(data) {
		err = bucket.ErrMismatch
	}
	return data, ofSource(f.key, err)
}

// copyLFSObject checks an object against its name. It reads a large one twice, since parts are not sent in order.
func (c *Copier) copyLFSObject(ctx context.Context, k wal.LFSKey) error {
	key := k.String()
	if k.Note {
		return put(ctx, c.To, key, nil)
	}
	found, err := c.From.List(ctx, key, "", 1)
	if err == nil && (len(found) == 0 || found[0].Key != key) {
		err = bucket.ErrNotFound
	}
	if err != nil {
		return ofSource(key, err)
	}
	return c.vouching(ctx, key, found[0].Size, func() error {
		if found[0].Size <= windowBytes {
			return c.copyWhole(ctx, &file{key: key, size: found[0].Size}, func(data []byte) bool { return fmt.Sprintf("%x", sha256.Sum256(data)) == k.OID })
		}
		link, err := c.linkTo(ctx, c.From, found[0], k.OID)
		if err != nil {
			return ofSource(key, err)
		}
		return c.stream(ctx, link)
	})
}

// linkTo fails with [bucket.ErrMismatch] unless an object of the source has a hash.
func (c *Copier) linkTo(ctx context.Context, b bucket.Bucket, o bucket.Info, oid string) (bucket.Link, error) {
	release, err := c.reserve(ctx, bucket.ChunkBytes)
	if err != nil {
		return bucket.Link{}, err
	}
	defer release()
	link, hash, buffer := bucket.Link{Key: o.Key, Size: o.Size}, sha256.New(), make([]byte, bucket.ChunkBytes)
	for start := int64(0); start < o.Size; start += bucket.ChunkBytes {
		chunk := buffer[:min(bucket.ChunkBytes, o.Size-start)]
		if err := b.ReadAt(ctx, o.Key, chunk, start); err != nil {
			return link, err
		}
		hash.Write(chunk)
		link.Sums = append(link.Sums, sha256.Sum256(chunk))
	}
	if hex.EncodeToString(hash.Sum(nil)) != oid {
		return link, bucket.ErrMismatch
	}
	return link, nil
}

func (c *Copier) stream(ctx context.Context, link bucket.Link) error {
	release, err := c.reserve(ctx, windowBytes)
	if err != nil {
		return err
	}
	defer release()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	w := &window{link: link, maxChunks: int(windowBytes / link.ChunkBytes()), read: func(i int) ([]byte, error) {
		start, end := link.Chunk(i)
		data := make([]byte, end-start)
		err := ofSource(link.Key, bucket.ReadChunk(ctx, c.From, link, i, data))
		if err != nil {
			fail(err) // A driver need not pass on the error of a body.
		}
		return data, err
	}}
	if err := c.To.Put(ctx, link.Key, w, link.Size); err != nil {
		fail(err)
		return context.Cause(ctx)
	}
	c.written.Add(link.Size)
	return nil
}

// A window reads a link in checked chunks, and keeps those that were used last.
type window struct {
	link      bucket.Link
	maxChunks int
	read      func(chunk int) ([]byte, error)

	mu sync.Mutex
	// chunks has the longest unused first.
	chunks []chunk
}

type chunk struct {
	number int
	data   func() ([]byte, error)
}

func (w *window) use(number int) chunk {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := chunk{number, sync.OnceValues(func() ([]byte, error) { return w.read(number) })}
	if i := slices.IndexFunc(w.chunks, func(c chunk) bool { return c.number == number }); i >= 0 {
		c = w.chunks[i]
		w.chunks = slices.Delete(w.chunks, i, i+1)
	} else if len(w.chunks) == w.maxChunks {
		w.chunks = slices.Delete(w.chunks, 0, 1)
	}
	w.chunks = append(w.chunks, c)
	return c
}

func (w *window) ReadAt(dst []byte, offset int64) (n int, _ error) {
	for size := w.link.ChunkBytes(); n < len(dst); {
		at := offset + int64(n)
		if at >= w.link.Size {
			return n, io.EOF
		}
		data, err := w.use(int(at / size)).data()
		if err != nil {
			return n, err
		}
		n += copy(dst[n:], data[at%size:])
	}
	return n, nil
}
