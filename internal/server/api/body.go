package api

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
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

// body reads the request's body, whatever its Content-Type says.
func (x *exchange) body(limit int64) ([]byte, error) {
	data, err := io.ReadAll(cost.Reader(x.ctx, http.MaxBytesReader(x.w, x.r.Body, limit), bodyMemoryFactor, bodyMemoryFactor*limit))
	switch _, tooLarge := errors.AsType[*http.MaxBytesError](err); {
	case tooLarge:
		return nil, problem(http.StatusRequestEntityTooLarge, "the body is over %d bytes", limit)
	case errors.Is(err, cost.ErrBusy), errors.Is(err, bucket.ErrUnavailable):
		return nil, err
	case err != nil:
		return nil, invalid("cannot read the body: %v", err)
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

// decodeNothing is for a route that takes no body. A condition there would otherwise be taken for none.
func (x *exchange) decodeNothing() error {
	if x.r.ContentLength == 0 {
		return nil
	}
	return x.decode(new(struct{}))
}

// parseOptions match names exactly, or "Old" would be a second "old", and replace it.
var parseOptions = json.JoinOptions(jsonv1.DefaultOptionsV1(), json.MatchCaseInsensitiveNames(false), json.RejectUnknownMembers(true))

// parse treats an empty body as an empty object. It refuses unknown fields,
// since a misspelled condition would otherwise be no condition at all.
func parse(data []byte, v any) error {
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	// Package json would replace bad text with U+FFFD, and drop a field that is given twice.
	if !jsontext.Value(data).IsValid() {
		return invalid("malformed body: it must be one JSON value, in UTF-8, with no field twice; send other bytes as content_base64")
	}
	if err := json.Unmarshal(data, v, parseOptions); err != nil {
		return invalid("malformed body: %.300v", err)
	}
	return nil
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
