package record

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

const (
	// answerGap is the time between the starts of each of these scripts.
	answerGap = 1500 * time.Millisecond
	// collectionRounds bounds how often a script collects while it waits for its garbage to go.
	collectionRounds = 20
)

// Answers runs the scripts that need no fault at any one moment, and so can run under all.
func (r *Recorder) Answers(ctx context.Context, _ Cluster, d time.Duration) error {
	var all sync.WaitGroup
	for name, run := range map[string]func(*script){
		"stale": (*script).editFromStaleBase, "rewind": (*script).rewind, "default": (*script).contestDefaultBranch,
		"keyed": (*script).repeatRefusals, "deepen": (*script).deepen, "forked": (*script).hideLFSFromFork,
		"garbage": (*script).askForGarbage, "expiry": (*script).awaitExpiry,
		"revoke": func(s *script) { s.revokeChildren(s.Token, func(token) {}) },
	} {
		all.Go(func() { r.repeat(ctx, d, name, answerGap, run) })
	}
	all.Wait()
	return nil
}

// editFromStaleBase has editors start from one commit: three at once, and then
// one more. Only one of those that write the same file can be acknowledged.
func (s *script) editFromStaleBase() {
	base, ok := s.begin(nil)
	if !ok {
		return
	}
	var winners sync.Map
	edit := func(editor *script, path string) {
		body := writing("main", editor.name, path)
		body["base"] = base
		editor.expect("stale-base", history.NoDiscard, func(to route) error {
			if err := s.api(to, http.MethodPost, "/commits", body, nil); err != nil {
				return mayReject(err)
			}
			if other, taken := winners.LoadOrStore(path, editor.name); taken {
				return wrong("the edit of %s was overwritten by one who had not seen it", other)
			}
			return nil
		})
	}
	together([]int{0, 1, 2}, func(i int) { edit(s.helper(i), []string{"a", "a", "b"}[i]) })
	edit(s, "a")
	for path, winner := range winners.Range {
		s.expect("read-edit", history.NoDiscard, func(to route) error {
			got, err := transfer(http.MethodGet, fmt.Sprint(to.server, "/api/v1/repos/", s.repo, "/files/", path), s.Token, nil)
			if err == nil && string(got) != winner {
				return wrong("%s holds %q, and not the edit of %s", path, got, winner)
			}
			return err
		})
	}
}

// rewind moves a branch backwards and sideways without force, and forwards with a misspelled condition.
func (s *script) rewind() {
	base, ok := s.begin(nil)
	var side, tip, next struct{ ID string }
	ok = ok && s.send(http.MethodPost, "/commits", writing("side", "side", "a"), &side) &&
		s.send(http.MethodPost, "/commits", writing("main", "tip", "a"), &tip) &&
		s.send(http.MethodPost, "/commits", writing("next", "next", "a"), &next)
	for _, move := range []struct{ how, to, query string }{{"rewind", base, ""}, {"sideways", side.ID, ""}, {"unknown-query", next.ID, "?only_if=never"}} {
		body := fields{"updates": []fields{{"ref": "main", "old": tip.ID, "new": move.to}}}
		ok = ok && s.expect(move.how, history.NoDiscard, func(to route) error {
			return mustReject(s.api(to, http.MethodPost, "/refs"+move.query, body, nil))
		})
	}
}

