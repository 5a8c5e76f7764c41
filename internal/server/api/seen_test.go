package api

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
)

// plainly sends a request as it is, where [caller.try] would add since=any.
func (c caller) plainly(request, body string) (int, Error) {
	c.Helper()
	method, path, _ := strings.Cut(request, " ")
	sent, _ := http.NewRequestWithContext(c.Context(), method, c.server.URL+Prefix+path, strings.NewReader(body))
	sent.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(sent)
	if err != nil {
		c.Fatal(err)
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	failure := Failure{Error: new(Error)}
	_ = json.Unmarshal(answer, &failure) // A success has no error.
	return response.StatusCode, *failure.Error
}

// needsPosition checks that a request is refused and logs nothing. It returns the queries that the refusal advises.
func (c caller) needsPosition(request, body string) (advised []string) {
	c.Helper()
	status, e := c.plainly(request, body)
	_, again := c.plainly(request, body)
	for range 3 { // Upkeep can log an entry in between. A refusal that logged one would do so each time.
		if again.Position != e.Position && status == http.StatusPreconditionRequired && again.Code == CodeNeedsPosition {
			status, e = c.plainly(request, body)
			_, again = c.plainly(request, body)
		}
	}
	if status != http.StatusPreconditionRequired || e.Code != CodeNeedsPosition || e.Position == 0 || again.Position != e.Position {
		c.Fatalf("%s %s gets %d %+v; want 428, and the same position each time", request, body, status, e)
	}
	for word := range strings.FieldsSeq(e.Message) {
		if strings.HasPrefix(word, "?") {
			advised = append(advised, word)
		}
	}
	return advised
}

func TestEveryRouteThatDestroysOrPublishesNamesWhatItHasSeen(t *testing.T) {
	const public = `{"public_read": true}`
	// Each story prepares a repository, and returns the rest of a path and a body.
	stories := map[string]func(a caller, repo string) (string, string){
		"DELETE " + repoPath:              func(caller, string) (string, string) { return "", "" },
		"PATCH " + repoPath + "/settings": func(caller, string) (string, string) { return "/settings", public },
		"PUT " + repoPath + "/bundle":     func(a caller, repo string) (string, string) { return "/bundle", a.ok("GET "+repo+"/bundle", "") },
		"POST " + repoPath + "/checks": func(a caller, repo string) (string, string) {
			tip := get[CommitAt](a, "%s/commits/main", repo).ID
			a.ok("POST "+repo+"/checks", report(tip, "failure"))
			return "/checks", report(tip, "success")
		},
		"POST " + repoPath + "/forks": func(_ caller, repo string) (string, string) {
			return "/forks", fmt.Sprintf(`{"name": "%s-fork", "settings": %s}`, strings.TrimPrefix(repo, "repos/"), public)
		},
		"POST " + repoPath + "/undelete": func(a caller, repo string) (string, string) {
			a.ok("PATCH "+repo+"/settings", public)
			a.ok("DELETE "+repo, "")
			return "/undelete", "{}"
		},
	}
	exempt := map[string][]string{
		"makes an empty repository, and replaces none": {"POST repos", "PUT ~"},
		"changes refs, which stay in the history":      {"POST ~/refs", "POST ~/commits", "POST ~/merges", "POST ~/reverts", "DELETE ~/merges/{ref...}"},
		"takes only what the window has given up":      {"POST ~/gc", "POST sweep"},
		"names the objects that it destroys":           {"POST ~/purge"},
		"names a position by its nature":               {"POST ~/bundle/consent", "DELETE ~/dropped"},
		"changes no repository's refs or settings": {
			"POST ~/skip", "POST ~/verify", "POST ~/hooks", "DELETE ~/hooks/{id}", "POST hooks", "DELETE hooks/{id}", "POST tokens", "POST tokens/revoke", "PATCH limits",
			"PATCH " + ownerPath,
		},
	}
	_, admins := start(t, 1)
	a := admins[0]
	for i, r := range routes {
		story, isExempt := stories[r.method+" "+r.path], r.method == http.MethodGet
		for _, listed := range exempt {
			isExempt = isExempt || slices.Contains(listed, r.method+" "+strings.Replace(r.path, repoPath, "~", 1))
		}
		if isExempt == (story != nil) {
			t.Errorf("%s %s needs either a story, or a reason to need no position", r.method, r.path)
		}
		for advice := 0; story != nil && advice < 2; advice++ {
			repo := fmt.Sprint("repos/acme/r", i, "-", advice)
			a.ok("PUT "+repo, "")
			a.ok("POST "+repo+"/commits", commitBody("main", "f", "x"))
			rest, body := story(a, repo)
			request := r.method + " " + repo + rest
			query := a.needsPosition(request, body)[advice]
			if status, e := a.plainly(request+"?since=99999", body); status != http.StatusPreconditionRequired {
				t.Errorf("%s with a position that nobody can have seen gets %d %+v", request, status, e)
			}
			if status, e := a.plainly(request+query, body); status >= http.StatusMultipleChoices {
				t.Errorf("%s with the advised %s gets %+v", request, query, e)
			}
		}
	}
}

func TestOnlySettingsThatLoosenNeedAPosition(t *testing.T) {
	rules := func(rules ...string) string { return `{"protections": [{` + strings.Join(rules, "}, {") + `}]}` }
	const (
		main  = `"pattern": "main", `
		force = `"no_force": true`
	)
	// Each pair is a tighter setting and a looser one, under the name of the field that differs.
	pairs := map[string][][2]string{
		"PublicRead": {{`{"public_read": false}`, `{"public_read": true}`}},
		"Protections": {
			{rules(main + force), `{"protections": []}`},
			{rules(main+force, main+`"landings_only": true`), rules(main + force)},
		},
		"Pattern":      {{rules(`"pattern": "ma*", ` + force), rules(main + force)}, {rules(`"pattern": "refs/*", ` + force), rules(`"pattern": "ma*", ` + force)}},
		"NoForce":      {{rules(main + force + `, "no_delete": true`), rules(main + `"no_delete": true`)}},
		"NoDelete":     {{rules(main + `"no_delete": true`), rules(main + `"no_delete": false`)}, {rules(main + force), rules(main + force + `, "no_delete": false`)}},
		"LandingsOnly": {{rules(main + `"landings_only": true`), rules(main + `"landings_only": false`)}},
		"Queue":        {{rules(main + `"queue": true, "required_checks": [{"name": "a"}]`), rules(main + `"required_checks": [{"name": "a"}]`)}},
		"Writers": {
			{rules(main + `"writers": ["a"]`), rules(main + `"writers": ["a", "b"]`)},
			{rules(main + force + `, "writers": ["a"]`), rules(main + force)},
		},
		"Checks": {
			{rules(main + `"required_checks": [{"name": "a"}, {"name": "b"}]`), rules(main + `"required_checks": [{"name": "a"}]`)},
			{rules(main + `"required_checks": [{"name": "a", "reporters": ["ci"]}]`), rules(main + `"required_checks": [{"name": "a"}]`)},
		},
	}
	// These are looser than the settings beside them, but not the reverse of a tighter change.
	others := map[string][2]string{
		"Mirror":  {`{}`, `{"mirror": {"state": "active"}}`},
		"Writers": {rules(main + force), rules(main+force, `"pattern": "refs/replace/*", "writers": ["a"]`)},
	}
	harmless := strings.Fields("Revision DefaultBranch ExactDefaultBranch ListAllOnPush ExternalLFS MaxPushBytes MaxObjectBytes Expiries ActiveByDefault Pinned")
	for _, field := range slices.Concat(reflect.VisibleFields(reflect.TypeFor[Settings]()), reflect.VisibleFields(reflect.TypeFor[Protection]())) {
		if _, isOther := others[field.Name]; pairs[field.Name] == nil && !isOther && !slices.Contains(harmless, field.Name) {
			t.Errorf("the setting %s needs a pair, or a place among the harmless ones", field.Name)
		}
	}
	_, admins := start(t, 1)
	a, n := admins[0], 0
	loosen := func(pair [2]string) (request string) {
		n++
		repo := fmt.Sprint("repos/acme/r", n)
		request = "PATCH " + repo + "/settings"
		revision := call[Repo](a, "PUT "+repo, `{"settings": `+pair[0]+`}`).Settings.Revision
		a.needsPosition(request, pair[1])
		if status, e := a.plainly(request, fmt.Sprintf(`{"revision": %d, %s`, revision, pair[1][1:])); status != http.StatusOK {
			t.Errorf("%s with its revision gets %+v", pair[1], e)
		}
		return request
	}
	for _, pair := range others {
		loosen(pair)
	}
	for _, all := range pairs {
		for _, pair := range all {
			request := loosen(pair)
			for _, body := range []string{pair[0], pair[0], `{"max_push_bytes": 1000}`} {
				if status, e := a.plainly(request, body); status != http.StatusOK {
					t.Errorf("%s after %s gets %+v; want it to need no position", body, pair[1], e)
				}
			}
		}
	}
}

func TestRevisionOfADeletedRepositoryPublishesNoSuccessor(t *testing.T) {
	c, admins := start(t, 1)
	a, work := admins[0], c.Init(t)
	work.Commit(map[string]string{"f": "x"})
	publishing := func() string {
		work.Git("push", a.server.Remote("acme/web"), "main")
		return fmt.Sprintf(`{"revision": %d, "public_read": true}`, get[Repo](a, web).Settings.Revision)
	}
	late := publishing()
	a.ok("DELETE "+web, "")
	timely := publishing()
	for _, try := range []struct {
		body string
		want int
	}{{late, http.StatusConflict}, {timely, http.StatusOK}} {
		status, _ := a.plainly("PATCH "+web+"/settings", try.body)
		equal(t, "the status of "+try.body, status, try.want)
	}
}

func TestASuccessAfterAnotherResultNamesAPosition(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "test", "reporters": ["ci", "rerun"]}]}]}`)
	as := func(subject string) caller {
		return a.with(c.Mint(auth.Grant{Subject: subject, Repos: []string{"*"}, Access: auth.Read, Checks: []string{"test"}}))
	}
	for earlier, isNeeded := range map[string]bool{
		"ci:pending": false, "ci:success": false, "stranger:failure": false, "ci:failure ci:success": false,
		"ci:failure": true, "rerun:failure": true, "ci:success ci:failure": true, "ci:failure ci:pending": true, "ci:failure ci:pending ci:pending": true,
		"ci:pending ci:pending": false, "ci:success stranger:pending": false, "stranger:success ci:pending": false, "rerun:pending ci:success": false,
		"ci:pending ci:success ci:pending": true, "ci:success ci:pending ci:pending": true, "ci:success rerun:pending": true,
		"ci:success ci:pending rerun:pending": true,
	} {
		commit := a.commit("topic", "f", earlier).ID
		for word := range strings.FieldsSeq(earlier) {
			subject, state, _ := strings.Cut(word, ":")
			as(subject).ok(checks+"?since=any", report(commit, state))
		}
		queries := []string{""}
		if isNeeded {
			queries = as("ci").needsPosition(checks, report(commit, "success"))
			a.fails("protected", merges, `{"source": "topic", "target": "main"}`)
		}
		if status, e := as("ci").plainly(checks+queries[0], report(commit, "success")); status != http.StatusCreated {
			t.Errorf("after %s, a success with the query %q gets %+v", earlier, queries[0], e)
		}
	}
}
