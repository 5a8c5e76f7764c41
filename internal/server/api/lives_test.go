package api

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/webhook"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A life is one repository's, in a cluster that has base/web, and beside another that has the same name.
type life struct {
	caller
	cluster, other *testcluster.Cluster
	// work has one commit on main.
	work *testcluster.Repo
	repo string
}

func (l life) do(method, route, body string) { l.ok(method+" repos/"+l.repo+route, body) }
func (l life) push()                         { l.work.Git("push", l.server.Remote(l.repo), "main") }
func (l life) delete()                       { l.do("DELETE", "", "") }
func (l life) undelete()                     { l.do("POST", "/undelete", "{}") }

func (l life) fork(options string) {
	l.ok("POST repos/base/web/forks", fmt.Sprintf(`{"name": %q%s}`, l.repo, options))
}

func (l life) kedge(args ...string) {
	l.run(append(args, "--server", l.server.URL, "--token", l.token))
}

func (l life) onBucket(args ...string) { l.run(append(args, "--bucket", l.cluster.Bucket)) }

func (l life) run(args []string) {
	if _, err := l.cluster.Kedge(append(args, "--work-dir", l.TempDir())...); err != nil {
		l.Fatal(err)
	}
}

// rename gives l's name to a repository that begins under another owner.
func (l life) rename(begin func(life)) {
	old := l
	old.repo = "old-" + l.repo
	begin(old)
	old.delete()
	l.kedge("repo", "undelete", old.repo, "--as", l.repo)
}

func (l life) mirrorOther(args ...string) {
	l.work.Git("push", l.other.Servers[0].Remote(l.repo), "main")
	l.kedge(append([]string{"mirror", l.repo, l.other.Servers[0].URL, "--other-token", l.other.Token}, args...)...)
}

const endOfLifetime = "end of a lifetime"

// lives has every way in which a repository begins or ends. The owner's hook is told of each event, where "+" marks
// a delivery that says "created", and "*" an event that does. The feed shows the repository that is left, if there is one.
var lives = []struct {
	name       string
	live       func(life)
	hook, feed string
}{
	{"first push", life.push, "+push*", "push*"},
	{"first push of a tag", func(l life) { l.work.Git("push", l.server.Remote(l.repo), "main:refs/tags/v1") }, "+push*", "push*"},
	{"PUT", func(l life) { l.do("PUT", "", "") }, "+create", "create"},
	{"POST", func(l life) {
		l.ok("POST repos", fmt.Sprintf(`{"name": %q, "settings": {"max_push_bytes": 9999}}`, l.repo))
	}, "+create", "create"},
	{"create on the bucket", func(l life) { l.onBucket("repo", "create", l.repo) }, "+create", "create"},
	{"a commit makes none", func(l life) {
		l.fails("not_found", "POST repos/"+l.repo+"/commits", commitBody("main", "a", "1"))
		l.push()
	}, "+push*", "push*"},
	{"LFS upload", func(l life) {
		path := fmt.Sprintf("/%s.git/info/lfs/objects/%x", l.repo, sha256.Sum256([]byte("large")))
		if status, answer := l.server.Do("PUT", path, l.token, strings.NewReader("large")); status != http.StatusOK {
			l.Fatal(status, answer)
		}
		l.push()
	}, "+push*", "push*"},
	{"import", func(l life) { l.kedge("import", l.repo, l.work.Dir) }, "+push*", "push*"},
	{"import on the bucket", func(l life) { l.onBucket("import", l.repo, l.work.Dir) }, "+push*", "push*"},
	{"a restore makes none", func(l life) {
		l.fails("not_found", "PUT repos/"+l.repo+"/bundle", "# v2 git bundle\n\n")
		l.push()
	}, "+push*", "push*"},
	{"replace", func(l life) {
		l.fork("")
		l.kedge("import", "--replace", l.repo, l.work.Dir)
	}, "+fork restore", "fork restore"},
	{"mirror", func(l life) { l.kedge("mirror", l.repo, l.work.Dir) }, "+create push", "create push"},
	{"mirror on the bucket", func(l life) { l.onBucket("mirror", l.repo, l.work.Dir) }, "+create push", "create push"},
	{"mirror of a Kedge", func(l life) { l.mirrorOther() }, "+create push", "create push"},
	{"mirror that copies anew", func(l life) {
		l.mirrorOther()
		caller{l.T, l.other.Servers[0], l.other.Token}.ok("DELETE repos/"+l.repo, "")
		l.mirrorOther("--force")
	}, "+create push delete +create push", "create push"},
	{"fork", func(l life) { l.fork("") }, "+fork", "fork"},
	{"fork of one branch", func(l life) { l.fork(`, "default_branch_only": true`) }, "+fork", "fork"},
	{"fork on the bucket", func(l life) { l.onBucket("repo", "fork", "base/web", l.repo) }, "+fork", "fork"},
	{"delete", steps(life.push, life.delete), "+push* delete", ""},
	{"delete on the bucket", steps(life.push, func(l life) { l.onBucket("repo", "delete", l.repo) }), "+push* delete", ""},
	{endOfLifetime, func(l life) { l.fork(`, "lifetime_seconds": 1`) }, "+fork delete", ""},
	{"name used again", steps(life.push, life.delete, life.push), "+push* delete +push*", "push*"},
	{"fork to a used name", steps(life.push, life.delete, func(l life) { l.fork("") }), "+push* delete +fork", "fork"},
	{"undelete", steps(life.push, life.delete, life.undelete), "+push* delete +undelete", "push* delete undelete"},
	{"undelete twice", steps(life.push, life.delete, life.undelete, life.delete, life.undelete), "+push* delete +undelete delete +undelete", "push* delete undelete delete undelete"},
	{"undelete on the bucket", steps(life.push, life.delete, func(l life) { l.onBucket("repo", "undelete", l.repo) }), "+push* delete +undelete", "push* delete undelete"},
	{"rename", func(l life) { l.rename(life.push) }, "+undelete", "push* delete undelete"},
	{"rename of a fork", func(l life) { l.rename(func(old life) { old.fork("") }) }, "+undelete", "fork delete undelete"},
	{"rename to a used name", steps(life.push, life.delete, func(l life) { l.rename(life.push) }), "+push* delete +undelete", "push* delete undelete"},
	{"rename twice to used names", steps(life.push, life.delete, life.push, life.delete, life.push, life.delete, func(l life) {
		l.rename(steps(life.push, life.delete, func(old life) { old.rename(life.push) }))
	}), "+push* delete +push* delete +push* delete +undelete", "push* delete undelete delete undelete"},
}

