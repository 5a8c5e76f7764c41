// Package bucket is all that Kedge uses of object storage: one narrow interface, [Bucket], and
// links, which name immutable bytes by hash. A server's calls pass through these wrappers, in order:
//
//	Monitor        knows when storage is down, and ends the waits for it; paces reads while it throttles
//	hedger         sends an overdue call a second time
//	Pinned         checks that the store is still the same one
//	Metered        counts and times the calls
//	retry.Bucket   divides a call into requests, and repeats them
//
// The drivers are the packages s3 and folder. A folder needs no retries.
package bucket

import (
	"context"
	"errors"
	"io"
	"time"
)

// A Version identifies the content of an object. It is the store's ETag.
type Version string

// Absent is the version of an object that does not exist.
const Absent Version = ""

// PartBytes is the most that Put sends in one request, unless the object
// would then have too many parts. It is a whole number of chunks, so a
// chunk is read from one part.
const PartBytes = 2 * ChunkBytes

var (
	// ErrNotFound means that the key names no object.
	ErrNotFound = errors.New("no such object")
	// ErrUnchanged means that a conditional read found the version it knew.
	ErrUnchanged = errors.New("object is unchanged")
	// ErrConflict means that a swap's condition did not hold, or that the
	// store asked a racing writer to try again. This attempt wrote nothing.
	ErrConflict = errors.New("object was changed by another writer")
)

// Info describes a stored object.
type Info struct {
	Key     string
	Size    int64
	Version Version
	// Modified is by the store's clock, in whole seconds. A store may round either way.
	Modified time.Time
}

// An Upload is a multipart upload that was begun and never finished.
type Upload struct {
	Key   string
	ID    string
	Begun time.Time
}

// A Bucket is strongly consistent object storage. Every method but Swap may be
// repeated without harm, and retries transient failures until its context ends
// or it has long made no progress. It then fails with [ErrUnavailable].
type Bucket interface {
	// Get reads a whole small object. If it still has the version known, Get
	// returns ErrUnchanged. With known Absent the read is unconditional.
	Get(ctx context.Context, key string, known Version, opts ...Option) ([]byte, Info, error)

	// ReadAt fills dst from the object, starting at offset. If the object is too short
	// for that, it fails with [ErrMismatch].
	ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...Option) error

	// Put stores size bytes under key, in parallel parts if there are many.
	Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...Option) error

	// Swap replaces the object if it has the version old, or creates it if old
	// is Absent. It repeats only a request that the store has turned away. After any error
	// other than ErrConflict the outcome is unknown: the write may have
	// landed, and may yet. One that the store holds ends with [ErrUnanswered].
	Swap(ctx context.Context, key string, old Version, body []byte, opts ...Option) (Version, error)

	// List returns, in order, up to limit objects whose keys start with prefix
	// and sort after the key after. Fewer than limit means that none are left.
	List(ctx context.Context, prefix, after string, limit int) ([]Info, error)

	// Delete removes objects. A key that names nothing is not an error.
	Delete(ctx context.Context, keys ...string) error

	// Uploads lists the unfinished multipart uploads under prefix.
	Uploads(ctx context.Context, prefix string) ([]Upload, error)

	// Abort discards an unfinished upload. If that was being completed, or a store lists it
	// though it has been, the object may lose its bytes.
	Abort(ctx context.Context, upload Upload) error
}

// As returns the outermost of b's wrappers, or its driver, that is a T. Every wrapper has a method Unwrap for this.
func As[T any](b Bucket) (T, bool) {
	for layer := any(b); ; {
		found, ok := layer.(T)
		wrapper, wraps := layer.(interface{ Unwrap() any })
		if ok || !wraps {
			return found, ok
		}
		layer = wrapper.Unwrap()
	}
}
