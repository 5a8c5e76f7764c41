package console_test

import (
	"bytes"
	"crypto/tls"
	"html"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

const (
	home = "/-/repos/acme/web"
	// attack is legal in the names of files, refs and tokens' subjects.
	attack = `"'><svg/onload=window.pwned=1>`
)

const readme = `# Welcome

<script>window.pwned = 1</script>

<img src=x onerror="window.pwned = 1"> [run](javascript:window.pwned=1) [code](src/main.go)
![remote](https://example.invalid/a.png) ![local](dot.png) ![vector](evil.svg)
`

// A site is a cluster with one repository, in which everything is hostile.
type site struct {
	*testcluster.Cluster
	*testcluster.Server
	t    *testing.T
	repo *testcluster.Repo
	// commit added all the files.
	commit string
}

func newSite(t *testing.T, config testcluster.Config) *site {
	t.Parallel()
	c := testcluster.Start(t, config)
	s := &site{Cluster: c, Server: c.Servers[0], t: t, repo: c.Init(t)}
	var dot bytes.Buffer
	png.Encode(&dot, image.NewGray(image.Rect(0, 0, 3, 3)))
	os.Symlink("<script>", filepath.Join(s.repo.Dir, "link"))
	s.repo.Commit(map[string]string{
		"README.md":   readme,
		"src/main.go": "package main\n\n// \u202e </td><script>window.pwned = 1</script> \xff\nfunc main() {}\n",
		"evil.html":   "<script>window.pwned = 1</script>\n",
		"evil.svg":    `<svg xmlns="http://www.w3.org/2000/svg" onload="window.pwned = 1"/>`,
		"dot.png":     dot.String(),
		"binary":      "a\x00b",
		"huge.txt":    strings.Repeat("0123456789abcde\n", 100_000),
		"info/refs":   "not for Git\n",
		"?#% \xff\n":  "odd\n",
		attack:        attack,
	})
	s.repo.Git("commit", "--amend", "--author", `a"&lt; <b>`, "-m", attack+"\n\n"+attack)
	s.commit = s.repo.ID("HEAD").String()
	s.push("main", "main:refs/heads/"+attack, "main:refs/tags/"+attack)
	return s
}

// proxy starts one that ends TLS, and gives each request to the next server.
func (s *site) proxy(config *tls.Config) *httptest.Server {
	var turn atomic.Int64
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetXForwarded()
		r.Out.URL.Scheme, r.Out.URL.Host = "http", s.Servers[int(turn.Add(1))%len(s.Servers)].Address
	}})
	proxy.TLS, proxy.EnableHTTP2 = config, true
	proxy.StartTLS()
	s.t.Cleanup(proxy.Close)
	return proxy
}

func (s *site) push(refspecs ...string) {
	s.repo.Git(append([]string{"push", s.Remote("acme/web")}, refspecs...)...)
}

// visit asks for a page as a browser that was signed in with a token, if any.
func (s *site) visit(token, path string) (int, string) {
	if token == "" {
		return s.Do(http.MethodGet, path, "", nil)
	}
	return s.Do(http.MethodGet, path, "", nil, "Cookie", "kedge-session="+token)
}

// page returns a page that must exist.
func (s *site) page(path string) string {
	s.t.Helper()
	status, body := s.visit(s.Token, path)
	if status != http.StatusOK {
		s.t.Fatalf("%s: status %d\n%s", path, status, body)
	}
	return body
}

// send returns an answer whose body is closed when the test ends.
func (s *site) send(method, path, body string, headers ...string) *http.Response {
	s.t.Helper()
	r, _ := http.NewRequest(method, s.URL+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := s.Client().Do(r)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { response.Body.Close() })
	return response
}

func (s *site) setPublic(public string) {
	s.t.Helper()
	status, body := s.Do(http.MethodPatch, "/api/v1/repos/acme/web/settings", s.Token, strings.NewReader(`{"public_read":`+public+`}`))
	if status != http.StatusOK {
		s.t.Fatal(body)
	}
}

// findAll returns the first group of each match in a page, unescaped.
func findAll(pattern, page string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(page, -1) {
		found = append(found, html.UnescapeString(match[1]))
	}
	return found
}

// collect gathers matches from a page, and from all the pages that follow it.
func (s *site) collect(path, pattern string) (found []string, pages int) {
	for next := []string{path}; len(next) > 0; pages++ {
		page := s.page(next[0])
		found, next = append(found, findAll(pattern, page)...), findAll(`rel="next" href="([^"]+)"`, page)
	}
	return found, pages
}
