package console_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kedge.dev/kedge/lab/certificate"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestARepositorysURLLeadsToItsPage(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	for path, want := range map[string]string{
		"/acme/web": home, "/acme/web/": home, "/acme/web.git": home, "/acme/web.git/": home,
		"/acme/web.git/active": home, "/acme/web.git/only/agent/7": home,
		"/acme/none": "/-/repos/acme/none", "/peer/web.git": "/-/repos/peer/web",
		"/acme": "", "/acme/web.git/HEAD": "", "/acme/%22x?go-get=1": "", "/api/v1": "", "/api/v2/repos": "",
	} {
		response := s.send(http.MethodGet, path, "")
		if got := response.Header.Get("Location"); got != want || (want == "") != (response.StatusCode == http.StatusNotFound) {
			t.Errorf("%s: status %d leads to %q, want %q", path, response.StatusCode, got, want)
		}
	}
}

// An import path has no port, so go and Git reach https://kedge.test through a tunnel, which has one far end.
func TestGoGet(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	for version, module := range map[string]string{"v1.2.0": "kedge.test/acme/lib", "v2.0.0": "kedge.test/acme/lib/v2"} {
		lib := s.Init(t)
		lib.Commit(map[string]string{"go.mod": "module " + module + "\n", "lib.go": "package lib\n", "deep/er/er.go": "package er\n"})
		lib.Git("push", s.Remote("acme/lib"), "+main", "main:refs/tags/"+version)
	}
	dir := t.TempDir()
	certFile, keyFile, _ := certificate.Write(dir, []string{"kedge.test"})
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	front := s.proxy(&tls.Config{Certificates: []tls.Certificate{pair}})
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		far, err := net.Dial("tcp", front.Listener.Addr().String())
		if err != nil {
			t.Error(err)
			return
		}
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go io.Copy(near, far)
		io.Copy(far, near)
	}))
	t.Cleanup(tunnel.Close)

	os.WriteFile(filepath.Join(dir, ".netrc"), []byte("machine kedge.test login x password "+s.Token+"\n"), 0o600)
	work := t.TempDir()
	var out []byte
	for _, args := range [][]string{
		{"mod", "init", "app"},
		{"get", "kedge.test/acme/lib"},
		{"get", "kedge.test/acme/lib/v2/deep/er"},
		{"list", "-m", "all"},
	} {
		command := exec.CommandContext(t.Context(), "go", args...)
		command.Dir = work
		command.Env = []string{
			"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "GOFLAGS=-modcacherw", "GOTOOLCHAIN=local", "GIT_CONFIG_NOSYSTEM=1",
			"XDG_CONFIG_HOME=" + os.DevNull, // or go's telemetry would still be writing when the test ends
			"GOPRIVATE=kedge.test", "GOPROXY=off", "https_proxy=" + tunnel.URL, "SSL_CERT_FILE=" + certFile, "GIT_SSL_CAINFO=" + certFile,
		}
		if out, err = command.CombinedOutput(); err != nil {
			t.Fatalf("go %q: %v\n%s", args, err, out)
		}
	}
	if want := "app\nkedge.test/acme/lib v1.2.0\nkedge.test/acme/lib/v2 v2.0.0\n"; string(out) != want {
		t.Errorf("the modules are %q, want %q", out, want)
	}
}
