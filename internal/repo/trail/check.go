package trail

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const checksAtOnce = 4

// Check reads all of a name's files, and returns the keys of those that are lost or damaged, sorted. It calls done after each.
func Check(ctx context.Context, b bucket.Bucket, s *wal.State, done func()) (bad []string, _ error) {
	defer cost.Of(ctx).Release(filePurpose)
	var (
		mu      sync.Mutex
		largest int64
	)
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	for e, err := range entries(reading, b, PrefixOf(s.Repo), "") {
		if err == nil && e.size > largest {
			largest = e.size
			err = cost.Of(ctx).Reserve(filePurpose, checksAtOnce*fileFactor*largest)
		}
		if err != nil {
			return nil, errors.Join(group.Wait(), err)
		}
		group.Go(func() error {
			defer done()
			_, isBad, err := load(reading, b, s, e)
			if isBad {
				mu.Lock()
				defer mu.Unlock()
				bad = append(bad, e.key)
			}
			return err
		})
	}
	err := group.Wait()
	slices.Sort(bad)
	return bad, err
}