// contestDefaultBranch lets a token that is limited to a prefix push first, and
// then creates and deletes the branches that a server might prefer.
func (s *script) contestDefaultBranch() {
	var agent, writer token
	if !s.send(http.MethodPut, "", fields{}, nil) ||
		!s.narrow(s.Token, fields{"access": "write", "ref_prefixes": []string{"refs/heads/agent/"}}, &agent) ||
		!s.narrow(s.Token, fields{"access": "write"}, &writer) {
		return
	}
	var trunk struct{ ID string }
	as := func(t token, method, path string, body, answer any) func(route) error {
		return func(to route) error {
			return mayReject(exchange(method, to.server+"/api/v1/repos/"+s.repo+path, t.Token, body, answer))
		}
	}
	steps := []func(route) error{
		as(agent, http.MethodPost, "/commits", writing("agent/first", "x", "a"), nil),
		as(writer, http.MethodPost, "/commits", writing("trunk", "x", "a"), &trunk),
		as(writer, http.MethodPost, "/commits", writing("main", "x", "b"), nil),
		as(writer, http.MethodPatch, "/settings", fields{"default_branch": "agent/first"}, nil),
		func(to route) error {
			return as(writer, http.MethodPost, "/refs", fields{"updates": []fields{{"ref": "trunk", "old": trunk.ID, "delete": true}}}, nil)(to)
		},
		as(agent, http.MethodPost, "/commits", writing("agent/second", "x", "c"), nil),
	}
	var chosen string
	for i, step := range steps {
		unchanged := func(to route) error {
			var repo struct {
				Default string `json:"default_branch"`
			}
			switch err := s.api(to, http.MethodGet, "", nil, &repo); {
			case err != nil:
				return err
			case strings.Contains(repo.Default, "agent/"):
				return wrong("a token that is limited to a prefix has made %s the default branch", repo.Default)
			case i > 1 && repo.Default != chosen:
				return wrong("the default branch went from %s to %s", chosen, repo.Default)
			}
			chosen = repo.Default
			return nil
		}
		if !s.expect("prepare", "", step) || !s.expect("default-branch", history.DefaultBranch, unchanged) {
			return
		}
	}
}

func (s *script) narrow(parent string, limits fields, minted *token) bool {
	return s.expect("mint", "", func(to route) error {
		return exchange(http.MethodPost, to.server+"/api/v1/tokens", parent, limits, minted)
	})
}

// repeatRefusals repeats keyed requests once the reasons for which they were refused have gone.
func (s *script) repeatRefusals() {
	first, ok := s.begin(nil)
	c, fromAbsentBase := s.newCommit(nil, nil, 0), writing("new", "x", "a")
	fromAbsentBase["base"] = "absent"
	for _, request := range []struct {
		path   string
		body   fields
		enable func(route) error
	}{
		{"/commits", fromAbsentBase, func(to route) error { return s.api(to, http.MethodPost, "/refs", creating("absent", first), nil) }},
		{"/refs", creating("early", c.id.String()), func(to route) error {
			ctx, cancel := requestContext()
			defer cancel()
			return s.remote(to).PushOnArrival(ctx, []client.Update{{Ref: "refs/heads/late", New: c.id}}, writes(pack(c.objects, nil)))
		}},
	} {
		request.body["idempotency_key"] = "key" + request.path
		var refusal *apiError
		refused := func(to route) error {
			err := s.api(to, http.MethodPost, request.path, request.body, nil)
			again := rejection(err)
			if refusal != nil && again != nil && again.Code != refusal.Code {
				return wrong("%v, but at first %v", again, refusal)
			}
			refusal = cmp.Or(refusal, again)
			return mustReject(err)
		}
		ok = ok && s.expect("keyed-refusal", history.SameAnswer, refused) && s.expect("prepare", "", request.enable) &&
			s.expect("keyed-refusal-again", history.SameAnswer, refused)
	}
}

// deepen deepens a shallow clone in which one boundary lies behind another, across a merge.
func (s *script) deepen() {
	server := s.anyServer()
	// If Git cannot run, the drill fails for want of these requests.
	_ = inScratch(server, func(ctx context.Context, git client.Git, proxy string) error {
		if err := buildMerge(ctx, git, 3+s.random.IntN(3), 2); err != nil {
			return err
		}
		url := s.remote(route{server: server, repo: s.repo}).WithPassword()
		run := func(args ...string) error {
			if _, err := git.Run(ctx, append([]string{"-c", proxy}, args...)...); err != nil {
				return readFailure(err)
			}
			return nil
		}
		ok := s.ask(server, "prepare", "", func(route) error { return run("push", "--mirror", url) }).Outcome == history.OK &&
			s.ask(server, "prepare", "", func(route) error { return run("clone", "--bare", "--depth=3", url, "clone") }).Outcome == history.OK
		if !ok {
			return nil
		}
		s.ask(server, "deepen", history.Deepens, func(route) error {
			before, _ := git.Run(ctx, "-C", "clone", "rev-list", "--all")
			if err := run("-C", "clone", "fetch", "--deepen=1", "origin"); err != nil {
				return err
			}
			after, err := git.Run(ctx, "-C", "clone", "rev-list", "--all")
			lost := slices.ContainsFunc(strings.Fields(before), func(id string) bool { return !strings.Contains(after, id) })
			if lost || len(after) <= len(before) {
				return wrong("the clone had %d commits, and has %d", len(strings.Fields(before)), len(strings.Fields(after)))
			}
			return err
		})
		return nil
	})
}

