// Package verify checks what the bucket holds of a repository, and puts back what it has lost or damaged.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// verifyReads bounds the chunks that are read from the bucket at once.
const verifyReads = 8

// A Service verifies and repairs repositories.
type Service struct {
	*jobs.Env
	Forks *fork.Service
	// MaySweep reports whether a sweep of the job's repository would delete a key.
	MaySweep func(_ context.Context, _ *jobs.Job, key string) (bool, error)
	// Remake writes again what is needed of some lost packs, from the files that they replaced, and takes them from the list. Or it fails with [ErrNotRemade].
	Remake func(_ context.Context, _ *jobs.Job, lost []string) error
	// RewritePins is set if the bucket is a copy that is still being kept. A repair then logs nothing, and this mends the pins.
	RewritePins func(context.Context, []wal.Repo) error
	// FromOwnCopy says that a repair's source is of the same cluster, so that its listing of the audit trail can be believed.
	FromOwnCopy bool
}

func (s *Service) mayLog() bool { return s.RewritePins == nil }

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
// id, every graph be true, and every prefix of the packs be closed and obey the order rule. The
// events must lead to the present refs, and every retained value be stored. Every
// LFS object must match its name, and a fork must have pinned all that it borrows. The name's audit trail must be whole.
func (s *Service) Verify(ctx context.Context, repo wal.Repo, progress func(string)) (v Verification, err error) {
	// The chunks that it reads, and later its cache of objects, take about this much.
	if err := cost.Of(ctx).Reserve("verify", verifyReads*bucket.ChunkBytes); err != nil {
		return v, err
	}
	j := s.NewJob(repo, jobs.RequestedAttempts, progress)
	defer j.Close()
	err = j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life == wal.Unborn && snap.Log.Deleted == 0 {
			return jobs.ErrNoRepository // A refusal can begin a log, even where one has been lost.
		}
		snap.NoteScan()
		checker := &verifier{Job: j, snap: snap, forks: s.Forks, checked: map[string]bool{}, readLFS: map[wal.LFSKey]bool{}, livesOn: undeletedIn(snap.State)}
		err := checker.verify(ctx)
		v = checker.found
		return err
	})
	if loss.Is(err) {
		err = fmt.Errorf("%w: %w", jobs.ErrDamaged, err)
	}
	isMalformed := errors.Is(err, wal.ErrFormat) && !errors.Is(err, wal.ErrVersion)
	if errors.Is(err, jobs.ErrDamaged) || isMalformed {
		s.Metrics.DamageFound.Inc()
	}
	return v, err
}

// A verifier checks one snapshot.
type verifier struct {
	*jobs.Job
	snap  *replica.Snapshot
	found Verification
	forks *fork.Service
	// checked has the keys that have been read whole, and the names of all links that have been read.
	checked map[string]bool
	readLFS map[wal.LFSKey]bool
	// lacksLFS says that an LFS object is lost, to which any fork may point.
	lacksLFS bool
	// livesOn is [undeletedIn] of the name, and of the forks that have been read.
	livesOn map[wal.Incarnation]bool
}

