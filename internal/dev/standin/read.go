package standin

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// A file can vanish between a lookup and its opening, if the object is
// replaced just then. One that keeps vanishing was lost from the disk.
const maxOpenAttempts = 100

func (d *disk) read(req *request) (r reply, err error) {
	for range maxOpenAttempts {
		if r, err = d.readOnce(req); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return r, err
}

func (d *disk) readOnce(req *request) (reply, error) {
	o, err := d.get(objectSpace + req.path())
	if err != nil {
		return reply{}, err
	}
	if err := checkMatch(o, req.header.Get("If-Match")); err != nil {
		return reply{}, err
	}
	r := reply{status: http.StatusOK, header: http.Header{
		"Etag":          {o.ETag},
		"Last-Modified": {time.Unix(o.Modified, 0).UTC().Format(http.TimeFormat)},
	}}
	if o.Tag != "" {
		r.header.Set(tagHeader, o.Tag)
	}
	if matches(o, req.header.Get("If-None-Match")) {
		r.status = http.StatusNotModified
		return r, nil
	}
	start, end := int64(0), o.Size
	if text := req.header.Get("Range"); text != "" {
		if start, end, err = parseRange(text, o.Size); err != nil {
			return reply{}, err
		}
		r.status = http.StatusPartialContent
		r.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, o.Size))
	}
	r.header.Set("Content-Type", "application/octet-stream")
	switch {
	case req.op == control.Head:
		r.header.Set("Content-Length", strconv.FormatInt(end-start, 10))
	case o.Pieces == nil:
		r.data = o.Data[start:end]
	default:
		r.spans, err = d.open(o.Pieces, start, end)
	}
	return r, err
}

// checkMatch fails unless o exists and meets the condition, if there is one.
func checkMatch(o *object, ifMatch string) error {
	switch {
	case o == nil:
		return errNoSuchKey
	case ifMatch != "" && !matches(o, ifMatch):
		return errPrecondition
	}
	return nil
}

func matches(o *object, condition string) bool {
	return o != nil && (condition == "*" || sameETag(condition, o.ETag))
}

func sameETag(a, b string) bool { return strings.Trim(a, `"`) == strings.Trim(b, `"`) }

// parseRange reads "bytes=A-B", "bytes=A-" or "bytes=-N". The range that it
// returns is never empty, and lies within size.
func parseRange(text string, size int64) (start, end int64, err error) {
	spec, isBytes := strings.CutPrefix(text, "bytes=")
	firstText, lastText, isRange := strings.Cut(spec, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	switch {
	case firstErr == nil && lastErr == nil:
		start, end = int64(first), min(int64(last)+1, size)
	case firstErr == nil && lastText == "":
		start, end = int64(first), size
	case firstText == "" && lastErr == nil:
		start, end = max(size-int64(last), 0), size
	}
	if !isBytes || !isRange || start >= end {
		return 0, 0, errInvalidRange
	}
	return start, end, nil
}
