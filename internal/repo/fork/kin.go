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
	// wasDeleted says that the repository may have been undeleted elsewhere.
	wasDeleted bool
	// proven has each [wal.Incarnation] that was in doubt, and shared a commit. A purge may take that commit.
	proven sync.Map
}

// KinOf returns that of a name's last repository, be it living, deleted or erased.
func (s *Service) KinOf(state *wal.State) *Kin {
	line := state.LastLine()
	return &Kin{service: s, repo: state.Repo, line: line, wasDeleted: len(line.Repos[0]) > 1 || (state.Life != wal.Alive && state.Log.Deleted != 0)}
}

// Names returns those under which its kin are listed.
func (k *Kin) Names() []wal.Repo { return k.line.Names() }

// Ancestors returns those, and the names of what it was forked from.
func (k *Kin) Ancestors() []wal.Repo { return k.line.AllNames() }

// WasLastOf reports whether the repository has had a name that no other has had since.
func (k *Kin) WasLastOf(name *wal.State) bool {
	return slices.Contains(k.line.Repos[0], name.LastLine().Repos[0][0])
}

// Judge says whether one of a snapshot's [Lines] is kin, and how many forks lie between the two.
// If an older build has left out the selves that would tell, it is kin if both store the same commit, and otherwise stays in doubt.
func (k *Kin) Judge(ctx context.Context, snap *replica.Snapshot, line wal.Line) (_ wal.Kinship, forks int, _ error) {
	kinship, forks := line.From(k.line)
	if kinship != wal.Doubtful {
		return kinship, forks, nil
	}
	if _, isProven := k.proven.Load(line.Repos[0][0]); !isProven {
		if shares, err := k.sharesACommit(ctx, snap, line); err != nil || !shares {
			return kinship, forks, err
		}
		k.proven.Store(line.Repos[0][0], true)
	}
	return wal.Related, forks, nil
}

func (k *Kin) sharesACommit(ctx context.Context, snap *replica.Snapshot, line wal.Line) (shares bool, _ error) {
	j := k.service.NewJob(k.repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	cost.Of(ctx).Pause()
	defer cost.Of(ctx).Pause()
	var errOurs error // It calls for a newer snapshot from the caller, and not from the job.
	err := WithPacks(ctx, snap, line, func(_ []*wal.Pack, ours []*pack.File) error {
		return j.Step(ctx, jobs.TaskFork, func(ctx context.Context, root *replica.Snapshot) error {
			if !root.Identity().Is(k.line.Repos[0]) {
				return nil
			}
			files, err := root.Files(ctx, root.Packs)
			if err != nil {
				return err
			}
			theirs := pack.NewSet(nil, files...)
			for _, f := range ours {
				for o, err := range cost.Each(ctx, f.All()) {
					if errOurs = err; err != nil {
						return nil //nolint:nilerr // It is returned below.
					}
					if o.Type != git.TypeCommit {
						continue
					}
					if _, shares, err = theirs.Find(o.ID); shares || err != nil {
						return err
					}
				}
			}
			return nil
		})
	})
	return shares, cmp.Or(err, errOurs)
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
	files, err := snap.FilesWithWithheld(ctx)
	if err != nil {
		return err
	}
	return fn(snap.PacksWithWithheld(), files)
}
