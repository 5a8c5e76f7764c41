// Package derive makes and checks the files that let any server read cheaply: the snapshot pack,
// and the changed-path filters. Each can be made again from the packs.
package derive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// MinGraphObjects is the size below which a repository is read quickly enough as it is.
	MinGraphObjects = 4096
	// scanCacheBytes bounds the resolved objects of the making of one derived file.
	scanCacheBytes = 64 << 20
)

// A deriver makes and checks the [wal.Derived] files of one snapshot.
type deriver struct {
	*jobs.Job
	snap *replica.Snapshot
	// quiet means that the pushes have stopped, or that gc was asked for. Otherwise updates are lazier.
	quiet bool
}

// A derivation makes and checks one kind of file.
type derivation struct {
	kind wal.Kind
	// update replaces the files of the kind if that is worthwhile. It runs after
	// every round and every collection, so it must be quick to decide. It is nil for a kind that has a job of its own.
	update func(deriver, context.Context) error
	// check returns an [ErrDamaged] unless a file says what the stored objects do. It is nil for a kind that is not read.
	check Check
}

// derivations has one row for each kind.
var derivations = []derivation{
	{wal.KindSnapshot, nil, checkSnapshotPack},
	{wal.KindPaths, deriver.updatePathFilters, checkPathFilters},
	{wal.KindGraph, deriver.dropLayers, nil},
}

// All brings the derived files up to date, but for the [SnapshotPack].
func All(ctx context.Context, j *jobs.Job, quiet bool) error {
	return j.Step(ctx, jobs.TaskDerive, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		for _, d := range derivations {
			if d.update != nil && snap.Life == wal.Alive {
				err = errors.Join(err, d.update(deriver{Job: j, snap: snap, quiet: quiet}, ctx))
			}
		}
		return err
	})
}

// dropLayers drops the commit graph that formats 4 to 8 kept in files of its own, once none of their servers is left.
func (r deriver) dropLayers(ctx context.Context) error {
	if r.Replica.Format() < wal.Format9 {
		return nil
	}
	return r.drop(ctx, r.snap.DerivedOf(wal.KindGraph))
}

// IsTooSmall reports whether a repository has no derived files, and fewer than [MinGraphObjects].
func IsTooSmall(ctx context.Context, j *jobs.Job) (small bool, err error) {
	err = j.Step(ctx, jobs.TaskDerive, func(ctx context.Context, snap *replica.Snapshot) error {
		files, err := snap.Files(ctx, snap.Packs)
		small = len(snap.Derived) == 0 && jobs.CountObjects(files) < MinGraphObjects
		return err
	})
	return small, err
}

// replace puts the file that write makes, and describes, in the place of some of its kind. If it describes none, they are only dropped.
// So they are if it finds no room, since reads can do without it, and a collection must not fail for that.
func (r deriver) replace(ctx context.Context, old []wal.Derived, write func(io.Writer) (wal.Derived, error)) error {
	if replaced, err := r.tryToReplace(ctx, old, write); replaced || err != nil {
		return err
	}
	return r.drop(ctx, old)
}

// tryToReplace is replace that drops nothing unless it makes a file.
func (r deriver) tryToReplace(ctx context.Context, old []wal.Derived, write func(io.Writer) (wal.Derived, error)) (replaced bool, _ error) {
	space := scratch.NewSpace(r.Replica.TempDir(), r.roomBytes())
	defer space.Close()
	content := space.Spool()
	made, err := write(content)
	if err == nil && made.Kind != "" {
		_, err = content.Finish()
	}
	if errors.Is(err, scratch.ErrLimit) || cache.IsDiskFull(err) {
		r.Log.Info("a derived file is left out, since the cache has no room to make it", "repo", r.Repo, "error", err)
		made, err = wal.Derived{}, nil
	}
	if err != nil || made.Kind == "" {
		return false, err
	}
	return true, Publish(ctx, r.Job, r.snap.State, old, made, content)
}

// roomBytes bounds one file, which is whole on the disk before it is uploaded. The rest is for the blocks that it is made from, and for pushes.
func (r deriver) roomBytes() int64 {
	return max(r.Replicas.Config().Cache.Capacity()/2, scratch.HeapBytes)
}

// drop drops files of one kind, if there are any.
func (r deriver) drop(ctx context.Context, files []wal.Derived) error {
	if len(files) == 0 {
		return nil
	}
	return Publish(ctx, r.Job, r.snap.State, files, wal.Derived{Kind: files[0].Kind}, nil)
}

