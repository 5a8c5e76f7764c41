package retry

import (
	"context"
	"errors"
	"io"

	"kedge.dev/kedge/internal/bucket"
)

// MaxKeys is the most that one request lists or deletes.
const MaxKeys = 1000

var (
	// ErrStalled ends a request in which no byte has moved for too long.
	ErrStalled = errors.New("storage went silent")
	// ErrGatewayTimeout means that something in front of the store gave up waiting for it.
	ErrGatewayTimeout = errors.New("a gateway timed out")
	// ErrUploadGone means that an upload in parts has been completed or aborted, or no longer has the parts that were sent.
	ErrUploadGone = errors.New("the upload is gone")
	// ErrNotNow means that the store has turned a request away for the moment, to shed load or for credentials that are due for renewal.
	ErrNotNow = errors.New("storage put the request off")
)

// A Driver speaks a store's protocol. Each method makes one attempt, and has its [Attempt]
// watch it. Any failure may be followed by another attempt, unless it is marked [Final].
// Otherwise the methods are as those of [bucket.Bucket].
type Driver interface {
	Get(ctx context.Context, a *Attempt, key string, known bucket.Version, firstBytes int) ([]byte, bucket.Info, bucket.Tag, error)
	ReadAt(ctx context.Context, a *Attempt, key string, dst []byte, offset int64) (bucket.Tag, error)
	Put(ctx context.Context, a *Attempt, key string, body *io.SectionReader, tag bucket.Tag) error
	// PutIf is Put with a Swap's condition.
	PutIf(ctx context.Context, a *Attempt, key string, old bucket.Version, body *io.SectionReader, tag bucket.Tag) error
	// Swap is repeated only after [ErrNotNow], so only ctx limits how long it waits.
	Swap(ctx context.Context, key string, old bucket.Version, body []byte) (bucket.Version, error)
	// List returns one page. The cursor is empty for the first, and next is after the last.
	List(ctx context.Context, a *Attempt, prefix, after, cursor string, limit int) (page []bucket.Info, next string, _ error)
	Delete(ctx context.Context, a *Attempt, keys []string) error

	Begin(ctx context.Context, a *Attempt, key string, tag bucket.Tag) (bucket.Upload, error)
	// PutPart returns what Complete needs to know of the part. They are numbered from 1.
	PutPart(ctx context.Context, a *Attempt, upload bucket.Upload, number int, body *io.SectionReader) (bucket.Version, error)
	Complete(ctx context.Context, a *Attempt, upload bucket.Upload, parts []bucket.Version) error
	Abort(ctx context.Context, a *Attempt, upload bucket.Upload) error
	// Uploads is paged as List is, by a cursor whose Key is empty at both ends.
	Uploads(ctx context.Context, a *Attempt, prefix string, cursor bucket.Upload) (page []bucket.Upload, next bucket.Upload, _ error)

	// Rules takes a refusal to tell for an answer.
	Rules(ctx context.Context, a *Attempt) (bucket.Rules, error)

	// Address says where the bucket is.
	Address() string
	// Close drops idle connections.
	Close()
}

// Final marks an answer that asking again would not change.
func Final(err error) error { return finalError{err} }

type transientError struct{ error }

func (t transientError) Unwrap() error { return t.error }

func (transientError) Is(target error) bool { return target == bucket.ErrTransient }

type finalError struct{ error }

func (f finalError) Unwrap() error { return f.error }
