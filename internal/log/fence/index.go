package fence

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxRecentRepos bounds the repositories that are remembered though nothing uses them. Each takes about 250 bytes.
	maxRecentRepos = 4096
	// maxHeldRepos bounds those that are counted for the metric.
	maxHeldRepos = 256
)

var errStale = fmt.Errorf("%w: it has answered with an old version of an index", bucket.ErrUnavailable)

// A mark is one version of an index. The zero mark precedes every version.
type mark struct {
	log   wal.Fingerprint
	swaps uint64
	nonce wal.Nonce
}

func markOf(ix *wal.Index) mark { return mark{ix.Fingerprint(), ix.Swaps, ix.Nonce} }

// isReplacedBy reports whether an administrator has recovered the log since.
func (m mark) isReplacedBy(ix *wal.Index) bool {
	return !ix.Unused() && ix.Position >= m.log.Position+wal.RecoveryLead
}

// isLostIn reports whether an index that was read later shows by itself that the mark's version has been dropped.
func (m mark) isLostIn(ix *wal.Index) bool {
	switch {
	case m.swaps == 0, m.isReplacedBy(ix):
		return false
	case ix.Swaps <= m.swaps:
		return markOf(ix) != m
	}
	return !ix.Includes(m.log) && ix.BeforeTail().Position <= m.log.Position
}

// A sighting is what has been seen of one index.
type sighting struct {
	last mark
	// leapt is the latest mark to which the next version's tail did not reach back. Only the log's pages can check it.
	leapt mark
	users int
}

// sightingLocked returns nil for a repository that is not remembered.
func (f *Fence) sightingLocked(repo wal.Repo) *sighting {
	if s := f.kept[repo]; s != nil {
		return s
	}
	value, _ := f.recent.Get(repo)
	s, _ := value.(*sighting)
	return s
}

func (f *Fence) sightingOf(repo wal.Repo) sighting {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s := f.sightingLocked(repo); s != nil {
		return *s
	}
	return sighting{}
}

// Keep remembers a repository until release is called, however many others are read meanwhile.
func (f *Fence) Keep(repo wal.Repo) (release func()) {
	if f == nil {
		return func() {}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.sightingLocked(repo)
	if s == nil {
		s = new(sighting)
	}
	f.recent.Remove(repo)
	f.kept[repo] = s
	s.users++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		s.users--
		if s.users > 0 || repo.Reserved() {
			return
		}
		delete(f.kept, repo)
		if len(f.kept) == 0 {
			f.kept = map[wal.Repo]*sighting{} // A map never shrinks by itself.
		}
		if s.last.swaps > 0 {
			f.recent.Add(repo, s)
		}
	}
}

// A Call is a read or a swap of an index.
type Call struct {
	fence  *Fence
	repo   wal.Repo
	before mark
}

// Before must be called before the call is sent. Only what had been seen by then is evidence against its answer.
func (f *Fence) Before(repo wal.Repo) Call {
	if f == nil {
		return Call{}
	}
	return Call{f, repo, f.sightingOf(repo).last}
}

// Found takes the index that the call has read or written, and fails if that may not be used.
func (c Call) Found(ctx context.Context, ix *wal.Index) error {
	switch f := c.fence; {
	case f == nil:
		return nil
	case f.Stopped():
		return ErrStopped
	case !c.before.isLostIn(ix):
		f.see(c.repo, ix)
		return nil
	}
	if err := c.fence.Examine(ctx, c.repo); err != nil {
		return err
	}
	return errStale
}

// FoundHeld takes the place of Found if the call has read a hold.
func (c Call) FoundHeld() {
	if c.fence != nil {
		c.fence.noteHeld(c.repo, true)
	}
}

func (f *Fence) see(repo wal.Repo, ix *wal.Index) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.held, repo)
	// A copier's last swap can land after the promotion, and replaces the skip of its earlier version. That has no confirmed write to lose.
	if ix.Unused() || ix.IsCopiers() {
		return
	}
	s := f.sightingLocked(repo)
	if s == nil {
		s = new(sighting)
		if repo.Reserved() {
			f.kept[repo] = s
		} else {
			f.recent.Add(repo, s)
		}
	}
	isLate := ix.Position < s.last.log.Position || ix.Swaps <= s.last.swaps
	switch {
	case s.last.isReplacedBy(ix):
		s.last, s.leapt = markOf(ix), mark{}
	case isLate, s.last.isLostIn(ix): // The next call will tell which.
	case ix.Includes(s.last.log):
		s.last = markOf(ix)
	default:
		s.last, s.leapt = markOf(ix), s.last
	}
}

