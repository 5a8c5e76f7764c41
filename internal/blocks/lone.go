package blocks

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A server that reaches no peer may be one of hundreds, which all need the same few files. The store counts their requests, and not
// their bytes. So once it has missed a file twice, each read takes the whole stripe. See journal/decisions/lone-servers-on-real-history.md.

// bring is [File.fetchFrom] in its turn. The flight may begin before block first, and may also end before it.
func (f *File) bring(ctx context.Context, first, stop int, l lane, wasHere bool) (*flight, error) {
	try := func(around bool) (*flight, error) {
		return f.store.pace(ctx, f.link.Key, func(turn *bucket.Turn) (*flight, error) {
			from, to := first, stop
			if around {
				from, to = f.missingAround(first, stop)
			}
			return f.fetchFrom(ctx, turn, from, to, l, wasHere)
		})
	}
	isLone := l != forGroup && l != forZone && f.store.config.Peers.Isolated()
	if !isLone || wasHere || ctx.Err() != nil || f.isDamaged.Load() {
		return try(false)
	}
	flight, err := try(f.wasMissed.Swap(true))
	if errors.Is(err, bucket.ErrMismatch) { // That may be in a block which this reader does not need.
		f.isDamaged.Store(true)
		return try(false)
	}
	return flight, err
}

// missingAround widens a range to its stripe, but not back past a block that is here.
func (f *File) missingAround(first, stop int) (from, to int) {
	bytes := f.store.stripeBytes()
	if wal.KindOf(f.link.Key) == wal.KindSnapshot { // Every server soon wants all of that one key.
		bytes = min(2*bytes, f.store.laneBytes/2)
	}
	step := max(1, int(min(bytes, f.store.config.Cache.Room()/longReadShare)/f.blockBytes))
	start := first - (f.base+first)%step
	from = first
	for from > max(start, 0) && !f.local.MayHave(f.base+from-1) {
		from--
	}
	return from, max(stop, min(start+step, len(f.link.Sums)))
}
