package maintain

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// listKeys is the page size of listings and the batch size of deletions.
	listKeys = 1000
	// staleMarkerAge is the age at which an announcement is deleted. That is always safe,
	// because its owner, if alive, goes on trying.
	staleMarkerAge = 10 * time.Minute
)

// A sweepPlan says which of a repository's keys will never be read again. It
// stays true however old it gets, for as long as the log continues the one that it
// was made from.
type sweepPlan struct {
	repo  wal.Repo
	state *wal.State
	index *wal.Index
	// open is the first generation that was not closed.
	open  wal.Generation
	named map[string]bool
	// born is where the latest repository of the name began. LFS objects of an
	// earlier one are looked for only by forks, which see no stamp beyond their hold.
	born wal.Position
	// heldAt has the position of the last hold on each key.
	heldAt map[string]wal.Position
	// released is the copies of holds that no fork needs.
	released map[string]bool
	// now is a time that the bucket's clock had reached, and made is by this server's.
	now, made time.Time
}

// mayDelete reports whether the sweep may delete key.
func (p *sweepPlan) mayDelete(key string) bool {
	if k, isLFS := p.repo.ParseLFSKey(key); isLFS {
		return k.Born < p.born && k.Stamp >= p.heldAt[k.LFSPrefix()]
	}
	g, ours := p.repo.GenerationOf(key)
	return p.released[key] || (ours && g < p.open && !p.named[key])
}

func (p *sweepPlan) spareHeld(snap *replica.Snapshot) {
	for _, share := range snap.Holds {
		for _, key := range share.Keys {
			p.named[key] = true
			p.heldAt[key] = max(p.heldAt[key], share.Latest)
		}
	}
}

func (j *job) planSweep(ctx context.Context) (plan *sweepPlan, err error) {
	err = j.step(ctx, taskSweep, func(ctx context.Context, snap *replica.Snapshot) error {
		links, err := j.links(ctx, snap)
		if err != nil {
			return err
		}
		plan = &sweepPlan{
			repo: j.repo, state: snap.State, index: snap.Head.Index,
			open: snap.Generation, born: snap.Born, named: make(map[string]bool), released: make(map[string]bool),
			now: time.Unix(snap.Timeline.Latest.Unix, 0), made: time.Now(),
		}
		for _, link := range links {
			plan.named[link.Key] = true
		}
		plan.heldAt = make(map[string]wal.Position)
		plan.spareHeld(snap)
		for _, intent := range snap.Intents {
			plan.named[intent.Key] = true
		}
		return j.honourCopiedHolds(ctx, plan)
	})
	return plan, err
}

// links returns all that a cold start from the snapshot's index would read. The
// checkpoint's own list of packs is not among it, since later records may have
// replaced them.
func (j *job) links(ctx context.Context, snap *replica.Snapshot) ([]bucket.Link, error) {
	ix := snap.Head.Index
	m, err := ix.Checkpoint.Manifest(ctx, j.replica.ReadFile)
	if err != nil {
		return nil, err
	}
	records, links, err := ix.RecordsAfter(ctx, ix.Checkpoint.Fingerprint(), j.replica.ReadFile)
	if err != nil {
		return nil, err
	}
	links = append(links, checkpointLinks(ix.Checkpoint, m)...)
	for _, record := range records {
		links = append(links, record.Link(j.repo))
	}
	for _, p := range snap.Packs {
		links = append(links, p.Link)
		if !p.Partial.IsZero() {
			links = append(links, p.Partial)
		}
	}
	return links, nil
}

func checkpointLinks(c wal.Checkpoint, m *wal.Manifest) []bucket.Link {
	links := append([]bucket.Link{c.Link, m.Memory}, m.Tables...)
	for _, segment := range slices.Concat(m.History, m.Receipts) {
		links = append(links, segment.Link)
	}
	return slices.DeleteFunc(links, bucket.Link.IsZero)
}

// sweep carries out a plan.
func (j *job) sweep(ctx context.Context, plan *sweepPlan) error {
	j.progressf("Sweeping the bucket")
	shouldDelete := func(o bucket.Info) bool { return plan.mayDelete(o.Key) }
	if err := j.deleteWhere(ctx, j.pagesUnder(ctx, plan), shouldDelete, &j.report); err != nil {
		return err
	}
	stale := func(o bucket.Info) bool { return plan.now.Sub(o.Modified) > staleMarkerAge }
	if err := j.deleteWhere(ctx, pages(ctx, j.config.Bucket, j.repo.MarkerPrefix(), ""), stale, &j.report); err != nil {
		return err
	}
	uploads, err := j.config.Bucket.Uploads(ctx, j.repo.DataPrefix())
	if err != nil {
		return fmt.Errorf("list uploads: %w", err)
	}
	for _, upload := range uploads {
		if !plan.mayDelete(upload.Key) {
			continue
		}
		j.report.AbortedUploads++
		if j.report.DryRun {
			continue
		}
		if err := j.config.Bucket.Abort(ctx, upload); err != nil {
			return fmt.Errorf("abort upload: %w", err)
		}
	}
	return nil
}

// pagesUnder lists the repository's data, and checks after each page that the plan
// is still valid. A restored log writes to generations that the plan takes for closed.
func (j *job) pagesUnder(ctx context.Context, plan *sweepPlan) iter.Seq2[[]bucket.Info, error] {
	stillValid := func(_ context.Context, snap *replica.Snapshot) error {
		if !snap.Continues(plan.state) || snap.Head.Index.Contradicts(plan.index) {
			return errOvertaken
		}
		return nil
	}
	return func(yield func([]bucket.Info, error) bool) {
		for page, err := range pages(ctx, j.config.Bucket, j.repo.DataPrefix(), "") {
			if err == nil {
				err = j.confirmed(ctx, stillValid)
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

func (s *Service) deleteWhere(ctx context.Context, listing iter.Seq2[[]bucket.Info, error], shouldDelete func(bucket.Info) bool, r *Report) error {
	for page, err := range listing {
		if err != nil {
			return err
		}
		var keys []string
		var size int64
		for _, o := range page {
			if shouldDelete(o) {
				keys, size = append(keys, o.Key), size+o.Size
			}
		}
		if len(keys) > 0 && !r.DryRun {
			if err := s.config.Bucket.Delete(ctx, keys...); err != nil {
				return fmt.Errorf("delete %s and others: %w", keys[0], err)
			}
			s.metrics.deletedBytes.Add(float64(size))
		}
		r.DeletedKeys += len(keys)
		r.DeletedBytes += size
	}
	return nil
}

// pages lists the keys under prefix that sort after the given one.
func pages(ctx context.Context, b bucket.Bucket, prefix, after string) iter.Seq2[[]bucket.Info, error] {
	return func(yield func([]bucket.Info, error) bool) {
		for {
			page, err := b.List(ctx, prefix, after, listKeys)
			if err != nil {
				yield(nil, fmt.Errorf("list %s: %w", prefix, err))
				return
			}
			if !yield(page, nil) || len(page) < listKeys {
				return
			}
			after = page[len(page)-1].Key
		}
	}
}
