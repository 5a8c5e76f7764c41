package standin

import (
	"encoding/xml"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
)

// An apiError is one of S3's errors.
type apiError struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	status  int
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func newError(status int, code, message string) *apiError {
	return &apiError{Code: code, Message: message, status: status}
}

var (
	errInvalidArgument = newError(400, "InvalidArgument", "A key or parameter is not valid.")
	errMalformedXML    = newError(400, "MalformedXML", "The body is not the XML expected.")
	errIncompleteBody  = newError(400, "IncompleteBody", "The body ended early.")
	errHashMismatch    = newError(400, "XAmzContentSHA256Mismatch", "The body does not have the hash that was signed.")
	errTooLarge        = newError(400, "EntityTooLarge", "One request may carry 5 GiB at most.")
	errPartTooSmall    = newError(400, "EntityTooSmall", "Every part but the last needs 5 MiB.")
	errInvalidPart     = newError(400, "InvalidPart", "A part is unknown or out of order.")
	errQuota           = newError(403, "QuotaExceeded", "The bucket is full.")
	errNoSuchKey       = newError(404, "NoSuchKey", "The key names no object.")
	errNoSuchUpload    = newError(404, "NoSuchUpload", "The upload is finished or never began.")
	errConflict        = newError(409, "ConditionalRequestConflict", "Another write was in progress.")
	errMissingLength   = newError(411, "MissingContentLength", "Content-Length is required.")
	errPrecondition    = newError(412, "PreconditionFailed", "The condition does not hold.")
	errInvalidRange    = newError(416, "InvalidRange", "The range is outside the object.")
	errInternal        = newError(500, "InternalError", "The store failed. Try again.")
	errNotImplemented  = newError(501, "NotImplemented", "The stand-in speaks only part of S3.")
	errSlowDown        = newError(503, "SlowDown", "Send fewer requests.")
)

// A reply is decided when its request takes effect, and sent later.
type reply struct {
	status int
	header http.Header
	// The body is data and then spans.
	data  []byte
	spans spans
}

func xmlReply(status int, document any) (reply, error) {
	data, err := xml.Marshal(document)
	return reply{status: status, header: http.Header{"Content-Type": {"application/xml"}}, data: data}, err
}

func errorReply(err error) reply {
	api := errInternal
	if errors.Is(err, io.ErrUnexpectedEOF) {
		api = errIncompleteBody
	} else if !errors.As(err, &api) {
		slog.Error("request failed", "error", err)
	}
	r, _ := xmlReply(api.status, api) // two strings always marshal
	return r
}

func (r reply) size() int64 {
	size := int64(len(r.data))
	for _, sp := range r.spans {
		size += sp.size
	}
	return size
}

// send returns how many bytes of the body it wrote. If that is not all of
// them, net/http closes the connection.
func (r reply) send(w http.ResponseWriter, pace pace) int64 {
	w.Header().Set("Content-Length", strconv.FormatInt(r.size(), 10))
	for name, values := range r.header {
		w.Header()[name] = values
	}
	w.WriteHeader(r.status)
	n, err := w.Write(r.data)
	sent := int64(n)
	for i := 0; i < len(r.spans) && err == nil; i++ {
		var copied int64
		copied, err = r.spans[i].copyTo(w, pace)
		sent += copied
	}
	return sent
}
