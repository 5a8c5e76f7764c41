// Package cost lets any code tell the server what a request is about to use. A few stored
// or pushed kilobytes can expand to gigabytes, so the request itself does not show that.
// Package flow keeps the accounts.
//
// Code that runs for a request has three duties: call [Check] or [Meter.Work] in every loop
// that a client can make long, [Meter.Reserve] before it allocates what a client can make
// large, and [Meter.Pause] before it waits.
package cost

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
)

// The texts of these are for a client.
var (
	// ErrBusy means that a request was turned away, or cut off, to keep the server useful.
	ErrBusy = errors.New("the server is too busy; try again shortly")
	// ErrDiskFull means that a request may have no more temporary files.
	ErrDiskFull = errors.New("this server has no more disk space to give to your uploads, so nothing was changed; " +
		"try again when other uploads have ended, send less at a time, or have its operator raise --cache-limit")
)

// A Meter is one request's account. Any method that returns an error may wait, and the
// error ends the work. It is safe for concurrent use. All is given back when the request ends.
type Meter interface {
	// Work returns once the request may compute. Bytes is how much it is about to
	// go through without calling again, if that is much.
	Work(bytes int64) error
	// Widen says how many goroutines compute for the request from now on.
	Widen(goroutines int)
	// Pause gives the processor back, until the next Work.
	Pause()
	// Reserve raises the memory that the request has for one purpose to at least bytes.
	Reserve(purpose string, bytes int64) error
	// Release gives back the memory for one purpose.
	Release(purpose string)
	// AddDisk charges bytes of temporary files, or gives them back if it is negative.
	AddDisk(bytes int64) error
	// UseBucket returns once the request may make one call to the bucket.
	UseBucket(ctx context.Context) (done func(), err error)
}

type meterKey struct{}

// With returns a context whose work is charged to m.
func With(ctx context.Context, m Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// Of returns the meter of a context. Work that no client asked for is [Free].
func Of(ctx context.Context) Meter {
	if m, ok := ctx.Value(meterKey{}).(Meter); ok {
		return m
	}
	return Free{}
}

// A Sparer is a [Meter] that can cut its request off.
type Sparer interface {
	// Spare keeps it from doing so until done is called. It fails if it already has.
	Spare() (done func(), err error)
}

// Spare comes before a change is sent, since the outcome would be unknown if the request were then cut off.
// If it fails, the change must not be sent.
func Spare(ctx context.Context) (done func(), err error) {
	if s, ok := Of(ctx).(Sparer); ok {
		return s.Spare()
	}
	return func() {}, nil
}

// Check is a step of long work. It fails if the work is no longer wanted, and lets others take their turns.
func Check(ctx context.Context) error { return cmp.Or(Of(ctx).Work(0), ctx.Err()) }

// eachStride is how many items of a sequence are one step.
const eachStride = 128

// Each yields a long sequence of cheap items, with a [Check] now and then. It ends at the first error.
func Each[T any](ctx context.Context, items iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		count := 0
		for item, err := range items {
			count++
			if err == nil && count%eachStride == 0 {
				err = Check(ctx)
			}
			if !yield(item, err) || err != nil {
				return
			}
		}
	}
}

// Writer is for bytes that are costly to make, or to take. It passes them on in steps, with a [Check] before each.
func Writer(ctx context.Context, w io.Writer) io.Writer { return writer{ctx, w} }

type writer struct {
	ctx context.Context
	to  io.Writer
}

func (w writer) Write(p []byte) (total int, err error) {
	for step := range slices.Chunk(p, 4*stepBytes) {
		if err := Check(w.ctx); err != nil {
			return total, err
		}
		n, err := w.to.Write(step)
		total += n
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// Free is a Meter that counts nothing and never waits.
type Free struct{}

func (Free) Work(int64) error                          { return nil }
func (Free) Widen(int)                                 {}
func (Free) Pause()                                    {}
func (Free) Reserve(string, int64) error               { return nil }
func (Free) Release(string)                            {}
func (Free) AddDisk(int64) error                       { return nil }
func (Free) UseBucket(context.Context) (func(), error) { return func() {}, nil }

// Reader is for bytes that are parsed and kept. It reserves factor times their number, up to
// maxBytes, as they arrive. A length that a client only announces therefore costs nothing.
func Reader(ctx context.Context, source io.Reader, factor, maxBytes int64) io.Reader {
	return &reader{meter: Of(ctx), source: source, factor: factor, maxBytes: maxBytes}
}

const (
	// Parsed is the purpose for which a [Reader] reserves.
	Parsed = "parsed"
	// KeptBody is reserved for every request as its body arrives. A handler that releases it counts the body itself from then on.
	KeptBody = "body"
	// WaitingBody is reserved while a body that its client has ready is collected in a file.
	WaitingBody = "waiting body"
)

// stepBytes spares most reads a reservation.
const stepBytes = 16 << 10

type reader struct {
	meter            Meter
	source           io.Reader
	factor, maxBytes int64
	read             int64
}

func (r *reader) Read(p []byte) (int, error) {
	n, err := r.source.Read(p)
	before := r.read
	r.read += int64(n)
	if r.read/stepBytes == before/stepBytes {
		return n, err
	}
	return n, cmp.Or(r.meter.Reserve(Parsed, min(r.factor*r.read, r.maxBytes)), r.meter.Work(0), err)
}

// Whatever a handler does with a body, it keeps about KeptFactor times its first maxKeptBodyBytes in memory.
const (
	KeptFactor       = 3
	maxKeptBodyBytes = 1 << 20
)

// KeptBodyBytes returns what [KeptBody] takes for a body of some length.
func KeptBodyBytes(length int64) int64 { return KeptFactor * min(length, maxKeptBodyBytes) }
