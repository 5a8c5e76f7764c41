package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// ErrMirrorEnded says that the refs no longer belong to a mirror's source.
var ErrMirrorEnded = errors.New("the mirror has been finished, changed or deleted")

// A kedgeTarget has its log refuse everyone else's pushes to the source's refs. So it needs consent only once, when it takes them over.
type kedgeTarget struct {
	*Mirror
	remote *Remote
	// settings are those that were seen last.
	settings api.Settings
	exists   bool
	// claimed says that this process has found the mirror active.
	claimed bool
}

// list reads the settings afterwards. If the mirror is active then, no other push is in the listing.
func (k *kedgeTarget) list(ctx context.Context, force bool) (map[string]git.ID, error) {
	refs, err := k.remote.listAll(ctx, k.Repo)
	if err != nil {
		return nil, err
	}
	described, err := k.remote.Describe(ctx, string(k.Repo))
	if err != nil && !isNotFound(err) {
		return nil, err
	}
	k.exists = err == nil
	k.settings = described.Settings
	switch present := k.settings.Mirror; {
	case k.claimed && !k.isActive():
		return nil, ErrMirrorEnded
	case present != nil && present.State == wal.MirrorFinished && !force:
		return nil, fmt.Errorf("%w; to begin again, and overwrite what was pushed here since, give --force", ErrMirrorEnded)
	}
	return refs, nil
}

func (k *kedgeTarget) claim(ctx context.Context, force bool) (_ []git.Ref, err error) {
	switch {
	case k.isActive():
	case !k.exists:
		err = k.create(ctx)
	case force:
		err = k.takeOver(ctx, wal.MirrorActive)
	default:
		err = k.adopt(ctx)
	}
	k.claimed = err == nil
	return nil, err
}

func (k *kedgeTarget) isActive() bool { return k.hasState(k.settings, wal.MirrorActive) }

// hasState reports whether some settings name this very mirror, in a state.
func (k *kedgeTarget) hasState(s api.Settings, state string) bool {
	return s.Mirror != nil && s.Mirror.State == state && wal.Mirror(*s.Mirror).Option() == k.owned.Option()
}

func (k *kedgeTarget) create(ctx context.Context) error {
	if k.Other != nil { // Its clients' cursors must mean nothing here.
		if err := k.remote.Skip(ctx, string(k.Repo), min(k.from.described.Position, wal.MaxSkip)); err != nil {
			return err
		}
	}
	settings := api.Settings{Mirror: (*api.Mirror)(&k.owned)}
	if k.owns(k.from.head) {
		settings.DefaultBranch = k.from.head
	}
	created, err := k.remote.Create(ctx, string(k.Repo), &settings)
	k.settings = created.Settings
	return err
}

// adopt takes over the refs if that drops nothing. It looks again once pushes are refused, since one may have come between.
func (k *kedgeTarget) adopt(ctx context.Context) error {
	check := func() error {
		k.leftAlone = make(map[string]string)
		k.leaveAlone(k.lossy(ctx, k.allDiffering()), changedAtTarget)
		return Mirrored{Repo: k.Repo, LeftAlone: k.leftAlone}.Difference()
	}
	if err := check(); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := k.takeOver(ctx, wal.MirrorChecking); err != nil {
		return err
	}
	if err := check(); err != nil {
		return fmt.Errorf("a push came meanwhile, and further ones are refused until you choose: %w", err)
	}
	return k.setState(ctx, wal.MirrorActive)
}

func (k *kedgeTarget) takeOver(ctx context.Context, state string) error {
	if err := k.doubtLFS(ctx); err != nil {
		return err
	}
	if err := k.setState(ctx, state); err != nil {
		return err
	}
	return k.listBoth(ctx, false)
}

