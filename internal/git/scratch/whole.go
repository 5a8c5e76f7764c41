package scratch

import (
	"bytes"
	"context"
	"errors"
	"io"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// A body of under shortBodyBytes is not worth a file.
	shortBodyBytes = 96 << 10
	// A longer body takes under waitingBytes of memory until it is whole.
	waitingBytes = shortBodyBytes + 5*blockBytes
)

// AwaitWhole is [cost.Reader] for a body that is of no use until all of it has come. A long one waits in a file, and its
// memory is then reserved at once. Many that reserved it as they came would fill the pool with parts, and end one by one.
// With no disk to wait on, the body does just that.
func (s *Space) AwaitWhole(ctx context.Context, body io.Reader, factor int64) (io.Reader, error) {
	first, err := io.ReadAll(cost.Reader(ctx, io.LimitReader(body, shortBodyBytes), 1, shortBodyBytes))
	if err != nil {
		return nil, err
	}
	asItComes := func(parts ...io.Reader) io.Reader {
		return cost.Reader(ctx, io.MultiReader(parts...), factor, factor*s.limitBytes)
	}
	if len(first) < shortBodyBytes {
		return asItComes(bytes.NewReader(first)), nil
	}
	s.meter.Release(cost.KeptBody)
	if err := s.meter.Reserve(cost.WaitingBody, waitingBytes); err != nil {
		return nil, err
	}
	spool := &Spool{space: s}
	if spool.spill() != nil {
		return asItComes(bytes.NewReader(first), body), nil
	}
	for part := first; ; {
		before := spool.Len()
		if _, errDisk := spool.Write(part); errDisk != nil {
			return asItComes(spool.Reader(), bytes.NewReader(part[spool.Len()-before:]), body), nil
		}
		if err != nil {
			break
		}
		var n int
		if n, err = body.Read(first); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		part = first[:n]
	}
	s.meter.Release(cost.WaitingBody)
	return asItComes(spool.Reader()), s.meter.Reserve(cost.Parsed, factor*spool.Len()+cost.KeptBodyBytes(spool.Len()))
}
