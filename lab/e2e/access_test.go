package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A gitRoute is what follows a repository's URL in one of Git's requests.
type gitRoute struct{ method, path, contentType string }

var (
	readRoutes = []gitRoute{
		{http.MethodGet, "/info/refs?service=git-upload-pack", ""},
		{http.MethodPost, "/git-upload-pack", fetchType},
		{http.MethodPost, "/only/refs/git-upload-pack", fetchType},
	}
	writeRoutes = []gitRoute{
		{http.MethodGet, "/info/refs?service=git-receive-pack", ""},
		{http.MethodPost, "/git-receive-pack", pushType},
		{http.MethodPost, "/only/refs/git-receive-pack", pushType},
	}
	// otherRoutes are served to nobody.
	otherRoutes = []gitRoute{
		{http.MethodGet, "/info/refs", ""},
		{http.MethodGet, "/HEAD", ""},
		{http.MethodGet, "/objects/info/packs", ""},
		{http.MethodGet, "/info/refs?service=git-upload-archive", ""},
		{http.MethodGet, "/git-receive-pack", pushType},
		{http.MethodPost, "/git-receive-pack", "text/plain"},
		{http.MethodPost, "/git-receive-pack?service=git-upload-pack", fetchType},
		{http.MethodPost, "/info/refs?service=git-receive-pack", pushType},
	}
)

// A vault is a cluster with the repository acme/secret, for tokens to be tried on.
type vault struct {
	*cluster
	ann *repo
	id  string
}

func startVault(t *testing.T) vault {
	c := start(t, config{})
	ann := seed(t, c, c.Servers[0].Remote("acme/secret"), files{"a": "1"})
	return vault{c, ann, ann.ID("main").String()}
}

// try sends a request that would, if it were let in, list main or delete it.
func (v vault) try(base, token string, route gitRoute) (int, string) {
	body := []byte("0014command=ls-refs\n0000")
	if strings.Contains(route.path, "receive") {
		body = pushBody(nil, v.id+" "+zero+" refs/heads/main")
	}
	// A server adds no authority to what it passes on, so claiming to be a server must gain nothing.
	return v.Servers[0].Do(route.method, base+route.path, token, bytes.NewReader(body),
		"Content-Type", route.contentType, "Git-Protocol", "version=2", "Kedge-Relayed", "1")
}

// checkRefused requires routes to refuse a token, in the same way whether or not the
// repository exists.
func (v vault) checkRefused(t *testing.T, token string, routes ...[]gitRoute) {
	t.Helper()
	for _, group := range routes {
		for _, route := range group {
			status, answer := v.try("/acme/secret.git", token, route)
			absentStatus, absentAnswer := v.try("/acme/absent.git", token, route)
			if status < 400 || status != absentStatus || answer != strings.ReplaceAll(absentAnswer, "absent", "secret") {
				t.Errorf("%v: got %d %q, and for an absent repository %d %q", route, status, answer, absentStatus, absentAnswer)
			}
		}
	}
}

func TestTokensStayInScope(t *testing.T) {
	v := startVault(t)
	defer unchanged(t, v.ann, v.Servers[0].Remote("acme/secret"))()
	reader := v.Mint(auth.Grant{Access: auth.Read})
	claims, signature := strings.Split(v.Token, ".")[1], strings.Split(reader, ".")[2]
	stranger := *v.cluster
	stranger.Secret = auth.NewSecret()
	for name, token := range map[string]string{
		"none":           "",
		"the secret":     v.Secret,
		"expired":        v.Mint(auth.Grant{Expires: time.Now().Add(-time.Minute)}),
		"another secret": stranger.Mint(auth.Grant{}),
		"unsigned":       base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + claims + ".",
		"spliced":        strings.Split(reader, ".")[0] + "." + claims + "." + signature,
		"another owner":  v.Mint(auth.Grant{Repos: []string{"other/*", "acm/*", "ACME/*"}, Access: auth.Admin}),
		"a near name":    v.Mint(auth.Grant{Repos: []string{"acme/secre", "acme/secret2", "acme/secret-*"}, Access: auth.Admin}),
	} {
		t.Run(name, func(t *testing.T) { v.checkRefused(t, token, readRoutes, writeRoutes, otherRoutes) })
	}
	v.checkRefused(t, reader, writeRoutes)
	v.checkRefused(t, v.Token, otherRoutes)
	if _, answer := v.try("/acme/secret.git", reader, readRoutes[1]); !strings.Contains(answer, v.id) {
		t.Errorf("a reader was told %q", answer)
	}
	if _, metrics := v.Servers[0].Do(http.MethodGet, "/metrics", "", nil); strings.Contains(metrics, "acme") {
		t.Error("/metrics names a repository")
	}
}

