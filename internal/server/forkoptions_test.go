package server

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

func decoded[T any](answer string) (v T) {
	must(0, json.Unmarshal([]byte(answer), &v))
	return v
}

func (s *site) bearer(access auth.Access, repos ...string) string {
	return "Authorization: Bearer " + must(s.keys.Mint(auth.Grant{Subject: "bob", Repos: repos, Access: access, Expires: time.Now().AddDate(1, 0, 0)}))
}

func (n *node) checkRefused(status int, line, body string, headers ...string) {
	n.Helper()
	if _, err := n.ask(line, body, headers...); !strings.Contains(fmt.Sprint(err), fmt.Sprint(": ", status)) {
		n.Errorf("%s gives %v; want %d", body, err, status)
	}
}

// addRef gives the parent another name for the tip of main.
func (n *node) addRef(name string) {
	tip := decoded[struct{ ID string }](n.do("GET "+apiOf(parent)+"/commits/main", "")).ID
	n.do("POST "+apiOf(parent)+"/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "old": %q, "new": %q}]}`, name, strings.Repeat("0", len(tip)), tip))
}

func TestForkHasItsSettingsAndHooksFromItsFirstEntry(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		made := decoded[api.Fork](n.do("POST "+apiOf(parent)+"/forks", `{"name": "ann/app",
			"settings": {"protections": [{"pattern": "main", "writers": ["nobody"]}]},
			"hooks": [{"url": "https://hooks.invalid/a"}, {"url": "https://hooks.invalid/b", "secret": "sixteen bytes ok", "ref": "main"}]}`))
		if len(made.Hooks) != 2 || made.Hooks[0].Secret == "" || made.Hooks[1].Secret != "sixteen bytes ok" || made.Position != 1 {
			t.Fatalf("the answer is %+v", made)
		}
		cold := s.start()
		hooks := decoded[api.Hooks](cold.do("GET "+apiOf(child)+"/hooks", ""))
		if len(hooks.Hooks) != 2 || hooks.Hooks[1].Hook != made.Hooks[1].Hook || hooks.Position != 1 {
			t.Errorf("the hooks are %+v; want %+v", hooks, made.Hooks)
		}
		if markers := must(s.bucket.List(t.Context(), child.HookKey(""), "", 10)); len(markers) != 2 {
			t.Errorf("the markers are %v; want one for each hook", markers)
		}
		if settings := decoded[api.SettingsAt](cold.do("GET "+apiOf(child)+"/settings", "")); !reflect.DeepEqual(settings.Settings, made.Settings) {
			t.Errorf("the settings are %+v; want %+v", settings, made.Settings)
		}
		cold.checkRefused(403, "POST "+apiOf(child)+"/commits", adding("refused"))
	})
}

func TestForkWithBadOptionsIsNotMade(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n, forks := s.start(), "POST "+apiOf(parent)+"/forks"
		n.create(parent)
		n.addRef("refs/tags/main")
		const protected = `{"name": "ann/app", "settings": {"protections": [{"pattern": "main", "no_force": true}]}}`
		n.checkRefused(403, forks, `{"name": "ann/app", "settings": {"public_read": true}}`, s.bearer(auth.Write, "*"))
		n.checkRefused(403, forks, `{"name": "ann/app", "hooks": [{"url": "https://hooks.invalid/"}]}`, s.bearer(auth.Write, "*"))
		n.checkRefused(400, forks, `{"name": "ann/app", "hooks": [{"url": "ftp://hooks.invalid/"}]}`)
		n.checkRefused(400, forks, `{"name": "ann/app", "settings": {"max_push_bytes": -1}}`)
		n.checkRefused(404, forks, `{"name": "ann/app", "settings": {"default_branch": "none"}, "default_branch_only": true}`)
		n.checkRefused(403, forks, protected)
		n.checkRefused(404, "GET "+apiOf(child), "")
		n.do(forks+"?keep_namesakes=true", protected)
	})
}

func TestForkCanHaveOnlyItsDefaultBranch(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		n.addRef("refs/tags/v1")
		n.gc(parent)
		n.addRef("refs/heads/other")
		n.do("POST "+apiOf(parent)+"/forks", `{"name": "ann/app", "default_branch_only": true}`, s.bearer(auth.Write, "*"))
		n.do("POST "+apiOf(parent)+"/forks", `{"name": "bob/app", "default_branch_only": true, "settings": {"default_branch": "other"}}`)
		n.commit(child, "second")
		n.purge(parent)
		s.checkWhole(child, "second")
		for repo, want := range map[string]string{"ann/app": "refs/heads/main", "bob/app": "refs/heads/other"} {
			cold := s.start()
			refs := decoded[struct{ Refs []struct{ Name string } }](cold.do("GET /api/v1/repos/"+repo+"/refs", "")).Refs
			described := decoded[api.Repo](cold.do("GET /api/v1/repos/"+repo, ""))
			if len(refs) != 1 || refs[0].Name != want || described.Refs != 1 || described.DefaultBranch != want {
				t.Errorf("%s has %v, and is %+v; want only %s", repo, refs, described, want)
			}
		}
	})
}

func TestForkTellsItsLifetime(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n, forks := s.start(), "POST "+apiOf(parent)+"/forks"
		n.create(parent)
		for _, bad := range []string{"0", "-1", "4294967297"} {
			n.checkRefused(400, forks, `{"name": "ann/app", "lifetime_seconds": `+bad+`}`)
		}
		n.do(forks, `{"name": "ann/app", "lifetime_seconds": 600}`, s.bearer(auth.Write, "*"))
		if got := decoded[api.Repo](s.start().do("GET "+apiOf(child), "")).LifetimeSeconds; got != 600 {
			t.Errorf("its lifetime is %d s", got)
		}
	})
}

// checkForks reads the list two at a time.
func (n *node) checkForks(of wal.Repo, want string, headers ...string) {
	n.Helper()
	var got []string
	for query := ""; ; {
		page := decoded[api.Forks](n.do("GET "+apiOf(of)+"/forks?limit=2"+query, "", headers...))
		for _, fork := range page.Forks {
			got = append(got, string(fork.Name))
		}
		if query = "&after=" + page.Next; page.Next == "" {
			break
		}
	}
	if strings.Join(got, " ") != want {
		n.Errorf("the forks of %s are %v; want %s", of, got, want)
	}
}

func TestForksAreListed(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		n.checkForks(parent, "")
		for _, name := range []wal.Repo{"ann/app-2", "ann/app", "ann/app.x", "bob/app", "cat/gone", "cat/again", "cat/other"} {
			n.fork(parent, name)
		}
		n.fork(child, "zed/app")
		for range 3 {
			n.delete("cat/again")
			n.fork(parent, "cat/again")
		}
		n.delete("cat/gone")
		n.delete("cat/other")
		n.create("cat/other")
		n.checkForks(parent, "ann/app ann/app-2 ann/app.x bob/app cat/again")
		n.checkForks(parent, "ann/app bob/app", s.bearer(auth.Read, "acme/app", "bob/*", "ann/app"))
		n.checkForks(child, "zed/app")

		n.do("POST "+apiOf("cat/gone")+"/undelete", named("cat/back"))
		n.purge("ann/app-2")
		n.delete(parent)
		n.do("POST "+apiOf(parent)+"/undelete", "")
		s.start().checkForks(parent, "ann/app ann/app.x bob/app cat/again cat/back")
		n.delete(parent)
		n.create(parent)
		n.checkForks(parent, "")
	})
}
