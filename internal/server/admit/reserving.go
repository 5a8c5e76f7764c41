package admit

import (
	"context"
	"io"
)

// A Cost says how much memory a request takes for the bytes that it has read.
type Cost struct {
	// FreeBytes may be read with no reservation.
	FreeBytes int64
	// A longer request takes Factor times its length, up to MaxBytes.
	Factor, MaxBytes int64
}

// Reserving returns a reader that reserves memory for the bytes of source as they
// arrive. A length that a client only announces therefore costs nothing.
func (s *Seat) Reserving(ctx context.Context, source io.Reader, cost Cost) io.Reader {
	return &reservingReader{ctx: ctx, seat: s, source: source, cost: cost, covered: cost.FreeBytes}
}

// reserveAheadBytes spares most reads the room's lock.
const reserveAheadBytes = 64 << 10

type reservingReader struct {
	ctx    context.Context
	seat   *Seat
	source io.Reader
	cost   Cost
	// covered is how many bytes may be read before more memory is needed.
	read, covered int64
}

func (r *reservingReader) Read(p []byte) (int, error) {
	n, err := r.source.Read(p)
	r.read += int64(n)
	if r.read > r.covered {
		covered := r.read + reserveAheadBytes
		if err := r.seat.Reserve(r.ctx, min(r.cost.Factor*covered, r.cost.MaxBytes)); err != nil {
			return 0, err
		}
		r.covered = covered
	}
	return n, err
}
