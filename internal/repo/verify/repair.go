package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// maxPutsBack bounds the tries at one file of the log. A read that began before it was put back can still report it lost.
const maxPutsBack = 3

// A Source is somewhere that may have copies of the bucket's files. It is not trusted.
type Source interface {
	// Copies yields what may be the whole object with a key.
	Copies(ctx context.Context, key string) iter.Seq2[io.Reader, error]
	// Keys returns those that it knows of under a prefix.
	Keys(ctx context.Context, prefix string) ([]string, error)
}

// Repaired says what [Service.Repair] did, by key.
type Repaired struct {
	Repo    wal.Repo `json:"repo"`
	PutBack []string `json:"put_back"`
	// Remade is the lost packs whose objects were written again from the files that they had replaced.
	Remade []string `json:"remade,omitempty"`
	// Lost is the files of which the source has no good copy. If one of them is part of the
	// log, those that it leads to have not been looked at.
	Lost []string `json:"lost"`
}

// Repair puts back the files of a repository that the bucket has lost or damaged. It
// stores only what a confirmed state or a hold names, and only bytes that match its hash. A file of the audit trail must match its own checksum and name.
func (s *Service) Repair(ctx context.Context, repo wal.Repo, from Source, tempDir string, progress func(string)) (Repaired, error) {
	r := &repair{Service: s, from: from, tempDir: tempDir, progress: progress, done: Repaired{Repo: repo}}
	defer func() {
		if len(r.done.Lost) > 0 && !s.mayLog() {
			progress("This bucket is an unused copy. A lost table of LFS objects or derived file is made again only if you start a server on it, and repair again")
		}
	}()
	err := r.repository(ctx)
	hasLog := err == nil && len(r.done.Lost) == 0
	if err = cmp.Or(err, r.copiedTrailFiles(ctx)); err == nil && hasLog {
		err = r.trailFiles(ctx)
	}
	return r.done, err
}

// repository repairs all but the audit trail.
func (r *repair) repository(ctx context.Context) error {
	forks, err := r.pass(ctx)
	if err != nil || len(r.done.Lost) > 0 {
		return err
	}
	if err := r.pins(ctx); err != nil {
		return err
	}
	if err := r.derivedFiles(ctx); err != nil {
		return err
	}
	users := append([]wal.Repo{r.done.Repo}, forks...)
	undeleted, err := r.undeleted(ctx, users)
	if err != nil {
		return err
	}
	for _, user := range users {
		if err := r.checkNoLFSLost(ctx, user, undeleted); err != nil {
			return err
		}
	}
	return errors.Join(r.stillUnpinned...)
}

// pass reads every file but the derived ones, and puts back those that it can. It returns what pinnedFiles does.
func (r *repair) pass(ctx context.Context) (forks []wal.Repo, _ error) {
	r.checked = map[string]bool{}
	r.parts, r.damagedFor = map[string][]bucket.Link{}, map[string]wal.Repo{}
	forks, err := r.everything(ctx, r.done.Repo)
	for _, key := range slices.Sorted(maps.Keys(r.damagedFor)) {
		err = cmp.Or(err, r.sharedRecord(ctx, key))
	}
	return forks, err
}

// everything is pass for all but the records.
func (r *repair) everything(ctx context.Context, repo wal.Repo) (forks []wal.Repo, _ error) {
	state, err := r.files(ctx, repo)
	if state == nil || err != nil {
		return nil, err
	}
	if err := r.allLFS(ctx, state); err != nil {
		return nil, err
	}
	return r.pinnedFiles(ctx, state)
}