// buildMerge makes main a line of commits, and then a merge of a side branch that starts at their end.
func buildMerge(ctx context.Context, git client.Git, mainCommits, sideCommits int) error {
	var script strings.Builder
	add := func(branch, parents string) {
		fmt.Fprintf(&script, "commit refs/heads/%s\ncommitter T <t@example.com> %d +0000\ndata 0\n%s\n", branch, 1700000000+script.Len(), parents)
	}
	for range mainCommits {
		add("main", "")
	}
	add("side", "from refs/heads/main\n")
	for range sideCommits - 1 {
		add("side", "")
	}
	add("main", "merge refs/heads/side\n")
	return git.Feed(ctx, writes([]byte(script.String())), "fast-import", "--quiet")
}

// hideLFSFromFork gives a repository one LFS object before it is forked, and one after.
func (s *script) hideLFSFromFork() {
	fork := &script{s.actor, s.ctx, s.repo + "-fork"}
	before, after := []byte(s.name+" before"), []byte(s.name+" after")
	upload := func(content []byte) bool {
		return insist(s.ctx, func() *history.Event { return s.uploadLFS(s.repo, content) })
	}
	if _, ok := s.begin(nil); !ok || !upload(before) || !s.send(http.MethodPost, "/forks", fields{"name": fork.repo}, nil) || !upload(after) {
		return
	}
	s.downloadLFS(fork.repo, before)
	fork.expect("later-lfs", history.ForkedLFS, func(to route) error {
		if _, err := s.linkLFS(to, "download", after); rejection(err) == nil {
			return mustReject(err)
		}
		_, err := transfer(http.MethodGet, fmt.Sprintf("%s/info/lfs/objects/%x", s.remote(to).URL, sha256.Sum256(after)), s.Token, nil)
		return mustReject(err)
	})
}

// askForGarbage keeps every server's copy warm while a commit is collected, and then asks each for it.
func (s *script) askForGarbage() {
	l := newLedger(s)
	if l.move(s.anyServer(), topicRef, l.a, l.b).Outcome != history.OK {
		return
	}
	for _, server := range s.URLs {
		s.fetch(route{server: server, repo: s.repo}, "just-listed", l.b)
	}
	if l.move(s.anyServer(), topicRef, l.b, l.a).Outcome != history.OK {
		return
	}
	warm, stop := context.WithCancel(s.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for i, server := range s.URLs {
		reader := s.helper(i)
		readers.Go(func() {
			for rest(warm, time.Second) {
				reader.list(route{server: server, repo: s.repo}, l.family)
			}
		})
	}
	rest(s.ctx, s.Retain)
	for round := 0; s.collect() < len(l.b.objects); round++ {
		if round == collectionRounds || !rest(s.ctx, time.Second) {
			return
		}
	}
	for _, server := range s.URLs {
		s.ask(server, "ask-for-garbage", history.Collected, func(to route) error {
			if s.chance(0.5) {
				return mustReject(s.api(to, http.MethodGet, "/files/text?ref="+l.b.id.String(), nil, nil))
			}
			session, hangUp := s.connect(to)
			defer hangUp()
			return mustLack(history.Fetch, fetchAndCheck(session, client.Want{ID: l.b.id}, nil, nil))
		})
	}
}
