package s3

import (
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// Put implements [retry.Driver].
func (d *Driver) Put(ctx context.Context, a *retry.Attempt, key string, body *io.SectionReader, tag bucket.Tag) error {
	_, err := d.direct.put(ctx, sender{transport: d.transport, attempt: a}, d.prefix+key, body, tag, nil)
	return classify(err)
}

// Begin implements [retry.Driver].
func (d *Driver) Begin(ctx context.Context, a *retry.Attempt, key string, tag bucket.Tag) (bucket.Upload, error) {
	in := &s3.CreateMultipartUploadInput{Bucket: &d.name, Key: d.fullKey(key), Metadata: metadataOf(tag)}
	out, err := d.client.CreateMultipartUpload(ctx, in, d.watchedBy(a))
	switch {
	case err != nil:
		return bucket.Upload{}, classify(err)
	case aws.ToString(out.UploadId) == "":
		return bucket.Upload{}, unproven("UploadId")
	}
	return bucket.Upload{Key: key, ID: *out.UploadId}, nil
}

// PutPart implements [retry.Driver].
func (d *Driver) PutPart(ctx context.Context, a *retry.Attempt, upload bucket.Upload, number int, body *io.SectionReader) (bucket.Version, error) {
	in := &s3.UploadPartInput{Bucket: &d.name, Key: d.fullKey(upload.Key), UploadId: &upload.ID, PartNumber: new(int32(number)), Body: body}
	out, err := d.client.UploadPart(ctx, in, d.watchedBy(a))
	if err != nil {
		return bucket.Absent, classify(err)
	}
	return versionOf(out.ETag)
}

// Complete implements [retry.Driver].
func (d *Driver) Complete(ctx context.Context, a *retry.Attempt, upload bucket.Upload, parts []bucket.Version) error {
	whole := new(types.CompletedMultipartUpload)
	for i, part := range parts {
		whole.Parts = append(whole.Parts, types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: new(string(part))})
	}
	in := &s3.CompleteMultipartUploadInput{Bucket: &d.name, Key: d.fullKey(upload.Key), UploadId: &upload.ID, MultipartUpload: whole}
	out, err := d.client.CompleteMultipartUpload(ctx, in, d.watchedBy(a))
	// S3 sends the status first, and the result when it has one. Ceph leaves the ETag empty if it is asked twice.
	if err == nil && out.ETag == nil {
		return unproven("result")
	}
	return classify(err)
}

// Uploads implements [retry.Driver].
func (d *Driver) Uploads(ctx context.Context, a *retry.Attempt, prefix string, cursor bucket.Upload) (page []bucket.Upload, next bucket.Upload, _ error) {
	in := &s3.ListMultipartUploadsInput{Bucket: &d.name, Prefix: d.fullKey(prefix)}
	if cursor.Key != "" {
		in.KeyMarker, in.UploadIdMarker = &cursor.Key, &cursor.ID
	}
	out, err := d.client.ListMultipartUploads(ctx, in, d.watchedBy(a))
	if err != nil {
		return nil, next, classify(err)
	}
	for _, u := range out.Uploads {
		page = append(page, bucket.Upload{Key: d.shortKey(u.Key), ID: aws.ToString(u.UploadId), Begun: aws.ToTime(u.Initiated)})
	}
	next.ID = aws.ToString(out.NextUploadIdMarker)
	next.Key, err = nextPage(out.IsTruncated, out.NextKeyMarker)
	return page, next, err
}

// Abort implements [retry.Driver].
func (d *Driver) Abort(ctx context.Context, a *retry.Attempt, upload bucket.Upload) error {
	in := &s3.AbortMultipartUploadInput{Bucket: &d.name, Key: d.fullKey(upload.Key), UploadId: &upload.ID}
	_, err := d.client.AbortMultipartUpload(ctx, in, d.watchedBy(a))
	return classify(err)
}
