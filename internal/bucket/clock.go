package bucket

import "time"

// A Clock is a driver whose store has a clock of its own.
type Clock interface {
	// Reached returns a time that the store's clock has reached, or zero if none is known. It makes no request.
	Reached() time.Time
}

// LaterClock returns a clock that tells the later of own's time and the store's.
func LaterClock(b Bucket, own func() time.Time) func() time.Time {
	store, ok := As[Clock](b)
	if !ok {
		return own
	}
	return func() time.Time {
		now := own()
		if reached := store.Reached(); reached.After(now) {
			return reached
		}
		return now
	}
}

// StoreClock returns a clock that tells the store's time, or own's while that is not known.
func StoreClock(b Bucket, own func() time.Time) func() time.Time {
	store, ok := As[Clock](b)
	if !ok {
		return own
	}
	return func() time.Time {
		if reached := store.Reached(); !reached.IsZero() {
			return reached
		}
		return own()
	}
}

// clockLag is how far [Clock.Reached] may be behind the store's clock: a reply's date is in whole seconds, and takes a while to arrive.
const clockLag = 2 * time.Second

// EarlierClock returns a clock that tells the earlier of own's time and the store's.
func EarlierClock(b Bucket, own func() time.Time) func() time.Time {
	store, ok := As[Clock](b)
	if !ok {
		return own
	}
	return func() time.Time {
		now := own()
		if reached := store.Reached(); !reached.IsZero() && reached.Add(clockLag).Before(now) {
			return reached.Add(clockLag)
		}
		return now
	}
}
