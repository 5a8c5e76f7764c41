package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

const (
	maxErrorBytes = 16 << 10
	emptySHA256   = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

var errTooShort = fmt.Errorf("%w: the object is too short", bucket.ErrMismatch)

func (d *Driver) get(ctx context.Context, a *retry.Attempt, key string, known bucket.Version, span string) (*http.Response, error) {
	id := d.transport.identity.Load()
	client := sender{transport: d.transport, attempt: a, isCheck: id != nil && key == id.Key}
	resp, err := d.direct.get(ctx, client, d.prefix+key, known, span)
	return resp, classify(err)
}

// Get implements [retry.Driver].
func (d *Driver) Get(ctx context.Context, a *retry.Attempt, key string, known bucket.Version, firstBytes int) (data []byte, info bucket.Info, _ bucket.Tag, _ error) {
	var span string
	if firstBytes > 0 {
		span = fmt.Sprint("0-", firstBytes-1)
	}
	resp, err := d.get(ctx, a, key, known, span)
	if err != nil {
		return nil, info, "", err
	}
	defer resp.Body.Close()
	info = bucket.Info{Key: key, Size: resp.ContentLength, Version: bucket.Version(resp.Header.Get("Etag"))}
	info.Modified, err = http.ParseTime(resp.Header.Get("Last-Modified"))
	if err != nil || info.Version == bucket.Absent {
		return nil, info, "", unproven("ETag or date")
	}
	fromStart := span != "" && strings.HasPrefix(resp.Header.Get("Content-Range"), "bytes 0-")
	if info.Size < 0 || info.Size > bucket.MaxGetBytes || (resp.StatusCode != http.StatusOK && !fromStart) {
		return nil, info, "", retry.Final(fmt.Errorf("unusable reply: %+v", info))
	}
	info.Modified = notAfter(info.Modified, resp.Header)
	data = make([]byte, info.Size)
	_, err = io.ReadFull(resp.Body, data)
	return data, info, parseTag(resp.Header.Get(tagHeader)), err
}

// ReadAt implements [retry.Driver].
func (d *Driver) ReadAt(ctx context.Context, a *retry.Attempt, key string, dst []byte, offset int64) (bucket.Tag, error) {
	span := fmt.Sprintf("%d-%d", offset, offset+int64(len(dst))-1)
	resp, err := d.get(ctx, a, key, bucket.Absent, span)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if got := resp.Header.Get("Content-Range"); !strings.HasPrefix(got, "bytes "+span+"/") {
		var first, last, size int64
		if _, err := fmt.Sscanf(got, "bytes %d-%d/%d", &first, &last, &size); err == nil && size < offset+int64(len(dst)) {
			return "", retry.Final(errTooShort)
		}
		return "", retry.Final(fmt.Errorf("asked for bytes %s, got %q", span, got))
	}
	_, err = io.ReadFull(resp.Body, dst)
	return parseTag(resp.Header.Get(tagHeader)), err
}
