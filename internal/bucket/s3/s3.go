// Package s3 is the driver for S3, and for stores that speak its protocol. [retry.Wrap] makes a bucket of it.
package s3

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// A Driver sends requests to one bucket.
type Driver struct {
	location
	client    *s3.Client
	direct    *direct
	transport *transport
	// These say which form of If-Match the store has been seen to need. See [Driver.Swap].
	quotedTags, bareTags atomic.Bool
}

var (
	_ retry.Driver             = (*Driver)(nil)
	_ bucket.ConnectionChecker = (*Driver)(nil)
	_ bucket.Clock             = (*Driver)(nil)
)

// Close drops idle connections.
func (d *Driver) Close() {
	d.transport.CloseIdleConnections()
	d.transport.cancelUnwantedDials()
	d.transport.checked.closeAll()
}

func (d *Driver) fullKey(key string) *string { return new(d.prefix + key) }

func (d *Driver) shortKey(full *string) string {
	return strings.TrimPrefix(aws.ToString(full), d.prefix)
}

func (d *Driver) watchedBy(a *retry.Attempt) func(*s3.Options) {
	return func(o *s3.Options) { o.HTTPClient = sender{transport: d.transport, attempt: a} }
}

// Swap implements [retry.Driver].
//
// Some stores, such as Ceph, match an ETag only without its quotes. So until a store has
// taken one with them, a refusal is followed by a read. If the refused version is
// current, the quotes are left out from then on. The first swaps of [bucket.Probe] settle this.
func (d *Driver) Swap(ctx context.Context, key string, old bucket.Version, body []byte) (bucket.Version, error) {
	return d.putIf(ctx, nil, key, old, io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body))), "")
}

// PutIf implements [retry.Driver].
func (d *Driver) PutIf(ctx context.Context, a *retry.Attempt, key string, old bucket.Version, body *io.SectionReader, tag bucket.Tag) error {
	_, err := d.putIf(ctx, a, key, old, body, tag)
	return err
}

func (d *Driver) putIf(ctx context.Context, a *retry.Attempt, key string, old bucket.Version, body *io.SectionReader, tag bucket.Tag) (bucket.Version, error) {
	send := func(bare bool) (bucket.Version, error) {
		return d.direct.put(ctx, sender{transport: d.transport, attempt: a}, d.prefix+key, body, tag, conditionOf(old, bare))
	}
	bare := d.bareTags.Load()
	version, err := send(bare)
	switch {
	case old == bucket.Absent || bare:
	case err == nil:
		d.quotedTags.Store(true)
	case statusOf(err) == http.StatusPreconditionFailed && !d.quotedTags.Load():
		if _, _, _, errRead := d.Get(ctx, a, key, old, 0); errors.Is(errRead, bucket.ErrUnchanged) {
			d.bareTags.Store(true)
			version, err = send(true)
		}
	}
	if status := statusOf(err); status == http.StatusPreconditionFailed || status == http.StatusConflict || codeOf(err) == "NoSuchKey" {
		err = bucket.ErrConflict
	}
	return version, classify(err)
}

func conditionOf(old bucket.Version, bare bool) http.Header {
	switch {
	case old == bucket.Absent:
		return http.Header{"If-None-Match": {"*"}}
	case bare:
		return http.Header{"If-Match": {strings.Trim(string(old), `"`)}}
	}
	return http.Header{"If-Match": {string(old)}}
}

// List implements [retry.Driver].
func (d *Driver) List(ctx context.Context, a *retry.Attempt, prefix, after, cursor string, limit int) (page []bucket.Info, next string, _ error) {
	query := url.Values{"prefix": {d.prefix + prefix}, "max-keys": {strconv.Itoa(limit)}}
	if after != "" {
		query.Set("start-after", d.prefix+after)
	}
	if cursor != "" {
		query.Set("continuation-token", cursor)
	}
	out, header, err := d.direct.list(ctx, sender{transport: d.transport, attempt: a}, query)
	if err != nil {
		return nil, "", classify(err)
	}
	for _, o := range out.Contents {
		page = append(page, bucket.Info{
			Key: d.shortKey(&o.Key), Size: o.Size, Version: bucket.Version(o.ETag),
			Modified: notAfter(o.LastModified, header).Truncate(time.Second),
		})
	}
	next, err = nextPage(out.IsTruncated, out.NextContinuationToken)
	return page, next, err
}

// Delete implements [retry.Driver].
func (d *Driver) Delete(ctx context.Context, a *retry.Attempt, keys []string) error {
	if len(keys) == 1 {
		_, err := d.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &d.name, Key: d.fullKey(keys[0])}, d.watchedBy(a))
		return classify(err)
	}
	batch := &types.Delete{Quiet: new(true)}
	for _, key := range keys {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: d.fullKey(key)})
	}
	out, err := d.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &d.name, Delete: batch}, d.watchedBy(a))
	if err != nil {
		return classify(err)
	}
	for _, failure := range out.Errors {
		if code := aws.ToString(failure.Code); code != "NoSuchKey" {
			err := fmt.Errorf("%s: %s: %s", d.shortKey(failure.Key), code, aws.ToString(failure.Message))
			if !isTransientCode(code) {
				return retry.Final(err)
			}
			return err
		}
	}
	return nil
}
