package record

import (
	"context"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// policyGap is the mean rest between changes of policy.
	policyGap   = 300 * time.Millisecond
	policyTeams = 2
)

// runPolicy locks and unlocks every ref of a repository that teams are pushing to.
func (r *Recorder) runPolicy(ctx context.Context) {
	repo := r.Repos[0] + "-" + r.Name + "-policy"
	r.createMain(ctx, repo)
	var all sync.WaitGroup
	defer all.Wait()
	for i := range policyTeams {
		all.Go(func() { r.runTeam(ctx, repo, "p"+string(rune('a'+i))) })
	}
	all.Go(func() { r.newActor("policy-follower").follow(ctx, repo) })
	// Each change is conditional on the revision before it, so every revision is recorded.
	a, last := r.newActor("administrator"), &history.Event{}
	for rest(ctx, time.Duration(a.random.Int64N(int64(2*policyGap)))) {
		if last.Outcome != history.OK || a.chance(0.3) {
			last = a.policy(repo, http.MethodGet, nil)
			continue
		}
		protections := []fields{}
		if !last.Locked {
			protections = append(protections, fields{"pattern": "refs/*", "writers": []string{"nobody"}})
		}
		last = a.policy(repo, http.MethodPatch, fields{"revision": last.Revision, "protections": protections})
	}
}

func (a *actor) policy(repo, method string, change any) *history.Event {
	to, e := a.anywhere(repo), &history.Event{Kind: history.Policy, How: method}
	a.perform(to, e, func() error {
		var settings struct {
			Position, Revision uint64
			Protections        []fields
		}
		err := a.api(to, method, "/settings", change, &settings)
		e.Position, e.Revision, e.Locked = settings.Position, settings.Revision, len(settings.Protections) > 0
		return err
	})
	return e
}
