package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// ErrMirrorEnded says that the refs no longer belong to a mirror's source.
var ErrMirrorEnded = errors.New("the mirror has been finished, changed or deleted")

// ErrCopyDeleted goes with [ErrMirrorEnded] if Kedge no longer has the repository that was copied.
var ErrCopyDeleted = errors.New("its copy here has been deleted")

// A kedgeTarget has its log refuse everyone else's pushes to the source's refs. So it needs consent only once, when it takes them over.
// Its log also has all that a mirror must remember: which source it follows, and which mirrors have ended.
type kedgeTarget struct {
	*Mirror
	gitRemote
	remote *Remote
	// described is the repository as it was seen last, with the settings that the mirror has given it since.
	described api.Repo
	exists    bool
	// ended is the name's earlier mirrors. It is read only while this one is not active.
	ended []api.EndedMirror
}

func newKedgeTarget(m *Mirror) (_ *kedgeTarget, err error) {
	k := &kedgeTarget{Mirror: m, remote: m.sender.remote}
	k.gitRemote, err = m.newKedgeRemote("target", k.remote)
	m.sender.deliver = m.sender.inPacks(k.push)
	return k, err
}

func (k *kedgeTarget) attempt(pass func() error) error { return pass() }

func (k *kedgeTarget) defaultBranch() string { return defaultBranchOf(k.described) }

func (k *kedgeTarget) hasExternalLFS() bool { return k.described.Settings.ExternalLFS }

func (k *kedgeTarget) present() *api.Mirror { return k.described.Settings.Mirror }

func (k *kedgeTarget) isActive() bool {
	return k.isThis(k.present()) && k.present().State == wal.MirrorActive
}

func (k *kedgeTarget) isThis(m *api.Mirror) bool {
	return m != nil && m.Logged().Option() == k.owned.Option()
}

func (k *kedgeTarget) describe(ctx context.Context) (err error) {
	if k.described, err = k.remote.Describe(ctx, string(k.Repo)); err != nil && !isNotFound(err) {
		return err
	}
	k.exists = err == nil
	if k.firstSeen.repo == nil {
		k.firstSeen.repo = new(k.described)
	}
	k.ended = nil
	if k.isActive() {
		return nil
	}
	name, _, err := k.remote.name(ctx, k.Repo)
	k.ended = name.EndedMirrors
	return err
}

// list reads the settings afterwards. If the mirror is active then, no other push is in the listing.
func (k *kedgeTarget) list(ctx context.Context, force bool) (map[string]git.ID, error) {
	refs, err := k.remote.listAll(ctx, k.Repo)
	if err != nil {
		return nil, err
	}
	if err := k.describe(ctx); err != nil {
		return nil, err
	}
	if err := k.forgetPredecessor(ctx); err != nil {
		return nil, err
	}
	if why := k.whyNotForce(); force && why != "" {
		if k.ofMany && k.present() != nil && !k.isFinished() && !k.isThis(k.present()) { // A pattern would pass over it.
			return nil, &hold{reason: "it has another mirror, and " + why}
		}
		force = false
		if !k.isFinished() { // That has an error of its own.
			k.Progress(fmt.Sprintf("--force does not apply to %s, since %s", k.Repo, why))
		}
	}
	if err := k.checkMayRun(force); err != nil {
		return nil, err
	}
	if !k.isActive() || k.described.ID != k.targetID {
		*k.memory = memory{claimed: k.isActive(), targetID: k.described.ID}
	}
	// The record outlasts a change of the patterns or the URL, since it says whose history is here.
	if present := k.present(); present != nil && present.Source != (api.MirrorSource{}) {
		k.source = present.Source
	}
	return refs, nil
}

// checkMayRun returns [ErrMirrorEnded] for a mirror that has been finished, replaced or deleted, in this process's time or before.
func (k *kedgeTarget) checkMayRun(force bool) error {
	stopped := slices.ContainsFunc(k.ended, func(e api.EndedMirror) bool { return e.Option == k.owned.Option() })
	switch present := k.present(); {
	case k.isActive(), force && !k.claimed:
		return nil
	case present == nil && (stopped || k.wasFinished() || k.claimed):
		return fmt.Errorf("%w: %w; delete it at the source too, or give --force to copy it again", ErrMirrorEnded, ErrCopyDeleted)
	case k.claimed:
		return ErrMirrorEnded
	case k.isFinished(), stopped:
		return fmt.Errorf("%w; to begin again, and overwrite what was pushed here since, give --force and the repository's name", ErrMirrorEnded)
	case k.ofMany && present != nil && !k.isThis(present) && (present.Of != k.owned.Of || !k.owned.Within(present.Logged())):
		return fmt.Errorf("%w: the repository has a mirror of its own, of %s; finish that one, or give --force and its name to replace it", ErrMirrorEnded, present.Of)
	case k.finishing && present != nil && !k.isThis(present): // If it failed later, it would have ended the follower.
		return &hold{reason: "its mirror of " + present.Of + " has another URL or other patterns; give the same ones, or --force to replace it"}
	}
	return nil
}

