package standin

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
)

// hashHeader has the SHA-256 of a request's body, or says that the client has given none.
const hashHeader = "X-Amz-Content-Sha256"

// verified gives a body to receive, and fails if it did not have the hash that the client signed.
func verified(h http.Header, body io.Reader, receive func(io.Reader) error) error {
	want, _ := hex.DecodeString(h.Get(hashHeader))
	if len(want) != sha256.Size {
		return receive(body)
	}
	hash := sha256.New()
	body = io.TeeReader(body, hash)
	errReceive := receive(body)
	// A parser stops at the end of its document, or at the damage.
	rest, err := io.Copy(io.Discard, io.LimitReader(body, maxXMLBytes))
	mayBeDamage := errReceive == nil || errors.Is(errReceive, errMalformedXML)
	switch {
	case !mayBeDamage || rest == maxXMLBytes:
		return cmp.Or(errReceive, error(errMalformedXML))
	case err != nil:
		return io.ErrUnexpectedEOF
	case !bytes.Equal(hash.Sum(nil), want):
		return errHashMismatch
	}
	return errReceive
}
