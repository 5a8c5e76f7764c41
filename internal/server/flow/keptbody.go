package flow

import (
	"context"
	"io"

	"kedge.dev/kedge/internal/base/cost"
)

// earnestBytes of a body must have arrived before its announced length is believed. Their memory is small memory.
const earnestBytes = 32 << 10

// KeptBody is [cost.Reader] for a request's body of up to limit bytes, which takes factor times its length in memory.
//
// The memory of a long one is reserved in one claim. Hundreds that grew side by side would each get
// a part of what they need, and then end one at a time. A length that is only announced still costs nothing.
func KeptBody(ctx context.Context, source io.Reader, announced, limit, factor int64) io.Reader {
	if announced <= earnestBytes || announced > limit {
		return cost.Reader(ctx, source, factor, factor*limit)
	}
	first := cost.Reader(ctx, io.LimitReader(source, earnestBytes), factor, factor*limit)
	// It takes the place of what [body.Read] would reserve.
	rest := reservation{purpose: bodyPurpose, bytes: bodyFactor*min(announced, maxKeptBodyBytes) + factor*(announced-earnestBytes)}
	return io.MultiReader(first, reserving{cost.Of(ctx), rest}, source)
}

// reserving is an empty reader that makes a reservation.
type reserving struct {
	meter cost.Meter
	reservation
}

func (r reserving) Read([]byte) (int, error) {
	if err := r.meter.Reserve(r.purpose, r.bytes); err != nil {
		return 0, err
	}
	return 0, io.EOF
}