func TestPathsDoNotLeadOutOfScope(t *testing.T) {
	v := startVault(t)
	defer unchanged(t, v.ann, v.Servers[0].Remote("acme/secret"))()
	token := v.Mint(auth.Grant{Repos: []string{"mine/*", "acme/mine*", "peer/*"}, Access: auth.Admin})
	for _, base := range []string{
		"/mine/../acme/secret.git", "/mine/%2e%2e/acme/secret.git", "/mine/..%2facme%2fsecret.git", "/mine/%252e%252e%252facme.git",
		"/acme/mine/../secret.git", "/acme/mine.git/../secret.git", "/acme/mine.git/only/../../secret.git", "/acme/mine%00/../secret.git",
		"/acme/mine%2f..%2fsecret.git", "/acme/mine\\..\\secret.git", "//acme/secret.git", "/acme//secret.git", "/acme/secret",
		"/acme/secret.git.git", "/acme/secret.git/", "/acme/secret.git;mine", "/acme/secret.git/only/mine", "/peer/../acme/secret.git",
	} {
		for _, route := range append(readRoutes, writeRoutes...) {
			if _, answer := v.try(base, token, route); strings.Contains(answer, v.id) || strings.Contains(answer, "ok refs") {
				t.Errorf("%s%s: %q", base, route.path, answer)
			}
		}
	}
}

func TestNoTokenOpensPeerRoutes(t *testing.T) {
	v := startVault(t)
	for _, name := range []string{"", "ping", "commit", "read-index", "chunk", "feed", "absent"} {
		for _, token := range []string{"", v.Token, v.Secret} {
			status, answer := v.Servers[0].Do(http.MethodPost, "/peer/"+name, token, strings.NewReader(`{"Repo":"acme/secret"}`))
			if status != http.StatusForbidden {
				t.Errorf("/peer/%s: %d %q", name, status, answer)
			}
		}
	}
}

func TestGitIsToldWhyItMayNot(t *testing.T) {
	v := startVault(t)
	as := func(g auth.Grant, name string) string {
		return testcluster.WithToken(v.Servers[0].Remote(name), v.Mint(g))
	}
	v.ann.Fails("token expired", "ls-remote", as(auth.Grant{Expires: time.Now().Add(-time.Minute)}, "acme/secret"))
	v.ann.Fails("does not give read access", "ls-remote", as(auth.Grant{Repos: []string{"mine/*"}}, "acme/secret"))
	v.ann.Fails("does not give write access", "push", as(auth.Grant{Access: auth.Read}, "acme/new"), "main")
	v.ann.Fails("not found", "ls-remote", v.Servers[0].Remote("acme/new"))

	agent := as(auth.Grant{RefPrefixes: []string{"refs/heads/agent/4/"}}, "acme/secret")
	check := unchanged(t, v.ann, agent)
	v.ann.Commit(files{"a": "2"})
	for _, other := range []string{"main", ":main", "main:refs/heads/agent/42/x", "main:refs/tags/agent/4/x"} {
		v.ann.Fails("may only write refs that start with", "push", agent, "main:refs/heads/agent/4/x", other)
	}
	escape := pushBody(nil, fmt.Sprint(zero, " ", v.id, " refs/heads/agent/4/../../other"))
	checkSays(t, postPush(v.Servers[0], v.Mint(auth.Grant{RefPrefixes: []string{"refs/heads/agent/4/"}}), "acme/secret", escape), "ng refs/")
	check()
	v.ann.Git("push", agent, "main:refs/heads/agent/4/x")
}

// TestNoAPIRouteHintsAtARepository takes the routes from the API's own
// description, so that a new one is tried without being added here.
func TestNoAPIRouteHintsAtARepository(t *testing.T) {
	v := startVault(t)
	s := v.Servers[0]
	defer unchanged(t, v.ann, s.Remote("acme/secret"))()
	var description struct {
		Paths map[string]map[string]json.RawMessage
	}
	_, text := s.Do(http.MethodGet, "/api/v1/openapi.json", "", nil)
	if err := json.Unmarshal([]byte(text), &description); err != nil {
		t.Fatal(err)
	}
	outsider, tried := v.Mint(auth.Grant{Repos: []string{"mine/*"}, Access: auth.Admin}), 0
	for pattern, operations := range description.Paths {
		_, rest, ofRepo := strings.Cut(pattern, "/repos/{owner}/{name}")
		for method := range operations {
			if !ofRepo || method == "parameters" {
				continue
			}
			tried++
			for _, token := range []string{"", outsider} {
				try := func(name string) (int, string) {
					path := "/api/v1/repos/acme/" + name + regexp.MustCompile(`{.*?}`).ReplaceAllString(rest, "main")
					status, answer := s.Do(strings.ToUpper(method), path, token, strings.NewReader("{}"), "X-Request-Id", "same")
					return status, strings.ReplaceAll(answer, name, "NAME")
				}
				status, answer := try("secret")
				if absentStatus, absentAnswer := try("absent"); status < 401 || status > 403 || status != absentStatus || answer != absentAnswer {
					t.Errorf("%s %s: got %d %q, and for an absent repository %d %q", method, pattern, status, answer, absentStatus, absentAnswer)
				}
			}
		}
	}
	if _, list := s.Do(http.MethodGet, "/api/v1/repos", outsider, nil); tried < 10 || strings.Contains(list, "acme") {
		t.Errorf("%d routes were tried, and an outsider's list is %q", tried, list)
	}
}
