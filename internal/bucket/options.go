package bucket

import "sync"

// An Option changes how one call is made. A wrapper passes all of them on.
type Option func(*Options)

// Options is what a call's options ask of a driver or a wrapper. Each heeds only its own.
type Options struct {
	// Background is set by [BackgroundIf].
	Background bool
	// MayRetry is for a caller that repeats a Get at a pace of its own. Unless it is nil, an attempt
	// may be silent for as long as a whole call, and another follows only if MayRetry says so.
	// Such a Get is a spare request, and fails with [ErrPutOff] if the store has had its share of those.
	MayRetry func() bool
	// FirstBytes is set by [FirstBytes].
	FirstBytes int
	// Paced has a ReadAt fail with [ErrPutOff] as soon as the store turns it away for the moment.
	Paced bool
	// OnPutOff is set by [OnPutOff].
	OnPutOff func() (again bool)
	// Erases marks the Put of nothing that [Erase] makes. A driver whose writes cannot land late may delete the key instead.
	Erases bool

	hedge    bool
	twin     *Twin
	isOurs   func(data []byte) bool
	listed   Version
	anyStore bool
	noteTag  func(Tag)
}

// OptionsOf applies the options in order.
func OptionsOf(opts []Option) (o Options) {
	for _, apply := range opts {
		apply(&o)
	}
	return o
}

// BackgroundIf marks a Put for which nobody waits. It goes one part at a time and is never
// hedged, so that it leaves the network and the store to the writes that commit pushes.
func BackgroundIf(background bool) Option { return func(o *Options) { o.Background = background } }

// FirstBytes lets a Get of an object that is not empty return only its first n bytes. [Info.Size] may then be theirs. Zero asks for all.
func FirstBytes(n int) Option { return func(o *Options) { o.FirstBytes = n } }

// OnPutOff has a Get call f for each attempt that the store turns away for the moment. F may wait, and says whether to try again.
func OnPutOff(f func() (again bool)) Option { return func(o *Options) { o.OnPutOff = f } }

func paced(o *Options) { o.Paced = true }

// HedgeIf lets a [Monitor] send a call a second time if it is overdue, and take the first success. The twin
// that loses is cancelled, but may still land, like any write that got no answer. So a Put may
// be hedged only if its key never has other linked bytes, and a sweep deletes it again once nothing names it.
// A hedged Swap that fails may have landed, even after [ErrConflict].
func HedgeIf(hedge bool) Option { return func(o *Options) { o.hedge = hedge } }

// A Twin gives the twin of a hedged swap bytes of its own. With the same bytes, the one that
// loses could land after a restore of the bucket, and bring back a version without its files.
type Twin struct {
	// Body is called if the twin is sent.
	Body func() []byte
	// Won says that the swap has succeeded with those bytes.
	Won bool
}

// HasTwin reports whether a swap's caller sends it again itself, and never with the same bytes.
func (o Options) HasTwin() bool { return o.twin != nil }

// WithTwin is for one Swap.
func WithTwin(t *Twin) Option { return func(o *Options) { o.twin = t } }

// Recognize spares a Get the check of a [Pinned] bucket, if isOurs finds that no other cluster could have what was read.
func Recognize(isOurs func(data []byte) bool) Option { return func(o *Options) { o.isOurs = isOurs } }

// Listed spares a Get that check if it finds the version which a listing has just shown.
func Listed(version Version) Option { return func(o *Options) { o.listed = version } }

// AnyStore spares a Get that check whatever its answer, since nothing rests on it.
func AnyStore() Option { return func(o *Options) { o.anyStore = true } }

func retryOnlyIf(mayRetry func() bool) Option { return func(o *Options) { o.MayRetry = mayRetry } }

// A Tag tells one attempt at a Put from its retries and its twin, which have the same key and bytes. By it a retry
// knows that an earlier attempt has landed, though its condition has failed (see [Erase]).
// It is stored as the object's metadata. An object has none if an earlier build or another program wrote it. [Probe] refuses a store that keeps none.
type Tag string

// TagInto has a read that succeeds set tag to that of the write which it has found. It is for checking a store.
func TagInto(tag *Tag) Option {
	var mu sync.Mutex // Both twins may succeed.
	return func(o *Options) {
		o.noteTag = func(found Tag) {
			mu.Lock()
			defer mu.Unlock()
			*tag = found
		}
	}
}

// NoteTag is how a driver answers [TagInto], before its call returns.
func (o Options) NoteTag(tag Tag) {
	if o.noteTag != nil {
		o.noteTag(tag)
	}
}
