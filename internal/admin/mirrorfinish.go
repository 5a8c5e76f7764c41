package admin

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// finishSurveys is how often a cut-over looks for a source that has come to rest.
const finishSurveys = 4

// Finish gives the source's refs to Kedge, once a fresh look at both sides has found nothing to copy. It trusts nothing that an earlier
// pass has learnt. For a mirror that is finished it only checks that the source has nothing which Kedge never had.
func (m *Mirror) Finish(ctx context.Context, force bool) (Mirrored, error) {
	k, toKedge := m.to.(*kedgeTarget)
	if !toKedge {
		return Mirrored{}, errors.New("a mirror to another host has nothing to finish; just stop it")
	}
	m.finishing = true
	m.lacking = nil
	return m.run(ctx, force, func(ctx context.Context) error {
		if err := k.describe(ctx); err != nil {
			return err
		}
		// A job that is run again must not overwrite what was pushed after its first run, whatever flags it has.
		if k.isFinished() {
			return k.recheck(ctx)
		}
		err := k.finish(ctx, force)
		if errors.Is(err, ErrMirrorEnded) && k.isFinished() { // Another process was first.
			return k.recheck(ctx)
		} else if err != nil {
			return fmt.Errorf("the mirror is not finished: %w", err)
		}
		return nil
	})
}

// finish needs a second survey, since the first may have taken long, and has only been told that its changes were made.
func (k *kedgeTarget) finish(ctx context.Context, force bool) error {
	for i := range finishSurveys {
		if err := k.from.checkNoneWaits(ctx); err != nil { // One that has landed meanwhile is in the survey.
			return err
		}
		changes, revision := k.done.Updated+k.done.Deleted+k.done.LFSObjects, k.described.Settings.Revision
		if err := k.survey(ctx, force); err != nil {
			return err
		}
		if k.described.Damage != "" {
			k.unequal = append(k.unequal, "it is damaged here: "+k.described.Damage)
		}
		if i == 0 || changes != k.done.Updated+k.done.Deleted+k.done.LFSObjects || revision != k.described.Settings.Revision {
			continue
		}
		if err := (Mirrored{Repo: k.Repo, LeftAlone: k.leftAlone, Unequal: k.unequal}).Difference(); err != nil {
			return err
		}
		if err := k.noteDropped(ctx); err != nil {
			return err
		}
		return k.setState(ctx, wal.MirrorFinished)
	}
	return errors.New("the source is still changing; stop the pushes to it, and run the same command again")
}

// recheck changes no ref and no setting. It does copy LFS objects that have reached the source late.
func (k *kedgeTarget) recheck(ctx context.Context) (err error) {
	k.leftAlone = make(map[string]string)
	k.unequal = nil
	if k.sender.target, err = k.remote.listAll(ctx, k.Repo); err != nil {
		return err
	}
	if err := k.from.list(ctx); err != nil {
		return fmt.Errorf("the mirror has been finished, but cannot be compared with its source: %w", err)
	}
	if err := k.matchFormats(ctx); err != nil {
		return fmt.Errorf("the mirror has been finished, but cannot be compared with its source: %w", err)
	}
	k.sender.chooseSliceRef()
	var never []git.Ref
	for _, ref := range k.planAll() {
		if had, err := k.hasHad(ctx, ref); err != nil {
			return err
		} else if !had {
			never = append(never, ref)
		}
	}
	if len(never) > 0 {
		return fmt.Errorf("the mirror has been finished, but %d refs of the source have values that the retained log here does not show (%s); "+
			"push them yourself, if they came after the cut-over", len(never), nameSome(never))
	}
	if k.Other != nil {
		name, err := k.sourceName(ctx)
		if err != nil {
			return err
		}
		if objects, err := k.remote.notBanned(ctx, k.Repo, name.Banned); err != nil {
			return err
		} else if len(objects) > 0 {
			return fmt.Errorf("the mirror has been finished, but the source's %s", advisePurge(k.Repo, objects, "are not banned here"))
		}
	}
	if err := k.noteDropped(ctx); err != nil {
		return err
	}
	return k.surveyLFS(ctx, nil)
}

func (k *kedgeTarget) noteDropped(ctx context.Context) error {
	if k.Other != nil {
		k.from.kedge.warnOfDropped(ctx, k.Repo, k.Progress)
	}
	kept, err := k.remote.Dropped(ctx, k.Repo)
	k.done.Dropped = kept.Dropped
	return err
}

// hasHad reports whether a ref here has gone on from the source's value.
func (k *kedgeTarget) hasHad(ctx context.Context, ref git.Ref) (bool, error) {
	if ref.ID.IsZero() {
		return true, nil
	}
	if !k.sender.target[ref.Name].IsZero() {
		if ahead, err := k.sender.isAhead(ctx, ref); ahead || err != nil {
			return ahead, err
		}
	}
	return k.remote.once(ctx, k.Repo, ref, 0, git.ID{})
}

// settleOrphan is for a repository that the other Kedge no longer lists. It reports false unless that is a mirror of that Kedge.
// It makes the repository private. Whether that stays is for a person to say, so a cut-over fails until its mirror has been ended by name.
// Even then it must serve nothing that is banned there.
func (m *Mirror) settleOrphan(ctx context.Context, banned []string) (found bool, err error) {
	k := m.to.(*kedgeTarget) //nolint:forcetypeassert // Only a Kedge takes many.
	err = retry(ctx, m.Progress, func() int { return 0 }, func(ctx context.Context) error {
		if err := k.describe(ctx); err != nil {
			return err
		}
		present := k.present()
		found = present != nil && isOf(present, m.Other)
		switch {
		case !found, !m.finishing && (!k.isActive() || !k.described.Settings.PublicRead):
			return nil
		case k.isFinished():
			return k.checkServesNone(ctx, banned)
		case !k.isThis(present):
			return fmt.Errorf("it is still a mirror of %s, with other arguments; finish that one", present.Of)
		}
		if _, err := m.from.describe(ctx); err == nil && m.finishing {
			return errors.New("its source has appeared meanwhile; run the same command again")
		} else if !isNotFound(err) {
			return err
		}
		if err := k.withdraw(ctx, true); err != nil || !m.finishing {
			return err
		}
		return k.askAboutOrphan(ctx, banned)
	})
	if found && err == nil && m.finishing {
		err = m.dropCache(ctx)
	}
	return found, err
}

// askAboutOrphan always fails. It offers to keep the repository only once that has the source's bans.
func (k *kedgeTarget) askAboutOrphan(ctx context.Context, banned []string) error {
	k.unequal = nil
	if err := k.carryBans(ctx); err != nil {
		return err
	} else if len(k.unequal) > 0 {
		return fmt.Errorf("%s; it has been deleted at the source, so delete it here too, and purge it with --forget-deleted", k.unequal[0])
	}
	if err := k.checkServesNone(ctx, banned); err != nil {
		return err
	}
	if k.bans.incomplete != nil && !k.SkipUnknownBans {
		return k.bans.incomplete
	}
	return fmt.Errorf(`it has been deleted at the source; run kedge repo delete %s, or keep it with kedge repo set %[1]s mirror='{"state": "finished"}'`, k.Repo)
}

func (m *Mirror) dropCache(ctx context.Context) error {
	dir, err := m.cache.lock(ctx, m.Progress)
	if err != nil {
		return err
	}
	defer dir.Close()
	return m.cache.remove()
}
