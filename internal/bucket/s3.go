package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// maxPageKeys is the most that S3 lists or deletes in one request.
const maxPageKeys = 1000

// S3 is a Bucket in S3, or in a store that speaks its protocol.
type S3 struct {
	location
	client    *s3.Client
	reader    *reader
	transport *transport
	// These say which form of If-Match the store has been seen to need. See [S3.Swap].
	quotedTags, bareTags atomic.Bool
}

var _ Bucket = (*S3)(nil)

// Close drops idle connections.
func (b *S3) Close() {
	b.transport.CloseIdleConnections()
	b.transport.checked.CloseIdleConnections()
}

func (b *S3) fullKey(key string) *string { return new(b.prefix + key) }

func (b *S3) shortKey(full *string) string { return strings.TrimPrefix(aws.ToString(full), b.prefix) }

func describe(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	if codeOf(err) == "QuotaExceeded" || statusOf(err) == http.StatusInsufficientStorage {
		err = fmt.Errorf("%w: %w", ErrNoWrites, err)
	}
	return fmt.Errorf("%s %s: %w", verb, key, err)
}

// Swap implements Bucket. Only ctx limits how long it waits.
//
// Some stores, such as Ceph, match an ETag only without its quotes. So until a store has
// taken one with them, a refusal is followed by a read. If the refused version is
// current, the quotes are left out from then on. The first swaps of [Probe] settle this.
func (b *S3) Swap(ctx context.Context, key string, old Version, body []byte, _ ...Option) (Version, error) {
	bare := b.bareTags.Load()
	version, err := b.putIf(ctx, key, old, body, bare)
	switch {
	case old == Absent || bare:
	case err == nil:
		b.quotedTags.Store(true)
	case statusOf(err) == http.StatusPreconditionFailed && !b.quotedTags.Load():
		if _, _, errRead := b.Get(ctx, key, old); errors.Is(errRead, ErrUnchanged) {
			b.bareTags.Store(true)
			version, err = b.putIf(ctx, key, old, body, true)
		}
	}
	if status := statusOf(err); status == http.StatusPreconditionFailed || status == http.StatusConflict || codeOf(err) == "NoSuchKey" {
		err = ErrConflict
	}
	return version, describe("swap", key, err)
}

func (b *S3) putIf(ctx context.Context, key string, old Version, body []byte, bare bool) (Version, error) {
	in := &s3.PutObjectInput{Bucket: &b.name, Key: b.fullKey(key), Body: bytes.NewReader(body)}
	switch {
	case old == Absent:
		in.IfNoneMatch = new("*")
	case bare:
		in.IfMatch = new(strings.Trim(string(old), `"`))
	default:
		in.IfMatch = new(string(old))
	}
	out, err := b.client.PutObject(ctx, in)
	switch {
	case err != nil:
		return Absent, err
	case aws.ToString(out.ETag) == "":
		return Absent, unproven("ETag")
	}
	return Version(*out.ETag), nil
}

// List implements Bucket.
func (b *S3) List(ctx context.Context, prefix, after string, limit int) ([]Info, error) {
	in := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.fullKey(prefix)}
	if after != "" {
		in.StartAfter = b.fullKey(after)
	}
	var found []Info
	for more := true; more && len(found) < limit; {
		in.MaxKeys = new(int32(min(limit-len(found), maxPageKeys)))
		var page *s3.ListObjectsV2Output
		err := retry(ctx, briefStallTimeout, func(ctx context.Context) (err error) {
			if page, err = b.client.ListObjectsV2(ctx, in); err != nil {
				return err
			}
			return checkPage(page.IsTruncated, page.NextContinuationToken)
		})
		if err != nil {
			return nil, describe("list", prefix, err)
		}
		for _, o := range page.Contents {
			modified := notAfter(aws.ToTime(o.LastModified), headerOf(page.ResultMetadata)).Truncate(time.Second)
			found = append(found, Info{b.shortKey(o.Key), aws.ToInt64(o.Size), Version(aws.ToString(o.ETag)), modified})
		}
		more, in.ContinuationToken = aws.ToBool(page.IsTruncated), page.NextContinuationToken
	}
	return found, nil
}

// Delete implements Bucket. A store is silent while it goes through a batch, so after
// a stall, or a gateway's timeout, the batches begin again at one key. They grow while they take little longer than that did.
func (b *S3) Delete(ctx context.Context, keys ...string) error {
	var oneKey time.Duration
	for size := maxPageKeys; len(keys) > 0; {
		err := retry(ctx, bulkStallTimeout, func(ctx context.Context) error {
			batch, begun := keys[:min(size, len(keys))], time.Now()
			if err := b.deleteBatch(ctx, batch); err != nil {
				if errors.Is(err, errStalled) || statusOf(err) == http.StatusGatewayTimeout {
					size = 1
				}
				return err
			}
			noteProgress(ctx)
			took := time.Since(begun)
			if size == 1 {
				oneKey = took
			}
			if keys = keys[len(batch):]; took < min(oneKey+briefStallTimeout, bulkStallTimeout/2) {
				size = min(2*size, maxPageKeys)
			}
			return nil
		})
		if err != nil {
			return describe("delete", keys[0], err)
		}
	}
	return nil
}

func (b *S3) deleteBatch(ctx context.Context, keys []string) error {
	if len(keys) == 1 {
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.fullKey(keys[0])})
		return err
	}
	batch := &types.Delete{Quiet: new(true)}
	for _, key := range keys {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: b.fullKey(key)})
	}
	out, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.name, Delete: batch})
	if err != nil {
		return err
	}
	for _, failure := range out.Errors {
		if code := aws.ToString(failure.Code); code != "NoSuchKey" {
			return fmt.Errorf("%s: %s: %s", b.shortKey(failure.Key), code, aws.ToString(failure.Message))
		}
	}
	return nil
}
