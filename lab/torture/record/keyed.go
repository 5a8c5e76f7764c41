package record

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

// maxRounds bounds how often a request with an idempotency key is repeated.
const maxRounds = 4

// useAPI takes one turn of a team's through the JSON API, on the refs that the others push to.
func (t *team) useAPI(a *actor, f *family) {
	p, ref := &proposal{family: f}, f.refs[a.random.IntN(len(f.refs))]
	tip := f.commit(p.belief(ref).value)
	switch roll := a.random.IntN(100); {
	case roll < 30:
		t.listTwice(a, f)
	case roll < 60 && tip.editable() && strings.HasPrefix(ref, "refs/heads/"):
		t.sendKeyed(a, p, "/commits", a.proposeCommit(p, ref, tip))
	default:
		if body := t.proposeRefs(a, p); len(p.updates) > 0 {
			t.sendKeyed(a, p, "/refs", body)
		}
	}
}

// editable reports whether writing c's text file makes the commit that newCommit would.
func (c *commit) editable() bool {
	return c != nil && c.depth < maxDepth && c.objects[1].kind == wire.Tree
}

// proposeCommit fixes every byte of the commit, so that its id is known even if no answer comes.
func (a *actor) proposeCommit(p *proposal, ref string, tip *commit) fields {
	c := a.newCommit(tip, tip, 0)
	p.family.remember(c)
	p.needs = append(p.needs, tip)
	p.set("api-commit", ref, c.id)
	_, message, _ := strings.Cut(string(c.objects[len(c.objects)-1].small), "\n\n")
	who := fields{"name": "Torture", "email": "torture@example.com", "time": time.Unix(c.date(), 0).UTC()}
	return fields{
		"branch": ref, "old": tip.id.String(), "message": message, "author": who, "committer": who,
		"files": []fields{{"path": "text", "content": string(c.text.small)}},
	}
}

// proposeRefs flips, revives and deletes refs, which needs no new object.
func (t *team) proposeRefs(a *actor, p *proposal) fields {
	var updates []fields
	refs := p.family.refs
	for _, i := range a.random.Perm(len(refs))[:1+a.random.IntN(len(refs))] {
		b := p.belief(refs[i])
		update, to := fields{"ref": refs[i], "old": b.value.String()}, p.family.commit(b.previous)
		if p.family.flipAfter == 0 && a.chance(0.3) {
			to = t.exhume(a)
		}
		switch {
		case to != nil && to.id != b.value:
			update["new"], update["force"] = to.id.String(), true
			p.setStored("api-refs", refs[i], to)
		case b.value != wire.ID{}:
			update["delete"] = true
			p.set("api-refs", refs[i], wire.ID{})
		default:
			continue
		}
		updates = append(updates, update)
	}
	return fields{"updates": updates}
}

// sendKeyed repeats a change under one key: through two servers at once, after
// a failure, and after an answer, by when the refs may have gone there and back.
func (t *team) sendKeyed(a *actor, p *proposal, path string, body fields) {
	key := fmt.Sprintf("%s-%016x", a.name, a.random.Uint64())
	body["idempotency_key"] = key
	var first, unknown *history.Event
	for round := 0; round < maxRounds && (first == nil || a.chance(0.4)); round++ {
		attempts := []*history.Event{p.event()}
		if a.chance(0.25) {
			attempts = append(attempts, p.event())
		}
		var both sync.WaitGroup
		for _, e := range attempts {
			to := route{server: t.route(a, p.family, "").server, repo: t.repo}
			e.How, e.Key = p.how, key
			both.Go(func() { a.perform(to, e, func() error { return a.postChange(to, path, body, e) }) })
		}
		both.Wait()
		for _, e := range attempts {
			if e.Outcome == history.Unknown {
				unknown = e
			} else if first == nil && e.Outcome != history.Refused {
				first = e
				// A repeat's answer says nothing about the present, nor about what is still stored.
				if round == 0 && len(attempts) == 1 {
					p.family.learn(e)
				}
			}
		}
	}
	if first == nil && unknown != nil {
		p.family.learn(unknown)
	}
}

func (a *actor) postChange(to route, path string, body fields, e *history.Event) error {
	var answer struct {
		Position uint64
		ID       string
	}
	err := a.api(to, http.MethodPost, path, body, &answer)
	e.Position = answer.Position
	if failure, ok := errors.AsType[*apiError](err); ok {
		e.Position = failure.Position
	}
	if err == nil && answer.ID != "" && answer.ID != e.Updates[0].New {
		return fmt.Errorf("%w: it made the commit %s", errWrong, answer.ID)
	}
	return err
}

// listTwice lists a family, and then asks another server for that position, which is past by then.
func (t *team) listTwice(a *actor, f *family) {
	now := &history.Event{Kind: history.List, How: "api-refs"}
	a.listByAPI(t.route(a, f, "").server, f, now, "")
	f.learn(now)
	if now.Outcome == history.OK {
		past := &history.Event{Kind: history.Past, How: "api-refs", Seen: now.Start}
		a.listByAPI(t.route(a, f, now.Server).server, f, past, fmt.Sprint("&at=", now.Position))
	}
}

func (a *actor) listByAPI(server string, f *family, e *history.Event, query string) {
	to := route{server: server, repo: f.repo}
	e.Prefixes = []string{f.name}
	a.perform(to, e, func() error {
		var answer struct {
			Position uint64
			Refs     []struct{ Name, ID string }
		}
		err := a.api(to, http.MethodGet, "/refs?prefix="+f.name+query, nil, &answer)
		for _, ref := range answer.Refs {
			e.Refs = append(e.Refs, history.Ref{Name: ref.Name, Value: ref.ID})
		}
		if e.Position = answer.Position; err == nil && query != "" && query != fmt.Sprint("&at=", e.Position) {
			return fmt.Errorf("%w: it was asked for %s", errWrong, query)
		}
		return err
	})
}
