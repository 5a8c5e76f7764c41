package access

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// claimName refuses an entry that would create a repository beside one whose name differs only in case.
func (d *door) claimName(ctx context.Context, base *wal.State, e *wal.Entry) error {
	// An LFS upload to a free name waits for a creation, which would then be refused.
	awaitsCreation := e.AddLFS != nil && base.Life != wal.Alive
	if !e.Creates(base) && !awaitsCreation {
		return nil
	}
	if base.Repo.Lower().Reserved() {
		return errReserved
	}
	// A new spelling would block an undelete just as well.
	holds := func(other *wal.State) bool {
		return other.Life == wal.Alive || (e.Create == nil && e.Fork == nil && d.checkSuccession(other, true) != nil)
	}
	rival, err := d.gate.Spellings.Claim(ctx, base, holds)
	switch {
	case errors.Is(err, replica.ErrUnknown), errors.Is(err, replica.ErrOvertaken):
		// That is the outcome of the claim. The entry itself has not left.
		return &Denial{Cause: Unavailable, Reason: "storage did not confirm in time that the name is free; nothing was created, so try again"}
	case err != nil || rival == "":
		return err
	case d.token == nil || !d.token.Allows(string(rival), auth.Read):
		rival = "another repository"
	}
	return &Denial{Cause: Taken, Reason: fmt.Sprintf("%s cannot be created: its name differs only in case from that of %s", base.Repo, rival)}
}
