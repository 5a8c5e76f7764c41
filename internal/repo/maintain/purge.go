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
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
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
	// ErrOtherHash means that no repository which a purge would search has the hash of any of its objects, or that one is an LFS object.
	ErrOtherHash = errors.New("nothing was purged")
	// ErrFormatLevel means that a server which cannot read what the purge has to log may still use the bucket.
	ErrFormatLevel = errors.New("the format level is too low")
)

// needsLevel is an [ErrFormatLevel].
type needsLevel struct {
	level wal.Format
	what  string
}

func (needsLevel) Unwrap() error { return ErrFormatLevel }

func (n needsLevel) Error() string {
	return fmt.Sprintf("%s needs format level %d; once every server runs this build, run: kedge bucket format BUCKET-URL %[2]d", n.what, n.level)
}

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
	// ForgetDeleted gives up each deleted repository that has one of them.
	ForgetDeleted bool
	// AnyHash bans ids that can be of no stored Git object, which are otherwise taken for a mistake.
	AnyHash bool `json:",omitempty"`
	// Repos is the patterns of a token. Other repositories are neither changed nor named.
	Repos []string
	// MayTouch, unless nil, is asked about each name that those match. One that it refuses is treated as the others are.
	MayTouch func(wal.Repo) bool `json:"-"`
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
	// isKin says that it has had the purged repository, or a fork of that, however distant, during the purge. IsWhole is as in [kinfolk].
	isKin, isWhole bool
	// isAlive says that it has a living repository, and isFirst that it has never had another.
	isAlive, isFirst bool
	// isAncestor says that kin came from it, and isLender that they may have had the objects in its files.
	isAncestor, isLender bool
	// isSuspect says that it may be kin, though no lineage shows that.
	isSuspect bool
	// hashes is those that its repositories have, or may come to have.
	hashes []git.Hash
	// has is what its kin had, and others what is left in all its repositories.
	has, others stock
	// ancestors and lenders are those of its kin.
	ancestors, lenders []wal.Repo
	// forks is the names that may be its own.
	forks []wal.Repo
	// isRid says that its kin no longer have the objects.
	isRid   bool
	cleared clearance
	// left, unless empty, says why it may still have them.
	left string
	// keepsLFS, unless empty, says why its kin still give out an LFS object.
	keepsLFS string
	// note is that of its sweep, if it has had one.
	note wal.PurgeNote
	// err ends all work on it.
	err error
}

// A family is the state of one purge.
type family struct {
	*Service
	request  PurgeRequest
	progress func(string)
	kin      *fork.Kin
	lfs      lfsFindings
	// members begins with the purged repository.
	members []*relative
	byName  map[wal.Repo]*relative
}

// Purge removes objects that no ref reaches from a repository and its forks, under whatever names, and bans them. Its steps are:
//
//  1. Find the forks, and refuse if any of them uses the objects. No log is written so far.
//  2. In each repository, parents first: log the ban, and collect until no pack has them. Ban the LFS objects that only they named. Then look for its forks
//     again, since only those that were made before now can have them.
//  3. Search the other repositories that were met, and the ancestors. Those lose nothing.
//  4. Sweep each name, and look for old files that no repository has shown to be free of the objects.
//
// It keeps no state of its own, so it can be stopped and run again. Progress may be called from several goroutines.
func (s *Service) Purge(ctx context.Context, repo wal.Repo, r PurgeRequest, progress func(string)) (PurgeReport, error) {
	// A server of the last release would take an erased file for a damaged one, and would go on giving LFS objects out.
	if err := s.config.Replicas.CatchUpWithLevel(ctx); err != nil || s.config.Replicas.Format() < wal.Format9 {
		return PurgeReport{}, cmp.Or(err, error(needsLevel{wal.Format9, "a purge"}))
	}
	f := &family{Service: s, request: r, progress: progress, byName: map[wal.Repo]*relative{}}
	root := f.meet(repo)
	if err := cmp.Or(f.each(ctx, f.members, f.identify), root.err); err != nil {
		return PurgeReport{}, err
	}
	damaged, err := s.Forks.RelistSound(ctx, progress)
	if err != nil {
		return PurgeReport{}, err
	}
	if err := cmp.Or(f.descend(ctx, f.inspect), f.refusal(), root.err, f.checkHash()); err != nil {
		return PurgeReport{}, err
	}
	for _, oid := range f.lfs.objects() {
		progress("Purging the LFS object " + oid + " too")
	}
	suspects, err := f.kin.Suspects(ctx, r.Objects, progress)
	if err != nil {
		return PurgeReport{}, err
	}
	for _, name := range slices.Concat(suspects, damaged) {
		f.meet(name).isSuspect = true
	}
	for range purgeRounds {
		if err := cmp.Or(f.descend(ctx, f.clear), f.banLateLFS(ctx), root.err); err != nil {
			return PurgeReport{}, err
		}
		f.meetAncestors()
		if err := f.each(ctx, f.members, f.searchOthers); err != nil {
			return PurgeReport{}, err
		}
		if err := cmp.Or(f.auditAll(ctx), root.err); err != nil {
			return PurgeReport{}, err
		}
		if !slices.ContainsFunc(f.members, func(m *relative) bool { return m.left != "" }) {
			break
		}
	}
	notes := map[wal.Repo]wal.PurgeNote{}
	for _, m := range f.members {
		if m.note.Open > 0 {
			notes[m.repo] = m.note
		}
	}
	s.resweepSoon(notes)
	report := f.report()
	s.config.Log.Info("purged objects", "repo", repo, "objects", len(r.Objects), "repos", len(report.Purged), "unreached", len(report.Unreached)+report.Hidden)
	return report, nil
}

