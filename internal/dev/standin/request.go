package standin

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// These are S3's limits.
const (
	maxKeyBytes  = 1024
	maxPutBytes  = 5 << 30
	maxListKeys  = 1000
	maxBatchKeys = 1000
	maxParts     = 10000
	minPartBytes = 5 << 20
	maxXMLBytes  = 8 << 20
)

// A request is an S3 request, received in full. Nothing that follows depends
// on its connection, so it can take effect after its client has left.
type request struct {
	op     control.Op
	method string
	client string
	bucket string
	// paths holds each "BUCKET/KEY" named, or the prefix of a listing. Only a
	// batch delete has more than one.
	paths  []string
	query  url.Values
	header http.Header

	content *draft          // of a put, swap or part
	parts   []completedPart // of a complete
	body    []byte          // in place of those two, for an upstream
	// keepUpload is set by that fault.
	keepUpload bool
	// onDisk is how long the disk has taken over it so far.
	onDisk time.Duration
}

func (r *request) path() string { return r.paths[0] }

// keyOf returns the key in a database key that names something in r's bucket.
func (r *request) keyOf(stored string) string { return stored[len(objectSpace)+len(r.bucket)+1:] }

func parseRequest(r *http.Request) (*request, error) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	req := &request{method: r.Method, client: clientOf(r.Header), bucket: bucket, query: r.URL.Query(), header: r.Header}
	if key == "" {
		req.op, key = bucketOp(r.Method, req.query), req.query.Get("prefix")
	} else {
		req.op = objectOp(r.Method, req.query, r.Header)
	}
	req.paths = []string{bucket + "/" + key}
	switch {
	case req.op == "" || bucket == "" || r.Header.Get("X-Amz-Copy-Source") != "",
		strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-"):
		return nil, errNotImplemented
	case !validKey(bucket) || !validKey(key):
		return nil, errInvalidArgument
	}
	return req, nil
}

func validKey(key string) bool {
	return len(key) <= maxKeyBytes && utf8.ValidString(key) && !strings.Contains(key, "\x00")
}

// clientOf returns the access key id in a version 4 signature.
func clientOf(h http.Header) string {
	_, credential, _ := strings.Cut(h.Get("Authorization"), "Credential=")
	id, _, _ := strings.Cut(credential, "/")
	return id
}

func bucketOp(method string, query url.Values) control.Op {
	switch {
	case method == http.MethodGet && !query.Has("delimiter") && (query.Get("list-type") == "2" || query.Has("uploads")):
		return control.List
	case method == http.MethodPost && query.Has("delete"):
		return control.Delete
	}
	return ""
}

func objectOp(method string, query url.Values, h http.Header) control.Op {
	if query.Has("uploadId") {
		return uploadOps[method]
	}
	switch {
	case method == http.MethodGet:
		return control.Get
	case method == http.MethodHead:
		return control.Head
	case method == http.MethodDelete:
		return control.Delete
	case method == http.MethodPost && query.Has("uploads"):
		return control.Begin
	case method == http.MethodPut && h.Get(tagHeader) == "" && (h.Get("If-Match") != "" || h.Get("If-None-Match") != ""):
		return control.Swap
	case method == http.MethodPut:
		return control.Put
	}
	return ""
}

var uploadOps = map[string]control.Op{
	http.MethodPut:    control.Part,
	http.MethodPost:   control.Complete,
	http.MethodDelete: control.Abort,
}

// receive reads the request's body.
func (d *disk) receive(req *request, body io.Reader, size int64) (err error) {
	switch {
	case req.op == control.Put || req.op == control.Swap || req.op == control.Part:
		req.content, err = d.receiveContent(req.op, body, size)
	case req.op == control.Complete:
		req.parts, err = parseCompletion(body)
	case req.op == control.Delete && req.query.Has("delete"):
		req.paths, err = parseDeletion(req.bucket, body)
	}
	return err
}

func (d *disk) receiveContent(op control.Op, body io.Reader, size int64) (*draft, error) {
	switch {
	case size < 0:
		return nil, errMissingLength
	case size > maxPutBytes:
		return nil, errTooLarge
	case size > maxInlineBytes || op == control.Part:
		return d.fileDraft(body, size)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, io.ErrUnexpectedEOF
	}
	return inlineDraft(data), nil
}
