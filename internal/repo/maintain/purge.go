package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// relativesAtOnce bounds the repositories that one purge works on side by side.
	relativesAtOnce = 8
	// purgeRounds bounds how often a purge looks for forks that were made meanwhile.
	purgeRounds = 3
	// maxNamedUses bounds the lines of a refusal.
	maxNamedUses = 1000
)

var (
	// ErrInUse means that a purge would take objects that a ref, or a deleted repository, still needs.
	ErrInUse = errors.New("the objects are still in use")
	// ErrTooManyBans means that a purge would pass [wal.MaxBanned].
	ErrTooManyBans = fmt.Errorf("a repository can have at most %d purged objects", wal.MaxBanned)
	// ErrFormatLevel means that a server which knows no bans may still use the bucket.
	ErrFormatLevel = fmt.Errorf("a purge needs format level %d; once every server runs this build, run: kedge bucket format BUCKET-URL %[1]d", wal.Format6)
)

// inUse is an [ErrInUse] with a line for each use.
type inUse []string

func (inUse) Unwrap() error { return ErrInUse }

func (u inUse) Error() string {
	if len(u) > maxNamedUses {
		u = append(u[:maxNamedUses:maxNamedUses], "and more")
	}
	return ErrInUse.Error() + ":\n" + strings.Join(u, "\n")
}

// A PurgeRequest asks for [Service.Purge].
type PurgeRequest struct {
	Objects []git.ID
	// ForgetDeleted gives up each deleted repository that has one of them, with the earlier ones of its name.
	ForgetDeleted bool
	// Repos is the patterns of a token. Other repositories are neither changed nor named.
	Repos []string
}

// A PurgeReport says what [Service.Purge] did.
type PurgeReport struct {
	// Purged is the repository, and those of its forks, that are rid of the objects.
	Purged []wal.Repo `json:"purged"`
	// Absent is the objects that none of them had. They are banned all the same.
	Absent []git.ID `json:"absent,omitempty"`
	// Unreached is where the objects may still be. Hidden counts more such repositories, which the request does not cover.
	Unreached []Unreached `json:"unreached,omitempty"`
	Hidden    int         `json:"hidden,omitempty"`
}

// Unreached is a repository that may still have a purged object.
type Unreached struct {
	Repo   wal.Repo `json:"repo"`
	Reason string   `json:"reason"`
}

// A relative is a name that a purge has met.
type relative struct {
	repo wal.Repo
	// isKin says that it is the purged repository, or has a fork of that, however distant, even a deleted one.
	isKin     bool
	has       stock
	ancestors []wal.Repo
	// lent is the keys of its files in which kin had the objects.
	lent []string
	// forks is the names that may be its own.
	forks   []wal.Repo
	cleared clearance
	// uncleared counts its files that may still have the objects.
	uncleared int
	// err ends all work on it.
	err error
}

// A family is the state of one purge.
type family struct {
	*Service
	PurgeRequest
	progress func(string)
	// members begins with the purged repository.
	members []*relative
	byName  map[wal.Repo]*relative
}

// Purge removes objects that no ref reaches from a repository and its forks, and bans them. Its steps are:
//
//  1. Find the forks, and refuse if any of them uses the objects. Nothing is written so far.
//  2. In each repository, parents first: log the ban, and collect until no pack has them. Then look for its forks
//     again, since only those that were made before now can have them.
//  3. Sweep each, and count the old files that are left, and that no repository has shown to be free of them.
//  4. Sweep their ancestors, and the forks that have been erased.
//
// It keeps no state of its own, so it can be stopped and run again. Progress may be called from several goroutines.
func (s *Service) Purge(ctx context.Context, repo wal.Repo, r PurgeRequest, progress func(string)) (PurgeReport, error) {
	if present, err := level.Open(ctx, s.config.Bucket); err != nil || present.Format() < wal.Format6 {
		return PurgeReport{}, cmp.Or(err, ErrFormatLevel)
	}
	f := &family{Service: s, PurgeRequest: r, progress: progress, byName: map[wal.Repo]*relative{}}
	root := f.meet(repo)
	if err := cmp.Or(f.descend(ctx, f.inspect), f.refusal(), root.err); err != nil {
		return PurgeReport{}, err
	}
	for range purgeRounds {
		if err := cmp.Or(f.descend(ctx, f.clear), root.err); err != nil {
			return PurgeReport{}, err
		}
		if err := f.each(ctx, f.outsiders(), f.closeOutsider); err != nil {
			return PurgeReport{}, err
		}
		if err := cmp.Or(f.sweepAll(ctx), root.err); err != nil {
			return PurgeReport{}, err
		}
		if !slices.ContainsFunc(f.members, func(m *relative) bool { return m.uncleared > 0 }) {
			break
		}
	}
	if err := f.each(ctx, f.outsiders(), f.sweepOutsider); err != nil {
		return PurgeReport{}, err
	}
	report := f.report()
	s.config.Log.Info("purged objects", "repo", repo, "objects", len(r.Objects), "repos", len(report.Purged), "unreached", len(report.Unreached)+report.Hidden)
	return report, nil
}

