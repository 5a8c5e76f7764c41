package bench

import (
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/lab/report"
)

func rateLoad(by Sender) Load {
	load := testLoad
	load.Rate = &Rate{By: by, FetchShare: 0.5, NewShare: 0.2}
	load.Reads, load.CompareShare, load.Branches = 0, 0, 3
	load.Steady, load.Quiet = true, true
	return load
}

func TestStockGitPassesEachWayOfPushing(t *testing.T) {
	for _, by := range []Sender{ByGit, ByLibrary, ByPost} {
		t.Run(string(by), func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), serve(t, nil), rateLoad(by))
			must(t, err)
			if pushes := result.Latency.Of(report.Push).Count(); len(result.Failures) > 0 || pushes < 2 {
				t.Errorf("%d pushes with the failures %v; want several, and none", pushes, result.Failures)
			}
		})
	}
}

func TestAPushThatAppliesWithNoAnswerIsUnknownAndNotWrong(t *testing.T) {
	var hidden atomic.Int64
	subject := serve(t, func(request string, honest func(string) string) string {
		answer := honest(request)
		if strings.Contains(request, "/task-") && strings.Contains(request, "PACK") {
			hidden.Add(1)
			return ""
		}
		return answer
	})
	result, err := Run(t.Context(), subject, rateLoad(ByLibrary))
	must(t, err)
	must(t, result.Err())
	if unknown := result.Failures[errUnknown.Error()].Count; unknown == 0 || unknown != hidden.Load() {
		t.Errorf("%d outcomes are unknown, want the %d whose answers were hidden", unknown, hidden.Load())
	}
}
