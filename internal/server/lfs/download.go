package lfs

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// sizeParameter has the size of a link's object.
const sizeParameter = "size"

// Git LFS gives up after 30 s of silence. So while the bytes before a resumed download are hashed,
// it is sent one byte each keepAliveInterval, and up to leadBytes.
const (
	keepAliveInterval = 2 * time.Second
	leadBytes         = 4096
)

func (x *exchange) download() error {
	ctx := x.r.Context()
	snapshot, err := x.snapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Release()
	keys, err := x.keysOf(ctx, snapshot, x.oid)
	var object *object
	if key, named := keys[x.oid]; named && err == nil {
		if content := x.readSmall(ctx, key, x.linkedSize()); content != nil {
			x.writeHeader(0, int64(len(content)))
			_, _ = x.w.Write(content) // A client that has gone needs no answer.
			return nil
		}
		object, err = x.stat(ctx, key)
	}
	if err != nil {
		return err
	}
	if object == nil {
		return refuse(http.StatusNotFound, "no such object")
	}

	body := &answerBody{x: x, from: resumesAt(x.r.Header.Get("Range"), object.size), size: object.size}
	if x.r.Method == http.MethodHead {
		x.writeHeader(body.from, body.size)
		return nil
	}
	if object.size > minReadBytes { // A smaller one is read whole before its answer begins.
		snapshot.KeepObjects()
	}
	if object.marked {
		// Only before its answer begins can a client be told how to repair it.
		if err := object.check(ctx); err != nil {
			return err
		}
	}
	if body.from > minStrideBytes {
		if body.lead, err = object.read(ctx, nil, body.from, min(leadBytes, object.size-body.from)); err != nil {
			return err
		}
		body.active = time.Now()
	}
	if err = object.copyTo(ctx, body, body.from); err != nil && body.begun {
		// The client will ask for the rest, and is then told why it cannot have it.
		x.warn(err)
		panic(http.ErrAbortHandler)
	}
	return err
}

// linkedSize returns the size in the link of a download, or zero unless the whole object is asked for.
func (x *exchange) linkedSize() int64 {
	if x.r.Method != http.MethodGet || x.r.Header.Get("Range") != "" {
		return 0
	}
	size, _ := strconv.ParseInt(x.r.URL.Query().Get(sizeParameter), 10, 64)
	return size
}

// readSmall saves a small object its listing, by trying the size that it is said to have. It returns nil unless
// the bytes have their hash. So a false size does no harm, and all that can go wrong is left to the longer way.
func (h *Handler) readSmall(ctx context.Context, key wal.LFSKey, size int64) []byte {
	if size <= 0 || size > minReadBytes {
		return nil
	}
	content, err := (&object{bucket: h.Bucket, key: key}).read(ctx, nil, 0, size)
	if sum := sha256.Sum256(content); err != nil || hex.EncodeToString(sum[:]) != key.OID {
		return nil
	}
	return content
}

// An answerBody sends the header only with its first bytes, so that a failure
// before then can be explained.
type answerBody struct {
	x          *exchange
	from, size int64
	begun      bool
	// lead is the answer's start, read ahead. The first early bytes of it have been sent, the latest at active.
	lead   []byte
	early  int
	active time.Time
}

func (b *answerBody) Write(p []byte) (int, error) {
	if len(p) == 0 && b.from > 0 {
		return 0, b.keepAlive()
	}
	// What was sent ahead must be what is hashed.
	n := min(b.early, len(p))
	if !bytes.Equal(p[:n], b.lead[:n]) {
		return 0, errGarbled
	}
	b.lead = b.lead[n:]
	b.early -= n
	b.begin()
	written, err := b.x.w.Write(p[n:])
	return n + written, err
}

func (b *answerBody) begin() {
	if !b.begun {
		b.begun = true
		b.x.writeHeader(b.from, b.size)
	}
}

// keepAlive never sends the lead's last byte, which may be the answer's.
func (b *answerBody) keepAlive() error {
	if b.early >= len(b.lead)-1 || time.Since(b.active) < keepAliveInterval {
		return nil
	}
	b.begin()
	b.early++
	b.active = time.Now()
	return b.x.w.Send(b.lead[b.early-1 : b.early])
}

// resumesAt understands the one kind of range that an interrupted client asks
// for: from an offset to the end. HTTP lets any other be ignored.
func resumesAt(ranges string, size int64) int64 {
	span, inBytes := strings.CutPrefix(ranges, "bytes=")
	first, last, isSpan := strings.Cut(span, "-")
	from, err := strconv.ParseInt(first, 10, 64)
	toEnd := last == "" || last == strconv.FormatInt(size-1, 10)
	if !inBytes || !isSpan || err != nil || from >= size || !toEnd {
		return 0
	}
	return from
}

func (x *exchange) writeHeader(from, size int64) {
	header, status := x.w.Header(), http.StatusOK
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Length", strconv.FormatInt(size-from, 10))
	if from > 0 {
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, size-1, size))
		status = http.StatusPartialContent
	}
	x.w.WriteHeader(status)
}
