package upkeep

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const downloadStreams = 32

// A Transfer is some bytes that were brought to a disk. None is synced.
type Transfer struct {
	Bytes int64
	Took  time.Duration
}

func (t Transfer) String() string {
	return fmt.Sprintf("%d MiB in %.2f s", t.Bytes/mebibyte, t.Took.Seconds())
}

// Download writes the packs and ref tables of the latest checkpoint to files in
// dir, in parallel ranges, and checks nothing. It passes over a file that has been
// swept meanwhile.
func (s Subject) Download(ctx context.Context, dir string) (Transfer, error) {
	b, err := bucket.Open(ctx, bucket.Config{URL: s.Cluster.Bucket, Name: "download"})
	if err != nil {
		return Transfer{}, err
	}
	defer b.Close()
	links, err := checkpointFiles(ctx, b, wal.Repo(s.Repository))
	if err != nil {
		return Transfer{}, err
	}
	var (
		began  = time.Now()
		total  atomic.Int64
		ranges = interleave(links, dir)
	)
	group, ctx := errgroup.WithContext(ctx)
	for range downloadStreams {
		group.Go(func() error {
			buffer := make([]byte, bucket.ChunkBytes)
			for r := range ranges {
				n, err := r.copy(ctx, b, buffer)
				total.Add(n)
				if err != nil && !errors.Is(err, bucket.ErrNotFound) {
					return err
				}
			}
			return nil
		})
	}
	err = group.Wait()
	return Transfer{Bytes: total.Load(), Took: time.Since(began)}, err
}

func checkpointFiles(ctx context.Context, b bucket.Bucket, repo wal.Repo) ([]bucket.Link, error) {
	head, err := commit.ReadHead(ctx, b, repo, commit.Head{})
	if err != nil {
		return nil, err
	}
	m, err := head.Index.Checkpoint.Manifest(ctx, func(ctx context.Context, link bucket.Link) ([]byte, error) {
		return bucket.Read(ctx, b, link)
	})
	if err != nil {
		return nil, err
	}
	links := m.Tables
	for _, p := range m.Facts.Packs {
		links = append(links, p.Link)
	}
	return links, nil
}

// A fileRange is one chunk of a link, and the file that it belongs in.
type fileRange struct {
	link  bucket.Link
	chunk int
	path  string
}

// interleave returns every range, with the files taking turns, since a file system
// serializes the writes to any one file.
func interleave(links []bucket.Link, dir string) <-chan fileRange {
	count := 0
	for _, link := range links {
		count += len(link.Sums)
	}
	ranges := make(chan fileRange, count)
	defer close(ranges)
	for chunk := 0; len(ranges) < count; chunk++ {
		for i, link := range links {
			if chunk < len(link.Sums) {
				ranges <- fileRange{link, chunk, filepath.Join(dir, fmt.Sprint(i))}
			}
		}
	}
	return ranges
}

func (r fileRange) copy(ctx context.Context, b bucket.Bucket, buffer []byte) (int64, error) {
	start, end := r.link.Chunk(r.chunk)
	if err := b.ReadAt(ctx, r.link.Key, buffer[:end-start], r.link.Offset+start); err != nil {
		return 0, err
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	n, err := file.WriteAt(buffer[:end-start], start)
	return int64(n), errors.Join(err, file.Close())
}
