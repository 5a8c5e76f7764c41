package target

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/textproto"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/client"
)

// maxChildrenPerCore bounds the git processes at work, as a web server would.
// An open load past saturation would otherwise use up the machine's memory.
const maxChildrenPerCore = 4

var stockSettings = []string{
	"http.receivepack=true", "receive.autogc=false", "uploadpack.allowFilter=true", "uploadpack.allowAnySHA1InWant=true",
}

// Stock serves bare repositories with git http-backend. It imitates views with
// hidden refs, and reports its children's CPU time at /metrics.
type Stock struct {
	root, token string
	children    chan struct{}
	cpu         atomic.Int64 // nanoseconds
}

// NewStock returns a server for the repositories under root.
func NewStock(root, token string) *Stock {
	return &Stock{root: root, token: token, children: make(chan struct{}, maxChildrenPerCore*runtime.NumCPU())}
}

// StartStock serves the repositories under root on a loopback port.
func StartStock(root string) (c *Cluster, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	c = &Cluster{Token: rand.Text(), Servers: []Process{{URL: "http://" + listener.Addr().String()}}}
	server := &http.Server{Handler: NewStock(root, c.Token), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	return c, func() { _ = server.Shutdown(context.Background()) }, nil
}

func (s *Stock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/metrics" {
		fmt.Fprintln(w, cpuMetric, time.Duration(s.cpu.Load()).Seconds())
		return
	}
	if _, password, _ := r.BasicAuth(); password != s.token {
		w.Header().Set("WWW-Authenticate", `Basic realm="git"`)
		w.WriteHeader(http.StatusUnauthorized)
		return
	}
	select {
	case s.children <- struct{}{}:
		defer func() { <-s.children }()
	case <-r.Context().Done():
		return
	}
	if err := s.runBackend(w, r); err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
}

// runBackend is a CGI gateway. That of net/http refuses chunked requests, and
// does not tell what a child cost.
func (s *Stock) runBackend(w http.ResponseWriter, r *http.Request) error {
	_ = http.NewResponseController(w).EnableFullDuplex()
	cmd := exec.CommandContext(r.Context(), "git", "http-backend")
	cmd.Env, cmd.Stdin = s.environment(r), r.Body
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error {
		if r.Body != http.NoBody && strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
			return nil // a push that is killed would leave lock files
		}
		return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM)
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	defer func() {
		_ = stdout.Close()
		_ = cmd.Wait() // the client hears of a failure from git itself
		s.cpu.Add(int64(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()))
	}()
	output := bufio.NewReaderSize(stdout, 64<<10)
	header, err := textproto.NewReader(output).ReadMIMEHeader()
	if err != nil {
		return fmt.Errorf("read the answer of git http-backend: %w", err)
	}
	maps.Copy(w.Header(), http.Header(header))
	status, _, _ := strings.Cut(header.Get("Status"), " ")
	if code, err := strconv.Atoi(status); err == nil {
		w.WriteHeader(code)
	}
	_, _ = io.Copy(w, output)
	return nil
}

func (s *Stock) environment(r *http.Request) []string {
	path, settings := strings.Replace(r.URL.Path, "/~/", "/", 1), stockSettings // Here every push is bound on arrival.
	if repository, rest, ok := strings.Cut(path, ".git/only/"); ok {
		end := max(strings.LastIndex(rest, "/info/refs"), strings.LastIndex(rest, "/git-"), 0)
		path = repository + ".git" + rest[end:]
		settings = append([]string{
			"transfer.hideRefs=refs", "transfer.hideRefs=!refs/heads/main", "transfer.hideRefs=!refs/heads/" + rest[:end],
		}, settings...)
	}
	return append(client.GitEnv(settings...),
		"GIT_PROJECT_ROOT="+s.root, "GIT_HTTP_EXPORT_ALL=1", "PATH_INFO="+path,
		"REQUEST_METHOD="+r.Method, "QUERY_STRING="+r.URL.RawQuery, "CONTENT_TYPE="+r.Header.Get("Content-Type"),
		"HTTP_CONTENT_ENCODING="+r.Header.Get("Content-Encoding"), "GIT_PROTOCOL="+r.Header.Get("Git-Protocol"))
}
