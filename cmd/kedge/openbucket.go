package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"sync/atomic"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/folder"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/bucket/s3"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/level"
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

// openUsedBucket is openBucket for a command that is to work on what is there, unless it may begin a bucket. Any
// mistyped address is an empty bucket, where a revocation or a limit would succeed and bind nobody.
func openUsedBucket(ctx context.Context, address string, mayBegin bool) (openedBucket, error) {
	if mayBegin {
		return openBucket(ctx, address, "admin")
	}
	store, err := openPresentBucket(ctx, address)
	if err != nil {
		return nil, err
	}
	present, err := level.Open(ctx, store)
	if err != nil {
		err = fmt.Errorf("read the bucket: %w", err)
	} else if present.Unused() {
		err = notInUse(address)
	}
	if err != nil {
		store.Close()
		return nil, err
	}
	return store, nil
}

// openPresentBucket is openBucket, but makes no folder.
func openPresentBucket(ctx context.Context, address string) (openedBucket, error) {
	if u, err := url.Parse(address); err == nil && u.Scheme == "file" && u.Host == "" && u.Path != "" {
		if _, err := os.Stat(u.Path); errors.Is(err, fs.ErrNotExist) {
			return nil, notInUse(address)
		}
	}
	return openBucket(ctx, address, "admin")
}

func notInUse(address string) error {
	return fmt.Errorf("nothing was changed: %s has no repository, and no server has run on it; give the servers' own --bucket, with its prefix", address)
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

// checkNoneOlder keeps a command from changing an outdated bucket beside its servers. Not every change begins with an entry.
func checkNoneOlder(ctx context.Context, store bucket.Bucket) error {
	present, err := level.Open(ctx, store)
	if err != nil || !present.Outdated() {
		return err
	}
	if err := cluster.CheckNoneOlder(ctx, store, nil, nil); err != nil {
		return fmt.Errorf("nothing was changed: this build cannot write at format level %d, and %w", present.Stored(), err)
	}
	return nil
}

// untilPassed returns a function that calls check until that has succeeded once.
func untilPassed(check func() error) func() error {
	var passed atomic.Bool
	return func() error {
		if passed.Load() {
			return nil
		}
		err := check()
		passed.CompareAndSwap(false, err == nil)
		return err
	}
}

// A probedBucket makes no swap until it has passed the probe, even for a command that was only to read.
type probedBucket struct {
	bucket.Bucket
	probe func() error
}

func (b probedBucket) Unwrap() any { return b.Bucket }

// Probe implements [maintain.Prober].
func (b probedBucket) Probe() error { return b.probe() }

func (b probedBucket) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if err := b.probe(); err != nil {
		return bucket.Absent, err
	}
	return b.Bucket.Swap(ctx, key, old, body, opts...)
}
