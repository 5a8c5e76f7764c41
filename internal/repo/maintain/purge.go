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
//
// It keeps no state of its own, so it can be stopped and run again. Progress may be called from several goroutines.
func (s *Service) Purge(ctx context.Context, repo wal.Repo, r PurgeRequest, progress func(string)) (PurgeReport, error) {
	if present, err := level.Open(ctx, s.config.Bucket); err != nil || present.Format() < wal.Format6 {
		return PurgeReport{}, cmp.Or(err, ErrFormatLevel)
	}
	root := &relative{repo: repo}
	f := &family{Service: s, PurgeRequest: r, progress: progress, members: []*relative{root}, byName: map[wal.Repo]*relative{repo: root}}
	if err := cmp.Or(f.descend(ctx, f.inspect), f.refusal(), root.err); err != nil {
		return PurgeReport{}, err
	}
	for range purgeRounds {
		if err := cmp.Or(f.descend(ctx, f.clear), root.err); err != nil {
			return PurgeReport{}, err
		}
		if err := cmp.Or(f.sweepAll(ctx), root.err); err != nil {
			return PurgeReport{}, err
		}
		if !slices.ContainsFunc(f.members, func(m *relative) bool { return m.uncleared > 0 }) {
			break
		}
	}
	ancestors := f.ancestors()
	if err := f.each(ctx, ancestors, f.sweepAncestor); err != nil {
		return PurgeReport{}, err
	}
	report := f.report(ancestors)
	s.config.Log.Info("purged objects", "repo", repo, "objects", len(r.Objects), "repos", len(report.Purged), "unreached", len(report.Unreached)+report.Hidden)
	return report, nil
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
				if f.byName[name] == nil {
					f.byName[name] = &relative{repo: name}
					f.members = append(f.members, f.byName[name])
				}
				if !met[name] {
					met[name] = true
					children = append(children, f.byName[name])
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

// ancestors returns what the purged repository was forked from.
func (f *family) ancestors() (all []*relative) {
	for _, name := range f.members[0].ancestors {
		if m := f.byName[name]; m == nil || !m.isKin {
			all = append(all, &relative{repo: name})
		}
	}
	return all
}

var errAncestorHas = errors.New("the repository was forked or undeleted from this one, which has the objects too; purge it")

// sweepAncestor deletes the files that an ancestor kept only for the purged repository, as after a renaming.
func (f *family) sweepAncestor(ctx context.Context, r remover, m *relative) error {
	if !f.covers(m.repo) {
		if slices.Contains(f.members[0].has.lenders, m.repo) {
			return errAncestorHas
		}
		return nil
	}
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		m.has, err = r.takeStock(ctx, snap)
		return err
	})
	if err != nil || len(m.has.objects) > 0 {
		return cmp.Or(err, errAncestorHas)
	}
	if err := r.closeGeneration(ctx); err != nil {
		return err
	}
	return r.sweepNow(ctx)
}

func (f *family) report(ancestors []*relative) PurgeReport {
	report := PurgeReport{Purged: []wal.Repo{}, Absent: wal.Bans{}.With(f.Objects)}
	for _, m := range slices.Concat(f.members, ancestors) {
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
