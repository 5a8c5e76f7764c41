package bucket

import "context"

type presumingKey struct{}

// Presuming returns a context in which a read or a listing that finds nothing is spared the check of a [Pinned] bucket.
// An empty store would say the same. So it is for a caller that gives no answer which rests on that absence before a later check.
func Presuming(ctx context.Context) context.Context {
	return context.WithValue(ctx, presumingKey{}, true)
}

func presumes(ctx context.Context) bool { return ctx.Value(presumingKey{}) != nil }

// CheckStore makes the check of a [Pinned] bucket by itself. It passes if b is not pinned.
func CheckStore(ctx context.Context, b Bucket) error {
	pinned, ok := As[*Pinned](b)
	if !ok {
		return nil
	}
	ctx, done := Wait(ctx, b)
	defer done()
	return pinned.check(ctx)
}