// meet returns a name's relative, and makes one if it is new.
func (f *family) meet(name wal.Repo) *relative {
	if f.byName[name] == nil {
		f.byName[name] = &relative{repo: name}
		f.members = append(f.members, f.byName[name])
	}
	return f.byName[name]
}

func (f *family) covers(repo wal.Repo) bool {
	return slices.ContainsFunc(f.Repos, func(pattern string) bool { return wal.Matches(pattern, string(repo)) })
}

// A chore is one step of a purge, on one repository.
type chore func(context.Context, remover, *relative) error

// each does a chore for some relatives side by side. It fails only if every other chore would too.
func (f *family) each(ctx context.Context, some []*relative, do chore) error {
	cost.Of(ctx).Pause()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(relativesAtOnce)
	for _, m := range some {
		group.Go(func() error {
			j := f.newJob(m.repo, jobs.RequestedAttempts, func(line string) {
				if f.covers(m.repo) {
					f.progress(string(m.repo) + ": " + line)
				}
			})
			defer j.Close()
			j.thorough = true
			ctx := j.WithTurns(ctx)
			defer cost.Of(ctx).Pause()
			err := guard.Run(func() error { return do(ctx, remover{collector{job: j, now: f.clock.Now()}, f.PurgeRequest}, m) })
			m.err = cmp.Or(m.err, err)
			if errors.Is(err, bucket.ErrUnavailable) || errors.Is(err, replica.ErrUnconfirmed) {
				return err
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// descend does a chore for the purged repository, and then for every name under it. It lists a repository's forks after its chore.
func (f *family) descend(ctx context.Context, do chore) error {
	met := map[wal.Repo]bool{f.members[0].repo: true}
	for parents := f.members[:1]; len(parents) > 0; {
		err := f.each(ctx, parents, func(ctx context.Context, r remover, m *relative) (err error) {
			if m.err == nil {
				err = do(ctx, r, m)
			}
			var errList error
			m.forks, errList = f.Forks.Candidates(ctx, r.Job)
			return cmp.Or(err, errList)
		})
		if err != nil {
			return err
		}
		var children []*relative
		for _, parent := range parents {
			for _, name := range parent.forks {
				if !met[name] {
					met[name] = true
					children = append(children, f.meet(name))
				}
			}
		}
		parents = children
	}
	return nil
}

// relate notes a relative's ancestors, and reports whether it is to be purged.
func (f *family) relate(m *relative, s *wal.State) bool {
	for _, a := range jobs.KeptLineage(s) {
		m.ancestors = including(m.ancestors, a.Repo)
	}
	// An undelete may leave earlier names out of a lineage, and still use their packs.
	for _, p := range s.KeptPacks() {
		m.ancestors = including(m.ancestors, wal.OwnerOf(p.Link.Key))
	}
	m.isKin = slices.Contains(m.ancestors, f.members[0].repo)
	return m.isKin && f.covers(m.repo)
}

func (f *family) inspect(ctx context.Context, r remover, m *relative) error {
	return r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if isPurged := f.relate(m, snap.State); !isPurged {
			return nil
		}
		if m.has, err = r.takeStock(ctx, snap); err != nil {
			return err
		}
		return r.checkUnused(ctx, snap, m.has)
	})
}

// refusal joins the uses that the inspection has found.
func (f *family) refusal() error {
	var all inUse
	for _, m := range f.members {
		if uses, ok := errors.AsType[inUse](m.err); ok {
			all = append(all, uses...)
		}
	}
	if len(all) == 0 {
		return nil
	}
	return all
}

func (f *family) clear(ctx context.Context, r remover, m *relative) error {
	if m.cleared.from > 0 {
		return nil
	}
	var isPurged, closed bool
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		isPurged = f.relate(m, snap.State)
		if m.isKin || snap.Life == wal.Alive || closed {
			return nil
		}
		// A fork that is being made here may have been drafted before the ban. This makes it begin again, as a release does.
		err := r.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
		closed = err == nil
		return cmp.Or(err, errOvertaken)
	})
	if err != nil || !isPurged {
		return err
	}
	f.claims.abandonCollection(m.repo)
	return f.queue.Run(ctx, f.entry(m.repo, jobs.TaskCollect), func() (err error) {
		defer f.requested.begin(m.repo)()
		m.cleared, err = r.remove(ctx)
		return err
	})
}

func (f *family) sweepAll(ctx context.Context) error {
	cleared := map[string]bool{}
	var done []*relative
	for _, m := range f.members {
		if m.cleared.from == 0 || m.err != nil {
			continue
		}
		done = append(done, m)
		for _, key := range m.cleared.keys {
			cleared[key] = true
		}
	}
	return f.each(ctx, done, func(ctx context.Context, r remover, m *relative) (err error) {
		r.breaksClones = true
		if err = r.sweepNow(ctx); err == nil {
			m.uncleared, err = r.countUncleared(ctx, m.cleared.from, cleared)
		}
		return err
	})
}

// outsiders returns the names that are not kin, but may have files with the objects: the ancestors of kin, and the forks that have been erased.
func (f *family) outsiders() []*relative {
	for _, m := range f.members {
		if !m.isKin {
			continue
		}
		for _, name := range m.ancestors {
			f.meet(name)
		}
		for _, key := range m.has.keys {
			owner := f.meet(wal.OwnerOf(key))
			owner.lent = including(owner.lent, key)
		}
	}
	return slices.DeleteFunc(slices.Clone(f.members), func(m *relative) bool { return m.isKin || m.err != nil })
}

// closeOutsider precedes every sweep, since an erased fork keeps its ancestors' files until its next checkpoint.
func (f *family) closeOutsider(ctx context.Context, r remover, m *relative) error {
	if !f.covers(m.repo) {
		return nil
	}
	return r.closeGeneration(ctx)
}

var errOutsiderHas = errors.New("it is an ancestor or a former fork, and it or its own forks have the objects too; purge it")

// sweepOutsider deletes the files that a name kept only for kin, as after a renaming, or that are left of an erased fork.
func (f *family) sweepOutsider(ctx context.Context, r remover, m *relative) error {
	if !f.covers(m.repo) {
		if len(m.lent) > 0 {
			return errOutsiderHas
		}
		return nil
	}
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		m.has, err = r.takeStock(ctx, snap)
		return err
	})
	if err != nil || len(m.has.objects) > 0 {
		return cmp.Or(err, errOutsiderHas)
	}
	if err := r.sweepNow(ctx); err != nil {
		return err
	}
	for _, key := range m.lent {
		if err := r.Bucket.ReadAt(ctx, key, make([]byte, 1), 0); !errors.Is(err, bucket.ErrNotFound) {
			return cmp.Or(err, errOutsiderHas)
		}
	}
	return nil
}

func (f *family) report() PurgeReport {
	report := PurgeReport{Purged: []wal.Repo{}, Absent: wal.Bans{}.With(f.Objects)}
	for _, m := range f.members {
		report.Absent = slices.DeleteFunc(report.Absent, func(id git.ID) bool { return slices.Contains(m.has.objects, id) })
		switch {
		case !m.isKin && m.err == nil:
		case !f.covers(m.repo):
			report.Hidden++
		case m.err != nil:
			report.Unreached = append(report.Unreached, Unreached{m.repo, m.err.Error()})
		case m.uncleared > 0:
			report.Unreached = append(report.Unreached, Unreached{m.repo, fmt.Sprintf("it no longer gives the objects out, but %d of its files "+
				"may have them, and are kept for a fork that was not reached or is being made; purge again in a minute", m.uncleared)})
		default:
			report.Purged = append(report.Purged, m.repo)
		}
	}
	return report
}
