package access

import (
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
	beginsLog := base.Position == 0                                                                            // Even a refusal would.
	administers := d.token == nil || (d.token.CoversAllRefs() && d.token.Allows(string(d.Repo()), auth.Admin)) // See [Own].
	if e.Creates(base) && wasProtected(base) && !administers {
		return &Denial{Cause: Forbidden, Reason: fmt.Sprintf("%s had protections, so only an administrator may use its name while it can be undeleted", d.Repo())}
	}
	if preparesName || beginsLog || (e.Creates(base) && !undeletes) {
		return d.requireCreate()
	}
	return nil
}

// wasProtected reports whether one of a free name's repositories had protections, and can be undeleted. Its clones still trust the name.
func wasProtected(s *wal.State) bool {
	return slices.ContainsFunc(s.Log.Recoverable, func(d wal.DeletedRepo) bool { return len(d.Fork.Settings.Protections) > 0 })
}
