package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

func (v *verifier) verifyPins(ctx context.Context) error {
	return checkPins(ctx, v.forks, v.Job, v.snap, func(string) bool { return true })
}

// errUnpinned is wrapped by the failure of checkPins.
var errUnpinned = fmt.Errorf("%w: it has lost its pin", jobs.ErrDamaged)

// checkPins fails if the sweep of another repository may delete a file that matters, and that the job's needs, now or for an undelete.
func checkPins(ctx context.Context, forks *fork.Service, j *jobs.Job, snap *replica.Snapshot, matters func(key string) bool) error {
	unpinned, err := forks.Unpinned(ctx, j, snap)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(unpinned, matters); i >= 0 {
		return fmt.Errorf("%w on %s, which a sweep of %s may delete; to make it safe, run: kedge repo gc %s",
			errUnpinned, unpinned[i], wal.OwnerOf(unpinned[i]), j.Repo)
	}
	for _, d := range snap.Log.Recoverable {
		of := d.Fork.Ancestors[0].Incarnation
		unpinned, err := forks.UnpinnedOfDeleted(ctx, j, snap, d.Position)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(unpinned, matters); i >= 0 {
			return inDeletion(snap.State, of, fmt.Errorf("%w on %s, which a sweep of %s may delete; to make it safe, run: kedge repair %s --bucket URL --from COPY; "+
				"if that ends with this message too, only a living repository can be made safe, so next run: kedge repo undelete %[4]s --deletion %d; "+
				"add --as OWNER/NEW if the name is in use, and this deletion is then reported until its window ends",
				errUnpinned, unpinned[i], wal.OwnerOf(unpinned[i]), j.Repo, d.Position))
		}
	}
	return nil
}

// checkPins is that of the package, for all that the repaired repository borrows, or for what another borrows of it.
func (r *repair) checkPins(ctx context.Context, j *jobs.Job) error {
	return j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		return checkPins(ctx, r.Forks, j, snap, func(key string) bool { return j.Repo == r.done.Repo || wal.OwnerOf(key) == r.done.Repo })
	})
}

// unpinnedForks asks every fork of the repository, and theirs in turn. It also returns those whose logs cannot be read.
func (r *repair) unpinnedForks(ctx context.Context) (unpinned []wal.Repo, _ error) {
	seen := map[wal.Repo]bool{r.done.Repo: true}
	for level := []wal.Repo{r.done.Repo}; len(level) > 0; {
		faults, forks := make([]error, len(level)), make([][]wal.Repo, len(level))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(verifyReads)
		for i, repo := range level {
			group.Go(func() (err error) {
				j := r.NewJob(repo, jobs.RequestedAttempts, nil)
				defer j.Close()
				faults[i] = r.checkPins(ctx, j)
				if forks[i], err = r.Forks.Candidates(ctx, j); errors.Is(err, wal.ErrFormat) { // A damaged pin must not hide the others.
					return nil
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for i, fault := range faults {
			switch {
			case fault == nil, level[i] == r.done.Repo:
			case errors.Is(fault, errUnpinned), loss.Is(fault):
				unpinned = append(unpinned, level[i])
			case errors.Is(fault, wal.ErrFormat) && !errors.Is(fault, wal.ErrVersion):
				r.progress(fmt.Sprintf("Passing over the fork %s, whose index is damaged; see kedge verify %[1]s", level[i]))
			default:
				return nil, fault
			}
		}
		level = nil
		for _, fork := range slices.Concat(forks...) {
			if !seen[fork] {
				seen[fork] = true
				level = append(level, fork)
			}
		}
	}
	return unpinned, nil
}

// pins makes the repository and its forks safe from each other's sweeps. It takes nothing from the source: a pin that
// was put back might name files to which a sweep is already on its way. So they are pinned again, or else copied.
func (r *repair) pins(ctx context.Context) error {
	repos := append([]wal.Repo{r.done.Repo}, r.unpinned...)
	if !r.mayLog() {
		if err := r.RewritePins(ctx, repos); err != nil {
			return err
		}
	}
	for _, repo := range repos {
		if err := r.pinAgain(ctx, repo); errors.Is(err, errUnpinned) {
			r.stillUnpinned = append(r.stillUnpinned, fmt.Errorf("%s: %w", repo, err))
		} else if err != nil {
			return err
		}
	}
	j := r.NewJob(r.done.Repo, jobs.RequestedAttempts, r.progress)
	defer j.Close()
	if _, err := r.Forks.Borrowers(ctx, j.Repo); !errors.Is(err, wal.ErrFormat) || !r.mayLog() {
		return err
	}
	r.progress("A pin is damaged; making it again from its members")
	if err := r.Forks.Release(ctx, j, true); err != nil {
		return err
	}
	_, err := r.Forks.Borrowers(ctx, j.Repo)
	return err
}

func (r *repair) pinAgain(ctx context.Context, repo wal.Repo) error {
	j := r.NewJob(repo, jobs.RequestedAttempts, r.progress)
	defer j.Close()
	if err := r.checkPins(ctx, j); !errors.Is(err, errUnpinned) || !r.mayLog() {
		return err
	}
	j.Progressf("%s has lost a pin; making it safe again", repo)
	if err := r.Forks.Guard(ctx, repo); err != nil {
		return err
	}
	if err := r.Forks.PinDeleted(ctx, j); err != nil {
		return err
	}
	return r.checkPins(ctx, j)
}