func (k *kedgeTarget) isFinished() bool {
	return k.present() != nil && k.present().State == wal.MirrorFinished
}

// wasFinished reports whether the name has had a cut-over, in this repository or an earlier one.
func (k *kedgeTarget) wasFinished() bool {
	return slices.ContainsFunc(k.ended, func(e api.EndedMirror) bool { return e.Finished })
}

// forgetPredecessor lets a mirror of many copy a new repository under a name that is free on both sides in turn, as a fork's is after its lifetime.
func (k *kedgeTarget) forgetPredecessor(ctx context.Context) error {
	i := slices.IndexFunc(k.ended, func(e api.EndedMirror) bool { return e.Option == k.owned.Option() && !e.Finished && e.SourceID != "" })
	if !k.ofMany || k.exists || i < 0 {
		return nil
	}
	theirs, err := k.from.describe(ctx)
	if err == nil && theirs.ID != "" && theirs.ID != k.ended[i].SourceID {
		k.ended = slices.Delete(k.ended, i, i+1)
		k.claimed = false
	}
	return err
}

// foreign finds none while the mirror is active. Before that, one ref that would lose a commit or a tag holds back all.
func (k *kedgeTarget) foreign(ctx context.Context, p plan) ([]git.Ref, error) {
	if k.isActive() {
		return nil, nil
	}
	lossy := p.without(func(ref git.Ref) bool {
		return k.sender.target[ref.Name].IsZero() || (!ref.ID.IsZero() && k.sender.isBehind(ctx, ref))
	})
	if len(lossy) > 0 {
		return nil, &hold{refs: lossy, reason: changedAtTarget}
	}
	return nil, nil
}

