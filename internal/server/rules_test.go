package server

import (
	"context"
	"fmt"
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
				var isAdded, isHidden atomic.Bool
				s.rules = func() bucket.Rules {
					if isHidden.Load() {
						return bucket.Rules{LifecycleHidden: "AccessDenied"}
					} else if isAdded.Load() {
						return bucket.Rules{Lifecycle: []bucket.LifecycleRule{rule}}
					}
					return bucket.Rules{Lifecycle: []bucket.LifecycleRule{{Aborts: true, AbortDays: 7}}}
				}
				n := s.start()
				time.Sleep(time.Hour)
				n.create(openRepo)
				n.do("POST "+apiOf(openRepo)+"/commits", `{"branch": "topic", "base": "main", "message": "m", "files": [{"path": "t", "content": "t"}]}`)
				isAdded.Store(true)
				time.Sleep(rulesGap + time.Second)
				changes := map[string]string{
					"PUT " + lfsOf(openRepo, "later"): "later", "PUT " + apiOf("acme/new"): "{}", "POST " + apiOf(openRepo) + "/forks": named("acme/fork"),
					"POST " + apiOf(openRepo) + "/merges": `{"source": "topic", "target": "main"}`,
				}
				for _, hides := range []bool{false, true} {
					isHidden.Store(hides)
					time.Sleep(unsafeRulesGap)
					for line, body := range changes {
						_, err := n.ask(line, body)
						if said := fmt.Sprint(err); !strings.Contains(said, "503") || !strings.Contains(said, "lifecycle rule") || strings.Contains(said, "may or may not") {
							t.Errorf("with the rule (hidden: %t), %s gives %v; want a sure 503 that names the cause", hides, line, err)
						}
					}
				}
				isHidden.Store(false)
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
