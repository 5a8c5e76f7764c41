package lfs

import (
	"errors"
	"io"
	"net/http"

	"kedge.dev/kedge/internal/base/cost"
)

// maxDrainBytes bounds what is read of a request that has already failed.
const maxDrainBytes = 4 << 20

// A requestBody reports a failed read as the client's error, unless flow control has refused it.
type requestBody struct{ *exchange }

func (b requestBody) Read(p []byte) (int, error) {
	n, err := b.r.Body.Read(p)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, cost.ErrBusy) {
		return n, refuse(http.StatusBadRequest, "the request was cut short")
	}
	return n, err
}

// drain reads more of a request that has failed. Closing a connection with bytes
// unread resets it, and a client that is still sending may then miss the answer.
// This is done only for clients that have a token.
func (x *exchange) drain() {
	if x.caller != nil && x.caller.Grant != nil {
		_, _ = io.CopyN(io.Discard, requestBody{x}, maxDrainBytes)
	}
}