// derivedFiles puts back those of which the source has a copy, and drops the rest, to be made again.
// A deleted repository can drop none, so there they stay lost. That does not fail the repair of its successor.
func (r *repair) derivedFiles(ctx context.Context) error {
	j := r.NewJob(r.done.Repo, jobs.RequestedAttempts, r.progress)
	defer j.Close()
	var bad []bucket.Link
	var own []string
	var alive bool
	err := j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		bad = nil
		own = wal.DerivedKeys(snap.Derived)
		alive = snap.Life == wal.Alive
		needs, err := j.Needs(ctx, snap)
		if err != nil {
			return err
		}
		for _, d := range needs.Derived {
			if err := derive.Matches(ctx, j, snap, d); derive.IsBadFile(err) {
				bad = append(bad, d.Link)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	lostBefore := len(r.done.Lost)
	for _, link := range bad {
		found, err := r.linkedFile(ctx, j, []bucket.Link{link})
		if err != nil {
			return err
		}
		if !found && !slices.Contains(own, link.Key) {
			r.done.Lost = slices.DeleteFunc(r.done.Lost, func(key string) bool { return key == link.Key })
			j.Progressf("There is no good copy of %s, a derived file of a deleted repository; an undelete does without it", link.Key)
		}
	}
	if !alive || !r.mayLog() || len(r.done.Lost) == lostBefore {
		return err
	}
	r.done.Lost = r.done.Lost[:lostBefore]
	r.progress("Dropping the derived files that have no good copy; they will be made again")
	return derive.DropBad(ctx, j, derive.Matches)
}

// sharedRecord comes last, so that a copy is checked for every fork's packs before it replaces them.
func (r *repair) sharedRecord(ctx context.Context, key string) error {
	if slices.Contains(r.done.PutBack, key) && !slices.ContainsFunc(r.parts[key], func(link bucket.Link) bool {
		_, err := bucket.Read(ctx, r.Bucket, link)
		return err != nil
	}) {
		return nil
	}
	j := r.NewJob(r.damagedFor[key], jobs.RequestedAttempts, r.progress)
	defer j.Close()
	_, err := r.linkedFile(ctx, j, r.parts[key])
	return err
}

type repair struct {
	*Service
	from     Source
	tempDir  string
	progress func(string)
	done     Repaired
	// checked has the keys that have been read, so that what many forks share is read once.
	checked map[string]bool
	// parts has what has been read of the records. Another fork may use another of their packs,
	// so those keys are never checked. For each that is damaged, damagedFor has a repository that needs it, and its link is first.
	parts      map[string][]bucket.Link
	damagedFor map[string]wal.Repo
	// hasLFS says that an LFS object has been looked at.
	hasLFS bool
	// unpinned has the forks that need files of the repository which no pin keeps for them.
	unpinned []wal.Repo
	// stillUnpinned has the fault of each that could not be made safe. The others are repaired all the same.
	stillUnpinned []error
	// lacksLFS says that an LFS object is lost, and the source has no copy.
	lacksLFS bool
}

// skips reports whether a key that a repository uses is no concern of the repair's. Of a fork, only what it borrows is.
func (r *repair) skips(user wal.Repo, key string) bool {
	return r.checked[key] || (user != r.done.Repo && wal.OwnerOf(key) != r.done.Repo)
}

// files repairs all that a repository links. It returns its state, or nil if that is lost.
func (r *repair) files(ctx context.Context, repo wal.Repo) (state *wal.State, err error) {
	j := r.NewJob(repo, jobs.RequestedAttempts, r.progress)
	defer j.Close()
	var links []bucket.Link
	// One file of the log leads to the next, so their losses come to light in turn.
	for tries, late := map[string]int{}, 0; ; {
		err := j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			state = snap.State
			links, err = j.StoredLinks(ctx, snap)
			return err
		})
		if err == nil {
			break
		}
		lost, ok := errors.AsType[*loss.Error](err)
		// Damage that was read before the file was put back, and looked into after, is reported as no loss.
		if !ok && errors.Is(err, bucket.ErrMismatch) && late < maxPutsBack {
			late++
			continue
		}
		if !ok || tries[lost.Link.Name()] == maxPutsBack {
			return nil, err
		}
		late = 0
		tries[lost.Link.Name()]++
		if found, err := r.linkedFile(ctx, j, []bucket.Link{lost.Link}); !found || err != nil {
			return nil, err
		}
	}
	if state.Fingerprint().Sum == 0 { // In a copy of a bucket, an empty log is not at position 0.
		return nil, cmp.Or(commit.CheckNoLostLog(ctx, j.Bucket, j.Repo), jobs.ErrNoRepository)
	}
	if err := r.recordsInIndex(ctx, j); err != nil {
		return nil, err
	}
	byKey := map[string][]bucket.Link{}
	for _, link := range links {
		read := slices.ContainsFunc(r.parts[link.Key], func(l bucket.Link) bool { return l.Offset == link.Offset && l.Size == link.Size })
		if !read && !r.skips(repo, link.Key) {
			byKey[link.Key] = append(byKey[link.Key], link)
		}
	}
	j.Progressf("Reading %d files of %s from the bucket", len(byKey), repo)
	keys := slices.Sorted(maps.Keys(byKey))
	verdicts := make([]error, len(keys))
	var group errgroup.Group
	group.SetLimit(verifyReads)
	for i, key := range keys {
		group.Go(func() error {
			verdicts[i] = verifyLinks(ctx, j, byKey[key])
			return nil
		})
	}
	_ = group.Wait() // Each has a verdict of its own.
	for i, key := range keys {
		err := verdicts[i]
		whole := areWhole(byKey[key])
		r.checked[key] = whole
		switch {
		case whole && loss.Is(err):
			_, err = r.linkedFile(ctx, j, byKey[key])
		case loss.Is(err):
			r.parts[key], r.damagedFor[key], err = slices.Concat(byKey[key], r.parts[key]), repo, nil
		case !whole:
			r.parts[key] = append(r.parts[key], byKey[key]...)
		}
		if err != nil {
			return nil, err
		}
	}
	return state, r.remakePacks(ctx, j, state)
}

