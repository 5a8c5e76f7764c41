package push

import (
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/log/wal"
)

// AllUpdates is the [Refusal.Update] of a refusal that no single ref caused.
const AllUpdates = -1

// A Refusal says what is wrong with a push, in words for a person.
type Refusal struct {
	// Update is the index of the update at fault, or Whole.
	Update int
	Reason string
	// Verdict is the log's, if the push got that far. Otherwise its position is zero.
	Verdict wal.Verdict
	// BadPack says that the fault is in the objects.
	BadPack bool
}

func (r *Refusal) Error() string { return r.Reason }

// ErrTooManyRefs is the refusal of a push beyond [MaxUpdates] or [MaxNameBytes].
var ErrTooManyRefs = refuse(AllUpdates,
	"too many refs for one push: push at most %d at a time, or use kedge import", MaxUpdates)

// ErrDeleted means that the repository which a push was meant for is gone.
var ErrDeleted error = &Refusal{
	Update: AllUpdates, Reason: "the repository was deleted during the push", Verdict: wal.Verdict{Code: wal.NoRepository},
}

func refuse(update int, format string, args ...any) error {
	return &Refusal{Update: update, Reason: fmt.Sprintf(format, args...)}
}

func refusalOf(verdict wal.Verdict) error {
	if verdict.Code == wal.Void {
		return errors.New(verdict.Code.String())
	}
	return &Refusal{Update: int(verdict.Update), Reason: verdict.Code.String(), Verdict: verdict}
}

// explain turns a fault in the pack into a refusal.
func explain(err error) error {
	if bad, ok := errors.AsType[*ingest.Error](err); ok {
		return &Refusal{Update: AllUpdates, Reason: bad.Error(), BadPack: true}
	}
	return err
}