func (f *family) identify(ctx context.Context, r remover, root *relative) error {
	return r.Step(ctx, jobs.TaskCollect, func(_ context.Context, snap *replica.Snapshot) error {
		f.kin = f.Forks.KinOf(snap.State)
		root.ancestors = f.kin.Ancestors()
		return nil
	})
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
	matches := slices.ContainsFunc(f.request.Repos, func(pattern string) bool { return wal.Matches(pattern, string(repo)) })
	return matches && (f.request.MayTouch == nil || f.request.MayTouch(repo))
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
			r := remover{collector: collector{job: j, now: f.clock.Now()}, PurgeRequest: f.request, lfs: &f.lfs}
			r.kinOf = func(ctx context.Context, snap *replica.Snapshot) (kinfolk, error) { return f.relate(ctx, m, snap) }
			err := guard.Run(func() error { return do(ctx, r, m) })
			m.err = cmp.Or(m.err, err)
			if endsPurge(err) {
				return err
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

func endsPurge(err error) bool {
	return errors.Is(replica.CauseOf(err), bucket.ErrUnavailable)
}

// descend does a chore for each name of the purged repository, and then for every name under those. It lists a repository's forks after its chore.
func (f *family) descend(ctx context.Context, do chore) error {
	met := map[wal.Repo]bool{}
	var parents []*relative
	for _, name := range f.kin.Names() {
		met[name] = true
		parents = append(parents, f.meet(name))
	}
	for len(parents) > 0 {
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

// relate returns which of a name's repositories are to be purged, and notes what they came from. All that the purged name has are.
func (f *family) relate(ctx context.Context, m *relative, snap *replica.Snapshot) (k kinfolk, _ error) {
	isRoot := m == f.members[0]
	k.isWhole = isRoot || (snap.Life == wal.Unborn && (m.isWhole || (f.covers(m.repo) && f.kin.WasLastOf(snap.State))))
	for _, line := range fork.Lines(snap.State) {
		kinship, _, err := f.kin.Judge(ctx, snap, line)
		if err != nil {
			return k, err
		}
		isKin := kinship == wal.Related
		m.isSuspect = m.isSuspect || kinship == wal.Doubtful
		if !isKin && !isRoot {
			continue
		}
		k.lines = append(k.lines, line)
		k.isWhole = k.isWhole || line.Deleted == 0
		for _, name := range line.AllNames() {
			if isKin {
				m.ancestors = including(m.ancestors, name)
			}
		}
	}
	m.isWhole, m.isKin = k.isWhole, m.isKin || k.isWhole || len(k.lines) > 0
	return k, nil
}

func (f *family) inspect(ctx context.Context, r remover, m *relative) error {
	return r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		k, err := r.kinOf(ctx, snap)
		if err != nil || !m.isKin || !f.covers(m.repo) {
			return err
		}
		m.hashes = snap.Hashes()
		if m.has, err = r.takeStock(ctx, snap, k.lines); err != nil {
			return err
		}
		if m.lenders, err = r.findLFS(ctx, snap, k); err != nil {
			return err
		}
		m.lenders = append(m.lenders, m.has.lenders(m.repo)...)
		if bans := snap.Log.Banned; k.isWhole && len(bans.With(r.Objects)) > wal.MaxBanned {
			return ErrTooManyBans
		} else if isRepeat := slices.ContainsFunc(r.Objects, func(id git.ID) bool { return slices.Contains(bans.Objects, id) }); isRepeat {
			m.lenders = append(m.lenders, bans.Lenders...)
		}
		return r.checkUnused(ctx, snap, k, m.has)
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
	if m.isRid {
		return nil
	}
	closed := false
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if _, err = r.kinOf(ctx, snap); err != nil || m.isKin || snap.Life == wal.Alive || closed {
			return err
		}
		// A fork that is being made here may have been drafted before the ban. This makes it begin again, as a release does.
		err = r.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
		closed = err == nil
		return cmp.Or(err, errOvertaken)
	})
	if err != nil || !m.isKin || !f.covers(m.repo) {
		return err
	}
	return f.askToCollect(ctx, m.repo, jobGC, 0, func(ctx context.Context) (err error) {
		if err := r.overtakeFiles(ctx); err != nil {
			return err
		}
		if m.cleared, err = r.remove(ctx); err == nil {
			m.keepsLFS, err = r.banLFS(ctx)
		}
		m.isRid = err == nil
		return err
	})
}

func (f *family) meetAncestors() {
	for _, m := range f.members {
		for _, name := range slices.Concat(m.ancestors, m.lenders) {
			if name != m.repo {
				other := f.meet(name)
				other.isAncestor = true
				other.isLender = other.isLender || slices.Contains(m.lenders, name)
			}
		}
	}
}

// searchOthers looks for the objects in all of a name's repositories, of which only strangers should have any by now.
// It readies for its sweep a name that may have files of kin.
// It precedes every sweep, since an erased fork keeps its ancestors' files until its next checkpoint.
func (f *family) searchOthers(ctx context.Context, r remover, m *relative) error {
	if m.err != nil {
		return nil
	}
	var open wal.Generation
	isCovered, wasKin := f.covers(m.repo), m.isKin
	if isCovered && !wasKin {
		if err := r.overtakeFiles(ctx); err != nil {
			return err
		}
	}
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		open, m.isAlive = snap.Generation, snap.Life == wal.Alive
		m.isFirst = snap.Log.Deleted == 0 && len(snap.Log.Skipped) == 0 // A log that has skipped may stand where a fork's was lost.
		if !wasKin {
			_, err = r.kinOf(ctx, snap)
		}
		if err != nil || !isCovered { // To search it would tell the token what it has.
			return err
		}
		m.others, err = r.takeStock(ctx, snap, fork.Lines(snap.State))
		return err
	})
	switch {
	case m.isKin && !wasKin:
		m.cleared, m.others, m.left = clearance{}, stock{}, "it was made during the purge; purge again"
		return err
	case err != nil || m.isWhole:
		return err
	case !isCovered && (m.isAncestor || m.isKin):
	case !m.isAncestor && m.isAlive && m.isFirst:
	case !isCovered:
		m.cleared.from = open
	default:
		m.cleared.from = open + 1
		return r.closeGeneration(ctx)
	}
	return nil
}

func (f *family) report() PurgeReport {
	report := PurgeReport{Purged: []wal.Repo{}, Absent: wal.Bans{}.With(f.request.Objects)}
	for _, m := range f.members {
		report.Absent = slices.DeleteFunc(report.Absent, func(id git.ID) bool { return slices.Contains(m.has.objects, id) || f.lfs.stored[id] })
		reason := cmp.Or(m.keepsLFS, m.left)
		if m.err != nil {
			reason = m.err.Error()
		} else if len(m.others.objects) > 0 {
			reason = errOutsiderHas.Error()
		}
		switch isCovered := f.covers(m.repo); {
		case !isCovered && (m.isKin || m.isLender || m.isSuspect || reason != ""):
			report.Hidden++
		case reason != "":
			report.Unreached = append(report.Unreached, Unreached{m.repo, reason})
		case m.isKin:
			report.Purged = append(report.Purged, m.repo)
		}
	}
	slices.SortFunc(report.Unreached, func(a, b Unreached) int { return cmp.Compare(a.Repo, b.Repo) })
	return report
}
