package s3

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"kedge.dev/kedge/internal/bucket"
)

// A status of 200 proves nothing. A balancer may have sent the request to a web server, and
// S3 itself sends some statuses before it knows the result. So each call looks for what only
// the store's finished answer has, and without it fails like one that got no answer.

// maxResultBytes bounds the answer to a deletion of many keys.
const maxResultBytes = 8 << 20

var errNotTheStore = errors.New("the reply is not the store's, or is cut short")

func unproven(missing string) error { return fmt.Errorf("%w: it has no %s", errNotTheStore, missing) }

// checkReply looks at what the SDK would not pass on.
func checkReply(req *http.Request, resp *http.Response) error {
	if resp.StatusCode == http.StatusNotModified {
		known, tag := req.Header.Get("If-None-Match"), resp.Header.Get("Etag")
		if known == "" || (tag != "" && bareTag(tag) != bareTag(known)) {
			return unproven("version that was asked about")
		}
	}
	switch {
	case resp.StatusCode >= http.StatusMultipleChoices:
	case req.Method == http.MethodGet && isWebPage(req, resp):
		return fmt.Errorf("%w: it is a web page", errNotTheStore)
	case req.Method == http.MethodDelete && resp.StatusCode != http.StatusNoContent:
		return unproven("status of 204")
	case req.Method == http.MethodPut:
		// A page may have an ETag too.
		if body, err := takeBody(resp, maxErrorBytes); err != nil || len(bytes.TrimSpace(body)) > 0 {
			return errors.Join(fmt.Errorf("%w: it has a body", errNotTheStore), err)
		}
	case req.Method == http.MethodPost && req.URL.Query().Has("delete"):
		if body, err := takeBody(resp, maxResultBytes); err != nil || !bytes.Contains(body, []byte("DeleteResult")) {
			return errors.Join(unproven("result"), err)
		}
	}
	return nil
}

func bareTag(tag string) string { return strings.Trim(strings.TrimPrefix(tag, "W/"), `"`) }

// isWebPage allows for an object that a tool has copied, and given a type by its name or its content.
func isWebPage(req *http.Request, resp *http.Response) bool {
	return strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html") && resp.Header.Get("X-Amz-Request-Id") == "" &&
		!strings.Contains(strings.ToLower(path.Ext(req.URL.Path)), "htm")
}

// takeBody reads a body, and leaves it to be read again.
func takeBody(resp *http.Response, maxBytes int64) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxBytes))
	_ = resp.Body.Close()
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

// nextPage returns where a listing goes on, or "" if it ends. It must say one or the other.
func nextPage(truncated *bool, next *string) (string, error) {
	switch {
	case truncated == nil || (*truncated && aws.ToString(next) == ""):
		return "", unproven("end")
	case *truncated:
		return *next, nil
	}
	return "", nil
}

// versionOf returns the version in the answer to a write.
func versionOf(etag *string) (bucket.Version, error) {
	if aws.ToString(etag) == "" {
		return bucket.Absent, unproven("ETag")
	}
	return bucket.Version(*etag), nil
}

// notAfter caps an object's date by that of the reply. Retention is counted from such dates,
// so one that lay in the future would end it at once. So would one that was moved into the past,
// and a proxy dates replies by a clock of its own. So this machine's must contradict the date too.
func notAfter(modified time.Time, reply http.Header) time.Time {
	now, err := http.ParseTime(reply.Get("Date"))
	if own := time.Now().UTC().Truncate(time.Second); own.After(now) {
		now = own
	}
	if err == nil && modified.After(now) {
		return now
	}
	return modified
}