func (k *kedgeTarget) claim(ctx context.Context, p plan, c consent) (_ plan, err error) {
	if err := k.checkWorthCopying(ctx, c); err != nil {
		return nil, err
	}
	var shed string
	if !c.stranger {
		if shed, err = k.unpublished(ctx, p); err != nil {
			return nil, err
		}
		c.stranger = shed != "" && c.force
	}
	if c.stranger {
		k.source = api.MirrorSource{}
	}
	switch {
	case k.exists && c.stranger && k.Other != nil:
		p, err = k.makeAnew(ctx)
	case !k.exists:
		err = k.create(ctx)
	case !k.isActive():
		p, err = k.takeOver(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	if shed != "" && !c.force { // That keeps it private. A hold would also stop the source's bans.
		k.unequal = append(k.unequal, "the source is public, and no longer has a history of "+shed+" that is kept here in private; give --force to "+
			"delete the repository here and copy it anew, or, if nothing else differs, publish that history with kedge repo set "+string(k.Repo)+" public_read=true; "+
			"if the mirror has dropped it, run kedge mirror "+string(k.Repo)+" --forget-dropped, and it goes with the retention window")
	}
	k.claimed = true
	k.targetID = k.described.ID
	return p, k.prepare(ctx)
}

// checkWorthCopying has the guards that apply to Kedge as a target alone.
func (k *kedgeTarget) checkWorthCopying(ctx context.Context, c consent) error {
	if k.finishing && !c.force {
		if seesAll, err := k.from.seesAll(ctx, k.owned.Only); err != nil {
			return err
		} else if !seesAll {
			return &hold{reason: "the token for the source has a view, which hides refs; use one with none, or give --force"}
		}
	}
	recorded := k.isActive() && k.source.ID != ""
	switch {
	case c.force:
	case len(k.Only) > 0 && !k.ofMany && (k.finishing || !k.isActive()) && len(k.ownedOf(k.from.refs))+len(k.ownedOf(k.sender.target)) == 0:
		return &hold{reason: "--only matches no ref of either side; give --force if that is meant"}
	case k.Other != nil && k.exists && !recorded && k.described.Bytes > 0 && k.from.described.Settings.PublicRead && !k.described.Settings.PublicRead:
		return &hold{reason: "the source is public, and the repository here is private, with a history that may not be the source's; " +
			"to publish that, run kedge repo set " + string(k.Repo) + " public_read=true"}
	}
	return nil
}

// makeAnew is for a source that has taken another's name, or shed a private history. Its settings must not apply to the history here, retained or not.
func (k *kedgeTarget) makeAnew(ctx context.Context) (plan, error) {
	refs, err := k.remote.listAll(ctx, k.Repo) // The pass's own listing is older than the position that binds the deletion.
	if err != nil {
		return nil, err
	}
	for name := range refs {
		if !k.owned.Covers(name) && !wal.IsServersRef(name) && sliceRefOf(name) != k.sender.sliceRef {
			return nil, fmt.Errorf("the repository here must be made anew, but has refs of its own, such as %s; delete it yourself, and give --force again", name)
		}
	}
	if now, err := k.remote.Describe(ctx, string(k.Repo)); err != nil && !isNotFound(err) {
		return nil, err
	} else if !isAsItWas(now, k.described) {
		return nil, fmt.Errorf("%w: %s was changed during the pass", errInterrupted, k.Repo)
	}
	if err := k.remote.deleteAt(ctx, k.Repo, k.described.Position); err != nil {
		return nil, err
	}
	k.Progress(fmt.Sprintf("Deleted %s, whose history is not its source's. For seven times the retention window, kedge repo undelete can bring it back under another name.", k.Repo))
	*k.memory = memory{}
	p, _, err := k.decide(ctx, true)
	if err != nil {
		return nil, err
	}
	return p, k.create(ctx)
}

func (k *kedgeTarget) create(ctx context.Context) error {
	if k.Other != nil { // Its clients' cursors must mean nothing here.
		if err := k.remote.Skip(ctx, string(k.Repo), k.from.described.Position); err != nil {
			return err
		}
	}
	settings := api.Settings{PublicRead: k.from.described.Settings.PublicRead}
	if k.owns(k.from.head) {
		settings.DefaultBranch = api.Shown(k.from.head)
		settings.ExactDefaultBranch = charset.Exact(k.from.head)
	}
	request := api.NewRepo{Name: string(k.Repo), Settings: &settings}
	if h := k.Mirror.cache.hash; h == git.SHA256 { // Otherwise the source may be empty, and not have told.
		request.ObjectFormat = &h
	} else if len(k.from.refs) == 0 {
		request.ObjectFormat = k.from.described.ObjectFormat
	}
	return k.record(wal.MirrorActive, func(m *api.Mirror) (err error) {
		settings.Mirror = m
		k.described, err = k.remote.Create(ctx, request)
		k.exists = err == nil
		return raced(err)
	})
}

// takeOver decides again once other pushes are refused, since one may have come between.
func (k *kedgeTarget) takeOver(ctx context.Context, c consent) (plan, error) {
	if err := k.checkNotItself(ctx); err != nil {
		return nil, err
	}
	if err := k.setState(ctx, wal.MirrorChecking); err != nil {
		return nil, err
	}
	p, _, err := k.decide(ctx, c.force)
	if _, held := errors.AsType[*hold](err); held {
		return nil, fmt.Errorf("a push came meanwhile, and further ones are refused until you choose: %w", err)
	} else if err != nil {
		return nil, err
	}
	return p, k.setState(ctx, wal.MirrorActive)
}

// checkNotItself is for another address of this cluster. A copy of its bucket looks the same, until one of them is written to.
func (k *kedgeTarget) checkNotItself(ctx context.Context) error {
	if theirs := k.from.described; k.Other == nil || theirs.ID != k.described.ID || theirs.Settings.Revision != k.described.Settings.Revision {
		return nil
	}
	if err := k.change(ctx, map[string]any{"public_read": k.described.Settings.PublicRead}); err != nil {
		return err
	}
	theirs, err := k.from.describe(ctx)
	if err == nil && theirs.Settings.Revision == k.described.Settings.Revision {
		return errItself
	}
	return err
}

// confirm returns a position at which the repository was still the one that the plan was made for. A change that names it cannot reach a successor.
func (k *kedgeTarget) confirm(ctx context.Context) (wal.Position, error) {
	now, err := k.remote.Describe(ctx, string(k.Repo))
	if isNotFound(err) || (err == nil && (now.ID != k.described.ID || !isSame(now.Settings.Mirror, k.present()))) {
		return 0, fmt.Errorf("%w: the mirror of %s was changed during the pass", errInterrupted, k.Repo)
	}
	return now.Position, err
}

func isSame(a, b *api.Mirror) bool {
	return a != nil && b != nil && a.State == b.State && a.Logged().Option() == b.Logged().Option()
}

func (k *kedgeTarget) send(ctx context.Context, refs plan) error { return k.sender.sendAll(ctx, refs) }

func (k *kedgeTarget) push(ctx context.Context, updates []wal.Update, pack *io.SectionReader) error {
	now, err := k.confirm(ctx)
	if err != nil {
		return err
	}
	return k.remote.pushAt(ctx, k.Repo, now, updates, append(admitOptions(k.Admit), k.owned.Option()), pack)
}

func (k *kedgeTarget) wantsLFS(ctx context.Context, needed pointers) ([]string, error) {
	return k.remote.absentLFSObjects(ctx, k.Repo, needed)
}

func (k *kedgeTarget) sendLFS(ctx context.Context, objects pointers) error {
	seen, err := k.confirm(ctx)
	if err != nil {
		return err
	}
	k.sender.seen = seen
	err = transferEach(ctx, objects, func(ctx context.Context, oid string) error {
		path := k.Mirror.cache.path(lfsPath(oid))
		_, err := k.sender.sendLFSObject(ctx, path, objects[oid], nil)
		return err
	})
	if err != nil {
		return err
	}
	// A gateway may have answered an upload with a page of its own.
	absent, err := k.wantsLFS(ctx, objects)
	if len(absent) > 0 {
		return fmt.Errorf("the upload of the LFS object %s was %w: it was answered, but not stored", absent[0], errInterrupted)
	}
	return err
}
