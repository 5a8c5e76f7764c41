package upkeep

import (
	"context"
	"io/fs"
	"path/filepath"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/client"
)

// BucketBytes returns the size of all that is in the bucket.
func (s Subject) BucketBytes(ctx context.Context) (int64, error) {
	usage, err := control.New(s.Cluster.Store.URL).Usage(ctx, "")
	return usage.Bytes, err
}

// StockBytes returns the size of a mirror of the repository after git gc, and
// after Git has also been made to forget the deltas that it was sent.
func (s Subject) StockBytes(ctx context.Context) (collected, repacked int64, err error) {
	mirror := client.Git{Dir: filepath.Join(s.Dir, "mirror")}
	url := s.Cluster.Remote(0, s.Repository).WithPassword()
	if _, err := (client.Git{Dir: s.Dir}).Run(ctx, "clone", "--quiet", "--mirror", "--template=", url, mirror.Dir); err != nil {
		return 0, 0, err
	}
	if collected, err = bytesAfter(ctx, mirror, "gc", "--quiet", "--prune=now"); err != nil {
		return 0, 0, err
	}
	repacked, err = bytesAfter(ctx, mirror, "repack", "-adfq")
	return collected, repacked, err
}

// bytesAfter leaves out the files that only Git's dumb protocol reads.
func bytesAfter(ctx context.Context, git client.Git, args ...string) (total int64, err error) {
	if _, err := git.Run(ctx, args...); err != nil {
		return 0, err
	}
	err = filepath.Walk(git.Dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && path != filepath.Join(git.Dir, "info", "refs") {
			total += info.Size()
		}
		return err
	})
	return total, err
}
