package admin_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestFlagWinsOverTheEnvironmentEvenIfItRepeatsIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	staging := "file://" + t.TempDir()
	live, other := viaServer(t, c), way{t, c, []string{"--bucket", staging, "--work-dir", t.TempDir()}}
	live.run("repo", "create", "acme/web")
	other.run("repo", "create", "acme/web")

	c.Env = []string{"KEDGE_SERVER=" + c.Servers[0].URL, "KEDGE_TOKEN=" + c.Token, "KEDGE_BUCKET=" + staging}
	other.run("repo", "delete", "acme/web")
	live.run("repo", "show", "acme/web")
	other.fails("not found", "repo", "show", "acme/web")
	for _, flag := range []string{"--bucket", "--server", "--cluster"} {
		way{t, c, nil}.fails("is empty", "repo", "delete", "acme/web", flag, "")
	}
	c.Env = []string{"KEDGE_BUCKET=" + c.Bucket}
	way{t, c, nil}.fails("give --server", "repo", "delete", "acme/web", "--token", "of another cluster")
	other.fails("only one of", "repo", "delete", "acme/web", "--server", c.Servers[0].URL)
	live.run("repo", "show", "acme/web")
}

func TestCommandsChangeNothingThroughAGatewayThatIgnoresConditions(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work := c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", c.Servers[0].Remote("acme/web"), "main")
	store, err := url.Parse(c.Bucket)
	if err != nil {
		t.Fatal(err)
	}
	gateway := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: store.Scheme, Host: store.Host})
		if r.In.Method == http.MethodPut {
			r.Out.Header.Del("If-Match")
			r.Out.Header.Del("If-None-Match")
			if !strings.Contains(r.In.URL.Path, "/cluster/probe/") {
				t.Errorf("%s was written", r.In.URL.Path)
			}
		}
	}})
	defer gateway.Close()

	w := way{t, c, []string{"--bucket", gateway.URL + store.Path, "--work-dir", t.TempDir()}}
	for _, command := range [][]string{
		{"repo", "gc", "acme/web"}, {"repo", "delete", "acme/web"}, {"import", "acme/app", work.Dir}, {"repair", "acme/web", "--from", t.TempDir()},
	} {
		w.fails("would lose pushes", command...)
	}
	w.run("repo", "show", "acme/web")
	w.run("export", "acme/web", t.TempDir())
}

func TestTokenIsNoWiderThanWasAsked(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	w, narrow := way{t, c, nil}, c.Mint(auth.Grant{Repos: []string{"acme/web"}})
	c.Env = []string{"KEDGE_SECRET=" + c.Secret, "KEDGE_SERVER=" + c.Servers[0].URL}
	if got := result[api.Token](w, "token", "--token", narrow).Repos; strings.Join(got, " ") != "acme/web" {
		t.Errorf("a token that was narrowed from one for acme/web is for %q", got)
	}
	w.fails("not both", "token", "--token", narrow, "--secret", c.Secret)
	w.fails("token", "token", "--token", "")
	for _, flag := range []string{"--repo", "--ref-prefix", "--view"} {
		w.fails("is empty", "token", flag, "")
	}
	c.Env = append(c.Env, "KEDGE_REPO=")
	w.fails("is empty", "token")
}

func TestRefNameThatIsNotUTF8KeepsItsBytes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	const name = "refs/heads/caf\xe9"
	work, w, remote := c.Init(t), viaServer(t, c), c.Servers[0].Remote("acme/web")
	work.Commit(map[string]string{"a": "1"})
	tip := work.Commit(map[string]string{"a": "2"}).String()
	work.Git("push", remote, "main:"+name)
	w.run("repo", "fork", "acme/web", "ann/web")
	for _, change := range []string{"max_push_bytes=1GB", "default_branch=refs/heads/caf\ufffd"} {
		w.run("repo", "set", "ann/web", change)
		if head := work.Git("ls-remote", "--symref", c.Servers[0].Remote("ann/web"), "HEAD"); !strings.Contains(head, name) {
			t.Errorf("after %s, HEAD is %q", change, head)
		}
	}

	work.Git("push", "--force", remote, "main~1:"+name)
	if got := w.run("log", "acme/web", "--ref", name); !strings.Contains(got, "forced "+tip) {
		t.Errorf("the log is %q", got)
	}
	w.run("repo", "restore", "acme/web", name)
	if got := work.Listed(remote)[name]; got != tip {
		t.Errorf("the ref is at %s, not %s", got, tip)
	}
}
