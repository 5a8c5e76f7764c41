package fork

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A Kin tells which repositories are one repository, under any name, or its forks.
type Kin struct {
	service *Service
	repo    wal.Repo
	line    wal.Line
	// isForgotten says that an older build has erased the repository. The name then stands for each that it has had.
	isForgotten bool

	mu sync.Mutex
	// firstCommit is nil until a doubt has called for it.
	firstCommit *git.ID
}

// KinOf returns that of a name's last repository, be it living, deleted or erased.
func (s *Service) KinOf(state *wal.State) *Kin {
	line, known := state.LastLine()
	return &Kin{service: s, repo: state.Repo, line: line, isForgotten: !known}
}

// Names returns those under which its kin are listed.
func (k *Kin) Names() []wal.Repo { return k.line.Names() }

// Ancestors returns those, and the names of what it was forked from.
func (k *Kin) Ancestors() []wal.Repo { return k.line.AllNames() }

// Has reports whether one of a snapshot's [Lines] is kin, and how many forks lie between the two.
// If an older build has left out the selves that would tell, it is kin if it has the repository's first commit.
func (k *Kin) Has(ctx context.Context, snap *replica.Snapshot, line wal.Line) (isKin bool, forks int, _ error) {
	if k.isForgotten {
		return slices.Contains(line.AllNames(), k.repo), 0, nil
	}
	kinship, forks := line.From(k.line)
	if kinship != wal.Doubtful {
		return kinship == wal.Related, forks, nil
	}
	isKin, err := k.sharesFirstCommit(ctx, snap, line)
	return isKin, forks, err
}

func (k *Kin) sharesFirstCommit(ctx context.Context, snap *replica.Snapshot, line wal.Line) (shares bool, _ error) {
	first, err := k.first(ctx)
	if err != nil {
		return false, err
	}
	err = WithPacks(ctx, snap, line, func(_ []*wal.Pack, files []*pack.File) (err error) {
		_, shares, err = pack.NewSet(nil, files...).Find(first)
		return err
	})
	return shares, err
}

// Suspects returns the names that may have kin which nothing leads to, since an older build has left one of the repository's
// names out of its line. They may as well be strangers with the same history. If the line has a gap, it reads every log.
func (k *Kin) Suspects(ctx context.Context, progress func(string)) (names []wal.Repo, _ error) {
	if !k.line.Gapped {
		return nil, nil
	}
	var mu sync.Mutex
	visit := func(ctx context.Context, snap *replica.Snapshot) error {
		for _, line := range Lines(snap.State) {
			if !line.MayBeFrom(k.line) {
				continue
			}
			if shares, err := k.sharesFirstCommit(ctx, snap, line); err != nil {
				return err
			} else if shares {
				mu.Lock()
				names = append(names, snap.Repo)
				mu.Unlock()
			}
		}
		return nil
	}
	err := k.service.eachLog(ctx, "", progress, visit, func(string, bool) error { return nil })
	return slices.Compact(slices.Sorted(slices.Values(names))), err
}

// first returns the commit with which the default branch begins, or zero.
func (k *Kin) first(ctx context.Context) (git.ID, error) {
	cost.Of(ctx).Pause()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.firstCommit != nil {
		return *k.firstCommit, nil
	}
	j := k.service.NewJob(k.repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	defer cost.Of(ctx).Pause()
	var id git.ID
	err := j.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		tip, found, err := snap.Refs.Get(cmp.Or(snap.DefaultBranch, git.DefaultBranch))
		if err != nil || !found || !snap.Identity().Is(k.line.Repos[0]) {
			return err
		}
		objects := snap.Objects(ctx)
		for parents := []git.ID{tip.ID}; len(parents) > 0; {
			id = parents[0]
			_, body, err := objects.Read(id)
			if err = cmp.Or(err, cost.Check(ctx)); err != nil {
				return err
			}
			commit, err := git.ParseCommit(body)
			if err != nil {
				return err
			}
			parents = commit.Parents
		}
		return nil
	})
	if err == nil {
		k.firstCommit = &id
	}
	return id, err
}

// Lines returns those of a name's deleted repositories, oldest first, and then that of its own packs, if it has a repository.
func Lines(s *wal.State) (lines []wal.Line) {
	for _, d := range s.Log.Recoverable {
		lines = append(lines, d.Line())
	}
	if s.Life != wal.Unborn {
		lines = append(lines, s.Line())
	}
	return lines
}

// WithPacks lends fn the packs of one of a snapshot's [Lines].
func WithPacks(ctx context.Context, snap *replica.Snapshot, line wal.Line, fn func([]*wal.Pack, []*pack.File) error) error {
	for i, d := range snap.Log.Recoverable {
		if d.Position == line.Deleted {
			return snap.WithDeleted(ctx, i, func(files []*pack.File, _ *refs.Map) error { return fn(d.Fork.Packs, files) })
		}
	}
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	return fn(snap.Packs, files)
}