func steps(all ...func(life)) func(life) {
	return func(l life) {
		for _, step := range all {
			step(l)
		}
	}
}

// A story has events as [lives] writes them. It leaves out changes of settings.
type story struct {
	words   []string
	through wal.Position
}

func (s *story) add(events []browse.Event, created bool) {
	for i, e := range events {
		word := e.Kind
		if created && i == 0 {
			word = "+" + word
		}
		if e.Created {
			word += "*"
		}
		if e.Position > s.through && word != "configure" {
			s.words = append(s.words, word)
			s.through = e.Position
		}
	}
}

// watch gives l's owner a hook, and returns a function that compares what it has been told.
func (l life) watch() (expect func(want string)) {
	var mu sync.Mutex
	var told story
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var d webhook.Delivery
		if json.NewDecoder(r.Body).Decode(&d) != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		told.add(d.Events, d.Created)
	}))
	l.Cleanup(receiver.Close)
	owner, _, _ := strings.Cut(l.repo, "/")
	l.ok("POST hooks", fmt.Sprintf(`{"repos": "%s/*", "url": %q}`, owner, receiver.URL))
	return func(want string) {
		var got string
		defer func() { equal(l.T, "the owner's hook", got, want) }()
		testcluster.Eventually(l.T, "the events have come", func() bool {
			mu.Lock()
			defer mu.Unlock()
			got = strings.Join(told.words, " ")
			return len(told.words) >= len(strings.Fields(want))
		})
	}
}

func TestEveryBeginningAndEndOfARepositoryGivesItsEvent(t *testing.T) {
	c, admins := start(t, 2, "--webhook-private")
	other := testcluster.Start(t, testcluster.Config{})
	addBase := func(admin caller) {
		admin.ok("PUT repos/base/web", fmt.Sprintf(`{"object_format": "%v"}`, hashtest.Hash))
		admin.ok("POST repos/base/web/commits", commitBody("main", "a", "1"))
	}
	addBase(admins[0])
	for i, way := range lives {
		t.Run(way.name, func(t *testing.T) {
			t.Parallel()
			c := c
			if way.name == endOfLifetime { // A short window makes the cluster's clock tick often.
				c = testcluster.Start(t, testcluster.Config{Servers: 2, Flags: []string{"--webhook-private", "--retain", "1s"}})
				addBase(caller{t, c.Servers[0], c.Token})
			}
			l := life{caller{t, c.Servers[0], c.Token}, c, other, c.Init(t), fmt.Sprintf("owner%d/web", i)}
			l.work.Commit(nil)
			expect := l.watch()
			l.server = c.Servers[1]
			way.live(l)
			l.server = c.Servers[0]
			expect(way.hook)
			if way.feed == "" {
				l.fails("not_found", "GET repos/"+l.repo+"/events", "")
				return
			}
			for _, query := range []string{"", "?after=0"} {
				var feed story
				feed.add(get[Events](l.caller, "repos/%s/events%s", l.repo, query).Events, false)
				equal(t, "the feed"+query, strings.Join(feed.words, " "), way.feed)
			}
			// However it began, it can end. That also shows that the hook had nothing more to be told.
			l.delete()
			expect(way.hook + " delete")
		})
	}
}
