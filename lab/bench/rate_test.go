package bench

import (
	"net/http"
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

// Kedge takes a connection with two of Git's listings for a proxy's, and then redirects every push.
func TestALibraryDoesNotPassForGit(t *testing.T) {
	var asGit, asLibrary atomic.Int64
	subject := serveThrough(t, nil, func(stock http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Query().Get("service") != "git-receive-pack":
			case r.Header.Get("Pragma") == "no-cache":
				asGit.Add(1)
			default:
				asLibrary.Add(1)
			}
			stock.ServeHTTP(w, r)
		})
	})
	load := rateLoad(ByLibrary)
	load.LeavesMain = true
	_, err := Run(t.Context(), subject, load)
	must(t, err)
	if asGit.Load() > 0 || asLibrary.Load() == 0 {
		t.Errorf("%d listings for a push had Git's headers and %d did not, want none to have them", asGit.Load(), asLibrary.Load())
	}
}
