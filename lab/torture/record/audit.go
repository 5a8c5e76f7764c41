package record

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/torture/history"
)

const concurrentAudits = 8

// Audit clones every repository that the events push to, and lists the
// long-lived ones on every server. It fails unless each request succeeds.
// Whether the answers hold every acknowledged push is for the checker to say.
func (r *Recorder) Audit(events []*history.Event) error {
	var audits errgroup.Group
	audits.SetLimit(concurrentAudits)
	audited := map[string]bool{"": true}
	for _, e := range events {
		if !audited[e.Repo] && e.Kind == history.Push {
			audited[e.Repo] = true
			audits.Go(func() error { return r.newActor("audit-" + e.Repo).audit(e.Repo) })
		}
	}
	return audits.Wait()
}

func (a *actor) audit(repo string) error {
	answers := []*history.Event{a.cloneWithGit(route{server: a.anyServer(), repo: repo})}
	if slices.Contains(a.Repos, repo) {
		for _, server := range a.URLs {
			answers = append(answers, a.list(route{server: server, repo: repo}, newFamily(repo, mainRef)))
		}
	}
	for _, e := range answers {
		if e.Outcome != history.OK {
			return fmt.Errorf("audit: %v", e)
		}
	}
	return nil
}
