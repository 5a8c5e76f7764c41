package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	// PartBytes is the most that Put sends in one request, unless the object
	// would then have too many parts. It is a whole number of chunks, so a
	// chunk is read from one part.
	PartBytes = 2 * ChunkBytes

	maxParts         = 10000
	maxParallelParts = 8
	maxUploads       = 3
	// A body up to this size should be answered as quickly as a read.
	briefPutBytes = 1 << 20
	abortTimeout  = 2 * time.Second
)

// Put implements Bucket.
func (b *S3) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...Option) (err error) {
	body = localBody{body}
	if size <= PartBytes {
		return describe("put", key, b.putWhole(ctx, key, body, size, OptionsOf(opts)))
	}
	// An upload vanishes if it is aborted, and also if it is completed by a
	// request whose reply was lost. Only starting over is right in both cases.
	for range maxUploads {
		if err = b.putParts(ctx, key, body, size, OptionsOf(opts)); codeOf(err) != "NoSuchUpload" {
			break
		}
	}
	return describe("put", key, err)
}

// A localBody's failures are not the store's, and asking again does not help.
type localBody struct{ io.ReaderAt }

func (b localBody) ReadAt(p []byte, offset int64) (int, error) {
	n, err := b.ReaderAt.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = finalError{err}
	}
	return n, err
}

func (b *S3) putWhole(ctx context.Context, key string, body io.ReaderAt, size int64, o Options) error {
	stallTimeout := briefStallTimeout
	if size > briefPutBytes {
		stallTimeout = bulkStallTimeout
	}
	return retry(ctx, stallTimeout, func(ctx context.Context) error {
		tag := rand.Text()
		out, err := b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: b.fullKey(key), Body: io.NewSectionReader(body, 0, size), Metadata: map[string]string{tagName: tag},
		})
		if err != nil {
			return err
		}
		if aws.ToString(out.ETag) == "" {
			return unproven("ETag")
		}
		o.NoteTag(Tag(tag))
		return nil
	})
}

func (b *S3) putParts(ctx context.Context, key string, body io.ReaderAt, size int64, o Options) error {
	upload, tag := Upload{Key: key}, rand.Text() // An upload is completed only once.
	err := retry(ctx, bulkStallTimeout, func(ctx context.Context) error {
		out, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: &b.name, Key: b.fullKey(key), Metadata: map[string]string{tagName: tag},
		})
		if err != nil {
			return err
		}
		if upload.ID = aws.ToString(out.UploadId); upload.ID == "" {
			return unproven("UploadId")
		}
		return nil
	})
	if err != nil {
		return err
	}
	parts, err := b.sendParts(ctx, upload, body, size, o)
	if err == nil {
		// No abort may follow this, even if it fails. It may yet land, and Ceph would then
		// keep an object whose parts are gone.
		if err = b.complete(ctx, upload, parts); err == nil {
			o.NoteTag(Tag(tag))
		}
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_ = b.Abort(ctx, upload) // if this fails too, Uploads finds what is left
	return err
}

func (b *S3) sendParts(ctx context.Context, upload Upload, body io.ReaderAt, size int64, o Options) ([]types.CompletedPart, error) {
	partBytes := ((size-1)/(maxParts*PartBytes) + 1) * PartBytes
	parts := make([]types.CompletedPart, (size-1)/partBytes+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelParts)
	if o.Background {
		group.SetLimit(1)
	}
	for i := range parts {
		number, start := new(int32(i+1)), int64(i)*partBytes
		send := func(ctx context.Context) error {
			out, err := b.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &b.name, Key: b.fullKey(upload.Key), UploadId: &upload.ID, PartNumber: number,
				Body: io.NewSectionReader(body, start, min(partBytes, size-start)),
			})
			if err != nil {
				return err
			}
			if aws.ToString(out.ETag) == "" {
				return unproven("ETag")
			}
			parts[i] = types.CompletedPart{PartNumber: number, ETag: out.ETag}
			return nil
		}
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return retry(ctx, bulkStallTimeout, send)
		})
	}
	return parts, group.Wait()
}

func (b *S3) complete(ctx context.Context, upload Upload, parts []types.CompletedPart) error {
	// Some stores copy every part before they send a byte.
	stallTimeout := bulkStallTimeout + time.Duration(len(parts))*briefStallTimeout/4
	return retry(ctx, stallTimeout, func(ctx context.Context) error {
		out, err := b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &b.name, Key: b.fullKey(upload.Key), UploadId: &upload.ID,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		// S3 sends the status first, and the result when it has one. Ceph leaves the ETag empty if it is asked twice.
		if err == nil && out.ETag == nil {
			return unproven("result")
		}
		return err
	})
}

// Uploads implements Bucket.
func (b *S3) Uploads(ctx context.Context, prefix string) ([]Upload, error) {
	in := &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: b.fullKey(prefix)}
	var found []Upload
	for {
		var page *s3.ListMultipartUploadsOutput
		err := retry(ctx, bulkStallTimeout, func(ctx context.Context) (err error) {
			if page, err = b.client.ListMultipartUploads(ctx, in); err != nil {
				return err
			}
			return checkPage(page.IsTruncated, page.NextKeyMarker)
		})
		if err != nil {
			return nil, describe("list uploads of", prefix, err)
		}
		for _, u := range page.Uploads {
			found = append(found, Upload{b.shortKey(u.Key), aws.ToString(u.UploadId), aws.ToTime(u.Initiated)})
		}
		if !aws.ToBool(page.IsTruncated) {
			return found, nil
		}
		in.KeyMarker, in.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
	}
}

// Abort implements Bucket. An upload that is gone already is not an error.
func (b *S3) Abort(ctx context.Context, upload Upload) error {
	in := &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: b.fullKey(upload.Key), UploadId: &upload.ID}
	return describe("abort upload of", upload.Key, retry(ctx, bulkStallTimeout, func(ctx context.Context) error {
		if _, err := b.client.AbortMultipartUpload(ctx, in); codeOf(err) != "NoSuchUpload" {
			return err
		}
		return nil
	}))
}
