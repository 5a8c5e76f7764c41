package bench

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	kedge "kedge.dev/kedge/client"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
	"kedge.dev/kedge/token"
)

// Gated is the way to land that waits for a check. Each change is pushed to a branch of its own and begins to wait.
// Then CI passes the one that has waited longest, so the number that wait stays the same.
const Gated = "gated"

const (
	checkName = "ci"
	// fillers is how many agents fill the queue before a run.
	fillers = 200
)

// A gate is the state of gated landings.
type gate struct {
	ciToken string
	queue   chan *gen.Commit
	// outcomes has a channel for each commit that has been passed, by its id.
	outcomes sync.Map
	// afterCheck is the time from sending a success to reading of its landing in the feed. Landings.mu guards it.
	afterCheck report.Histogram
}

func (l *Landings) api(agent int, token string) *kedge.Client {
	return &kedge.Client{Server: l.Cluster.Servers[agent%len(l.Cluster.Servers)].URL, Token: token, HTTP: keepsConnections}
}

var keepsConnections = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: fillers}}

func (l *Landings) protect(ctx context.Context, protections ...any) error {
	body := map[string]any{"protections": append([]any{}, protections...)}
	_, err := kedge.CallSince[struct{}](ctx, l.api(0, l.Cluster.Token), http.MethodPatch, "repos/"+l.Repository+"/settings", body)
	return err
}

// closeGate protects the default branch, and has some landings wait.
func (l *Landings) closeGate(ctx context.Context) (err error) {
	l.gate = &gate{queue: make(chan *gen.Commit, l.Waiting+l.Agents)}
	l.gate.ciToken, err = l.api(0, l.Cluster.Token).Narrow(ctx, token.Scope{Checks: []string{checkName}}, time.Hour)
	if err == nil {
		err = l.protect(ctx, map[string]any{"pattern": gen.Main, "required_checks": []any{map[string]string{"name": checkName}}})
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fillers)
	for i := range l.Waiting {
		group.Go(func() error { return l.beginWait(ctx, i%l.Agents) })
	}
	err = group.Wait()
	l.pushes = 0
	return err
}

// openGate cancels the landings that still wait, which would otherwise land, and removes the protection.
func (l *Landings) openGate(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(fillers)
	admin := l.api(0, l.Cluster.Token)
	for w, err := range admin.Waiting(ctx, l.Repository) {
		group.Go(func() error {
			if err != nil {
				return err
			}
			return admin.CancelLanding(ctx, l.Repository, w.Source)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return l.protect(ctx)
}

func (l *Landings) beginWait(ctx context.Context, agent int) error {
	c := l.apart.Edit(newRandom())
	branch := fmt.Sprintf("refs/heads/lander/%d/%s", agent, c.ID)
	_, err := l.push(ctx, l.remoteOf(agent), nil, func(wire.ID) (client.Update, *gen.Commit) { return client.Update{Ref: branch, New: c.ID}, c })
	if err == nil {
		_, err = l.api(agent, l.tokens[agent]).LandAfterChecks(ctx, l.Repository, kedge.Landing{Source: branch, Target: gen.Main})
	}
	if err == nil {
		l.gate.queue <- c
	}
	return err
}

func (l *Landings) landGated(ctx context.Context, agent int) (*gen.Commit, error) {
	if err := l.beginWait(ctx, agent); err != nil {
		return nil, err
	}
	c, outcome := <-l.gate.queue, make(chan kedge.Wait, 1)
	l.gate.outcomes.Store(c.ID.String(), outcome)
	sent := time.Now()
	if _, err := l.api(agent+1, l.gate.ciToken).Report(ctx, l.Repository, kedge.Check{Commit: c.ID.String(), Name: checkName, State: "success"}); err != nil {
		return c, fmt.Errorf("%w: %w", errUnanswered, err)
	}
	select {
	case <-ctx.Done():
		return c, errUnanswered
	case w := <-outcome:
		if w.State != "landed" {
			return c, fmt.Errorf("dropped: %s", w.Reason)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gate.afterCheck.Record(time.Since(sent), nil)
	return c, nil
}

// followOutcomes reads the feed until ctx ends. If it fails, landings go unanswered.
func (l *Landings) followOutcomes(ctx context.Context) {
	type page struct {
		Events []struct{ Waits []kedge.Wait }
		Cursor uint64
	}
	admin := l.api(0, l.Cluster.Token)
	for after, err := admin.Position(ctx, l.Repository); err == nil; {
		var answer page
		query := url.Values{"after": {fmt.Sprint(after)}, "wait": {"10"}, "limit": {"1000"}, "ref": {gen.Main}}
		answer, err = kedge.Call[page](ctx, admin, http.MethodGet, "repos/"+l.Repository+"/events", query, nil)
		after = answer.Cursor
		for _, event := range answer.Events {
			for _, w := range event.Waits {
				if w.State == "waiting" {
					continue
				}
				if outcome, passed := l.gate.outcomes.LoadAndDelete(w.Commit); passed {
					outcome.(chan kedge.Wait) <- w
				}
			}
		}
	}
}
