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
