package push

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// RestoredBefore refuses a restore with a ticket, whose backup is that of the last one, and which would undo what came since.
// Its client consents to whatever it finds, and cannot know whether it is being run again after a lost answer.
// One that names this position is meant. Its own repeat is then refused too.
type RestoredBefore struct{ Position wal.Position }

func (r RestoredBefore) Error() string {
	return fmt.Sprintf("this backup was restored at position %d, and a second restore would undo the changes since", r.Position)
}

func (r *restorer) checkIsNoRepeat(s *wal.State, wanted *refs.Map) error {
	if r.Ticket == "" || s.Restores.Backup != r.backup || s.Restores.Made == r.Again {
		return nil
	}
	if r.DefaultBranch != "" && r.DefaultBranch != s.DefaultBranch {
		return RestoredBefore{s.Restores.Made}
	}
	for u, err := range wal.Differences(s.Refs, wanted, r.target.Format()) {
		if err != nil {
			return err
		}
		if !strings.HasPrefix(u.Name, wal.CandidatePrefix) { // A queue makes those again.
			return RestoredBefore{s.Restores.Made}
		}
	}
	return nil
}

func digestOf(ctx context.Context, m *refs.Map) (string, error) {
	sum := sha256.New()
	for ref, err := range cost.Each(ctx, m.Scan("", "")) {
		if err != nil {
			return "", err
		}
		fmt.Fprintln(sum, ref.ID, ref.Name)
	}
	return fmt.Sprintf("%.16x", sum.Sum(nil)), nil
}
