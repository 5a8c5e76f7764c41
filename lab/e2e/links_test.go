package e2e

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
)

// Each answer that names the cluster's host is asked for behind each kind of front.
func TestLinksLeadToPlainHTTPOnlyIfThatIsKnown(t *testing.T) {
	c := start(t, config{})
	direct, public := c.Servers[0], c.Add("--public-url", "https://public.example:8443/git/")
	r := seed(t, c, direct.Remote("acme/web"), files{"f": "1"})
	r.Git("push", direct.Remote("acme/empty"), "main:refs/tags/v1")
	batch := `{"operation": "upload", "objects": [{"oid": "` + strings.Repeat("a", 64) + `", "size": 1}]}`
	link := regexp.MustCompile(`(https?://[^\s"<]*)/acme/\w+\.git`)
	for _, front := range []struct {
		*server
		host, proto, want string
		isGuess           bool
	}{
		{direct, direct.Address, "", direct.URL, false},
		{direct, "git.example", "", "https://git.example", true},
		{direct, "127.0.0.1", "", "https://127.0.0.1", true},
		{direct, "127.0.0.1:8443", "", "https://127.0.0.1:8443", true},
		{direct, "git.example", "http", "http://git.example", false},
		{direct, "git.example", "HTTPS, http", "https://git.example", false},
		{direct, direct.Address, "https", "https://" + direct.Address, false},
		{public, public.Address, "", "https://public.example:8443/git", false},
		{public, "git.example", "http", "https://public.example:8443/git", false},
	} {
		ask := func(method, path, body, contentType string) (http.Header, string) {
			request, _ := http.NewRequestWithContext(t.Context(), method, front.URL+path, strings.NewReader(body))
			request.Host = front.host
			request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "User-Agent": {"JGit/6.10.0"}, "Content-Type": {contentType}}
			request.AddCookie(&http.Cookie{Name: "kedge-session", Value: c.Token})
			if front.proto != "" {
				request.Header.Set("X-Forwarded-Proto", front.proto)
			}
			response, err := c.Client().Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body)
			return response.Header, response.Header.Get("Location") + " " + string(answer)
		}
		for path, body := range map[string]string{
			"/acme/web.git/info/lfs/objects/batch": batch, "/acme/web" + pushListing: "", "/acme/web?go-get=1": "", "/-/repos/acme/web": "", "/-/repos/acme/empty": "",
		} {
			method := http.MethodGet
			if body != "" {
				method = http.MethodPost
			}
			_, answer := ask(method, path, body, "application/vnd.git-lfs+json")
			links := link.FindAllStringSubmatch(answer, -1)
			if isSpared := front.isGuess && strings.HasSuffix(path, pushListing); (len(links) == 0) != isSpared {
				t.Errorf("%s as %s %s has %d links: %.300q", path, front.host, front.proto, len(links), answer)
			}
			for _, found := range links {
				if found[1] != front.want {
					t.Errorf("%s as %s %s links to %s, want %s", path, front.host, front.proto, found[1], front.want)
				}
			}
		}
		header, _ := ask(http.MethodPost, "/-/sign-in", "token="+c.Token, "application/x-www-form-urlencoded")
		if got, want := strings.Contains(header.Get("Set-Cookie"), "Secure"), strings.HasPrefix(front.want, "https:"); got != want {
			t.Errorf("as %s %s, the cookie's Secure is %t", front.host, front.proto, got)
		}
	}
	for _, bad := range []string{"git.example", "ftp://git.example", "https://u:p@git.example", "https://git.example/?a"} {
		_, err := c.Kedge("serve", "--bucket", c.Bucket, "--cache", t.TempDir(), "--secret", c.Secret, "--public-url", bad)
		checkSays(t, fmt.Sprint(err), "--public-url: want a URL such as")
	}
}

func TestLFSWorksWhenGitSendsItsOwnAuthorization(t *testing.T) {
	installed.Need(t, "git-lfs")
	c := start(t, config{})
	server, _ := url.Parse(c.Servers[0].URL)
	forward := fullDuplex(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(server)
		r.SetXForwarded()
		r.Out.Host = r.In.Host
	}})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.Header.Values("Authorization")) > 1 { // As nginx does.
			http.Error(w, "duplicate header", http.StatusBadRequest)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	for i, header := range []string{"Authorization: Bearer " + c.Token, "AUTHORIZATION: basic " + base64.StdEncoding.EncodeToString([]byte("x:"+c.Token))} {
		writer, reader := c.Init(t), c.Init(t)
		for _, r := range []*repo{writer, reader} {
			r.Git("lfs", "install", "--local")
			r.Git("config", "lfs.transfer.maxretries", "1")
			r.Git("config", "http."+proxy.URL+"/.extraHeader", header)
			r.Git("remote", "add", "origin", fmt.Sprint(proxy.URL, "/acme/web", i, ".git"))
		}
		writer.Git("lfs", "track", "*.bin")
		writer.Commit(files{"a.bin": "large"})
		writer.Git("push", "origin", "main")
		reader.Git("pull", "origin", "main")
		checkSays(t, reader.Git("lfs", "ls-files"), "* a.bin")
	}
}
