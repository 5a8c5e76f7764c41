package record

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// landingTime is how long a landing whose checks have passed may go on waiting, amid faults.
const landingTime = 2 * time.Minute

// Gates has landings wait for checks: one that passes, one that races a force-push of its target, and one
// whose failure is followed by a late success. Only the first may land.
func (r *Recorder) Gates(ctx context.Context, cluster Cluster, d time.Duration) error {
	other, err := cluster.Mint(ctx, "other-ci", "*")
	if err != nil {
		return err
	}
	for _, repo := range r.Repos {
		r.createMain(ctx, repo) // The audit reads them all.
	}
	scripts := map[string]func(*script) bool{}
	for name, story := range map[string]func(*gate) bool{"passes": (*gate).passes, "rewritten": (*gate).isRewritten, "fails": (*gate).fails} {
		scripts["gate-"+name] = func(s *script) bool {
			g := &gate{script: s, other: other}
			return g.prepare() && story(g) && g.judge("judge-gate-"+name, name == "passes")
		}
	}
	r.complete(ctx, d, scripts)
	return nil
}

// A gate is a repository whose main has a leak and needs a check, and whose branch fix is ahead of that.
type gate struct {
	*script
	// other is the token of a second reporter.
	other            string
	clean, leak, fix string
	// since is the query of a request that was made once all that was so.
	since string
}

func (g *gate) prepare() (ok bool) {
	var leak, fix struct{ ID string }
	var now struct{ Position uint64 }
	settings := fields{"protections": []fields{{"pattern": "main", "required_checks": []fields{{"name": "ci"}}}}}
	if g.clean, ok = g.begin(nil); !ok {
		return false
	}
	ok = g.send(http.MethodPost, "/commits", writing("main", "leak", "secret"), &leak) &&
		g.send(http.MethodPost, "/commits", writing("fix", "fix", "a"), &fix) &&
		g.send(http.MethodPatch, "/settings", settings, nil) && g.report(g.clean) && g.send(http.MethodGet, "", nil, &now)
	g.leak, g.fix = leak.ID, fix.ID
	g.since = fmt.Sprint("?since=", now.Position)
	return ok
}

func checkOf(commit, state string) fields {
	return fields{"commit": commit, "name": "ci", "state": state}
}

func (g *gate) report(commit string) bool {
	return g.persist("report", "", func(to route) error { return g.api(to, http.MethodPost, "/checks", checkOf(commit, "success"), nil) })
}

func (g *gate) wait(to route) error {
	return g.api(to, http.MethodPost, "/merges"+g.since, fields{"source": "fix", "target": "main", "wait_for_checks": true, "idempotency_key": "k"}, nil)
}

func (g *gate) passes() bool { return g.persist("wait", history.Landed, g.wait) && g.report(g.fix) }

func (g *gate) isRewritten() bool {
	forced := make(chan bool)
	go func() {
		forced <- g.helper(0).send(http.MethodPost, "/refs", fields{"updates": []fields{{"ref": "main", "old": g.leak, "new": g.clean, "force": true}}}, nil)
	}()
	g.ask(g.anyServer(), "wait", "", func(to route) error { return mayReject(g.wait(to)) })
	return <-forced && g.report(g.fix)
}

func (g *gate) fails() bool {
	failed := g.persist("report", "", func(to route) error {
		return exchange(http.MethodPost, to.server+"/api/v1/repos/"+to.repo+"/checks", g.other, checkOf(g.fix, "failure"), nil)
	})
	return failed && g.persist("late-report", history.Landed, func(to route) error {
		return mustReject(g.api(to, http.MethodPost, "/checks"+g.since, checkOf(g.fix, "success"), nil))
	}) && g.persist("wait", history.Landed, func(to route) error { return mustReject(g.wait(to)) })
}

// judge looks at main once no landing waits.
func (g *gate) judge(how string, lands bool) bool {
	for end, waiting := time.Now().Add(landingTime), true; waiting && rest(g.ctx, 50*time.Millisecond); {
		if !g.persist("list-waits", history.Landed, func(to route) error {
			var page struct{ Waits []fields }
			err := g.api(to, http.MethodGet, "/merges", nil, &page)
			waiting = len(page.Waits) > 0
			if waiting && time.Now().After(end) {
				return wrong("its checks have passed, and it still waits")
			}
			return err
		}) {
			return false
		}
	}
	return g.persist(how, history.Landed, func(to route) error {
		var main struct{ ID string }
		err := g.api(to, http.MethodGet, "/refs/main", nil, &main)
		if landed := main.ID == g.fix; err == nil && landed != lands {
			return wrong("whether the landing has landed is %v", landed)
		}
		return err
	})
}
