package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	retryPause = 500 * time.Millisecond
	// maxPrefetchNames covers the forms in which Git asks for a few refs.
	maxPrefetchNames = 32
	// downloadFailureGrace is how long a download may keep failing before those who
	// wait for it are told.
	downloadFailureGrace = 8 * time.Second
	// A cold replica takes packs of over longDownloadBytes a few at a time, oldest
	// first. If all shared the network, none would be of use until the very end.
	longDownloadBytes = 128 << 20
	maxLongDownloads  = 8
	// A checkpoint lists the hundreds of small packs that were pushed during the repack
	// before it. Each download needs a connection, so only so many run at once.
	maxSmallDownloads = 8
	// maxForegroundBytes covers an ordinary push, and the merge of recent pushes.
	maxForegroundBytes = 16 << 20
	// maxStagger bounds how long an isolated replica puts off a download.
	maxStagger = 6 * time.Second
)

// startDownloadsLocked makes the replica fetch its packs, from now on. One that is only
// asked for refs never does.
func (c *Replica) startDownloadsLocked() {
	c.downloading = true
	c.downloadPendingLocked()
}

func (c *Replica) downloadPendingLocked() {
	long := 0
	for _, p := range c.pending {
		if !c.warm && p.link.Size > longDownloadBytes {
			long++
			if long > maxLongDownloads {
				continue
			}
		}
		if p.stopDownload == nil {
			c.startDownloadLocked(p)
		}
	}
}

func (c *Replica) startDownloadLocked(p *localPack) {
	var ctx context.Context
	ctx, p.stopDownload = context.WithCancel(c.ctx)
	if c.isBackgroundLocked(p) {
		ctx = bucket.InBackground(ctx)
	}
	// A pack takes a while to reach the bottom of the tree. It is often wanted at
	// once, but on one server or two, which take it from the bucket.
	delay := c.staggerLocked(p)
	if delay > 0 || (c.warm && p.link.Size <= maxForegroundBytes) {
		p.promoted, p.promote = context.WithCancel(context.Background())
	}
	c.spawnLocked(func() {
		if delay > 0 {
			select {
			case <-time.After(delay):
			case <-p.promoted.Done():
			case <-ctx.Done():
			}
		}
		c.download(ctx, p)
	})
}

// isBackgroundLocked reports whether other packs stand in for one that is on its way, so that
// it may take its time.
func (c *Replica) isBackgroundLocked(p *localPack) bool {
	return c.warm && !p.pushed && (p.staged || len(c.superseded) > 0)
}

// staggerLocked returns how long a download should wait, unless it is promoted. Servers
// that reach no peer all take a repack's output from the bucket, and should not
// do so at the same moment.
func (c *Replica) staggerLocked(p *localPack) time.Duration {
	if !c.isBackgroundLocked(p) || p.link.Size < minBackgroundBytes || !c.set.config.Peers.Isolated() {
		return 0
	}
	return random.Below(maxStagger)
}

// download tries until the pack is here or is no longer wanted.
func (c *Replica) download(ctx context.Context, p *localPack) {
	for {
		var file *pack.File
		local, err := c.loadInTurn(ctx, p.link)
		if err == nil {
			file, err = c.open(p, local)
			if err == nil {
				c.arrived(p, local, file)
				return
			}
		}
		if ctx.Err() != nil {
			return
		}
		c.failed(p, err)
		clock.Sleep(ctx, retryPause)
	}
}

func (c *Replica) loadInTurn(ctx context.Context, link bucket.Link) (localFile, error) {
	if link.Size <= smallFileBytes {
		select {
		case c.smallDownloads <- struct{}{}:
			defer func() { <-c.smallDownloads }()
		case <-ctx.Done():
			return localFile{}, ctx.Err()
		}
	}
	return c.load(ctx, link)
}

// repairInPlace repairs a file under a request that is reading it, and may have sent half
// its answer. If that fails the request does too, and calls [Replica.Repair].
func (c *Replica) repairInPlace(file *cache.File) bool {
	c.set.metrics.repairs.Inc()
	ctx, done := c.set.storage.Wait(c.ctx)
	defer done()
	err := file.Repair(ctx, c.fetchChunk)
	c.set.config.Log.Warn("local file is damaged", "repo", c.repo, "repaired", err == nil, "error", err)
	return err == nil
}

func (c *Replica) arrived(p *localPack, local localFile, file *pack.File) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.dropped {
		local.release()
		return
	}
	p.stopDownload()
	local.name = p.name // A partial pack goes by the name of its pack.
	p.localFile, p.file = local, file
	c.pending = slices.DeleteFunc(slices.Clone(c.pending), func(other *localPack) bool { return other == p })
	c.arrivals++
	c.filesChanged = c.filesChanged || local.mapped != nil
	replaces := p.mayReplace() && !p.pushed
	c.setsChanged = c.setsChanged || replaces || p.condemned
	c.added = append(c.added, file)
	c.republishLocked()
}

func (c *Replica) failed(p *localPack, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.failingSince.IsZero() {
		p.failingSince = time.Now()
		c.set.config.Log.Info("cannot download a pack yet", "repo", c.repo, "error", err)
	}
	lasting := time.Since(p.failingSince) > downloadFailureGrace || errors.Is(err, pack.ErrVersion) || errors.Is(err, bucket.ErrUnavailable)
	if lasting && !slices.Contains(c.superseded, p) {
		c.downloadFailure = fmt.Errorf("download a pack of %s: %w", c.repo, err)
		c.downloadFailures++
	}
	switch {
	case errors.Is(err, bucket.ErrNotFound) && slices.Contains(c.superseded, p):
		// It was swept before it arrived. Its objects will come with what replaced it.
		c.dropSupersededIfLocked(func(other *localPack) bool { return other == p })
		c.republishLocked()
	case errors.Is(err, bucket.ErrNotFound):
		c.nextReadLocked() // A newer index names what replaced it.
	case errors.Is(err, cache.ErrFull):
		c.dropSupersededLocked()
		c.releaseKeptLocked(0)
		c.republishLocked()
	}
	c.notifyLocked()
}

// Prefetch is told of refs that a client is about to fetch. If their objects are not
// here it sends for them now, two reads of the index before the fetch would. Names
// that are not refs are ignored.
func (c *Replica) Prefetch(names []string) {
	if len(names) == 0 || len(names) > maxPrefetchNames {
		return
	}
	s, ok := c.present()
	if !ok {
		return
	}
	defer s.Release()
	for _, name := range names {
		ref, exists, _ := s.Refs.Get(name) // The request itself will report any damage.
		if !exists {
			continue
		}
		if tip, here, _ := s.current.all.Find(ref.ID); here {
			c.prefetchLargeBlobs(tip)
		} else {
			c.mu.Lock()
			c.promoteDownloadsLocked()
			c.mu.Unlock()
		}
	}
}

// waitForPacksLocked is [Replica.waitLocked] for someone who needs a download to finish. Only
// a failure during the wait counts: a long download may well have begun badly.
func (c *Replica) waitForPacksLocked(ctx context.Context) error {
	c.packWaiters.Add(1)
	defer c.packWaiters.Add(-1)
	failures, downloadFailures := c.failures, c.downloadFailures
	c.startAdvanceLocked()
	c.promoteDownloadsLocked()
	if err := c.waitLocked(ctx, func() bool { return true }); err != nil {
		return err
	}
	if c.current == nil && c.failures != failures {
		return c.failure
	}
	if c.downloadFailures != downloadFailures {
		return c.downloadFailure
	}
	return nil
}
