package record

import (
	"context"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	// anchorRef is pushed first, so that topicRef is never the default branch.
	anchorRef, topicRef = "refs/heads/f/anchor", "refs/heads/f/topic"
	// A repository is kept busy by busyClients for busyTime, so that its committer looks for announced entries.
	busyClients = 4
	busyTime    = 2 * time.Second
)

// lateEntry is a request whose server dies after announcing it, and what clients do before it lands.
type lateEntry struct {
	// Send makes the request. Overtake takes from it its right to apply. Observe
	// keeps the repository busy after it has landed, and looks for its effects.
	send              func(server string)
	overtake, observe func()
}

// LateEntries lets entries of every kind land after their name, or their ref, has been used again.
func (r *Recorder) LateEntries(ctx context.Context, cluster Cluster, d time.Duration) error {
	return inRounds(ctx, d, func(round int) error {
		entries, repos := make([]*lateEntry, len(lateKinds)), make([]string, len(lateKinds))
		var prepared sync.WaitGroup
		for i, prepare := range lateKinds {
			s := r.newScript(ctx, "late-", round, "-", i)
			repos[i] = s.repo
			prepared.Go(func() { entries[i] = prepare(s) })
		}
		prepared.Wait()
		land, err := cluster.Strand(ctx, r.Seed+uint64(round), repos, func(server string) {
			together(entries, func(e *lateEntry) { e.send(server) })
		})
		if err != nil {
			return err
		}
		together(entries, func(e *lateEntry) { e.overtake() })
		if err := land(); err != nil {
			return err
		}
		together(entries, func(e *lateEntry) { e.observe() })
		return nil
	})
}

var lateKinds = []func(*script) *lateEntry{
	// The repository is deleted, and its name used again for the same commits.
	lateChange(func(l *ledger, server string) { l.deleteRepository(server) }, (*ledger).reuseName),
	lateChange(func(l *ledger, server string) { l.move(server, topicRef, l.a, l.b) }, (*ledger).reuseName),
	lateChange(func(l *ledger, server string) {
		l.ask(server, "stranded", "", func(to route) error { return l.api(to, http.MethodPatch, "/settings", lateSettings, nil) })
	}, (*ledger).reuseName),
	// The ref goes away and comes back.
	lateChange(func(l *ledger, server string) { l.move(server, topicRef, l.a, l.b) }, func(l *ledger) { l.moveThrough(topicRef, l.a, l.c, l.a) }),
	lateChange(func(l *ledger, server string) { l.move(server, topicRef, l.a, nil) }, func(l *ledger) { l.moveThrough(topicRef, l.a, nil, l.a) }),
	// The push is repeated, as its answer advises, and then undone.
	lateChange(func(l *ledger, server string) { l.move(server, topicRef+"2", nil, l.b) }, func(l *ledger) { l.moveThrough(topicRef+"2", nil, l.b, nil) }),

	lateMark(func(s *script) func(route) error {
		return func(to route) error { return s.api(to, http.MethodPut, "", fields{"settings": lateSettings}, nil) }
	}),
	lateMark(func(s *script) func(route) error {
		parent := &script{s.actor, s.ctx, s.Repos[0] + "-parent-of-" + s.name}
		parent.begin(nil)
		return func(to route) error {
			return s.api(route{server: to.server, repo: parent.repo}, http.MethodPost, "/forks", fields{"name": s.repo}, nil)
		}
	}),
}

// ledger is a script whose every change is recorded as a push to one family, for the checker to judge.
type ledger struct {
	*script
	family  *family
	a, b, c *commit
}

// newLedger creates a repository in which both the anchor and the topic are at a.
func newLedger(s *script) *ledger {
	l := &ledger{s, newFamily(s.repo, anchorRef, topicRef), s.newCommit(nil, nil, 0), s.newCommit(nil, nil, 0), s.newCommit(nil, nil, 0)}
	l.found()
	return l
}

func (l *ledger) found() {
	l.moveThrough(anchorRef, nil, l.a)
	l.moveThrough(topicRef, nil, l.a)
}

// move pushes a commit that has no parent. Nil is no ref.
func (l *ledger) move(server, ref string, from, to *commit) *history.Event {
	p := &proposal{family: l.family, how: "scripted", updates: []client.Update{{Ref: ref, Old: idOf(from), New: idOf(to)}}}
	if to != nil {
		l.family.remember(to)
		p.fresh = []*commit{to}
	}
	return l.pushBlind(route{server: server, repo: l.repo}, p)
}

func idOf(c *commit) wire.ID {
	if c == nil {
		return wire.ID{}
	}
	return c.id
}

