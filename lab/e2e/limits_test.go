package e2e

import (
	"strings"
	"testing"
)

func TestGitShowsTheLimit(t *testing.T) {
	c := start(t, config{Servers: 2})
	remote := c.Servers[1].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	// The command goes to the first server, which must tell the second.
	set := func(changes ...string) {
		t.Helper()
		if out, err := c.Kedge(append([]string{"limits", "--server", c.Servers[0].URL, "--token", c.Token, "owner:acme"}, changes...)...); err != nil {
			t.Fatal(out, err)
		}
	}
	set("refs=2", "repositories=1")
	ann.Git("push", remote, "main:second")
	ann.Fails("over the refs limit of owner:acme", "push", remote, "main:third")
	ann.Fails("over the repositories limit of owner:acme", "push", c.Servers[1].Remote("acme/other"), "main")

	set("refs=default", "bytes=1")
	ann.Fails("over the bytes limit of owner:acme", "push", remote, "main:third")

	set("bytes=default", "requests=1")
	// Version 2 is also refused in a POST, whose body Git would not show.
	for _, command := range [][]string{{"ls-remote", remote}, {"-c", "protocol.version=0", "ls-remote", remote}} {
		for refusals := 0; refusals < 3; {
			if _, err := ann.Try(nil, command...); err != nil {
				refusals++
				if !strings.Contains(err.Error(), "over the requests limit of owner:acme") {
					t.Fatalf("want git %v to show the limit: %v", command, err)
				}
			}
		}
	}
	ann.Git("push", remote, ":second")
}

func TestForkIsWithinItsOwnersLimitOfRefs(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	seed(t, c, s.Remote("acme/web"), files{"a": "1"}).Git("push", s.Remote("acme/web"), "main:second")
	kedge := func(args ...string) (string, error) {
		return c.Kedge(append(args, "--server", s.URL, "--token", c.Token)...)
	}
	// Shared refs are not added, so they do not count for the token.
	for _, command := range []string{"limits owner:small refs=1", "limits owner:exact refs=2", "limits subject:* refs=1", "repo fork acme/web exact/web"} {
		if out, err := kedge(strings.Fields(command)...); err != nil {
			t.Fatal(out, err)
		}
	}
	out, err := kedge("repo", "fork", "acme/web", "small/web")
	if err == nil {
		t.Fatal("want the fork to be refused")
	}
	checkSays(t, out+err.Error(), "over the refs limit of owner:small")
}
