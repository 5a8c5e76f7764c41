package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"kedge.dev/kedge/internal/server/api"
)

// Long work gives up after maxFruitless attempts in a row that got no further.
// The pause between them starts at firstPause, and doubles.
const (
	maxFruitless = 5
	firstPause   = 500 * time.Millisecond
)

// errInterrupted marks an answer that was cut short.
var errInterrupted = errors.New("interrupted")

// mayPass reports whether an error is of the network, a server or storage.
func mayPass(err error) bool {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Status >= http.StatusInternalServerError
	}
	_, unanswered := errors.AsType[*url.Error](err)
	return unanswered || errors.Is(err, errInterrupted) || errors.Is(err, io.ErrUnexpectedEOF)
}

// persist repeats work that is interrupted. Advance measures how far it has got.
func persist(ctx context.Context, progress func(string), advance func() int, attempt func(context.Context) error) error {
	for fruitless := 0; ; {
		before := advance()
		err := attempt(ctx)
		if ctx.Err() != nil || !mayPass(err) {
			return err
		}
		if fruitless++; advance() > before {
			fruitless = 1
		}
		if fruitless == maxFruitless {
			return fmt.Errorf("%w; run the same command again once the server is back", err)
		}
		progress(fmt.Sprintf("Trying again (%v)", err))
		select {
		case <-time.After(firstPause << (fruitless - 1)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
