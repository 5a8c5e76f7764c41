package access

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// RequireCreate fails if the caller's token lacks the right to create repositories.
func (c *Caller) RequireCreate() error { return c.door.requireCreate() }

func (d *door) requireCreate() error {
	if d.token == nil || !d.token.NoCreate {
		return nil
	}
	return &Denial{Cause: Forbidden, Reason: fmt.Sprintf("that would create the repository %s, and the token may not create any; check the name", d.Repo())}
}

// ReadToUpload is [Caller.ReadToWrite] for a request that would begin a repository if there were none.
// It refuses a token that may not, before anything is sent or stored.
func (c *Caller) ReadToUpload(ctx context.Context) (*replica.Snapshot, error) {
	c.door.uploads = true
	return c.ReadToWrite(ctx)
}

// checkCreation judges an entry as it leaves. One that was prepared on a repository does not apply after its
// deletion, and so creates nothing. To undelete a repository under its own name is not to create one.
func (d *door) checkCreation(base *wal.State, e *wal.Entry) error {
	undeletes := e.Fork != nil && e.Fork.Ancestors[0].Undeleted && e.Fork.Ancestors[0].Repo == base.Repo
	preparesName := base.Life != wal.Alive && (e.AddLFS != nil || e.Skip != nil)
	beginsLog := base.Position == 0 // Even a refusal would.
	if e.Creates(base) || e.AddLFS != nil {
		if err := d.checkSuccession(base, e.Push != nil || e.AddLFS != nil); err != nil {
			return err
		}
	}
	if preparesName || beginsLog || (e.Creates(base) && !undeletes) {
		return d.requireCreate()
	}
	return nil
}

// administers is true of the server's own door too. See [Own].
func (d *door) administers() bool {
	return d.token == nil || (d.token.CoversAllRefs() && d.token.Allows(string(d.Repo()), auth.Admin))
}

// checkBeginning is for a push or an upload to a name that has no repository.
func (d *door) checkBeginning(s *wal.State) error {
	return cmp.Or(d.requireCreate(), d.checkSuccession(s, true))
}

// checkSuccession fails if the caller may not take a name from its deleted repositories. A push or an upload has
// not asked for a new repository: it may be that of an agent which is still running, and would block an undelete.
func (d *door) checkSuccession(s *wal.State, isUnasked bool) error {
	deleted := s.Log.Recoverable
	switch {
	case s.Life == wal.Alive, len(deleted) == 0, d.administers():
		return nil
	case wasProtected(s):
		return &Denial{Cause: Forbidden, Reason: fmt.Sprintf("%s had protections, so only an administrator may use its name while it can be undeleted", d.Repo())}
	case isUnasked && !deleted[len(deleted)-1].FreesName:
		return &Denial{Cause: Forbidden, Reason: fmt.Sprintf("%s has been deleted, and a push does not make it again while it can be undeleted; "+
			"bring it back with kedge repo undelete, or make a new one with kedge repo create", d.Repo())}
	}
	return nil
}

// wasProtected reports whether one of a free name's repositories had protections, and can be undeleted. Its clones still trust the name.
func wasProtected(s *wal.State) bool {
	return slices.ContainsFunc(s.Log.Recoverable, func(d wal.DeletedRepo) bool { return len(d.Fork.Settings.Protections) > 0 })
}
