package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/server/revocation"
)

// returningForReads is a store that is away, and then fails only writes.
func returningForReads(how failure, away time.Duration) *outage {
	begun := time.Now()
	return &outage{how, func(_ string, writes bool) bool { return writes || time.Since(begun) < away }}
}

func TestEveryRouteEndsInTimeWhenTheStoreReturnsOnlyForReads(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("stages hundreds of outages")
	}
	for route, row := range outageRows(t) {
		if (row.effect == maintains && strings.HasPrefix(route, http.MethodPost)) || route == "POST /api/v1/sweep" {
			continue // A job has no budget, and has got on once its reads are answered.
		}
		t.Run(strings.ReplaceAll(route, "/", "|"), func(t *testing.T) {
			t.Parallel()
			for _, how := range []failure{silent, erring} {
				for _, away := range []time.Duration{4 * time.Second, 7 * time.Second} {
					t.Run(fmt.Sprint(how, "/", away), func(t *testing.T) {
						inOutageScene(t, route, row, func(s *outageScene) {
							s.warmUp()
							s.driver.suffer(returningForReads(how, away))
							s.requestInTime()
						})
					})
				}
			}
		})
	}
}

func TestChangeEndsInTimeWhenTheStoreReturnsOnlyForReads(t *testing.T) {
	const route = "POST /api/v1/repos/{owner}/{name}/commits"
	inOutageScene(t, route, doorRows[route], func(s *outageScene) {
		s.driver.suffer(returningForReads(silent, 7*time.Second))
		s.requestInTime()
	})
}

// requestInTime is request, in an outage.
func (s *outageScene) requestInTime() (_ ending, text string) {
	end, took, text := s.request()
	switch limit := promptRefusal; {
	case s.method+" "+s.row.target == "POST /api/v1/hooks" && end == succeeded && took <= limit+revocation.MaxAge:
		// If it cannot tell which servers there are, it waits until any would have heard.
	case s.row.effect == maintains && end == succeeded && s.method == http.MethodPost:
		// A job that gets on may take any time.
	case took > limit:
		s.Errorf("it %s after %v: %.300s", end, took, text)
	}
	return end, text
}
