package lfs

import (
	"errors"
	"io"
	"net/http"
)

// maxDrainBytes bounds what is read of a request that has already failed.
const maxDrainBytes = 4 << 20

// A promptBody is a request's body. Its errors are the client's.
type promptBody struct{ *exchange }

func (b promptBody) Read(p []byte) (int, error) {
	n, err := b.r.Body.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		return n, refuse(http.StatusBadRequest, "the request was cut short")
	}
	return n, err
}

// drain reads on in a request that has failed. To close a connection with bytes
// unread resets it, which can take the reason away from a client that is still
// sending. Strangers are not worth the wait.
func (x *exchange) drain() {
	if x.caller != nil && x.caller.Grant != nil {
		x.seat.Leave()
		_, _ = io.CopyN(io.Discard, promptBody{x}, maxDrainBytes)
	}
}