// areWhole reports whether some links into one file are sure to be to all of it. Even a record's own link leaves out its appendix.
func areWhole(links []bucket.Link) bool { return wal.KindOf(links[0].Key) != wal.KindRecord }

// recordsInIndex puts back the records that the index carries or keeps, which need no source.
func (r *repair) recordsInIndex(ctx context.Context, j *jobs.Job) error {
	head, err := commit.ReadHead(ctx, r.Bucket, j.Repo, commit.Head{})
	if err != nil {
		return err
	}
	for _, record := range head.Index.Tail {
		if record.Carried != nil && err == nil {
			err = r.recordInIndex(ctx, j, record)
		}
	}
	return err
}

func (r *repair) recordInIndex(ctx context.Context, j *jobs.Job, record wal.RecordRef) error {
	link := record.Link(j.Repo)
	if _, err := bucket.Read(ctx, r.Bucket, link); !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, bucket.ErrMismatch) {
		return err
	}
	if err := r.put(ctx, link.Key, scratch.SpoolOf(record.Carried)); err != nil {
		return err
	}
	return r.keepIfWanted(ctx, j, link)
}

// linkedFile puts back the file that some links are into.
func (r *repair) linkedFile(ctx context.Context, j *jobs.Job, links []bucket.Link) (found bool, err error) {
	key := links[0].Key
	var parts []bucket.Link
	if !areWhole(links) {
		parts = links
	}
	found, err = r.putBack(ctx, key, nil, parts, func(content *scratch.Spool) bool {
		return !slices.ContainsFunc(links, func(link bucket.Link) bool {
			actual, err := bucket.LinkOf(key, io.NewSectionReader(content, link.Offset, link.Size), link.Size, link.ChunkBytes())
			return err != nil || !slices.Equal(actual.Sums, link.Sums)
		})
	})
	if !found || err != nil {
		return found, err
	}
	return true, r.keepIfWanted(ctx, j, links[0])
}

// keepIfWanted follows the putting back of a linked file.
func (r *repair) keepIfWanted(ctx context.Context, j *jobs.Job, link bucket.Link) error {
	if linked, _ := loss.Linked(ctx, j.Repo, j.Replica, link); linked { // If it cannot tell, the sweep's rule must.
		return nil
	}
	return r.deleteIfSwept(ctx, link.Key)
}

// putBack stores the source's first good copy of a key, or of one of its aliases. If good checks only some parts, only those replace stored bytes.
func (r *repair) putBack(ctx context.Context, key string, aliases []string, parts []bucket.Link, good func(*scratch.Spool) bool) (found bool, err error) {
	space := scratch.NewSpace(r.tempDir, math.MaxInt64)
	defer space.Close()
	for candidate, err := range r.copies(ctx, key, aliases) {
		// The source may change, so the bytes that are checked are kept to be stored.
		content := space.Spool()
		if err == nil {
			_, err = io.Copy(content, candidate)
		}
		if err != nil {
			return false, fmt.Errorf("read the copy of %s: %w", key, err)
		}
		if good(content) {
			if len(parts) > 0 {
				err = r.patch(ctx, parts, content)
			} else {
				err = r.put(ctx, key, content)
			}
			return err == nil, err
		}
	}
	if !slices.Contains(r.done.Lost, key) {
		r.done.Lost = append(r.done.Lost, key)
	}
	return false, nil
}

