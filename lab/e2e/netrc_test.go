package e2e

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
)

// withStaleNetrc gives a login a stale token in .netrc, and a good one in the helper. It returns the helper's setting, and its file.
func (w *watched) withStaleNetrc(t *testing.T, origin string) (helper, store string) {
	w.write(t, ".netrc", "machine 127.0.0.1 login bot password stale\n")
	w.r.Env = append(w.r.Env, "HOME="+w.home)
	store = w.write(t, "store", strings.Replace(origin, "//", "//bot:"+w.Token+"@", 1)+"\n")
	return "credential.helper=store --file=" + store, store
}

func TestStaleNetrcGivesWayToTheHelpersToken(t *testing.T) {
	c := start(t, config{})
	direct := c.Servers[0].Remote("acme/web")
	r := seed(t, c, direct, files{"f": "1"})
	var server *url.URL
	proxy := httptest.NewUnstartedServer(fullDuplex(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(server)
		r.Out.Host = r.In.Host
		r.SetXForwarded()
	}}))
	public := "http://" + proxy.Listener.Addr().String()
	server, _ = url.Parse(c.Add("--public-url", public).URL)
	proxy.Start()
	t.Cleanup(proxy.Close)
	for _, origin := range []string{c.Servers[0].URL, public} {
		for _, view := range []string{"", "/only/agent/", "/only/agent%2F"} {
			w := watch(t, c, r)
			helper, _ := w.withStaleNetrc(t, origin)
			remote := origin + "/acme/web.git" + view
			// A push that had lost its position could not make the branch again.
			for _, refspec := range []string{"main:agent/x", ":agent/x", "main:agent/x"} {
				r.Git("-c", helper, "push", remote, refspec)
			}
			checkRef(t, r, direct, "refs/heads/agent/x", "main")
			r.Git("-c", helper, "push", strings.Replace(remote, "//", "//bot@", 1), ":agent/x")
			checkRef(t, r, direct, "refs/heads/agent/x", "")
		}
	}
}

func TestStaleNetrcErasesNoTokenBehindAProxy(t *testing.T) {
	c := start(t, config{})
	w := watch(t, c, seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"}))
	w.rewrite(t, func(r *httputil.ProxyRequest) { r.Out.Host = "127.0.0.1:1" })
	helper, store := w.withStaleNetrc(t, w.origin)
	_, err := w.r.Try(nil, "-c", helper, "push", w.origin+"/acme/web.git", "main")
	if stored, _ := os.ReadFile(store); !strings.Contains(string(stored), c.Token) {
		t.Errorf("the helper has lost its token: %v", err)
	}
}

func TestHelpersStaleTokenIsDroppedThoughItIsRedirected(t *testing.T) {
	c := start(t, config{})
	w := watch(t, c, seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"}))
	for _, origin := range []string{c.Servers[0].URL, w.origin} {
		store := w.write(t, "store", strings.Replace(origin, "//", "//bot:stale@", 1)+"\n")
		w.r.Fails("Authentication failed", "-c", "credential.helper=store --file="+store, "push", origin+"/acme/web.git", "main")
		if stored, _ := os.ReadFile(store); len(stored) > 0 {
			t.Errorf("the helper still has %q", stored)
		}
	}
}
