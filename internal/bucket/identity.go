package bucket

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A server that has a [Witness] reads the shared object once in sharedReadGap, whatever its load. It can save up
// its part of fleetBurst, or serverBurst if that is less. So up to 400 servers read it at most 500 times in any second.
const (
	sharedReadGap = 2 * time.Second
	serverBurst   = 8
	fleetBurst    = 250
)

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
	// Servers, unless nil, returns how many share the identity.
	Servers func() int
}

// NewIdentity returns that of the store in which a key has some content.
func NewIdentity(key, content string) *Identity {
	return &Identity{Key: key, Content: content, sharedReads: rate.NewLimiter(rate.Every(sharedReadGap), serverBurst)}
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
	if w := id.witness.Load(); w != nil && !id.doubted.Load() && !id.mayReadShared(w) {
		if err := has(*w); !errors.Is(err, ErrOtherStore) {
			return err
		}
	}
	err := has(Witness{Key: id.Key, IsOurs: func(content []byte) bool { return string(content) == id.Content }})
	if err == nil {
		id.doubted.Store(false)
	}
	return err
}

func (id *Identity) mayReadShared(w *Witness) bool {
	if w.Servers != nil && id.sharedReads.Tokens() >= 1 {
		id.sharedReads.SetBurst(min(serverBurst, max(1, fleetBurst/max(1, w.Servers()))))
	}
	return id.sharedReads.Allow()
}