func (r *repair) copies(ctx context.Context, key string, aliases []string) iter.Seq2[io.Reader, error] {
	return func(yield func(io.Reader, error) bool) {
		for i, name := range append([]string{key}, aliases...) {
			if i > 0 && name == key {
				continue
			}
			for candidate, err := range r.from.Copies(ctx, name) {
				if !yield(candidate, err) {
					return
				}
			}
		}
		r.restated(ctx, key)(yield)
	}
}

func (r *repair) put(ctx context.Context, key string, content *scratch.Spool) error {
	r.progress("Putting back " + key)
	if err := r.Bucket.Put(ctx, key, content, content.Len()); err != nil {
		return err
	}
	r.notePutBack(key)
	return nil
}

func (r *repair) notePutBack(key string) {
	if !slices.Contains(r.done.PutBack, key) {
		r.done.PutBack = append(r.done.PutBack, key)
	}
}

// deleteIfSwept takes away a file that was put back after the log had let go of it. Its
// sweep may have passed already, and what was purged must not return. Only the file's
// owner can say, since a fork that has let go of it need not be its last user.
func (r *repair) deleteIfSwept(ctx context.Context, key string) error {
	j := r.NewJob(wal.OwnerOf(key), jobs.RequestedAttempts, r.progress)
	defer j.Close()
	swept, err := r.MaySweep(ctx, j, key)
	if err != nil {
		return fmt.Errorf("%s is back, but may no longer be wanted; run kedge repo gc %s once that works: %w", key, j.Repo, err)
	}
	if !swept {
		return nil
	}
	r.done.PutBack = slices.DeleteFunc(r.done.PutBack, func(other string) bool { return other == key })
	return r.Bucket.Delete(ctx, key)
}

// pinnedFiles repairs what only forks use. A pin has only keys, and the hashes are in the fork's log.
// If an LFS object is still lost it returns every fork, since any may be the only one that points to it.
func (r *repair) pinnedFiles(ctx context.Context, state *wal.State) (forks []wal.Repo, _ error) {
	claims, err := r.Forks.Claims(ctx, state)
	if err != nil && !errors.Is(err, wal.ErrFormat) { // One that is damaged must not hide the others.
		return nil, err
	}
	unchecked := func(key string) bool { return !jobs.KeepsLFS(state, key) && !r.checked[key] }
	for _, claim := range claims {
		members, err := r.Forks.Members(ctx, claim)
		if err != nil {
			return nil, err
		}
		forks = append(forks, members...)
		for _, member := range members {
			// A fork may know an LFS object by an earlier key.
			if !r.hasLFS && claim.Files.Generation == "" && !slices.ContainsFunc(claim.Files.Keys, unchecked) {
				break
			}
			if err := r.borrowedFiles(ctx, member); err != nil {
				return nil, err
			}
		}
	}
	// A fork that has lost its pin, or its membership, is in no claim.
	if r.unpinned, err = r.unpinnedForks(ctx); err != nil {
		return nil, err
	}
	for _, fork := range r.unpinned {
		if err := r.borrowedFiles(ctx, fork); err != nil {
			return nil, err
		}
	}
	if !r.lacksLFS {
		return nil, nil
	}
	forks = append(forks, r.unpinned...)
	return slices.Compact(slices.Sorted(slices.Values(forks))), nil
}

// borrowedFiles repairs what a fork uses of the repository's files.
func (r *repair) borrowedFiles(ctx context.Context, fork wal.Repo) error {
	state, err := r.files(ctx, fork)
	if state != nil && err == nil {
		err = r.allLFS(ctx, state)
	}
	if errors.Is(err, jobs.ErrNoRepository) {
		return nil
	}
	return err
}
