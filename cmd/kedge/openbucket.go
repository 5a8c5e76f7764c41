package main

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/folder"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/bucket/s3"
	"kedge.dev/kedge/internal/log/commit"
)

// An openedBucket is in S3 or in a folder.
type openedBucket interface {
	bucket.Bucket
	Address() string
	Close()
}

// openBucket takes the arguments that [s3.Config] describes, or a file:// address.
func openBucket(ctx context.Context, address, name string) (openedBucket, error) {
	return openBucketAs(ctx, address, name, "")
}

// openBucketAs is openBucket with an AWS profile, unless that is empty.
func openBucketAs(ctx context.Context, address, name, profile string) (openedBucket, error) {
	if !strings.HasPrefix(address, "file:") {
		driver, err := s3.Open(ctx, s3.Config{URL: address, Name: name, Profile: profile})
		if err != nil {
			return nil, err
		}
		return retry.Wrap(driver), driver.CheckCredentials(ctx)
	}
	u, err := url.Parse(address)
	if err != nil || u.Host != "" || u.Path == "" || u.RawQuery != "" || u.Fragment != "" {
		return nil, fmt.Errorf("bucket %q: want file:///DIR, with three slashes", address)
	}
	store, err := folder.Open(u.Path)
	if err != nil {
		return nil, fmt.Errorf("bucket %q: %w", address, err)
	}
	return store, nil
}

// probe makes a server's checks. A command may reach the bucket by another way than the servers do.
func probe(ctx context.Context, store bucket.Bucket) error {
	if err := commit.CheckFormat(ctx, store); err != nil {
		return fmt.Errorf("read the bucket: %w", err)
	}
	if err := bucket.Probe(ctx, store); err != nil {
		return fmt.Errorf("nothing was changed: %w; %s, or use --server", err, cmp.Or(bucket.Mistake(err), "see kedge bucket check"))
	}
	return nil
}

// A probedBucket makes no swap until it has passed the probe, even for a command that was only to read.
type probedBucket struct {
	bucket.Bucket
	probe func() error
}

func (b probedBucket) Unwrap() any { return b.Bucket }

func (b probedBucket) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if err := b.probe(); err != nil {
		return bucket.Absent, err
	}
	return b.Bucket.Swap(ctx, key, old, body, opts...)
}
