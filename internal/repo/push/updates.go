package push

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// MaxUpdates bounds the refs that one push changes.
	MaxUpdates = 250_000
	// MaxNameBytes bounds their names in all. Together the two keep an entry
	// under [wal.MaxProposalBytes].
	MaxNameBytes = 24 << 20
	// MaxOptions bounds the push options, which are logged.
	MaxOptions = 64
	// maxOptionBytes bounds each of them.
	maxOptionBytes = 1024
)

// DeleteRefsOption says that a Git push means to delete idle refs. Package smarthttp has the rule.
const DeleteRefsOption = "delete-refs"

// CheckOptions refuses more push options than may be logged.
func CheckOptions(options []string) error {
	if len(options) > MaxOptions {
		return refuse(AllUpdates, "more than %d push options", MaxOptions)
	}
	for _, option := range options {
		if len(option) > maxOptionBytes {
			return refuse(AllUpdates, "a push option is longer than %d bytes", maxOptionBytes)
		}
	}
	return nil
}

// OptionBytes returns how much some options add to the log.
func OptionBytes(options []string) int64 { return int64(len(strings.Join(options, ""))) }

// checkForm refuses what can be seen to be wrong without the repository.
func checkForm(r Request) error {
	if len(r.Updates) == 0 {
		return refuse(AllUpdates, "the push changes no ref")
	}
	if err := CheckOptions(r.Options); err != nil {
		return err
	}
	seen, nameBytes := make(map[string]bool, len(r.Updates)), 0
	h, _ := wal.HashOf(r.Updates)
	for i, u := range r.Updates {
		if !u.Old.Fits(h) || !u.New.Fits(h) {
			return refuse(i, "the push has ids of both sha1 and sha256")
		}
		if err := git.CheckRefName(u.Name); err != nil {
			return refuse(i, "%v", err)
		}
		if seen[u.Name] {
			return refuse(i, "the push names this ref twice")
		}
		seen[u.Name] = true
		nameBytes += len(u.Name)
		if i >= MaxUpdates || nameBytes > MaxNameBytes {
			return ErrTooManyRefs
		}
	}
	if i := wal.FirstReserved(r.Updates, r.Options); i >= 0 && r.Queue == nil && r.Wait == nil {
		return refuse(i, "%v", wal.ErrReserved)
	}
	return nil
}

// describeUpdates works out the facts that need objects, so that applying the
// entry needs refs only.
func (p *pusher) describeUpdates(ctx context.Context) error {
	objects := p.snapshot.WithShortcut(ctx, withPack(p.snapshot.Objects(ctx).Or(p.Uploaded), p.result))
	for i := range p.Updates {
		u := &p.Updates[i]
		u.Peeled, u.Forced = git.ID{}, false
		if u.New.IsZero() {
			continue
		}
		var err error
		u.Peeled, err = peel(objects, i, u.Name, u.New)
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
		if u.Forced, err = isForced(objects, *u); err != nil {
			return err
		}
	}
	return nil
}

// withPack returns objects and those that a result has brought.
func withPack(objects *pack.Set, result *ingest.Result) *pack.Set {
	if result.File == nil {
		return objects
	}
	return pack.NewSet(objects.Cache(), result.File).Or(objects)
}

// peel returns what a ref's value leads to, or the zero ID unless that is a tag. It refuses
// the given update if the ref may not have the value.
func peel(objects *pack.Set, update int, name string, id git.ID) (peeled git.ID, _ error) {
	target, kind, err := walk.Peel(objects, id)
	if errors.Is(err, walk.ErrTagChain) {
		return peeled, refuse(update, "%v", err)
	} else if err != nil {
		return peeled, err
	}
	if target != id {
		peeled = target
		kind = git.TypeTag
	}
	if kind != git.TypeCommit && strings.HasPrefix(name, "refs/heads/") {
		return peeled, refuse(update, "a branch must point at a commit, and %s is a %s", id, kind)
	}
	return peeled, nil
}

func isForced(objects *pack.Set, u wal.Update) (bool, error) {
	if u.Old.IsZero() || u.Old == u.New {
		return false, nil
	}
	// Git needs --force to move a tag at all, even to a descendant.
	if strings.HasPrefix(u.Name, "refs/tags/") {
		return true, nil
	}
	// All of New's history is stored, so an Old that is missing is not an ancestor.
	if _, err := objects.Get(u.Old); errors.Is(err, pack.ErrMissing) {
		return true, nil
	}
	descends, err := walk.IsAncestor(objects, u.Old, u.New)
	return !descends, err
}
