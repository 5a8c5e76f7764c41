package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A rewriting is what a proxy does to a URL.
type rewriting struct {
	prefix                 string
	namesPrefix, dropsPort bool
	// isSilent says that it adds no header, and hidesScheme that it adds only those that do not tell the URL.
	isSilent, hidesScheme bool
	// isPublic says that the server is told the proxy's URL.
	isPublic bool
}

// push has a client push through such a proxy, and fails unless that names a position.
func (w rewriting) push(t *testing.T, c *cluster, client otherClient, name string) error {
	server, _ := url.Parse(c.Servers[0].URL)
	var bound atomic.Bool
	proxy := httptest.NewServer(fullDuplex(http.StripPrefix(w.prefix, &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(server)
		if !w.isSilent {
			r.SetXForwarded()
		}
		if w.hidesScheme {
			r.Out.Header.Del("X-Forwarded-Proto")
		}
		r.Out.Host = r.In.Host
		if w.dropsPort {
			r.Out.Host = "127.0.0.1"
		}
		if w.namesPrefix {
			r.Out.Header.Set("X-Forwarded-Prefix", w.prefix)
		}
		if r.In.Method == http.MethodPost && strings.Contains(r.In.URL.Path, "/~") {
			bound.Store(true)
		}
	}})))
	defer proxy.Close()
	if w.isPublic {
		server, _ = url.Parse(c.Add("--public-url", proxy.URL+w.prefix).URL)
	}

	r, remote := c.Init(t), testcluster.WithToken(proxy.URL+w.prefix+"/"+name+".git", c.Token)
	r.Commit(files{"f": "1"})
	r.Git("remote", "add", "origin", remote)
	args := client.command("push", remote, "0")
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir, cmd.Env = r.Dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir()}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	checkRef(t, r, c.Servers[0].Remote(name), "refs/heads/main", "main")
	if !bound.Load() && !w.hidesScheme {
		t.Error("the push named no position")
	}
	return nil
}

func TestOtherClientsPushThroughAProxyThatRewrites(t *testing.T) {
	c, clients := start(t, config{Servers: 1}), otherClients(t)
	for i, test := range []struct {
		client string
		rewriting
	}{
		{"libgit2", rewriting{dropsPort: true}},
		{"libgit2", rewriting{prefix: "/git", namesPrefix: true, dropsPort: true}},
		{"dulwich", rewriting{prefix: "/git", namesPrefix: true}},
		{"libgit2", rewriting{prefix: "/git", isPublic: true}},
		{"dulwich", rewriting{prefix: "/git", isPublic: true}},
		{"dulwich", rewriting{prefix: "/git", dropsPort: true, isSilent: true, isPublic: true}},
		{"libgit2", rewriting{prefix: "/git", dropsPort: true, isSilent: true, isPublic: true}},
	} {
		t.Run(fmt.Sprint(test.client, i), func(t *testing.T) {
			client := clients[test.client]
			if err := exec.CommandContext(t.Context(), client.probe[0], client.probe[1:]...).Run(); err != nil {
				installed.Missing(t, "%s is not here (%s)", test.client, client.install)
			}
			if err := test.push(t, c, client, fmt.Sprint("acme/web", i)); err != nil {
				t.Error(err)
			}
		})
	}
}

// Such a request does not show its scheme, which these clients do without.
func TestOtherClientsAreGivenAPositionBehindASilentProxy(t *testing.T) {
	rewriting{isSilent: true}.pushByPath(t)
}

func TestOtherClientsPushThroughAProxyThatTellsNoScheme(t *testing.T) {
	rewriting{prefix: "/git", hidesScheme: true}.pushByPath(t)
}

// pushByPath is for the clients that can follow a redirect to a path.
func (w rewriting) pushByPath(t *testing.T) {
	c, clients := start(t, config{Servers: 1}), otherClients(t)
	for _, name := range []string{"libgit2", "go-git"} {
		t.Run(name, func(t *testing.T) {
			client := clients[name]
			if err := exec.CommandContext(t.Context(), client.probe[0], client.probe[1:]...).Run(); err != nil {
				installed.Missing(t, "%s is not here (%s)", name, client.install)
			}
			if err := w.push(t, c, client, "acme/"+name); err != nil {
				t.Error(err)
			}
		})
	}
}
