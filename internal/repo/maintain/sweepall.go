package maintain

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// cursorKey holds the key after which a tour goes on, or nothing.
	cursorKey = "maintain/cursor"
	// pastGenerations sorts after all that follows a repository's prefix.
	pastGenerations = "z"
	// cursorRepos is how many repositories a tour may have to visit again.
	cursorRepos = 256
)

// A SweepReport says what [Service.SweepAll] did.
type SweepReport struct {
	Visited      int   `json:"visited"`
	Collected    int   `json:"collected"`
	Failed       int   `json:"failed"`
	DeletedBytes int64 `json:"deleted_bytes"`
}

// A holding is what one repository has in the bucket, by a listing.
type holding struct {
	repo wal.Repo
	// keys does not count LFS objects. Of those, lfsBorn is the earliest
	// incarnation that has any, or zero.
	keys    int
	lfsBorn wal.Position
	newest  time.Time
}

func (h *holding) add(o bucket.Info) {
	if k, isLFS := h.repo.ParseLFSKey(o.Key); !isLFS {
		h.keys++
	} else if h.lfsBorn == 0 || k.Born < h.lfsBorn {
		h.lfsBorn = k.Born
	}
	if o.Modified.After(h.newest) {
		h.newest = o.Modified
	}
}

// SweepAll does for idle repositories what activity does for the others. It
// visits at most perSecond of them a second, in order, and keeps its place in
// the bucket, so the next call carries on where an interrupted one stopped.
//
// A repository with nothing to collect costs one read, and a tombstone none.
func (s *Service) SweepAll(ctx context.Context, perSecond float64, progress func(string)) (t SweepReport, err error) {
	after, _, err := s.config.Bucket.Get(ctx, cursorKey, bucket.Absent)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return t, fmt.Errorf("read cursor: %w", err)
	}
	now, err := s.saveCursor(ctx, string(after))
	if err != nil {
		return t, err
	}
	pace := time.NewTicker(max(time.Duration(float64(time.Second)/perSecond), 1))
	defer pace.Stop()
	for h, err := range s.holdings(ctx, string(after)) {
		if err != nil {
			return t, err
		}
		collected, err := s.visit(ctx, h, now, &t)
		if err != nil && ctx.Err() == nil {
			t.Failed++
			progress(fmt.Sprintf("Passing over %s: %v", h.repo, err))
		}
		if t.Visited++; collected || t.Visited%cursorRepos == 0 {
			if now, err = s.saveCursor(ctx, h.repo.DataPrefix()+pastGenerations); err != nil {
				return t, err
			}
			progress(fmt.Sprintf("Visited %d repositories, up to %s", t.Visited, h.repo))
		}
		select {
		case <-pace.C:
		case <-ctx.Done():
			return t, ctx.Err()
		}
	}
	if err := s.sweepStrays(ctx, now); err != nil {
		return t, err
	}
	_, err = s.saveCursor(ctx, "")
	return t, err
}

// saveCursor also returns the bucket's time.
func (s *Service) saveCursor(ctx context.Context, after string) (time.Time, error) {
	if err := s.config.Bucket.Put(ctx, cursorKey, strings.NewReader(after), int64(len(after))); err != nil {
		return time.Time{}, fmt.Errorf("save cursor: %w", err)
	}
	_, info, err := s.config.Bucket.Get(ctx, cursorKey, bucket.Absent)
	return info.Modified, err
}

// holdings walks the data and not the indexes, which passes over tombstones and
// finds what a first push left behind if its server died before the swap.
func (s *Service) holdings(ctx context.Context, after string) iter.Seq2[holding, error] {
	return func(yield func(holding, error) bool) {
		var h holding
		for page, err := range pages(ctx, s.config.Bucket, wal.DataPrefix, after) {
			if err != nil {
				yield(holding{}, err)
				return
			}
			for _, o := range page {
				if repo := ownerOf(o.Key); repo != h.repo {
					if h.repo != "" && !yield(h, nil) {
						return
					}
					h = holding{repo: repo}
				}
				h.add(o)
			}
		}
		if h.repo != "" {
			yield(h, nil)
		}
	}
}

// ownerOf returns the repository that a key of data belongs to, if any.
func ownerOf(key string) wal.Repo {
	owner, rest, _ := strings.Cut(strings.TrimPrefix(key, wal.DataPrefix), "/")
	name, _, _ := strings.Cut(rest, "/")
	repo, _ := wal.ParseRepo(owner + "/" + name)
	return repo
}

func (s *Service) visit(ctx context.Context, h holding, now time.Time, t *SweepReport) (collected bool, err error) {
	if now.Sub(h.newest) <= s.config.Retain+time.Second {
		return false, nil
	}
	head, err := commit.ReadHead(ctx, s.config.Bucket, h.repo, commit.Head{})
	if err != nil {
		return false, err
	}
	if spotless, err := s.spotless(ctx, head.Index, h); spotless || err != nil {
		return false, err
	}
	j := s.newJob(h.repo, requestedAttempts, func(string) {})
	defer j.close()
	if err := s.inHeavyLane(ctx, h.repo, func() error { return j.gc(ctx) }); err != nil {
		return false, err
	}
	t.Collected++
	t.DeletedBytes += j.report.DeletedBytes
	return true, nil
}

// spotless guesses, from the index, that collecting would gain nothing.
func (s *Service) spotless(ctx context.Context, ix *wal.Index, h holding) (bool, error) {
	if ix.Generation == 0 && ix.Checkpoint.Position == 0 && !ix.MaybeChores {
		// A few small records are cheaper to keep, and to read, than a checkpoint.
		return h.keys == len(ix.Tail) && !backlogOf(ix).due(), nil
	}
	if ix.Checkpoint.Position < ix.Position {
		return false, nil
	}
	m, err := ix.Checkpoint.Manifest(ctx, func(ctx context.Context, link bucket.Link) ([]byte, error) {
		return bucket.Read(ctx, s.config.Bucket, link)
	})
	if err != nil {
		return false, err
	}
	if h.lfsBorn != 0 && h.lfsBorn < m.Facts.Born {
		return false, nil
	}
	if len(m.Facts.Holds) > 0 || len(m.Facts.Intents) > 0 || len(m.Facts.Settings.Expiries) > 0 {
		return false, nil
	}
	named := 0
	for _, key := range sharedKeys(m.Facts.Packs, checkpointLinks(ix.Checkpoint, m), nil) {
		if ownerOf(key) == h.repo {
			named++
		}
	}
	return m.Facts.Life == wal.Alive && m.Facts.Expired >= m.Facts.Changed && h.keys == named, nil
}

// sweepStrays removes what no listing of data shows: old announcements, and
// unfinished uploads that were begun long ago.
func (s *Service) sweepStrays(ctx context.Context, now time.Time) error {
	stale := func(o bucket.Info) bool { return now.Sub(o.Modified) > staleMarkerAge }
	if err := s.deleteWhere(ctx, pages(ctx, s.config.Bucket, wal.MarkerPrefix, ""), stale, new(Report)); err != nil {
		return err
	}
	uploads, err := s.config.Bucket.Uploads(ctx, wal.DataPrefix)
	if err != nil {
		return fmt.Errorf("list uploads: %w", err)
	}
	for _, upload := range uploads {
		// Aborting can only fail an upload, and nothing links one that failed.
		if now.Sub(upload.Begun) > abandonedAfter {
			if err := s.config.Bucket.Abort(ctx, upload); err != nil {
				return fmt.Errorf("abort upload: %w", err)
			}
		}
	}
	return nil
}
