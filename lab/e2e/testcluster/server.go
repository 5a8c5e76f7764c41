package testcluster

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/lab/client"
)

// maxShownLogBytes is how much of each server's log a failed test is shown.
const maxShownLogBytes = 4 << 10

// A Server is one `kedge serve`. It keeps its address and cache when restarted.
type Server struct {
	// Name is "s0" for the first server, and so on. URL has no path and no token.
	Name, URL, Address, Cache string
	// Flags are used, after the cluster's, whenever the server starts.
	Flags []string
	// Program, unless empty, is started in place of this source's.
	Program string

	cluster *Cluster
	logPath string
	process *child.Process
}

func newServer(c *Cluster, flags []string) *Server {
	dir := c.t.TempDir()
	s := &Server{
		Name: "s" + strconv.Itoa(len(c.Servers)), Address: child.FreeAddress(), Cache: filepath.Join(dir, "cache"),
		Flags: flags, Program: c.Program, cluster: c, logPath: filepath.Join(dir, "log"),
	}
	s.URL = c.trust.scheme + "://" + s.Address
	c.t.Cleanup(func() {
		s.Kill()
		log := s.Log()
		if strings.Contains(log, "panic") || strings.Contains(log, "fatal error") {
			c.t.Errorf("%s crashed:\n%.8000s", s.Name, log)
		} else if c.t.Failed() {
			c.t.Logf("the end of the log of %s:\n%s", s.Name, log[max(0, len(log)-maxShownLogBytes):])
		}
	})
	return s
}

// Start starts a server that is down, and waits until it is ready.
func (s *Server) Start() {
	c := s.cluster
	c.t.Helper()
	ctx, cancel := withPatience(context.Background())
	defer cancel()
	grace := []string{"--drain-grace=0s"}
	if c.DefaultGrace {
		grace = nil
	}
	process, err := child.Command{
		Argv: slices.Concat([]string{
			cmp.Or(s.Program, Program(c.t)), "serve", "--dev", "--name", s.Name, "--listen", s.Address, "--cache", s.Cache, "--bucket", c.Bucket, "--secret", c.Secret,
		}, grace, c.trust.flags, c.Flags, s.Flags),
		Env: c.environment(), Log: s.logPath, Ready: func(context.Context) bool { return s.Ready() },
	}.Start(ctx)
	if err != nil {
		c.t.Fatalf("%s did not start: %v", s.Name, err)
	}
	s.process = process
}

// Signal sends a signal, such as SIGSTOP, to a server that is up.
func (s *Server) Signal(signal syscall.Signal) {
	s.cluster.t.Helper()
	must(s.cluster.t, s.process.Signal(signal))
}

// Wait returns the result of the process, once it has ended.
func (s *Server) Wait() error {
	ctx, cancel := withPatience(context.Background())
	defer cancel()
	select {
	case <-s.process.Exited():
		if state := s.process.Wait(); !state.Success() {
			return errors.New(state.String())
		}
		return nil
	case <-ctx.Done():
		return errors.New(s.Name + " is still running")
	}
}

// Stop ends the server with SIGTERM, and requires it to end well.
func (s *Server) Stop() {
	s.cluster.t.Helper()
	s.Signal(syscall.SIGTERM)
	must(s.cluster.t, s.Wait())
}

// Kill ends the server, if it is up, as a crash would.
func (s *Server) Kill() {
	if s.process != nil {
		s.process.Stop(syscall.SIGKILL, waitTimeout)
	}
}

// Wipe removes the cache folder, whether or not the server is up.
func (s *Server) Wipe() {
	s.cluster.t.Helper()
	gone := s.Cache + ".wiped" // A running server makes its folder again at any moment.
	if err := os.Rename(s.Cache, gone); !os.IsNotExist(err) {
		must(s.cluster.t, err)
	}
	must(s.cluster.t, os.RemoveAll(gone))
}

// Log returns all that the server has logged, in all its runs.
func (s *Server) Log() string {
	log, _ := os.ReadFile(s.logPath)
	return string(log)
}

// Remote returns the URL of a repository, such as "acme/web", with the cluster's
// Token in it. See [WithToken].
func (s *Server) Remote(repo string) string {
	return WithToken(s.URL+"/"+repo+".git", s.cluster.Token)
}

// Ready reports whether /readyz says so.
func (s *Server) Ready() bool {
	response, err := s.cluster.Client().Get(s.URL + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Do sends a request with a bearer token, unless that is empty, and with headers
// given as names and values in turn. It returns the answer's status and body.
// A call that must name a position, and names none, is sent with since=any.
func (s *Server) Do(method, path, token string, body io.Reader, headers ...string) (int, string) {
	t := s.cluster.t
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, s.URL+client.AnySince(method, path), body)
	must(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := s.cluster.Client().Do(request)
	must(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(answer)
}

// Metric adds up the samples of a metric that have all the given labels, each
// written as /metrics writes it: `kind="push"`.
func (s *Server) Metric(name string, labels ...string) (sum float64) {
	s.cluster.t.Helper()
	_, text := s.Do(http.MethodGet, "/metrics", "", nil)
	for line := range strings.Lines(text) {
		lacks := func(label string) bool { return !strings.Contains(line, label) }
		if (strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{")) && !slices.ContainsFunc(labels, lacks) {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			must(s.cluster.t, err)
			sum += value
		}
	}
	return sum
}
