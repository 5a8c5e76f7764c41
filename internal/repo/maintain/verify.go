package maintain

import (
	"cmp"
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// verifyReads bounds the chunks that are read from the bucket at once.
const verifyReads = 8

// ErrDamaged means that what is in the bucket breaks one of the log's rules.
var ErrDamaged = errors.New("repository is damaged")

// A Verification says how much [Service.Verify] found to be in order.
type Verification struct {
	Repo     wal.Repo     `json:"repo"`
	Position wal.Position `json:"position"`
	Oldest   wal.Position `json:"oldest_position"`
	Files    int          `json:"files"`
	Bytes    int64        `json:"bytes"`
	Packs    int          `json:"packs"`
	Objects  int          `json:"objects"`
	Refs     int64        `json:"refs"`
	Events   int          `json:"events"`
	// LFSObjects includes those that a fork has from its ancestors.
	LFSObjects int `json:"lfs_objects"`
}

// Verify checks a repository, and writes nothing. All that the index leads to
// must be in the bucket and match its hash. Every stored object must match its
// id, and every prefix of the packs must be closed and obey the depth rule. The
// events must lead to the present refs, and every retained value be stored. Every
// LFS object must match its name.
func (s *Service) Verify(ctx context.Context, repo wal.Repo, progress func(string)) (v Verification, err error) {
	j := s.newJob(repo, requestedAttempts, progress)
	defer j.close()
	err = j.step(ctx, taskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Position == 0 {
			return ErrNoRepository
		}
		v = Verification{Repo: repo, Position: snap.Position, Oldest: history.OldestReadable(snap.State), Packs: len(snap.Packs)}
		if err := j.verifyFiles(ctx, snap, &v); err != nil {
			return err
		}
		files, err := snap.Files(ctx, snap.Packs)
		if err != nil {
			return err
		}
		if err := j.verifyRefs(ctx, snap.State, pack.NewSet(nil, files...), &v); err != nil {
			return err
		}
		if err := j.verifyPacks(ctx, snap.Packs, files, &v); err != nil {
			return err
		}
		return j.verifyLFS(ctx, snap.State, &v)
	})
	return v, err
}

// verifyFiles reads from the bucket itself, since a replica's files prove nothing about it.
func (j *job) verifyFiles(ctx context.Context, snap *replica.Snapshot, v *Verification) error {
	links, err := j.links(ctx, snap)
	if err != nil {
		return err
	}
	j.progressf("Reading %d files from the bucket", len(links))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	for _, link := range links {
		v.Files, v.Bytes = v.Files+1, v.Bytes+link.Size
		for i := range link.Sums {
			group.Go(func() error { return j.verifyChunk(reading, link, i) })
		}
	}
	return group.Wait()
}

func (j *job) verifyChunk(ctx context.Context, link bucket.Link, i int) error {
	start, end := link.Chunk(i)
	switch err := bucket.ReadChunk(ctx, j.config.Bucket, link, i, make([]byte, end-start)); {
	case errors.Is(err, bucket.ErrMismatch):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	case !errors.Is(err, bucket.ErrNotFound):
		return err
	}
	// It may have been superseded and swept since the snapshot.
	return j.confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		links, err := j.links(ctx, snap)
		for _, named := range links {
			if named.Key == link.Key {
				return fmt.Errorf("%w: %s is not in the bucket", ErrDamaged, link.Key)
			}
		}
		return err
	})
}

// verifyRefs replays the events. It holds a value for each ref that they change.
func (j *job) verifyRefs(ctx context.Context, s *wal.State, objects *pack.Set, v *Verification) error {
	j.progressf("Checking %d refs and their history", s.RefCount)
	values := make(map[string]git.ID)
	for event, err := range history.After(ctx, s, j.replica.ReadFile, history.Oldest(s)) {
		if err != nil {
			return err
		}
		v.Events++
		for _, u := range event.Updates {
			if last, known := values[u.Name]; known && last != u.Old {
				return fmt.Errorf("%w: the history of %s has a gap before position %d", ErrDamaged, u.Name, event.Position)
			}
			if err := stored(objects, u.Name, u.Old); err != nil {
				return err
			}
			values[u.Name] = u.New
		}
	}
	for ref, err := range s.Refs.Scan("", "") {
		if err == nil {
			err = stored(objects, ref.Name, ref.ID)
		}
		if err != nil {
			return err
		}
		v.Refs++
	}
	for name, last := range values {
		ref, _, err := s.Refs.Get(name)
		if err != nil {
			return err
		}
		if ref.ID != last {
			return fmt.Errorf("%w: %s is %v, but its history ends at %v", ErrDamaged, name, ref.ID, last)
		}
	}
	if v.Refs != s.RefCount {
		return fmt.Errorf("%w: there are %d refs, but the log counts %d", ErrDamaged, v.Refs, s.RefCount)
	}
	return nil
}

func stored(objects *pack.Set, name string, id git.ID) error {
	_, ok, err := objects.Find(id)
	if !ok && err == nil && !id.IsZero() {
		return fmt.Errorf("%w: %v, a retained value of %s, is not stored", ErrDamaged, id, name)
	}
	return err
}

// verifyPacks checks each pack against no more than the packs up to it.
func (j *job) verifyPacks(ctx context.Context, packs []*wal.Pack, files []*pack.File, v *Verification) error {
	j.progressf("Checking the objects of %d packs", len(packs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	growing := pack.NewSet(pack.NewCache(walkCacheBytes))
	for i, f := range files {
		growing = growing.With(f)
		prefix := growing
		v.Objects += f.Len()
		group.Go(func() error {
			for o, err := range f.All() {
				if err == nil {
					err = verifyObject(prefix, o)
				}
				if errors.Is(err, pack.ErrMissing) && !errors.Is(err, pack.ErrCollected) {
					err = fmt.Errorf("%w: %v needs a %w", ErrDamaged, o.ID, err)
				}
				if err := cmp.Or(err, ctx.Err()); err != nil {
					return fmt.Errorf("%s: %w", packs[i].Link.Name(), err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func verifyObject(prefix *pack.Set, o pack.Object) error {
	e, err := o.Entry()
	if err != nil {
		return err
	}
	var base []byte
	if e.IsDelta() {
		form, err := prefix.Base(o, e)
		if err == nil && o.Type == git.TypeTree {
			base, err = prefix.Body(form) // The base's entries are checked with its own pack.
		}
		if err != nil {
			return err
		}
	}
	if o.Type == git.TypeBlob {
		hash := sha1.New()
		hash.Write(git.AppendHeader(nil, o.Type, o.Size))
		if err := prefix.Stream(hash, o); err != nil {
			return err
		}
		return matches(o, git.ID(hash.Sum(nil)))
	}
	body, err := prefix.Body(o)
	if err != nil {
		return err
	}
	return cmp.Or(matches(o, git.Hash(o.Type, body)), prune.Links(o.Type, base, body, func(id git.ID) error {
		named, err := prefix.Get(id)
		if err == nil && o.Type == git.TypeCommit && named.Level >= o.Level {
			return fmt.Errorf("%w: commit %v is not above its parent", ErrDamaged, o.ID)
		}
		return err
	}))
}

func matches(o pack.Object, hash git.ID) error {
	if hash != o.ID {
		return fmt.Errorf("%w: %v is stored as %v", ErrDamaged, hash, o.ID)
	}
	return nil
}
