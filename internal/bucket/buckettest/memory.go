// Package buckettest gives tests a bucket: one in memory, the stand-in, or a
// real S3 server. One conformance suite holds them all to the same behavior.
package buckettest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"kedge.dev/kedge/internal/bucket"
)

// An Op is a method of bucket.Bucket.
type Op string

// The methods.
const (
	Get     Op = "get"
	ReadAt  Op = "read"
	Put     Op = "put"
	Swap    Op = "swap"
	List    Op = "list"
	Delete  Op = "delete"
	Uploads Op = "uploads"
	Abort   Op = "abort"
)

// A Call is one use of a Memory.
type Call struct {
	Op Op
	// Key is the prefix for a listing. A Delete is one Call for each key.
	Key string
}

// A Hook stands between a call and its effect, and returns the call's error.
// It may wait before or after apply, or fail in its stead or in spite of it.
// It may also keep a write's apply and run it after returning, so that the
// write lands late. Hooks run concurrently, with no lock held.
type Hook func(ctx context.Context, call Call, apply func() error) error

// Memory is a Bucket in memory. It starts no goroutine and reads the time from
// time.Now, so it works under testing/synctest.
type Memory struct {
	*contents
	hook atomic.Pointer[Hook]
}

var _ bucket.Bucket = (*Memory)(nil)

type contents struct {
	mu      sync.Mutex
	objects btree.Map[string, object]
	// erased has, for each erased key, the number of the latest Put that had begun by then.
	erased map[string]int64
}

type object struct {
	bucket.Info
	data []byte
	tag  bucket.Tag
}

var puts atomic.Int64

// NewMemory returns an empty bucket.
func NewMemory() *Memory { return &Memory{contents: new(contents)} }

// Client returns another handle on the same objects, with a hook of its own
// and none at first. Each server in a test can then suffer its own faults.
func (m *Memory) Client() *Memory { return &Memory{contents: m.contents} }

// Copy returns another bucket that starts with the same objects.
func (m *Memory) Copy() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{contents: &contents{objects: *m.objects.Copy()}}
}

// Become gives the bucket exactly the objects of another.
func (m *Memory) Become(backup *Memory) {
	objects := backup.Copy().objects.Copy()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects = *objects
}

// Intercept passes later calls on this handle through hook. Nil removes it.
func (m *Memory) Intercept(hook Hook) { m.hook.Store(&hook) }

func (m *Memory) do(ctx context.Context, call Call, effect func() error) error {
	apply := func() error {
		m.mu.Lock()
		defer m.mu.Unlock()
		return effect()
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if hook := m.hook.Load(); hook != nil && *hook != nil {
		return (*hook)(ctx, call, apply)
	}
	return apply()
}

func versionOf(data []byte) bucket.Version {
	sum := sha256.Sum256(data)
	return bucket.Version(fmt.Sprintf(`"%x"`, sum[:16]))
}

func (c *contents) set(key string, data []byte, version bucket.Version, tag bucket.Tag) {
	info := bucket.Info{Key: key, Size: int64(len(data)), Version: version, Modified: time.Now().Truncate(time.Second)}
	c.objects.Set(key, object{info, data, tag})
}

func (c *contents) find(key string) (object, error) {
	o, ok := c.objects.Get(key)
	if !ok {
		return o, fmt.Errorf("%s: %w", key, bucket.ErrNotFound)
	}
	return o, nil
}

// Get implements bucket.Bucket.
func (m *Memory) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	var o object
	err := m.do(ctx, Call{Get, key}, func() (err error) {
		o, err = m.find(key)
		if err == nil && o.Version == known {
			return fmt.Errorf("%s: %w", key, bucket.ErrUnchanged)
		}
		return err
	})
	if err != nil {
		return nil, bucket.Info{}, err
	}
	bucket.OptionsOf(opts).NoteTag(o.tag)
	if n := bucket.OptionsOf(opts).FirstBytes; n > 0 {
		o.data = o.data[:min(n, len(o.data))]
	}
	if len(o.data) > bucket.MaxGetBytes {
		return nil, bucket.Info{}, fmt.Errorf("%s is too large for one read", key)
	}
	return bytes.Clone(o.data), o.Info, nil
}

// ReadAt implements bucket.Bucket.
func (m *Memory) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	return m.do(ctx, Call{ReadAt, key}, func() error {
		o, err := m.find(key)
		if err != nil {
			return err
		}
		if offset < 0 || offset+int64(len(dst)) > o.Size {
			return fmt.Errorf("%w: %s has %d bytes, not %d at %d", bucket.ErrMismatch, key, o.Size, len(dst), offset)
		}
		copy(dst, o.data[offset:])
		bucket.OptionsOf(opts).NoteTag(o.tag)
		return nil
	})
}

// Put implements bucket.Bucket.
func (m *Memory) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	if bucket.OptionsOf(opts).Erases {
		return m.erase(ctx, key)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(body, 0, size), data); err != nil {
		return err
	}
	number := puts.Add(1)
	version, tag := versionOf(data), bucket.Tag(fmt.Sprint(number))
	return m.do(ctx, Call{Put, key}, func() error {
		if number <= m.erased[key] {
			return fmt.Errorf("%s: %w", key, bucket.ErrErased)
		}
		m.set(key, data, version, tag)
		return nil
	})
}

// erase is a Delete to the hook.
func (m *Memory) erase(ctx context.Context, key string) error {
	return m.do(ctx, Call{Delete, key}, func() error {
		m.objects.Delete(key)
		if m.erased == nil {
			m.erased = map[string]int64{}
		}
		m.erased[key] = puts.Load()
		return nil
	})
}

// Swap implements bucket.Bucket.
func (m *Memory) Swap(ctx context.Context, key string, old bucket.Version, body []byte, _ ...bucket.Option) (bucket.Version, error) {
	data, version := bytes.Clone(body), versionOf(body)
	err := m.do(ctx, Call{Swap, key}, func() error {
		if o, _ := m.objects.Get(key); o.Version != old {
			return fmt.Errorf("%s: %w", key, bucket.ErrConflict)
		}
		m.set(key, data, version, "")
		return nil
	})
	if err != nil {
		return bucket.Absent, err
	}
	return version, nil
}

// List implements bucket.Bucket.
func (m *Memory) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	var found []bucket.Info
	err := m.do(ctx, Call{List, prefix}, func() error {
		found = nil
		m.objects.Ascend(max(prefix, after+"\x00"), func(key string, o object) bool {
			if len(found) >= limit || !strings.HasPrefix(key, prefix) {
				return false
			}
			found = append(found, o.Info)
			return true
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Delete implements bucket.Bucket. As in S3, a batch is not atomic.
func (m *Memory) Delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		err := m.do(ctx, Call{Delete, key}, func() error {
			m.objects.Delete(key)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Uploads implements bucket.Bucket. A Memory never leaves one unfinished.
func (m *Memory) Uploads(ctx context.Context, prefix string) ([]bucket.Upload, error) {
	return nil, m.do(ctx, Call{Uploads, prefix}, func() error { return nil })
}

// Abort implements bucket.Bucket.
func (m *Memory) Abort(ctx context.Context, upload bucket.Upload) error {
	return m.do(ctx, Call{Abort, upload.Key}, func() error { return nil })
}
