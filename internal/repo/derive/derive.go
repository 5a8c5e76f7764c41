// Package derive makes and checks the files that let any server read cheaply: the snapshot pack,
// the trunk, the changed-path filters and the commit graph. Each can be made again from the packs.
package derive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A deriver makes and checks the [wal.Derived] files of one snapshot.
type deriver struct {
	*jobs.Job
	snap *replica.Snapshot
	// quiet means that the pushes have stopped, or that gc was asked for. Otherwise updates are lazier.
	quiet bool
	// lasting returns the first packs of a state, up to any that is about to be replaced.
	lasting func(*wal.State) []*wal.Pack
	// earlier, unless nil, is from before a merge, and has the layers which that dropped.
	earlier *replica.Snapshot
	// loan, unless nil, outlasts the step.
	loan *loan
}

// A loan of disk lasts through the steps of one update. Its end would evict the bases that the next layer needs too.
type loan struct{ end func() }

func (l *loan) close() {
	if l.end != nil {
		l.end()
	}
}

// lend is [jobs.Job.LendForWalk] for a step of an update.
func (r deriver) lend() (end func()) {
	if r.loan == nil {
		return r.LendForWalk(r.snap)
	}
	if r.loan.end == nil {
		r.loan.end = r.LendForWalk(r.snap)
	}
	return func() {}
}

// A derivation makes and checks one kind of file.
type derivation struct {
	kind wal.Kind
	// update replaces the files of the kind if that is worthwhile. It runs after
	// every round and every collection, so it must be quick to decide. It is nil for a kind that has a job of its own.
	update func(deriver, context.Context) error
	// check returns an [ErrDamaged] unless a file says what the stored objects do.
	check func(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived, data []byte) error
}

// errMore is returned by an update that has published a file, and may have another to make.
var errMore = errors.New("more to derive")

// derivations has one row for each kind.
var derivations = []derivation{
	{wal.KindSnapshot, nil, checkSnapshotPack},
	{wal.KindTrunk, nil, checkTrunk},
	{wal.KindPaths, deriver.updatePathFilters, checkPathFilters},
	{wal.KindGraph, deriver.updateGraph, checkLayer},
}

// All brings the derived files up to date, but for the [SnapshotPack]. Only the packs that lasting returns get files that refer to their rows.
// It makes about one of a kind for each pack that it first found, since packs can come faster than that and other work is waiting.
func All(ctx context.Context, j *jobs.Job, quiet bool, lasting func(*wal.State) []*wal.Pack) error {
	return update(ctx, j, derivations, quiet, lasting)
}

// Graph is [All] for the commit graph alone, as far as a busy repository has one.
func Graph(ctx context.Context, j *jobs.Job, lasting func(*wal.State) []*wal.Pack) error {
	return update(ctx, j, []derivation{{kind: wal.KindGraph, update: deriver.updateGraph}}, false, lasting)
}

func update(ctx context.Context, j *jobs.Job, due []derivation, quiet bool, lasting func(*wal.State) []*wal.Pack) (err error) {
	var packs int
	shared := new(loan)
	defer shared.close()
	for made := 0; len(due) > 0 && made <= packs; made++ {
		var again []derivation
		err = errors.Join(err, j.Step(ctx, jobs.TaskDerive, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			again = nil
			if snap.Life != wal.Alive {
				return nil
			}
			if made == 0 {
				packs = len(snap.Mergeable())
			}
			for _, d := range due {
				if d.update == nil {
					continue
				}
				if outcome := d.update(deriver{Job: j, snap: snap, quiet: quiet, lasting: lasting, loan: shared}, ctx); errors.Is(outcome, errMore) {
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
	space := r.NewSpace()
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
	return Publish(ctx, r.Job, r.snap.State, old, made, content)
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
			if err := check(ctx, j, snap, d); IsBadFile(err) {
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
	root := noteOf(d).Root
	if d.Kind == wal.KindTrunk {
		root = d.TrunkNote().Tip
	}
	if isEmpty := d.Kind == wal.KindTrunk && d.TrunkNote().TriedMiB > 0; isEmpty || d.Packs > 0 {
		return nil
	}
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
	if i < 0 {
		return nil // A kind that this build does not know, it never reads.
	}
	var file replica.DerivedFile
	if d.Kind != wal.KindTrunk { // That is read as a pack is.
		var err error
		if file, err = snap.ReadDerived(ctx, d); errors.Is(err, replica.ErrNoRoom) {
			return derivations[i].checkInScratch(ctx, j, snap, d)
		} else if err != nil {
			return err
		}
	}
	return derivations[i].check(ctx, j, snap, d, file.Bytes)
}

// checkInScratch is for a file that the cache cannot take. Its making needed as much scratch space.
func (k derivation) checkInScratch(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived) error {
	space := j.NewSpace()
	defer space.Close()
	content, err := space.Produce(func(w io.Writer, _ *scratch.Space) error { return download(ctx, j.Bucket, d.Link, w) })
	if err != nil {
		return err
	}
	err = k.check(ctx, j, snap, d, content.Bytes())
	return cmp.Or(content.Check(), err) // The disk's damage is no fault of the file.
}