func (v *verifier) verify(ctx context.Context) error {
	s := v.snap.State
	v.found = Verification{Repo: v.Repo, Position: s.Position, Oldest: history.OldestReadable(s), Packs: len(s.Packs)}
	// Pins and the trail come last, since a loss there may be reported for days, and must hide no other damage.
	for _, check := range []func(context.Context) error{v.verifyFiles, v.verifyRefs, v.verifyPacks, v.verifySegments, v.verifyDerived, v.noteDerivedOfDeleted, v.verifyLFS, v.verifyPins, v.verifyTrail} {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return nil
}

// verifyFiles reads from the bucket itself, since a replica's files prove nothing about it.
func (v *verifier) verifyFiles(ctx context.Context) error {
	links, err := v.StoredLinks(ctx, v.snap)
	if err != nil {
		return err
	}
	v.Progressf("Reading %d files from the bucket", len(links))
	v.found.Files = len(links)
	for _, link := range links {
		v.found.Bytes += link.Size
	}
	if err := verifyLinks(ctx, v.Job, links); err != nil {
		return err
	}
	v.noteChecked(links)
	for _, key := range slices.Concat(wal.DerivedKeys(v.snap.Derived), v.snap.KeptCatalog().TableKeys()) {
		v.checked[key] = true // Later steps read them.
	}
	return v.verifyRecordsInIndex(ctx)
}

// verifyRecordsInIndex checks the files of the records whose bytes the index has. One that is missing will be
// written again. So will a damaged one, unless its committer has seen it already, or is of an earlier build.
func (v *verifier) verifyRecordsInIndex(ctx context.Context) error {
	index := v.snap.Head.Index
	for _, u := range index.Unsettled {
		link := index.Record(u.Record).Link(v.Repo)
		switch _, err := bucket.Read(ctx, v.Bucket, link); {
		case errors.Is(err, bucket.ErrMismatch):
			return &loss.Error{Repo: v.Repo, Link: link, Damaged: true}
		case err != nil && !errors.Is(err, bucket.ErrNotFound):
			return err
		}
	}
	return nil
}

func verifyLinks(ctx context.Context, j *jobs.Job, links []bucket.Link) error {
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	chunks := 0
	for _, link := range links {
		chunks += len(link.Sums)
	}
	done := cost.Tally(ctx, "chunks read", chunks)
	for _, link := range links {
		for i := range link.Sums {
			group.Go(func() error {
				defer j.Remind()
				defer done.Add(1)
				return verifyChunk(reading, j, link, i)
			})
		}
	}
	return group.Wait()
}

func verifyChunk(ctx context.Context, j *jobs.Job, link bucket.Link, i int) error {
	start, end := link.Chunk(i)
	err := j.Replica.Judge(ctx, loss.ReadChunk(ctx, bucket.Paced(j.Bucket), link, i, make([]byte, end-start)))
	if errors.Is(err, bucket.ErrNotFound) {
		// If it has been superseded and swept since the snapshot, nothing is wrong.
		if linked, unsure := loss.Linked(ctx, j.Repo, j.Replica, link); !linked {
			return unsure
		}
	}
	return err
}

// verifyRefs replays the events. It holds a value for each ref that they change.
func (v *verifier) verifyRefs(ctx context.Context) error {
	s := v.snap.State
	files, err := v.snap.FilesWithWithheld(ctx)
	if err != nil {
		return err
	}
	stored := storedCheck{Job: v.Job, objects: pack.NewSet(nil, files[:len(s.Packs)]...)}
	dropped := storedCheck{Job: v.Job, objects: pack.NewSet(nil, files...)}
	v.Progressf("Checking %d refs and their history", s.RefStats.Count)
	values := make(map[string]git.ID)
	for event, err := range history.After(ctx, s, v.Replica.ReadFile, history.Oldest(s)) {
		if err != nil {
			return err
		}
		v.found.Events++
		for _, u := range event.Updates {
			if last, known := values[u.Name]; known && last != u.Old {
				return fmt.Errorf("%w: the history of %s has a gap before position %d", jobs.ErrDamaged, u.Name, event.Position)
			}
			if event.Position < s.Log.Banned.Position {
				u.Old = git.ID{} // It may have been purged.
			}
			if err := cmp.Or(stored.add(ctx, u.Name, u.Old), cost.Check(ctx)); err != nil {
				return err
			}
			values[u.Name] = u.New
		}
	}
	for ref, err := range cost.Each(ctx, s.Refs.Scan("", "")) {
		if err == nil {
			err = stored.add(ctx, ref.Name, ref.ID)
		}
		if err != nil {
			return err
		}
		v.found.Refs++
	}
	if err := cmp.Or(stored.flush(ctx), dropped.addDropped(ctx, s), dropped.flush(ctx)); err != nil {
		return err
	}
	for name, last := range values {
		ref, _, err := s.Refs.Get(name)
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
		if ref.ID != last {
			return fmt.Errorf("%w: %s is %v, but its history ends at %v", jobs.ErrDamaged, name, ref.ID, last)
		}
	}
	if v.found.Refs != s.RefStats.Count {
		return fmt.Errorf("%w: there are %d refs, but the log counts %d", jobs.ErrDamaged, v.found.Refs, s.RefStats.Count)
	}
	return nil
}

// A storedCheck looks for the values of refs in batches, on all free processors.
type storedCheck struct {
	*jobs.Job
	objects *pack.Set
	batch   []git.Ref
}

// A batch has up to valuesPerPart parts, of so many values each.
const valuesPerPart = 512

func (c *storedCheck) add(ctx context.Context, name string, id git.ID) error {
	if !id.IsZero() {
		c.batch = append(c.batch, git.Ref{Name: name, ID: id})
	}
	if len(c.batch) < valuesPerPart*valuesPerPart {
		return nil
	}
	return c.flush(ctx)
}

// addDropped adds the values that a mirror has dropped, unless a purge may have taken them.
func (c *storedCheck) addDropped(ctx context.Context, s *wal.State) error {
	for value, err := range cost.Each(ctx, s.DroppedValues(wal.DroppedValue{})) {
		if err == nil && !s.MayHavePurged(value) {
			err = c.add(ctx, "the dropped "+value.Ref, value.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *storedCheck) flush(ctx context.Context) error {
	pack.SortByPack(c.objects.For(ctx, nil), c.batch, func(ref git.Ref) git.ID { return ref.ID })
	parts := slices.Collect(slices.Chunk(c.batch, valuesPerPart))
	c.batch = c.batch[:0]
	return c.InParallel(ctx, len(parts), func(ctx context.Context, i int) error {
		for _, ref := range parts[i] {
			if _, found, err := c.objects.Find(ref.ID); !found {
				return cmp.Or(err, fmt.Errorf("%w: %v, a retained value of %s, is not stored", jobs.ErrDamaged, ref.ID, ref.Name))
			}
		}
		cost.Tally(ctx, "values of refs looked up", 0).Add(int64(len(parts[i])))
		return cost.Check(ctx)
	})
}

// verifyPacks checks each pack against no more than the packs up to it.
func (v *verifier) verifyPacks(ctx context.Context) error {
	packs := v.snap.PacksWithWithheld()
	files, err := v.snap.FilesWithWithheld(ctx)
	if err != nil {
		return err
	}
	v.Progressf("Checking the %d objects of %d packs", jobs.CountObjects(files), len(packs))
	// Prefixes has the packs before each, and last all of them.
	prefixes := []*pack.Set{v.NewSource(nil)}
	var sizes []int64
	for i, f := range files {
		half := jobs.WalkedBytes(packs[i]) / 2
		sizes = append(sizes, half, half)
		prefixes = append(prefixes, prefixes[i].With(f))
		v.found.Objects += f.Len()
		v.noteEmptyDeltas(packs[i], f)
	}
	return v.InParallelWithin(ctx, v.BytesAtOnce(), sizes, func(ctx context.Context, n int) (err error) {
		i, bases := n/2, v.NewSpace()
		defer bases.Close()
		if n%2 == 0 {
			err = v.WithBases(ctx, bases, prefixes[i+1], files[i:i+1], 0).Verify(ctx, prefixes[i], files[i], nil)
		} else {
			prefix := v.WithBases(ctx, bases, prefixes[i+1], files[i:i+1], git.TypeTree)
			if err = verifyClosed(ctx, prefix, files[i]); err == nil && files[i].HasGraph() {
				err = verifyGraph(ctx, prefix, files[i])
			}
		}
		if errors.Is(err, pack.ErrUnsound) || (errors.Is(err, pack.ErrMissing) && !errors.Is(err, pack.ErrCollected)) {
			err = fmt.Errorf("%w: %w", jobs.ErrDamaged, err)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", packs[i].Link.Name(), err)
		}
		return nil
	})
}

// noteEmptyDeltas names what an earlier version may have stored. It is no damage, since no client is sent it.
func (v *verifier) noteEmptyDeltas(p *wal.Pack, f *pack.File) {
	if has, _ := HasEmptyDelta(f); has { // The other checks meet any error.
		v.Progressf("%s has the empty file or folder as a delta, which Git cannot read. It is sent whole, and kedge repo gc stores it so", p.Link.Name())
	}
}

// HasEmptyDelta reports whether a pack has the empty file or folder as a delta.
func HasEmptyDelta(f *pack.File) (bool, error) {
	for _, t := range []git.Type{git.TypeBlob, git.TypeTree} {
		if o, ok, err := f.Find(f.Hash().Sum(t, nil)); err != nil || (ok && o.IsEmptyDelta()) {
			return err == nil, err
		}
	}
	return false, nil
}

// verifyClosed checks that prefix, which ends with f, holds all that f's objects name.
func verifyClosed(ctx context.Context, prefix *pack.Set, f *pack.File) error {
	scanner, done := prefix.Scan(), cost.Tally(ctx, "objects' links followed", f.Len())
	for o, err := range f.All() {
		done.Add(1)
		if err == nil && o.Type != git.TypeBlob {
			err = verifyNamed(prefix, scanner, o)
		}
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return fmt.Errorf("%v: %w", o.ID, err)
		}
	}
	return nil
}

func verifyGraph(ctx context.Context, prefix *pack.Set, f *pack.File) error {
	r, err := graph.Open(ctx, f)
	if err != nil {
		return err
	}
	return r.Check(prefix)
}

// readWithBase returns an object's body and, if it is a tree that is stored as a delta, its base's.
func readWithBase(prefix *pack.Set, scanner *pack.Scanner, o pack.Object) (body, base []byte, _ error) {
	if o.Depth == 0 {
		if body, ok := scanner.Body(o); ok {
			return body, nil, nil
		}
	}
	e, err := o.Entry()
	if err == nil && e.IsDelta() && o.Type == git.TypeTree {
		_, base, err = prefix.Read(e.BaseID)
	}
	if err == nil {
		body, err = prefix.Body(o)
	}
	return body, base, err
}

func verifyNamed(prefix *pack.Set, scanner *pack.Scanner, o pack.Object) error {
	body, base, err := readWithBase(prefix, scanner, o) // The base's entries are checked in its own turn.
	if err != nil {
		return err
	}
	return prune.Links(o.ID.Hash(), o.Type, base, body, func(id git.ID) error {
		named, err := prefix.Get(id)
		if err == nil && o.Type == git.TypeCommit && named.Level >= o.Level {
			return fmt.Errorf("%w: the commit is not above its parent", jobs.ErrDamaged)
		}
		return err
	})
}

// verifyDerived checks every derived file that the log still names afterwards.
func (v *verifier) verifyDerived(ctx context.Context) error {
	var sizes []int64
	for _, d := range v.snap.Derived {
		sizes = append(sizes, jobs.WalkedBytes(v.snap.Packs[d.From:cmp.Or(d.Packs, len(v.snap.Packs))]...))
		v.found.Files++
		v.found.Bytes += d.Link.Size
	}
	return v.InParallelWithin(ctx, v.BytesAtOnce(), sizes, func(ctx context.Context, i int) error {
		d := v.snap.Derived[i]
		v.Progressf("Checking %s", d.Link.Key)
		err := derive.IsRight(ctx, v.Job, v.snap, d)
		if derive.IsBadFile(err) {
			fault := err
			err = v.Confirmed(ctx, func(_ context.Context, now *replica.Snapshot) error {
				if !slices.Contains(wal.DerivedKeys(now.Derived), d.Link.Key) {
					return nil
				}
				return fmt.Errorf("%w: the derived file %s is missing or wrong (%s); nothing is lost; "+
					"to have it made again, delete that key from the bucket and run: kedge repo gc %s",
					jobs.ErrDamaged, d.Link.Key, fault.Error(), v.Repo)
			})
		}
		return err
	})
}

// noteDerivedOfDeleted names the bad files of the name's earlier repositories. They are no damage: an undelete does without them, and nothing can drop them.
func (v *verifier) noteDerivedOfDeleted(ctx context.Context) error {
	needs, err := v.Needs(ctx, v.snap)
	if err != nil {
		return err
	}
	own := wal.DerivedKeys(v.snap.Derived)
	for _, d := range needs.Derived {
		if slices.Contains(own, d.Link.Key) {
			continue
		}
		if err := derive.Matches(ctx, v.Job, v.snap, d); derive.IsBadFile(err) {
			v.Progressf("%s, a derived file of a deleted repository, is missing or wrong; nothing is lost, and kedge repair %s can put it back", d.Link.Key, v.Repo)
		} else if err != nil {
			return err
		}
	}
	return nil
}
