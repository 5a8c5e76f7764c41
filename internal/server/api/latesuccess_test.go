package api

import (
	"net/http"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
)

func TestLateSuccessDoesNotEndASecondRun(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	commit := a.commit("topic", "f", "x").ID
	for _, state := range []string{"pending", "success", "pending"} {
		a.ok(checks+"?since=any", report(commit, state))
	}
	status, _ := a.plainly(checks, report(commit, "success"))
	knownbug.ShowsIf(t, "late-success-ends-a-second-run", status == http.StatusCreated, "a copy of the first run's success is taken")
}