func (l *ledger) moveThrough(ref string, values ...*commit) {
	for i := 1; i < len(values); i++ {
		insist(l.ctx, func() *history.Event { return l.move(l.anyServer(), ref, values[i-1], values[i]) })
	}
}

// deleteRepository is recorded as a push that deletes all the refs that were just listed.
func (l *ledger) deleteRepository(server string) *history.Event {
	to := route{server: server, repo: l.repo}
	listing := l.list(to, l.family)
	if len(listing.Refs) == 0 {
		return listing
	}
	e := &history.Event{Kind: history.Push, How: "delete-repository"}
	for _, ref := range listing.Refs {
		e.Updates = append(e.Updates, history.Update{Ref: ref.Name, Old: ref.Value})
	}
	l.perform(to, e, func() error { return l.api(to, http.MethodDelete, "", nil, nil) })
	return e
}

func (l *ledger) reuseName() {
	insist(l.ctx, func() *history.Event { return l.deleteRepository(l.anyServer()) })
	l.found()
}

func (l *ledger) listEverywhere() {
	for _, server := range l.URLs {
		l.list(route{server: server, repo: l.repo}, l.family)
	}
}

// keepBusy runs busyClients until the context ends.
func (s *script) keepBusy(ctx context.Context, client func(*script) (turn func())) {
	var clients sync.WaitGroup
	for i := range busyClients {
		turn := client(s.helper(i))
		clients.Go(func() {
			for ctx.Err() == nil {
				turn()
			}
		})
	}
	clients.Wait()
}

// pusher extends a branch of its own, and now and then fetches it.
func pusher(s *script) (turn func()) {
	f := newFamily(s.repo, "refs/heads/"+s.name)
	return func() {
		s.advance(s.anywhere(s.repo), f, 0)
		if s.chance(0.2) {
			s.visit(f)
		}
	}
}

// lateChange strands a change to a repository that exists. The rule linearizable judges its refs.
func lateChange(send func(l *ledger, server string), overtake func(*ledger)) func(*script) *lateEntry {
	return func(s *script) *lateEntry {
		l := newLedger(s)
		return &lateEntry{func(server string) { send(l, server) }, func() { overtake(l) }, func() {
			ctx, cancel := context.WithTimeout(s.ctx, busyTime)
			defer cancel()
			s.keepBusy(ctx, pusher)
			l.listEverywhere()
			s.expect("unmarked", history.Incarnation, s.unmarked("/settings"))
		}}
	}
}

var lateSettings = fields{"protections": []fields{{"pattern": "late", "no_delete": true}}}

// lateMark strands a request that would create a repository with a protection or
// a ref. The name is then created and deleted over and over, and must get neither.
func lateMark(prepare func(*script) func(route) error) func(*script) *lateEntry {
	return func(s *script) *lateEntry {
		request, overtaken := prepare(s), false
		change := func(s *script, method, path string, body any) bool {
			return s.expect("reuse-name", "", func(to route) error { return mayReject(s.api(to, method, path, body, nil)) })
		}
		send := func(server string) { s.ask(server, "stranded", "", request) }
		overtake := func() {
			overtaken = change(s, http.MethodPut, "", fields{}) && change(s, http.MethodDelete, "", nil) && change(s, http.MethodPut, "", fields{})
		}
		return &lateEntry{send, overtake, func() {
			ctx, cancel := context.WithTimeout(s.ctx, 2*busyTime)
			var others sync.WaitGroup
			defer others.Wait()
			defer cancel()
			others.Go(func() {
				s.keepBusy(ctx, func(s *script) func() {
					return func() {
						change(s, http.MethodPatch, "/settings", fields{"max_push_bytes": 1<<30 + s.random.IntN(1<<20)})
					}
				})
			})
			for overtaken && ctx.Err() == nil && s.expect("unmarked", history.Incarnation, s.unmarked("/settings", "/refs")) {
				change(s, http.MethodDelete, "", nil)
				rest(ctx, time.Duration(s.random.Int64N(int64(busyTime/10))))
				change(s, http.MethodPut, "", fields{})
				rest(ctx, time.Duration(s.random.Int64N(int64(busyTime/10))))
			}
		}}
	}
}

// unmarked fails if the answers at these paths hold a protection or a ref.
func (s *script) unmarked(paths ...string) func(route) error {
	return func(to route) error {
		for _, path := range paths {
			var marks struct{ Protections, Refs []fields }
			if err := s.api(to, http.MethodGet, path, nil, &marks); err != nil {
				return mayReject(err)
			}
			if len(marks.Protections)+len(marks.Refs) > 0 {
				return wrong("a request from before the name was used again has left %v", marks)
			}
		}
		return nil
	}
}
