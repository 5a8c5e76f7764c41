package server

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
)

func TestCopyOfARefusedPushIsStoppedThoughAnotherToItsURLWasAccepted(t *testing.T) {
	t.Parallel()
	for _, order := range [][]string{{"topic/one", "other"}, {"other", "topic/one"}} {
		atSite(t, func(s *site) {
			const plain, asGit = "/" + string(parent) + ".git/", "User-Agent: git/2.39.5"
			n := s.start()
			n.create(parent)
			none, tip := hashtest.None, idIn(n.do("GET "+apiOf(parent)+"/refs/main", ""))
			accepted := func(url, branch, from, to string, headers ...string) bool {
				body := string(pktline.Appendf(nil, "%s %s refs/heads/%s\x00report-status", from, to, branch)) + pktline.Flush
				if to != none {
					body += string((&compose.Pack{Hash: hashtest.Hash}).Bytes())
				}
				answer := n.do("POST "+url+"git-receive-pack", body, append(headers, "Content-Type: application/x-git-receive-pack-request")...)
				return strings.Contains(answer, "ok refs/heads/"+branch)
			}
			accepted(plain, "topic", none, tip)
			listed := strings.TrimSuffix(n.do("GET "+plain+"info/refs?service=git-receive-pack", "", asGit), "info/refs")
			for _, branch := range order {
				if got, want := accepted(listed, branch, none, tip, asGit), branch == "other"; got != want {
					s.Fatalf("%s is accepted: %v; want %v", branch, got, want)
				}
			}
			if !accepted(plain, "topic", tip, none) {
				s.Fatal("the branch that was in the way is not deleted")
			}
			if accepted(listed, "topic/one", none, tip, asGit) || strings.Contains(n.do("GET "+apiOf(parent)+"/refs", ""), "topic/one") {
				s.Errorf("after pushes to %q, a copy of the refused one has applied", order)
			}
		})
	}
}
