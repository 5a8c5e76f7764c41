package admin

import (
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/api"
)

// A consent is what --force has allowed.
type consent struct{ force, stranger bool }

// whyNotForce is the one rule for which repository --force counts. Refs that Kedge may have taken pushes to are given up
// only by a command that names the repository, and only as that command first found it.
func (k *kedgeTarget) whyNotForce() string {
	switch present := k.present(); {
	case !k.exists, k.isActive(), present != nil && present.State == wal.MirrorActive && k.owned.Within(present.Logged()):
		return ""
	case k.ofMany:
		return "it may have taken pushes here; mirror it by its name"
	case k.isThis(present) && present.State == wal.MirrorChecking:
		return ""
	case !isAsItWas(k.described, *k.firstSeen.repo):
		return "the repository here was changed after the command began"
	case k.finishing && (present != nil || len(k.ended) > 0): // This may be the same job, run again. A new mirror erases the record of a cut-over.
		return "this name may have been cut over already; leave out --finish"
	}
	return ""
}

// A Sighting is Kedge's repository as it was first found. The zero value has found none.
type Sighting struct{ repo *api.Repo }

func isAsItWas(now, then api.Repo) bool {
	return now.ID == then.ID && now.Settings.Revision == then.Settings.Revision
}

// unpublished names a ref, if any, with a former value that the repository would show once it is public, and that its public source does not.
// Retained history is published too, and the source's may have expired sooner. What a mirror drops outlasts any of the source's.
func (k *kedgeTarget) unpublished(ctx context.Context, p plan) (string, error) {
	if k.Other == nil || !k.exists || k.described.Settings.PublicRead || !k.from.described.Settings.PublicRead {
		return "", nil
	}
	lasting, err := k.lastingValues(ctx, p)
	if err != nil {
		return "", err
	}
	former, err := k.formerValues(ctx)
	if former = append(former, lasting...); err != nil || len(former) == 0 {
		return "", err
	}
	tips, err := k.fetchAll(ctx)
	if err != nil {
		return "", err
	}
	reached, err := k.Mirror.cache.existing(ctx, idsOf(former))
	if err != nil {
		return "", err
	}
	public := make(map[git.ID]bool)
	for _, id := range tips {
		public[id] = true
	}
	cached := former.without(func(ref git.Ref) bool { return !reached[ref.ID] })
	err = k.Mirror.cache.lines(ctx, revisions(idsOf(cached), public), func(hex string) error {
		id, err := git.ParseID(hex)
		delete(reached, id)
		return err
	}, "rev-list", "--objects", "--no-object-names", "--stdin")
	if err != nil {
		return "", err
	}
	isReached := func(ref git.Ref) bool { return reached[ref.ID] }
	if shed := lasting.without(isReached); len(shed) > 0 {
		return shed[0].Name, nil
	}
	for _, ref := range former.without(isReached) {
		if had, err := k.from.kedge.once(ctx, k.Repo, ref, 0, git.ID{}); !had || err != nil {
			return ref.Name, err
		}
	}
	return "", nil
}

// dropExpired collects a repository that is about to be published. A history is served until then, though no event is left to show it.
func (k *kedgeTarget) dropExpired(ctx context.Context) error {
	report, err := k.remote.GC(ctx, string(k.Repo), maintain.Options{}, func(string) {})
	if err != nil {
		return fmt.Errorf("collect %s before it is made public: %w", k.Repo, err)
	}
	for _, reason := range report.HeldBack {
		k.unequal = append(k.unequal, "its expired history cannot be collected yet: "+reason)
	}
	return nil
}

// lastingValues returns those that a plan replaces, and those that earlier ones have dropped.
func (k *kedgeTarget) lastingValues(ctx context.Context, p plan) (values plan, _ error) {
	for _, ref := range p {
		values = append(values, git.Ref{Name: ref.Name, ID: k.sender.target[ref.Name]})
	}
	kept, err := k.remote.Dropped(ctx, k.Repo)
	for _, value := range kept.Dropped {
		if !value.Purged {
			values = append(values, git.Ref{Name: value.Ref, ID: value.ID})
		}
	}
	return slices.DeleteFunc(values, k.isNotFormer), err
}

func (k *kedgeTarget) isNotFormer(ref git.Ref) bool {
	return ref.ID.IsZero() || ref.ID == k.from.refs[ref.Name]
}

// formerValues returns those of slices and other refs that the source does not own, and those that the retained log shows to have been replaced.
func (k *kedgeTarget) formerValues(ctx context.Context) (former plan, _ error) {
	for name, id := range k.sender.target {
		if !k.owns(name) {
			former = append(former, git.Ref{Name: name, ID: id})
		}
	}
	for e, err := range k.remote.newestFirst(ctx, k.Repo, "", pageEvents) {
		if err != nil {
			return nil, err
		}
		for _, u := range e.Updates {
			if u.Forced || u.New.IsZero() || !isBranch(u.Ref) {
				former = append(former, git.Ref{Name: u.Ref, ID: u.Old})
			}
		}
	}
	return slices.DeleteFunc(former, k.isNotFormer), nil
}
