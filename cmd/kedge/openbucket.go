package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/folder"
)

// An openedBucket is in S3 or in a folder.
type openedBucket interface {
	bucket.Bucket
	Address() string
	Close()
}

func openBucket(ctx context.Context, config bucket.Config) (openedBucket, error) {
	if !strings.HasPrefix(config.URL, "file:") {
		store, err := bucket.Open(ctx, config)
		if err != nil {
			return nil, err
		}
		return store, store.CheckCredentials(ctx)
	}
	u, err := url.Parse(config.URL)
	if err != nil || u.Host != "" || u.Path == "" || u.RawQuery != "" || u.Fragment != "" {
		return nil, fmt.Errorf("bucket %q: want file:///DIR, with three slashes", config.URL)
	}
	store, err := folder.Open(u.Path)
	if err != nil {
		return nil, fmt.Errorf("bucket %q: %w", config.URL, err)
	}
	return store, nil
}