// Publish drops some of base's files of one kind, and adds content unless that is nil.
// Add needs no Link. If generations close meanwhile, only the upload is repeated.
func Publish(ctx context.Context, j *jobs.Job, base *wal.State, drop []wal.Derived, add wal.Derived, content *scratch.Spool) error {
	derive := &wal.Derive{
		Kind: add.Kind, Had: wal.DerivedKeys(base.DerivedOf(add.Kind)), Drop: wal.DerivedKeys(drop), Packs: wal.PackNames(base.Packs[:add.Packs]),
	}
	return j.UntilNotStale(ctx, base, func(ctx context.Context, s *wal.State) (code wal.Code, err error) {
		if s.Born != base.Born || s.Log.Banned.Position != base.Log.Banned.Position || !derive.AppliesTo(s) {
			return wal.Outdated, nil
		}
		if content != nil {
			if add.Link, err = j.Upload(ctx, j.Repo.NewKey(s.Generation, add.Kind), content); err != nil {
				return 0, err
			}
			derive.Add = &add
		}
		return j.Submit(ctx, s, wal.Entry{Derive: derive})
	})
}

// A Check tests one derived file. See [isBadFile] for its errors.
type Check func(context.Context, *jobs.Job, *replica.Snapshot, wal.Derived) error

var errCollected = errors.New("it has objects that have been collected")

// IsBadFile reports whether a check has found fault with its file, and has not just failed.
func IsBadFile(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) || errors.Is(err, jobs.ErrDamaged) || errors.Is(err, errCollected)
}

// DropBad drops the files that fail a check, so that they are made again.
func DropBad(ctx context.Context, j *jobs.Job, check Check) error {
	return j.Step(ctx, jobs.TaskDerive, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive {
			return nil
		}
		r := deriver{Job: j, snap: snap}
		bad := map[wal.Kind][]wal.Derived{}
		for _, d := range snap.Derived {
			if d.Kind == wal.KindSnapshot && len(bad[d.Kind]) > 0 {
				bad[d.Kind] = append(bad[d.Kind], d) // A layer is of no use without those before it.
			} else if err := check(ctx, j, snap, d); IsBadFile(err) {
				j.Log.Warn("dropping a derived file", "repo", j.Repo, "key", d.Link.Key, "error", err)
				bad[d.Kind] = append(bad[d.Kind], d)
			} else if err != nil {
				return err
			}
		}
		for _, files := range bad {
			if err := r.drop(ctx, files); err != nil {
				return err
			}
		}
		return nil
	})
}

// SeemsSound is the cheapest Check: that the file exists, unless this server has failed to read it.
func SeemsSound(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived) error {
	if snap.FailedToRead(d) {
		return Matches(ctx, j, snap, d)
	}
	return j.Bucket.ReadAt(ctx, d.Link.Key, make([]byte, 1), d.Link.Size-1)
}

// IsOfStored is the Check that a file has no object which the packs lack. They are closed, so it need only look for the file's root.
func IsOfStored(ctx context.Context, _ *jobs.Job, snap *replica.Snapshot, d wal.Derived) error {
	if d.Kind == wal.KindTrunk {
		return errCollected // Nothing reads it, so it goes in any case.
	}
	if d.Packs > 0 {
		return nil
	}
	root := noteOf(d).Root
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	if _, found, err := pack.NewSet(nil, files...).Find(root); found || err != nil {
		return err
	}
	return errCollected
}

// Matches is the Check that the bucket has the bytes of the link.
func Matches(ctx context.Context, j *jobs.Job, _ *replica.Snapshot, d wal.Derived) error {
	return download(ctx, j.Bucket, d.Link, io.Discard)
}

func download(ctx context.Context, b bucket.Bucket, link bucket.Link, w io.Writer) error {
	for i := range link.Sums {
		start, end := link.Chunk(i)
		chunk := make([]byte, end-start)
		if err := bucket.ReadChunk(ctx, bucket.Paced(b), link, i, chunk); err != nil {
			return err
		}
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// IsRight is the Check of the content.
func IsRight(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived) error {
	if err := Matches(ctx, j, snap, d); err != nil {
		return err
	}
	i := slices.IndexFunc(derivations, func(known derivation) bool { return known.kind == d.Kind })
	if i < 0 || derivations[i].check == nil {
		return nil // This build never reads that kind.
	}
	return derivations[i].check(ctx, j, snap, d)
}

// withContent uses scratch space for a file that the cache cannot take. Its making needed as much.
func withContent(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived, use func([]byte) error) error {
	if file, err := snap.ReadDerived(ctx, d); err == nil {
		return use(file.Bytes)
	} else if !errors.Is(err, replica.ErrNoRoom) {
		return err
	}
	space := j.NewSpace()
	defer space.Close()
	content, err := space.Produce(func(w io.Writer, _ *scratch.Space) error { return download(ctx, j.Bucket, d.Link, w) })
	if err != nil {
		return err
	}
	err = use(content.Bytes())
	return cmp.Or(content.Check(), err) // The disk's damage is no fault of the file.
}
