package lfs

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
)

const (
	// readBytes is the size of one read of the bucket, and so of a download's memory.
	readBytes = 8 << 20
	// maxLightBytes is the largest download that counts as light work.
	maxLightBytes = 256 << 10
)

func (x *exchange) download(oid string) error {
	if err := x.admit(auth.Read); err != nil {
		return err
	}
	ctx := x.r.Context()
	shelf, err := x.shelfToRead(ctx)
	if err != nil {
		return err
	}
	object, found, err := shelf.find(ctx, oid)
	if err != nil {
		return err
	}
	if !found {
		return refuse(http.StatusNotFound, "no such object")
	}
	lane := x.Lanes.Light
	if object.Size > maxLightBytes && x.r.Method == http.MethodGet {
		lane = x.Lanes.Bulk
	}
	leave, err := lane.Enter(ctx, x.caller.Account())
	if err != nil {
		return err
	}
	defer leave()

	from := resumesAt(x.r.Header.Get("Range"), object.Size)
	x.writeHeader(from, object.Size)
	if x.r.Method == http.MethodHead {
		return nil
	}
	if err := x.send(ctx, object, from); err != nil {
		x.warn(err)
		panic(http.ErrAbortHandler)
	}
	return nil
}

// resumesAt understands the one kind of range that an interrupted client asks
// for: from an offset to the end. HTTP lets any other be ignored.
func resumesAt(ranges string, size int64) int64 {
	span, inBytes := strings.CutPrefix(ranges, "bytes=")
	first, last, isSpan := strings.Cut(span, "-")
	from, err := strconv.ParseInt(first, 10, 64)
	if !inBytes || !isSpan || err != nil || from >= size || last != "" && last != strconv.FormatInt(size-1, 10) {
		return 0
	}
	return from
}

func (x *exchange) writeHeader(from, size int64) {
	header, status := x.w.Header(), http.StatusOK
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Length", strconv.FormatInt(size-from, 10))
	if from > 0 {
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, size-1, size))
		status = http.StatusPartialContent
	}
	x.w.WriteHeader(status)
}

func (x *exchange) send(ctx context.Context, object bucket.Info, from int64) error {
	buffer := make([]byte, min(readBytes, object.Size-from))
	for from < object.Size {
		piece := buffer[:min(readBytes, object.Size-from)]
		if err := x.Bucket.ReadAt(ctx, object.Key, piece, from); err != nil {
			return fmt.Errorf("read %s: %w", object.Key, err)
		}
		if _, err := x.w.Write(piece); err != nil {
			return err
		}
		from += int64(len(piece))
	}
	return nil
}
