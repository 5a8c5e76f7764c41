package admin

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/folder"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/verify"
)

// Repair is [verify.Service.Repair] for a tool that has the bucket, and an empty
// folder to work in.
func Repair(ctx context.Context, b bucket.Bucket, repo wal.Repo, from verify.Source, dir string, progress func(string)) (verify.Repaired, error) {
	disk, err := cache.Open(dir, 0)
	if err != nil {
		return verify.Repaired{}, err
	}
	defer disk.Close()
	isCopy, err := bucketcopy.IsUnused(ctx, b)
	if err != nil {
		return verify.Repaired{}, err
	}
	fromOwnCopy, err := isOfSameCluster(ctx, b, from)
	if err != nil {
		return verify.Repaired{}, err
	}
	var rewritePins func(context.Context, []wal.Repo) error
	if isCopy {
		unused := bucketcopy.Unused{Bucket: b}
		b = unused
		rewritePins = func(ctx context.Context, repos []wal.Repo) error {
			return unused.RewritePins(ctx, filepath.Join(disk.TempDir(), "pins"), repos)
		}
	}
	present, err := level.Open(ctx, b)
	if err != nil {
		return verify.Repaired{}, err
	}
	present.CheckNoneOlder = func(ctx context.Context) error { return cluster.CheckNoneOlder(ctx, b, nil, nil) }
	var service *maintain.Service
	replicas := propose.New(replica.Config{Bucket: b, Cache: disk}, propose.Config{
		Level:     present,
		GuardFork: func(ctx context.Context, repo wal.Repo) error { return service.Forks.Guard(ctx, repo) },
	})
	defer replicas.Close()
	service = maintain.New(maintain.Config{Bucket: b, Replicas: replicas})
	defer service.Close()
	service.Verifier.RewritePins, service.Verifier.FromOwnCopy = rewritePins, fromOwnCopy
	return service.Verifier.Repair(ctx, repo, from, disk.TempDir(), progress)
}

func isOfSameCluster(ctx context.Context, b bucket.Bucket, from verify.Source) (bool, error) {
	other, isBucket := from.(BucketSource)
	if !isBucket {
		return false, nil
	}
	ours, err := bucketcopy.ClusterOf(ctx, b)
	if err != nil {
		return false, err
	}
	theirs, err := bucketcopy.ClusterOf(ctx, other.Bucket)
	return ours != "" && ours == theirs, err
}

// A FolderSource is a server's cache, or a copy of the bucket with a file for each key.
// The files have the keys' names, or those that a folder store gives them.
type FolderSource string

func (dir FolderSource) pathsOf(key string) []string {
	return slices.Compact([]string{filepath.Join(string(dir), key), filepath.Join(string(dir), folder.PathOf(key))})
}

// Copies implements [verify.Source].
func (dir FolderSource) Copies(_ context.Context, key string) iter.Seq2[io.Reader, error] {
	return func(yield func(io.Reader, error) bool) {
		for _, name := range append(cache.Find(string(dir), key), dir.pathsOf(key)...) {
			file, err := os.Open(name)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			more := yield(file, err)
			_ = file.Close() // It was only read.
			if !more {
				return
			}
		}
	}
}

// Keys implements [verify.Source], for a prefix that is a folder of files.
func (dir FolderSource) Keys(_ context.Context, prefix string) (keys []string, _ error) {
	for _, parent := range dir.pathsOf(path.Clean(prefix)) {
		entries, err := os.ReadDir(parent)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			name, escaped := folder.NameOf(entry.Name())
			if !escaped {
				name = entry.Name()
			}
			keys = append(keys, path.Join(prefix, name))
		}
	}
	return keys, nil
}

// A BucketSource is a copy of the bucket in object storage.
type BucketSource struct{ bucket.Bucket }

// Copies implements [verify.Source].
func (b BucketSource) Copies(ctx context.Context, key string) iter.Seq2[io.Reader, error] {
	return func(yield func(io.Reader, error) bool) {
		if first, err := b.List(ctx, key, "", 1); err != nil {
			yield(nil, err)
		} else if len(first) > 0 && first[0].Key == key {
			yield(bucket.Stream(ctx, b, first[0]), nil)
		}
	}
}

// Keys implements [verify.Source].
func (b BucketSource) Keys(ctx context.Context, prefix string) (keys []string, err error) {
	objects, err := bucket.ListAll(ctx, b, prefix)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys, err
}
