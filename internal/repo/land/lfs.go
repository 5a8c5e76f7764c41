package land

import (
	"context"
	"errors"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/push"
)

func (r *Request) lfsTerms() push.LFSTerms {
	return push.LFSTerms{Options: r.Options, Administers: r.Grant.Access >= auth.Admin && r.Grant.CoversAllRefs(), FromAnother: r.From != nil}
}

// requireLFS refuses a landing, which is alone on the stack, if it needs an LFS object that the target lacks. It goes by
// the result of the merge, whose .gitattributes may be the branch's.
func (k *stack) requireLFS(ctx context.Context, t push.Target, r Request) error {
	terms := r.lfsTerms()
	a := push.Addition{Actor: r.Grant.Subject, Origins: []git.ID{r.Source}, Administers: terms.Administers, FromAnother: terms.FromAnother}
	if err := describeAddition(&a, newDraft(ctx, k.snapshot.ObjectHash, k.stored, nil, k.added), k.objects, k.tip.id); err != nil {
		return err
	}
	oids := slices.Collect(maps.Values(a.Pointers))
	err := a.RequireLFS(ctx, t, k.snapshot, r.Options)
	if err == nil && !r.DryRun && a.MayConfirmLFS(k.snapshot) {
		err = a.ConfirmLFS(ctx, t, k.snapshot.Position, oids)
	}
	return asUnlandable(err)
}

// requireLFSAgain is requireLFS for a draft that is about to join the stack. Since its trial, another landing may have
// brought a rule for its pointer, or a pointer for its rule.
func (k *stack) requireLFSAgain(d *draft, o *order, tip git.ID) error {
	if k.target == nil || tip == k.tip.id {
		return nil
	}
	a := push.Addition{Actor: o.Landing.Actor, Origins: []git.ID{o.Source}}
	err := describeAddition(&a, d, d.objects, tip)
	if err == nil {
		err = asUnlandable(a.RequireLFS(k.ctx, k.target, k.snapshot, o.Landing.Options))
	}
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal && len(k.objects) > 0 {
		return errNotNow
	}
	return err
}

func asUnlandable(err error) error {
	if refused, ok := errors.AsType[*push.Refusal](err); ok {
		return unlandable("%s", refused.Reason)
	}
	return err
}

// describeAddition fills in what some new objects add to those that a draft can read.
func describeAddition(a *push.Addition, d *draft, objects []object, tip git.ID) error {
	a.Objects = searched{d}
	a.Tips = map[git.ID]bool{tip: true}
	a.Pointers = map[git.ID]string{}
	isNew, seenRules := map[git.ID]bool{}, map[git.ID]bool{}
	a.IsNew = func(id git.ID) (bool, error) { return isNew[id], nil }
	for _, o := range objects {
		isNew[o.id] = true
		if o.kind == git.TypeCommit {
			a.Commits = append(a.Commits, o.id)
		} else if oid, _, ok := git.ParseLFSPointer(o.body); ok && o.kind == git.TypeBlob && (a.FromAnother || len(o.body) <= git.LFSPointerBytes) {
			a.Pointers[o.id] = oid
		}
		for it := git.IterTree(o.id.Hash(), o.body); o.kind == git.TypeTree && !a.HasRules && it.Next(); {
			if it.Entry.Special() != git.Gitattributes || it.Entry.Mode.Type() != git.TypeBlob || seenRules[it.Entry.ID] {
				continue
			}
			seenRules[it.Entry.ID] = true
			_, rules, err := d.Read(it.Entry.ID)
			if err != nil {
				return err
			}
			a.HasRules = git.MayTrackLFS(rules)
		}
	}
	return nil
}

// searched is a draft that is read in search of pointers. That keeps nothing, and has a bound of its own.
type searched struct{ *draft }

func (s searched) Read(id git.ID) (git.Type, []byte, error) {
	if o, ok := s.inMemory(id); ok {
		return o.kind, o.body, nil
	}
	return s.all.Read(id)
}
