package upkeep

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

// watchGap is the time between looks at a server that is rebuilding.
const watchGap = 50 * time.Millisecond

// A Rebuild is what a server did from its first request until it had every pack.
type Rebuild struct {
	Transfer
	// Listed and Cloned are when the first listing, and a depth-1 clone of the
	// default branch that was asked for next, were complete.
	Listed, Cloned time.Duration
	HeapBytes      int64
}

func (r Rebuild) String() string {
	return fmt.Sprintf("%v; refs after %.2f s, a depth-1 clone after %.1f s, %d MiB of heap",
		r.Transfer, r.Listed.Seconds(), r.Cloned.Seconds(), r.HeapBytes/mebibyte)
}

// Rebuild has a server with its cache in dir build a copy from the bucket alone.
func (s Subject) Rebuild(ctx context.Context, dir string) (Rebuild, error) {
	return s.rebuild(ctx, dir, math.MaxInt64)
}

// Interrupt is [Subject.Rebuild], but kills the server once it has read so much.
func (s Subject) Interrupt(ctx context.Context, dir string, afterBytes int64) (Transfer, error) {
	r, err := s.rebuild(ctx, dir, afterBytes)
	if errors.Is(err, errEnough) {
		err = nil
	}
	return r.Transfer, err
}

var errEnough = errors.New("enough has been read")

func (s Subject) rebuild(ctx context.Context, dir string, limitBytes int64) (r Rebuild, err error) {
	loner, kill, err := s.Cluster.StartLoner(ctx, s.Binary, dir)
	if err != nil {
		return r, err
	}
	defer kill()
	remote, began := loner.Remote(0, s.Repository), time.Now()
	listed, err := remote.Refs(ctx, gen.Main)
	if err != nil {
		return r, fmt.Errorf("list: %w", err)
	}
	r.Listed = time.Since(began)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer func() { r.Cloned = time.Since(began) }()
		return cloneShallow(ctx, remote, listed[gen.Main])
	})
	group.Go(func() error {
		defer func() { r.Took = time.Since(began) }()
		return r.watch(ctx, loner, remote, limitBytes)
	})
	err = group.Wait()
	return r, err
}

func cloneShallow(ctx context.Context, remote client.Remote, commit wire.ID) error {
	session := remote.Open(ctx)
	defer session.Close()
	if err := session.Handshake(); err != nil {
		return err
	}
	_, err := session.Fetch(nil, client.Want{ID: commit, Shallow: true})
	return err
}

// watch waits until the server lacks no pack. It keeps listing, so that the server
// has to keep up with the pushes and repacks of the others.
func (r *Rebuild) watch(ctx context.Context, loner *target.Cluster, remote client.Remote, limitBytes int64) error {
	for ; ; time.Sleep(watchGap) {
		samples, err := loner.Scrape(ctx, 0)
		if err != nil {
			return err
		}
		for series, value := range maps.Clone(samples) { // Older builds say copy for replica.
			samples[strings.Replace(series, "kedge_copy_", "kedge_replica_", 1)] = value
		}
		r.Bytes = int64(samples[`kedge_replica_fetched_bytes_total{source="bucket"}`])
		r.HeapBytes = max(r.HeapBytes, int64(samples["go_memstats_heap_inuse_bytes"]))
		switch missing, known := samples["kedge_replica_missing_bytes"]; {
		case !known:
			return errors.New("the server does not say what it lacks")
		case samples[`kedge_replica_fetched_bytes_total{source="peer"}`] > 0:
			return errors.New("the server was helped by a peer")
		case r.Bytes >= limitBytes:
			return errEnough
		case missing == 0 && samples["kedge_packs"] > 0:
			return nil
		}
		if _, err := remote.Refs(ctx, gen.Main); err != nil {
			return fmt.Errorf("list: %w", err)
		}
	}
}
