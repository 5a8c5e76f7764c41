package api

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"strconv"

	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/reply"
)

// getFile never sends a file's real content type, so that no browser runs it.
func getFile(x *exchange) error {
	byLine := x.query.Has("lines")
	if byLine && x.r.Header.Get("Range") != "" {
		return invalid("give lines or a Range, not both")
	}
	return x.browse(func(r *browse.Repository) error {
		c, entry, err := locate(x, r)
		if err != nil {
			return err
		}
		file, err := browse.OpenFile(r, entry)
		if err == nil && x.flag("lfs") {
			file, err = browse.OpenLFS(r, x.LFS, c.Tree, x.r.PathValue("path"))
		}
		if err != nil {
			return err
		}
		header := x.w.Header()
		header.Set("Content-Type", "application/octet-stream")
		header.Set("ETag", strconv.Quote(file.Hash))
		header.Set("Kedge-Commit", c.ID.String())
		if byLine {
			return file.WriteLines(x.w, linesOf(x))
		}
		return sendBytes(x, file)
	})
}

// linesOf returns the lines that a request asks for, which have been checked.
func linesOf(x *exchange) browse.Lines {
	if lines, given := browse.ParseLines(x.query.Get("lines")); given {
		return lines
	}
	return browse.Lines{}
}

func sendBytes(x *exchange, file browse.File) error {
	header, body := x.w.Header(), lateStatus{x.w, http.StatusOK}
	header.Set("Accept-Ranges", "bytes")
	start, end, isPart := rangeOf(x.r, file)
	switch {
	case isPart && start >= file.Size:
		header.Set("Content-Range", fmt.Sprint("bytes */", file.Size))
		return fmt.Errorf("%w: it has %d bytes", browse.ErrOutOfRange, file.Size)
	case isPart:
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, file.Size))
		body.status = http.StatusPartialContent
	}
	header.Set("Content-Length", strconv.FormatInt(end-start, 10))
	if x.r.Method == http.MethodHead {
		return nil
	}
	return file.WriteBytes(body, start, end-start)
}

var oneRange = regexp.MustCompile(`^(?i:bytes)=([0-9]*)-([0-9]*)$`)

// rangeOf returns the bytes that a request asks for. As HTTP allows, several ranges, or a malformed one, get the whole file.
func rangeOf(r *http.Request, file browse.File) (start, end int64, isPart bool) {
	asked, tag := oneRange.FindStringSubmatch(r.Header.Get("Range")), strconv.Quote(file.Hash)
	if asked == nil || r.Method != http.MethodGet || cmp.Or(r.Header.Get("If-Range"), tag) != tag {
		return 0, file.Size, false
	}
	// A number that is too large becomes the largest.
	first, _ := strconv.ParseInt(asked[1], 10, 64)
	last, _ := strconv.ParseInt(asked[2], 10, 64)
	switch hasFirst, hasLast := asked[1] != "", asked[2] != ""; {
	case hasFirst && !hasLast:
		return first, file.Size, true
	case hasFirst && first <= last:
		return first, min(last, file.Size-1) + 1, true
	case !hasFirst && hasLast && file.Size > 0:
		return max(0, file.Size-last), file.Size, true
	}
	return 0, file.Size, false
}

// A lateStatus sends the status with the first bytes, so that a failure before them can be explained.
type lateStatus struct {
	w      *reply.Writer
	status int
}

func (b lateStatus) Write(p []byte) (int, error) {
	if !b.w.Begun() {
		b.w.WriteHeader(b.status)
	}
	return b.w.Write(p)
}
