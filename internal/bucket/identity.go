package bucket

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A server that has a [Witness] reads the shared object once in sharedReadGap, whatever its load. So 400 read it 200 times a second.
const sharedReadGap = 2 * time.Second

// ErrOtherStore is an [ErrUnavailable] of a server whose bucket is no longer the one that it started on.
var ErrOtherStore = fmt.Errorf("%w: the bucket's address now leads to another store, or to one that was emptied", ErrUnavailable)

// An Identity tells our store from any other, by one object that never changes.
type Identity struct {
	Key, Content string

	// witness, unless nil, is read when sharedReads allows no more.
	witness     atomic.Pointer[Witness]
	sharedReads *rate.Limiter
	// doubted says that the last object to be read was not ours. Only the shared one can end that.
	doubted atomic.Bool
}

// A Witness is an object that only one server reads often, and that no other store has. All servers share the
// identity's object, and a store serves one key only so often. A witness can pass a check, but never fails one.
type Witness struct {
	Key    string
	IsOurs func(content []byte) bool
}

// NewIdentity returns that of the store in which a key has some content.
func NewIdentity(key, content string) *Identity {
	return &Identity{Key: key, Content: content, sharedReads: rate.NewLimiter(rate.Every(sharedReadGap), 1)}
}

// Check fails with [ErrOtherStore] unless get reads from our store, or else with get's error.
func (id *Identity) Check(get func(key string) ([]byte, error)) error {
	has := func(w Witness) error {
		content, err := get(w.Key)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		if err != nil || !w.IsOurs(content) {
			id.doubted.Store(true)
			return fmt.Errorf("%w (%s is missing or has changed)", ErrOtherStore, w.Key)
		}
		return nil
	}
	if w := id.witness.Load(); w != nil && !id.doubted.Load() && !id.sharedReads.Allow() {
		if err := has(*w); !errors.Is(err, ErrOtherStore) {
			return err
		}
	}
	err := has(Witness{id.Key, func(content []byte) bool { return string(content) == id.Content }})
	if err == nil {
		id.doubted.Store(false)
	}
	return err
}