// doubtLFS has the pass look for every LFS object. Whatever brought the refs that are here may have left those out.
func (k *kedgeTarget) doubtLFS(ctx context.Context) error {
	var refs []git.Ref
	for name, id := range k.from.refs {
		if k.owns(name) {
			refs = append(refs, git.Ref{Name: name, ID: id})
		}
	}
	if err := k.from.fetch(ctx, refs, nil); err != nil {
		return err
	}
	all, err := k.cache.reachablePointers(ctx, revisions(idsOf(refs), nil))
	if err != nil {
		return err
	}
	return k.cache.setLacking(all)
}

func (k *kedgeTarget) setState(ctx context.Context, state string) error {
	next := api.Mirror(k.owned)
	next.State = state
	return k.change(ctx, map[string]any{"mirror": next})
}

// change is refused if anyone else has changed the settings, and so perhaps ended the mirror.
func (k *kedgeTarget) change(ctx context.Context, changes map[string]any) error {
	if len(changes) == 0 {
		return nil
	}
	changes["revision"] = k.settings.Revision
	changed, err := k.remote.Configure(ctx, string(k.Repo), changes, "keep_namesakes")
	k.settings = changed.Settings
	return err
}

func (k *kedgeTarget) push(ctx context.Context, updates []wal.Update, pack *io.SectionReader) error {
	return k.remote.push(ctx, k.Repo, updates, append(admitOptions(k.Admit), k.owned.Option()), pack)
}

func (k *kedgeTarget) wantsLFS(ctx context.Context, needed pointers) ([]string, error) {
	if k.settings.ExternalLFS || k.from.described.Settings.ExternalLFS {
		return nil, nil
	}
	return k.remote.absentLFSObjects(ctx, k.Repo, needed)
}

func (k *kedgeTarget) sendLFS(ctx context.Context, _ []string) error {
	return k.sender.sendLFSFolder(ctx, k.cache.path("lfs"), nil)
}

func (k *kedgeTarget) configure(ctx context.Context) error {
	wanted := k.settings
	if k.Other != nil {
		wanted = k.from.described.Settings
		wanted.Revision, wanted.Mirror, wanted.DefaultBranch = k.settings.Revision, k.settings.Mirror, k.settings.DefaultBranch
		for i, p := range wanted.Protections {
			if len(p.Writers) == 0 {
				wanted.Protections[i].Writers = nil
			}
		}
	}
	if k.from.head != "" && k.owns(k.from.head) {
		wanted.DefaultBranch = k.from.head
	}
	next, errNext := fieldsOf(wanted)
	present, errPresent := fieldsOf(k.settings)
	if err := errors.Join(errNext, errPresent); err != nil {
		return err
	}
	changes := make(map[string]any)
	for name, value := range next {
		if !bytes.Equal(value, present[name]) {
			changes[name] = value
		}
	}
	return k.change(ctx, changes)
}

func fieldsOf(s api.Settings) (fields map[string]json.RawMessage, err error) {
	text, err := json.Marshal(s)
	if err == nil {
		err = json.Unmarshal(text, &fields)
	}
	maps.DeleteFunc(fields, func(_ string, value json.RawMessage) bool { return string(value) == "null" })
	return fields, err
}

// Finish makes a last pass, and then gives the source's refs to Kedge. It refuses while any of them differs.
func (m *Mirror) Finish(ctx context.Context, force bool) (Mirrored, error) {
	k, toKedge := m.to.(*kedgeTarget)
	if !toKedge {
		return Mirrored{}, errors.New("a mirror to another host has nothing to finish; just stop it")
	}
	described, err := k.remote.Describe(ctx, string(m.Repo))
	if err == nil && k.hasState(described.Settings, wal.MirrorFinished) {
		return Mirrored{Repo: m.Repo}, nil
	}
	done, err := m.Pass(ctx, force)
	if err != nil {
		return done, err
	}
	if err := done.Difference(); err != nil {
		return done, fmt.Errorf("the mirror is not finished: %w", err)
	}
	if err := k.setState(ctx, wal.MirrorFinished); err != nil {
		return done, err
	}
	return done, m.dropCache(ctx)
}

func (m *Mirror) dropCache(ctx context.Context) error {
	unlock, _, err := m.cache.open(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	return m.cache.remove()
}
