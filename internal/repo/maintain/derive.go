package maintain

import (
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A deriver makes and checks the [wal.Derived] files of one snapshot.
type deriver struct {
	*job
	snap *replica.Snapshot
	// quiet means that the pushes have stopped, or that gc was asked for. Otherwise updates are lazier.
	quiet bool
}

// A derivation makes and checks one kind of file.
type derivation struct {
	kind wal.Kind
	// update replaces the files of the kind if that is worthwhile. It runs after
	// every round and every collection, so it must be quick to decide.
	update func(deriver, context.Context) error
	// check returns an [ErrDamaged] unless a file says what the stored objects do.
	check func(ctx context.Context, snap *replica.Snapshot, d wal.Derived, data []byte) error
}

// errMore is returned by an update that has published a file, and may have another to make.
var errMore = errors.New("more to derive")

// derivations has one row for each kind.
var derivations = []derivation{
	{wal.KindSnapshot, deriver.updateSnapshotPack, checkSnapshotPack},
	{wal.KindPaths, deriver.updatePathFilters, checkPathFilters},
	{wal.KindGraph, deriver.updateGraph, checkLayer},
}

// derive brings the derived files up to date. It makes about one of a kind for each pack that it
// first found, and no more, since packs can come faster than that and other work is waiting.
func derive(ctx context.Context, j *job, quiet bool) (err error) {
	var packs int
	for made, due := 0, derivations; len(due) > 0 && made <= packs; made++ {
		var again []derivation
		err = errors.Join(err, j.step(ctx, taskDerive, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			again = nil
			if snap.Life != wal.Alive {
				return nil
			}
			if made == 0 {
				packs = len(mergeable(snap.State))
			}
			for _, d := range due {
				if outcome := d.update(deriver{j, snap, quiet}, ctx); errors.Is(outcome, errMore) {
					again = append(again, d)
				} else {
					err = errors.Join(err, outcome)
				}
			}
			return err
		}))
		due = again
	}
	return err
}

// replace puts the file that write makes, and describes, in the place of some of its kind. If it describes none, they are only dropped.
func (r deriver) replace(ctx context.Context, old []wal.Derived, write func(io.Writer) (wal.Derived, error)) error {
	space := r.newSpace()
	defer space.Close()
	content := space.Spool()
	made, err := write(content)
	if err != nil {
		return err
	}
	if made.Kind == "" {
		return r.drop(ctx, old)
	}
	if _, err := content.Finish(); err != nil {
		return err
	}
	return publishDerived(ctx, r.job, r.snap.State, old, made, content)
}

// drop drops files of one kind, if there are any.
func (r deriver) drop(ctx context.Context, files []wal.Derived) error {
	if len(files) == 0 {
		return nil
	}
	return publishDerived(ctx, r.job, r.snap.State, files, wal.Derived{Kind: files[0].Kind}, nil)
}

// publishDerived drops some of base's files of one kind, and adds content unless that is nil.
// Add needs no Link. If generations close meanwhile, only the upload is repeated.
func publishDerived(ctx context.Context, j *job, base *wal.State, drop []wal.Derived, add wal.Derived, content *scratch.Spool) error {
	derive := &wal.Derive{
		Kind: add.Kind, Had: wal.DerivedKeys(base.DerivedOf(add.Kind)), Drop: wal.DerivedKeys(drop), Packs: names(base.Packs[:add.Packs]),
	}
	return j.untilNotStale(ctx, base, func(ctx context.Context, s *wal.State) (code wal.Code, err error) {
		if s.Born != base.Born || !derive.AppliesTo(s) {
			return wal.Outdated, nil
		}
		if content != nil {
			if add.Link, err = j.upload(ctx, j.repo.NewKey(s.Generation, add.Kind), content); err != nil {
				return 0, err
			}
			derive.Add = &add
		}
		return j.submit(ctx, s, wal.Entry{Derive: derive})
	})
}

// A derivedCheck tests one derived file. See [isBadFile] for its errors.
type derivedCheck func(deriver, context.Context, wal.Derived) error

func isBadFile(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) || errors.Is(err, ErrDamaged)
}

// dropBadDerived drops the files that fail a check, so that they are made again.
func dropBadDerived(ctx context.Context, j *job, check derivedCheck) error {
	return j.step(ctx, taskDerive, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive {
			return nil
		}
		r := deriver{job: j, snap: snap}
		bad := map[wal.Kind][]wal.Derived{}
		for _, d := range snap.Derived {
			if err := check(r, ctx, d); isBadFile(err) {
				j.config.Log.Warn("dropping a derived file", "repo", j.repo, "key", d.Link.Key, "error", err)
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

// seemsSound is the cheapest derivedCheck: that the file exists, unless this server has failed to read it.
func (r deriver) seemsSound(ctx context.Context, d wal.Derived) error {
	if r.snap.FailedToRead(d) {
		return r.matches(ctx, d)
	}
	return r.config.Bucket.ReadAt(ctx, d.Link.Key, make([]byte, 1), d.Link.Size-1)
}

// matches is the derivedCheck that the bucket has the bytes of the link.
func (r deriver) matches(ctx context.Context, d wal.Derived) error {
	for i := range d.Link.Sums {
		start, end := d.Link.Chunk(i)
		if err := bucket.ReadChunk(ctx, r.config.Bucket, d.Link, i, make([]byte, end-start)); err != nil {
			return err
		}
	}
	return nil
}

// isRight is the derivedCheck of the content.
func (r deriver) isRight(ctx context.Context, d wal.Derived) error {
	if err := r.matches(ctx, d); err != nil {
		return err
	}
	i := slices.IndexFunc(derivations, func(known derivation) bool { return known.kind == d.Kind })
	if i < 0 {
		return nil // A kind that this build does not know, it never reads.
	}
	file, err := r.snap.ReadDerived(ctx, d)
	if err != nil {
		return err
	}
	return derivations[i].check(ctx, r.snap, d, file.Bytes)
}
