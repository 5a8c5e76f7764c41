package land

import (
	"context"
	"errors"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/push"
)

// requireLFS refuses a landing, which is alone on the stack, if it needs an LFS object that the target lacks. It goes by
// the result of the merge, whose .gitattributes may be the branch's.
func (k *stack) requireLFS(ctx context.Context, t push.Target, r Request) error {
	a := push.Addition{Actor: r.Grant.Subject, Pointers: map[git.ID]string{}, FromAnother: r.From != nil}
	for _, o := range k.objects {
		if o.kind == git.TypeCommit {
			a.Commits = append(a.Commits, o.id)
		} else if oid, _, ok := git.ParseLFSPointer(o.body); ok && o.kind == git.TypeBlob && (a.FromAnother || len(o.body) <= git.LFSPointerBytes) {
			a.Pointers[o.id] = oid
		}
	}
	objects := searched{newDraft(ctx, k.snapshot.ObjectHash, k.stored, nil, k.added)}
	hasRules, err := k.tracksLFS(objects)
	if err != nil {
		return err
	}
	a.HasRules = hasRules
	a.Objects = objects
	a.Origins = []git.ID{r.Source}
	a.Tips = map[git.ID]bool{k.tip.id: true}
	a.IsNew = func(id git.ID) (bool, error) {
		_, added := k.added[id]
		return added, nil
	}
	oids := slices.Collect(maps.Values(a.Pointers))
	err = a.RequireLFS(ctx, t, k.snapshot, r.Options)
	if err == nil && !r.DryRun && k.snapshot.MayHavePrivateLFS() {
		err = push.ConfirmLFS(ctx, t, k.snapshot.Position, a.Actor, oids)
	}
	if refused, ok := errors.AsType[*push.Refusal](err); ok {
		return unlandable("%s", refused.Reason)
	}
	if errors.Is(err, push.ErrSearchTooLarge) {
		return errTooLarge
	}
	return err
}

// tracksLFS reports whether one of the stack's new trees has rules that can give paths to Git LFS.
func (k *stack) tracksLFS(objects searched) (bool, error) {
	seen := map[git.ID]bool{}
	for _, o := range k.objects {
		for it := git.IterTree(o.id.Hash(), o.body); o.kind == git.TypeTree && it.Next(); {
			if it.Entry.Special() != git.Gitattributes || seen[it.Entry.ID] {
				continue
			}
			seen[it.Entry.ID] = true
			if _, rules, err := objects.draft.Read(it.Entry.ID); err != nil || git.MayTrackLFS(rules) {
				return true, err
			}
		}
	}
	return false, nil
}

// searched is a draft that is read in search of pointers.
type searched struct{ *draft }

func (s searched) Read(id git.ID) (git.Type, []byte, error) {
	kind, body, err := s.draft.Read(id)
	if errors.Is(err, errTooLarge) {
		err = push.ErrSearchTooLarge
	}
	return kind, body, err
}
