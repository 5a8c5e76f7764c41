package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

// rewinding is the uses of commands that undo pushes on purpose, and must do so only once. They follow the first step.
var rewinding = []step{
	{command: "import", arguments: "OWNER/web WORK --replace"},
	{command: "repo restore", arguments: "OWNER/web moving --at NOW"},
	{command: "mirror", arguments: "OWNER/moved WORK --finish --force"},
}

// deleting is the commands whose purpose is to take a repository with all its pushes. An undelete brings those back.
var deleting = []string{"repo delete", "owner delete"}

// killAtWrite runs a command, and kills it once the server has answered so many requests that may write. It reports whether it did.
func (s story) killAtWrite(words []string, writes int64) bool {
	target, _ := url.Parse(s.c.Servers[0].URL)
	isWrite := func(r *http.Request) bool {
		return r.Method != http.MethodGet && !strings.HasSuffix(r.URL.Path, "/consent") // The restore's own answer follows that.
	}
	return s.killBehind(httputil.NewSingleHostReverseProxy(target), isWrite, writes, func(proxy string) []string {
		return slices.Concat(words, []string{"--server", proxy, "--token", s.c.Token})
	})
}

// killBehind is the same for anything that the command reaches through a proxy. Words is given the proxy's URL.
func (s story) killBehind(forward http.Handler, isWrite func(*http.Request) bool, writes int64, words func(proxy string) []string) bool {
	var command atomic.Pointer[exec.Cmd]
	var answered atomic.Int64
	started := make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Set("X-Forwarded-Proto", "http")
		answer := httptest.NewRecorder()
		forward.ServeHTTP(answer, r)
		if isWrite(r) {
			answered.Add(1)
		}
		if answered.Load() >= writes {
			<-started
			_ = command.Load().Process.Kill() // It may have been killed already.
			return
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w) // The command says if that fails.
	}))
	defer proxy.Close()
	command.Store(exec.Command(testcluster.Program(s.T), words(proxy.URL)...))
	command.Load().Env = append(os.Environ(), "KEDGE_WORK_DIR="+s.TempDir(), "AWS_EC2_METADATA_DISABLED=true")
	if err := command.Load().Start(); err != nil {
		s.Fatal(err)
	}
	close(started)
	_ = command.Load().Wait() // A repeat may be refused.
	return answered.Load() >= writes
}

// Each command is killed after each of its writes in turn, for an owner of its own. Then come pushes, and the same command.
func TestNoRepeatOfACommandUndoesAPush(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--webhook-private"}})
	all, interrupted := slices.Concat(steps[:1], rewinding, steps[1:]), map[step]bool{}
	for writes, goesOn := int64(1), true; goesOn; writes++ {
		goesOn = false
		s, pusher := newStory(t, c, fmt.Sprint("acme", writes), "http://127.0.0.1:1"), c.Init(t)
		s.work = newWork(t, c)
		for _, st := range all {
			if slices.Contains(reading, st.command) || st.command == "repair" { // That is among mendings.
				continue
			}
			if s.interruptAndRepeat(st, pusher, writes) {
				interrupted[st], goesOn = true, true
			}
		}
	}
	for _, st := range append(slices.Clone(rewinding), steps[0]) {
		if !interrupted[st] {
			t.Errorf("kedge %s %s was never interrupted", st.command, st.arguments)
		}
	}
}

// interruptAndRepeat reports false if the command ends with fewer writes.
func (s story) interruptAndRepeat(st step, pusher *testcluster.Repo, writes int64) bool {
	acknowledged := map[string]string{}
	push := func(repo string, branches ...string) {
		id := pusher.Commit(map[string]string{"pushed": rand.Text()}).String()
		for _, branch := range branches {
			if s.field("repos/"+repo, "name") != repo {
				continue
			}
			if _, err := pusher.Try(nil, "push", s.c.Servers[0].Remote(repo), "main:refs/heads/"+branch); err == nil {
				acknowledged["repos/"+repo+"/refs/"+branch] = id
			}
		}
	}
	push(s.owner+"/web", "moving")
	words := s.words(st)
	if slices.Contains(rewinding, st) {
		push(s.owner+"/web", "moving") // It has something to undo.
	}
	clear(acknowledged)
	if !s.killAtWrite(words, writes) || slices.Contains(deleting, st.command) {
		return false
	}
	for _, repo := range regexp.MustCompile(s.owner+`/[a-z]+`).FindAllString(strings.Join(words, " "), -1) {
		push(repo, "moving", "new"+rand.Text())
	}
	s.killAtWrite(words, math.MaxInt64)
	for path, want := range acknowledged {
		if got := s.field(path, "id"); got != want {
			s.Errorf("after a repeat of kedge %s %s that was killed at write %d, %s is %s; want %s", st.command, st.arguments, writes, path, got, want)
		}
	}
	return true
}
