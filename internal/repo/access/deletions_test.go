package access

import (
	"errors"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/push"
)

func absentRefs(count int) (updates []wal.Update) {
	for i := range count {
		updates = append(updates, wal.Update{Name: fmt.Sprint("refs/tags/absent", i)})
	}
	return updates
}

func TestDeletionThatDeletesNothingIsLimited(t *testing.T) {
	for _, overRate := range []bool{false, true} {
		withTwins(t, "refs/tags/v1", func(w *twins) {
			if !overRate {
				w.limit(limit.Bytes, 1)
			}
			send := func(updates ...wal.Update) error {
				c := w.caller(1)
				if overRate {
					c.overRate = errOverRate
				}
				_, err := c.Push(w.Context(), push.Request{Updates: updates})
				return err
			}
			real := wal.Update{Name: clashing, Old: w.small}
			if err := send(absentRefs(1000)...); err != nil {
				w.Errorf("cleaning up twice gives %v", err)
			}
			if err := send(real, wal.Update{Name: "refs/tags/absent", Old: hashtest.ID(1)}); codeOf(err) != wal.Moved {
				w.Errorf("a wrong old value gives %v", err)
			}
			if _, denied := errors.AsType[*Denial](send(append(absentRefs(1000), real)...)); !denied {
				w.Error("one real deletion has carried a thousand empty ones past the limit")
			}
			if n := w.logged(); n > 0 {
				w.Errorf("%d entries were logged", n)
			}
			if err := send(append(absentRefs(50), real)...); err != nil || w.has(clashing) {
				w.Errorf("a real deletion gives %v", err)
			}
		})
	}
}

func TestDeletionsThatDeleteNothingUseUpTheLimit(t *testing.T) {
	for _, old := range []git.ID{{}, hashtest.ID(1)} {
		withTwins(t, "refs/tags/v1", func(w *twins) {
			const name = "refs/tags/absent"
			w.limit(limit.Bytes, 3*int64(refBytes+len(name)))
			for range 10 {
				_, _ = w.caller(1).Push(w.Context(), push.Request{Updates: []wal.Update{{Name: name, Old: old}}})
			}
			if n := w.logged(); n != 3 {
				w.Errorf("%d were logged; want the 3 that there is room for", n)
			}
		})
	}
}
