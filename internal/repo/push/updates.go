package push

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"kedge.dev/kedge/internal/git"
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

// Impossible returns an update that expects a value which no ref has. It is how a
// refusal that was found outside the log gets a place in it.
func Impossible(name string) []wal.Update {
	u := wal.Update{Name: name}
	rand.Read(u.Old[:])
	return []wal.Update{u}
}

// checkForm refuses what can be seen to be wrong without the repository.
func checkForm(r Request) error {
	if len(r.Updates) == 0 {
		return refuse(AllUpdates, "the push changes no ref")
	}
	if len(r.Options) > MaxOptions {
		return refuse(AllUpdates, "more than %d push options", MaxOptions)
	}
	for _, option := range r.Options {
		if len(option) > maxOptionBytes {
			return refuse(AllUpdates, "a push option is longer than %d bytes", maxOptionBytes)
		}
	}
	seen, nameBytes := make(map[string]bool, len(r.Updates)), 0
	for i, u := range r.Updates {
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
	return nil
}

// describeUpdates works out the facts that need objects, so that applying the
// entry needs refs only.
func (p *pusher) describeUpdates(ctx context.Context) error {
	objects := p.snapshot.Objects(ctx)
	if p.result.File != nil {
		objects = pack.NewSet(objects.Cache(), p.result.File).Or(objects)
	}
	for i := range p.Updates {
		u := &p.Updates[i]
		u.Peeled, u.Forced = git.ID{}, false
		if u.New.IsZero() {
			continue
		}
		target, kind, err := walk.Peel(objects, u.New)
		if errors.Is(err, walk.ErrTagChain) {
			return refuse(i, "%v", err)
		} else if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if target != u.New {
			u.Peeled, kind = target, git.TypeTag
		}
		if kind != git.TypeCommit && strings.HasPrefix(u.Name, "refs/heads/") {
			return refuse(i, "a branch must point at a commit, and %s is a %s", u.New, kind)
		}
		if u.Forced, err = isForced(objects, *u); err != nil {
			return err
		}
	}
	return nil
}

func isForced(objects *pack.Set, u wal.Update) (bool, error) {
	if u.Old.IsZero() || u.Old == u.New {
		return false, nil
	}
	// All of New's history is stored, so an Old that is missing is not an ancestor.
	if _, err := objects.Get(u.Old); errors.Is(err, pack.ErrMissing) {
		return true, nil
	}
	descends, err := walk.IsAncestor(objects, u.Old, u.New)
	return !descends, err
}
