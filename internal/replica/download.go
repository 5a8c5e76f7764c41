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
func (r *Replica) startDownloadsLocked() {
	r.downloading = true
	r.downloadPendingLocked()
}

func (r *Replica) downloadPendingLocked() {
	long := 0
	for _, p := range r.pending {
		if !r.warm && p.link.Size > longDownloadBytes {
			long++
			if long > maxLongDownloads {
				continue
			}
		}
		if p.stopDownload == nil {
			r.startDownloadLocked(p)
		}
	}
}

func (r *Replica) startDownloadLocked(p *localPack) {
	var ctx context.Context
	ctx, p.stopDownload = context.WithCancel(r.ctx)
	if r.isBackgroundLocked(p) {
		ctx = bucket.InBackground(ctx)
	}
	// A pack takes a while to reach the bottom of the tree. It is often wanted at
	// once, but on one server or two, which take it from the bucket.
	delay := r.staggerLocked(p)
	if delay > 0 || (r.warm && p.link.Size <= maxForegroundBytes) {
		p.promoted, p.promote = context.WithCancel(context.Background())
	}
	r.spawnLocked(func() {
		if delay > 0 {
			select {
			case <-time.After(delay):
			case <-p.promoted.Done():
			case <-ctx.Done():
			}
		}
		r.download(ctx, p)
	})
}

// isBackgroundLocked reports whether other packs stand in for one that is on its way, so that
// it may take its time.
func (r *Replica) isBackgroundLocked(p *localPack) bool {
	return r.warm && !p.pushed && (p.staged || len(r.superseded) > 0)
}

// staggerLocked returns how long a download should wait, unless it is promoted. Servers
// that reach no peer all take a repack's output from the bucket, and should not
// do so at the same moment.
func (r *Replica) staggerLocked(p *localPack) time.Duration {
	if !r.isBackgroundLocked(p) || p.link.Size < minBackgroundBytes || !r.set.config.Peers.Isolated() {
		return 0
	}
	return random.Below(maxStagger)
}

// download tries until the pack is here or is no longer wanted.
func (r *Replica) download(ctx context.Context, p *localPack) {
	for {
		var file *pack.File
		local, err := r.loadInTurn(ctx, p.link)
		if err == nil {
			file, err = r.open(p, local)
			if err == nil {
				r.arrived(p, local, file)
				return
			}
		}
		if ctx.Err() != nil {
			return
		}
		r.failed(p, err)
		clock.Sleep(ctx, retryPause)
	}
}

func (r *Replica) loadInTurn(ctx context.Context, link bucket.Link) (localFile, error) {
	if link.Size <= smallFileBytes {
		select {
		case r.smallDownloads <- struct{}{}:
			defer func() { <-r.smallDownloads }()
		case <-ctx.Done():
			return localFile{}, ctx.Err()
		}
	}
	return r.load(ctx, link)
}

// repairInPlace repairs a file under a request that is reading it, and may have sent half
// its answer. If that fails the request does too, and calls [Replica.Repair].
func (r *Replica) repairInPlace(file *cache.File) bool {
	r.set.metrics.repairs.Inc()
	ctx, done := r.set.storage.Wait(r.ctx)
	defer done()
	err := file.Repair(ctx, r.fetchChunk)
	r.set.config.Log.Warn("local file is damaged", "repo", r.repo, "repaired", err == nil, "error", err)
	return err == nil
}

func (r *Replica) arrived(p *localPack, local localFile, file *pack.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.dropped {
		local.release()
		return
	}
	p.stopDownload()
	local.name = p.name // A partial pack goes by the name of its pack.
	p.localFile, p.file = local, file
	r.pending = slices.DeleteFunc(slices.Clone(r.pending), func(other *localPack) bool { return other == p })
	r.arrivals++
	r.filesChanged = r.filesChanged || local.mapped != nil
	replaces := p.mayReplace() && !p.pushed
	r.setsChanged = r.setsChanged || replaces || p.condemned
	r.added = append(r.added, file)
	r.republishLocked()
}

func (r *Replica) failed(p *localPack, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.failingSince.IsZero() {
		p.failingSince = time.Now()
		r.set.config.Log.Info("cannot download a pack yet", "repo", r.repo, "error", err)
	}
	lasting := time.Since(p.failingSince) > downloadFailureGrace || errors.Is(err, pack.ErrVersion) || errors.Is(err, bucket.ErrUnavailable)
	if lasting && !slices.Contains(r.superseded, p) {
		r.downloadFailure = fmt.Errorf("download a pack of %s: %w", r.repo, err)
		r.downloadFailures++
	}
	switch {
	case errors.Is(err, bucket.ErrNotFound) && slices.Contains(r.superseded, p):
		// It was swept before it arrived. Its objects will come with what replaced it.
		r.dropSupersededIfLocked(func(other *localPack) bool { return other == p })
		r.republishLocked()
	case errors.Is(err, bucket.ErrNotFound):
		r.nextReadLocked() // A newer index names what replaced it.
	case errors.Is(err, cache.ErrFull):
		r.dropSupersededLocked()
		r.releaseKeptLocked(0)
		r.republishLocked()
	}
	r.notifyLocked()
}

// Prefetch is told of refs that a client is about to fetch. If their objects are not
// here it sends for them now, two reads of the index before the fetch would. Names
// that are not refs are ignored.
func (r *Replica) Prefetch(names []string) {
	if len(names) == 0 || len(names) > maxPrefetchNames {
		return
	}
	s, ok := r.present()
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
			r.prefetchLargeBlobs(tip)
		} else {
			r.mu.Lock()
			r.promoteDownloadsLocked()
			r.mu.Unlock()
		}
	}
}

// waitForPacksLocked is [Replica.waitLocked] for someone who needs a download to finish. Only
// a failure during the wait counts: a long download may well have begun badly.
func (r *Replica) waitForPacksLocked(ctx context.Context) error {
	r.packWaiters.Add(1)
	defer r.packWaiters.Add(-1)
	failures, downloadFailures := r.failures, r.downloadFailures
	r.startAdvanceLocked()
	r.promoteDownloadsLocked()
	if err := r.waitLocked(ctx, func() bool { return true }); err != nil {
		return err
	}
	if r.current == nil && r.failures != failures {
		return r.failure
	}
	if r.downloadFailures != downloadFailures {
		return r.downloadFailure
	}
	return nil
}