// Examine reads an index, and as many pages as it takes to compare it with all that has been seen. If it has gone back, Examine
// holds the repository or stops the cluster, and fails. It is for a caller who has met two logs under one name.
func (f *Fence) Examine(ctx context.Context, repo wal.Repo) error {
	if f == nil {
		return nil
	}
	for {
		seen := f.sightingOf(repo)
		data, version, err := f.readLost(ctx, f.Bucket, repo, seen)
		if !errors.Is(err, wal.ErrDiverged) {
			return err
		}
		// The whole bucket may have gone back, and an administrator may already have said how to go on.
		if err := f.Review(ctx); err != nil {
			return err
		}
		hold := wal.HeldIndex{Index: data, Reached: seen.last.log.Position}
		_, err = f.Swap(ctx, repo.IndexKey(), version, hold.Encode())
		if errors.Is(err, bucket.ErrConflict) {
			continue
		} else if err != nil {
			f.config.Log.Error("the index has gone back, and the hold could not be written", "repo", repo, "error", err)
		} else {
			f.config.Log.Error(wal.HeldAdvice, "repo", repo, "had_reached", hold.Reached)
		}
		f.noteHeld(repo, true)
		return hold.Err()
	}
}

// readLost fails with [wal.ErrDiverged] if an index has gone back, and then returns it as it is stored.
func (f *Fence) readLost(ctx context.Context, b bucket.Bucket, repo wal.Repo, seen sighting) ([]byte, bucket.Version, error) {
	data, info, err := b.Get(ctx, repo.IndexKey(), bucket.Absent)
	ix := new(wal.Index)
	if hold, isHeld := wal.DecodeHeldIndex(data); isHeld {
		f.noteHeld(repo, true)
		err = hold.Err()
	} else if err == nil {
		ix, err = wal.DecodeIndex(data)
	} else if errors.Is(err, bucket.ErrNotFound) {
		err = ctx.Err()
	}
	for _, m := range []mark{seen.last, seen.leapt} {
		if err == nil {
			err = m.checkContinued(ctx, b, ix)
		}
	}
	if err != nil && ix != nil && ix.Unused() {
		data = nil // In a copy, it only stands for an index.
	}
	return data, info.Version, err
}

// checkContinued fails with [wal.ErrDiverged] if the mark's log can be shown to have been dropped.
func (m mark) checkContinued(ctx context.Context, b bucket.Bucket, ix *wal.Index) error {
	if m.isLostIn(ix) {
		return wal.ErrDiverged
	} else if m.swaps == 0 || m.isReplacedBy(ix) {
		return nil
	}
	_, _, err := ix.RecordsAfter(ctx, m.log, func(ctx context.Context, page bucket.Link) ([]byte, error) { return bucket.Read(ctx, b, page) })
	// Pages are swept, and a recovered log may begin with none. Neither proves anything.
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
		return nil
	}
	return err
}

func (f *Fence) noteHeld(repo wal.Repo, isHeld bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !isHeld {
		delete(f.held, repo)
	} else if len(f.held) < maxHeldRepos {
		f.held[repo] = true
	}
}

// IsHeld reports whether this server's last call on a repository's index has found a hold.
func (f *Fence) IsHeld(repo wal.Repo) bool {
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.held[repo]
}

func (f *Fence) heldRepos() []wal.Repo {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.held))
}

// RecountHeld ends the alert for the repositories that have been released, though nobody uses them.
func (f *Fence) RecountHeld(ctx context.Context) {
	for _, repo := range f.heldRepos() {
		if f.Examine(ctx, repo) == nil {
			f.noteHeld(repo, false)
		}
	}
}

// PastHolds is a Bucket that shows each held index as it was found. It is for an administrator's reads.
type PastHolds struct{ bucket.Bucket }

// Unwrap is for [bucket.As].
func (p PastHolds) Unwrap() any { return p.Bucket }

// Get implements Bucket.
func (p PastHolds) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	if !strings.HasPrefix(key, wal.IndexPrefix) {
		return p.Bucket.Get(ctx, key, known, opts...)
	}
	data, info, err := p.Bucket.Get(ctx, key, known, append(slices.Clip(opts), bucket.FirstBytes(0))...)
	switch hold, isHeld := wal.DecodeHeldIndex(data); {
	case !isHeld:
		return data, info, err
	case len(hold.Index) == 0:
		return nil, bucket.Info{}, bucket.ErrNotFound
	default:
		return hold.Index, info, nil
	}
}
