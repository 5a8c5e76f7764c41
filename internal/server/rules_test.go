package server

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

type ruled struct {
	*buckettest.Memory
	rules func() bucket.Rules
}

func (r ruled) Rules(context.Context) (bucket.Rules, error) { return r.rules(), nil }

func TestLifecycleRuleThatIsAddedLaterStopsChangesUntilItIsRemoved(t *testing.T) {
	for name, rule := range map[string]bucket.LifecycleRule{
		"expires": {Expires: true}, "archives": {Classes: []string{"GLACIER"}}, "aborts": {Aborts: true, AbortDays: 1},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				var isAdded atomic.Bool
				s.rules = func() bucket.Rules {
					if isAdded.Load() {
						return bucket.Rules{Lifecycle: []bucket.LifecycleRule{rule}}
					}
					return bucket.Rules{Lifecycle: []bucket.LifecycleRule{{Aborts: true, AbortDays: 7}}}
				}
				n := s.start()
				time.Sleep(time.Hour)
				n.create(openRepo)
				isAdded.Store(true)
				time.Sleep(rulesGap + time.Second)
				changes := map[string]string{
					"PUT " + lfsOf(openRepo, "later"): "later", "PUT " + apiOf("acme/new"): "{}", "POST " + apiOf(openRepo) + "/forks": named("acme/fork"),
				}
				for line, body := range changes {
					if _, err := n.ask(line, body); err == nil || !strings.Contains(err.Error(), "503") || !strings.Contains(err.Error(), "lifecycle rule") {
						t.Errorf("with the rule, %s gives %v; want a 503 that names the cause", line, err)
					}
				}
				if got := n.do("GET "+lfsOf(openRepo, "large"), ""); got != "large" {
					t.Errorf("with the rule, a download gives %q", got)
				}
				isAdded.Store(false)
				time.Sleep(unsafeRulesGap + time.Second)
				for line, body := range changes {
					n.do(line, body)
				}
			})
		})
	}
}
