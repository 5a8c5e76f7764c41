package push_test

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// The state remembers deleted names only for a time. After that, the events tell a late creation from an innocent one.
func TestLateCreationIsJudgedAfterItsDeletionIsForgotten(t *testing.T) {
	for deleted, refused := range map[string]bool{"slow": true, "other": false} {
		t.Run(deleted, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := openCopy(t)
				do := func(r push.Request) {
					if _, err := push.Do(t.Context(), c, r); err != nil {
						t.Error(err)
					}
				}
				do(tagging(t, "first"))
				slow := tagging(t, "slow")
				slow.Pack = io.MultiReader(interlude(func() {
					made := tagging(t, deleted)
					do(made)
					do(push.Request{Updates: []wal.Update{{Name: made.Updates[0].Name, Old: made.Updates[0].New}}})
					passWindows(t, c, 2)
					s, err := c.Confirm(t.Context())
					if err != nil || s.RefStats.ForgottenDeletion == 0 {
						t.Errorf("the deletion has not been forgotten: %v", err)
						return
					}
					s.Release()
				}), slow.Pack)
				_, err := push.Do(t.Context(), c, slow)
				refusal, _ := errors.AsType[*push.Refusal](err)
				if got := refusal != nil && refusal.Verdict.Code == wal.Moved; got != refused || (err != nil && !got) {
					t.Errorf("got %v; want a refusal: %v", err, refused)
				}
			})
		})
	}
}
