package server

import (
	"strings"
	"testing"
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
