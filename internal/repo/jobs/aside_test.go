package jobs

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestJobMayStandAsideAgainAfterAWaitHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		e := Entry{Pool: &Pool{Slots: 1, OwnerSlots: 1}, Repo: "acme/app", Task: TaskCollect}
		outage := errors.New("outage")
		err := q.Run(t.Context(), e, func() error {
			if err := q.Aside(t.Context(), e.Repo, e.Task, func() error { return outage }); !errors.Is(err, outage) {
				t.Errorf("the first wait gave %v, want its own error", err)
			}
			return q.Aside(t.Context(), e.Repo, e.Task, func() error { return nil })
		})
		if err != nil || !q.IsEmpty() {
			t.Errorf("the job gave %v, and the queue is empty: %t; want it to end, and leave nothing", err, q.IsEmpty())
		}
	})
}
