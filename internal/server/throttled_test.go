package server

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Git shows no body of a failed POST, so the refusal goes under 200 unless that would keep the client from repeating it.
func TestEveryRequestOfAThrottledFetchCanBeRepeatedOrShowsWhy(t *testing.T) {
	repeats := map[string]bool{
		"git/2.39.5": false, "git/2.56.0.windows.1": false, "git/2.98.0": true, "git/2.100.1": true, "git/3.0.0": true,
		"git/3.0 (libgit2 1.9.0)": false, "JGit/6.10.0": false,
	}
	w := newWorld(t)
	for route, row := range doorRows {
		if !strings.HasSuffix(route, "git-upload-pack") {
			continue
		}
		s := w.newScene(row, doorEvent{})
		s.useUpRate()
		for agent, repeatsPosts := range repeats {
			asked := row
			asked.headers = append([]string{"User-Agent: " + agent}, row.headers...)
			want := "200"
			if repeatsPosts || strings.HasPrefix(route, "GET") {
				want = "429"
			}
			_, answer := s.ask(route, asked)
			if !strings.HasPrefix(answer, want) || !strings.Contains(answer, "Retry-After:[10]") || !strings.Contains(answer, "requests limit of token:") {
				t.Errorf("%s from %s should answer %s, with the limit and when to try again: %.400s", route, agent, want, answer)
			}
		}
	}
}

// No Git repeats a push's POST, and the first that have http.maxRetries repeat no fetch's.
func TestRequestThatGitCannotRepeatWaitsForItsRate(t *testing.T) {
	w := newWorld(t)
	for _, route := range []string{gitPush, "POST /{owner}/{name}.git/git-upload-pack"} {
		row := doorRows[route]
		row.headers = append([]string{"User-Agent: git/2.56.0"}, row.headers...)
		s := w.newScene(row, doorEvent{})
		s.useUpRate()
		// The rate allows a request only once this one has been refused.
		var looks atomic.Int64
		s.tested.gate.Limits.Now = func() time.Time { return stopped.Add(time.Duration(looks.Add(1)-1) * time.Second) }
		if succeeded, answer := s.ask(route, row); !succeeded {
			t.Errorf("%s should wait, and succeed: %.400s", route, answer)
		}
	}
}
