package land

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/push"
)

// requireLFS refuses a landing, which is alone on the stack, if it needs an LFS object that the target lacks. It goes by
// the result of the merge, whose .gitattributes may be the branch's.
func (k *stack) requireLFS(ctx context.Context, t Target, r Request) error {
	a := push.Addition{Pointers: map[git.ID]string{}, FromAnother: r.From != nil}
	for _, o := range k.objects {
		if o.kind == git.TypeCommit {
			a.Commits = append(a.Commits, o.id)
		} else if oid, _, ok := git.ParseLFSPointer(o.body); ok && o.kind == git.TypeBlob && (a.FromAnother || len(o.body) <= git.LFSPointerBytes) {
			a.Pointers[o.id] = oid
		}
	}
	if len(a.Pointers) == 0 {
		return nil
	}
	a.Objects = newDraft(ctx, k.stored, nil, k.added)
	a.Tips = map[git.ID]bool{k.tip.id: true}
	a.IsNew = func(id git.ID) (bool, error) {
		_, added := k.added[id]
		return added, nil
	}
	err := a.RequireLFS(ctx, t, k.snapshot, r.Options)
	if refused, ok := errors.AsType[*push.Refusal](err); ok {
		return unlandable("%s", refused.Reason)
	}
	return err
}
