package api

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// maxSmallBodyBytes bounds a request's body, unless it changes refs.
	maxSmallBodyBytes = 64 << 10
	// maxChangeBytes bounds the body of a request that changes refs.
	maxChangeBytes = 16 << 20
	// bodyMemoryFactor is how many times its length a body takes in memory while it is handled.
	bodyMemoryFactor = 4
	// maxValues bounds the values in such a body, since "{}" takes thirty times its
	// length once it is parsed. It allows for [push.MaxUpdates] updates.
	maxValues = 3*push.MaxUpdates + 1000
	// valueBytes is the memory that one takes, in a slice that grows.
	valueBytes = 200
)

// body reads the request's body, whatever its Content-Type says. A byte-order mark, as Windows saves one, gives its encoding.
func (x *exchange) body(limit int64) ([]byte, error) {
	space := scratch.NewSpaceFor(x.ctx, x.TempDir, limit)
	defer space.Close()
	var data []byte
	sent, err := space.AwaitWhole(x.ctx, http.MaxBytesReader(x.w, x.r.Body, limit), bodyMemoryFactor)
	if err == nil {
		data, err = io.ReadAll(transform.NewReader(sent, unicode.BOMOverride(transform.Nop)))
	}
	switch _, tooLarge := errors.AsType[*http.MaxBytesError](err); {
	case tooLarge:
		return nil, problem(http.StatusRequestEntityTooLarge, "the body is over %d bytes", limit)
	case errors.Is(err, cost.ErrBusy), errors.Is(err, bucket.ErrUnavailable):
		return nil, err
	case err != nil:
		// The link failed, and not the request, of which an earlier copy may have applied.
		return nil, problem(http.StatusServiceUnavailable, "the body did not arrive whole: %v", err)
	}
	return data, x.Gate.Recheck(x.ctx, x.grant) // For the routes that have no caller to do it.
}

func (x *exchange) decode(v any) error {
	data, err := x.body(maxSmallBodyBytes)
	if err != nil {
		return err
	}
	return parse(data, v)
}

// decodeOptional is for a route that may be called with no body.
func (x *exchange) decodeOptional(v any) error {
	data, err := x.body(maxSmallBodyBytes)
	if err != nil || len(bytes.TrimSpace(data)) == 0 {
		return err
	}
	return parse(data, v)
}

// decodeNothing is for a route that takes no body. A condition there would otherwise be taken for none.
func (x *exchange) decodeNothing() error {
	if x.r.ContentLength == 0 {
		return nil
	}
	return x.decodeOptional(new(struct{}))
}

func (x *exchange) decodeChange(v any) error {
	data, err := x.body(maxChangeBytes)
	if err != nil {
		return err
	}
	values, meter := int64(countValues(data)), cost.Of(x.ctx)
	if values > maxValues {
		return problem(http.StatusRequestEntityTooLarge, "the body has over %d values", maxValues)
	}
	if err := cmp.Or(meter.Reserve("values", values*valueBytes), meter.Work(values*valueBytes+bodyMemoryFactor*int64(len(data)))); err != nil {
		return err
	}
	return parse(data, v)
}

// countValues counts the commas of a JSON text that are outside its strings.
func countValues(data []byte) (count int) {
	for i, quoted := 0, false; i < len(data); i++ {
		switch c := data[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == ',' && !quoted:
			count++
		}
	}
	return count
}
