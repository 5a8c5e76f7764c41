package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

// The other tests run with either hash. These are about where the two meet.

func initWith(t *testing.T, c *cluster, h git.Hash) *repo {
	t.Helper()
	r := c.Init(t)
	r.Dir = t.TempDir()
	r.Env = append(r.Env, "GIT_DEFAULT_HASH="+h.String())
	r.Git("init", "-q", "-b", "main")
	r.Commit(files{"a": "1"})
	return r
}

func checkFormat(t *testing.T, c *cluster, remote string, want *repo) {
	t.Helper()
	if got := c.Clone(t, remote).ID("main"); got != want.ID("main") {
		t.Errorf("a clone has %v, want %v", got, want.ID("main"))
	}
}

func checkNamesBoth(t *testing.T, said string) {
	t.Helper()
	checkSays(t, said, "sha1")
	checkSays(t, said, "sha256")
}

// firstPush is what a client sends that was shown a name whose hash was open.
func firstPush(r *repo, ref string) []byte {
	tip := r.ID("main")
	return pushBody(r.Pack("main"), fmt.Sprint(tip.Hash().Hex(git.ID{}), " ", tip, " ", ref))
}

// pushFirst stands in for a Git before 2.41, which cannot choose SHA-256.
func pushFirst(t *testing.T, c *cluster, r *repo, name string) {
	t.Helper()
	s := c.Servers[0]
	_, err := r.Try(nil, "push", s.Remote(name), "main")
	if err != nil && r.ID("main").Hash() == git.SHA256 && strings.Contains(err.Error(), "unexpected capabilities^{}") {
		create, _ := s.Do("PUT", "/api/v1/repos/"+name, c.Token, strings.NewReader(`{"object_format": "sha256"}`))
		if create == http.StatusCreated {
			r.Git("push", s.Remote(name), "main")
		} else {
			checkSays(t, postPush(s, c.Token, name, firstPush(r, "refs/heads/main")), "ok refs/heads/main")
		}
	} else if err != nil {
		t.Fatal(err)
	}
}

func TestHashesDoNotMix(t *testing.T) {
	c := start(t, config{Servers: 2})
	a, b := c.Servers[0], c.Servers[1]
	call := func(method, path, body string, want int) string {
		t.Helper()
		status, answer := a.Do(method, "/api/v1/repos/"+path, c.Token, strings.NewReader(body))
		if status != want {
			t.Fatalf("%s %s: got %d %s, want %d", method, path, status, answer, want)
		}
		return answer
	}
	for _, h := range git.Hashes {
		name := "acme/" + h.String()
		own, other := initWith(t, c, h), initWith(t, c, h.Other())
		if answer := call("PUT", name, "", http.StatusCreated); strings.Contains(answer, "object_format") {
			t.Errorf("an empty repository has a format: %s", answer)
		}
		own.Git("ls-remote", b.Remote(name)) // So that server knows it as it is now.
		pushFirst(t, c, own, name)
		checkFormat(t, c, b.Remote(name), own)
		checkSays(t, call("GET", name, "", http.StatusOK), h.String())
		checkSays(t, call("GET", name+"/events", "", http.StatusOK), `"`+h.Hex(git.ID{})+`"`)

		check := unchanged(t, own, a.Remote(name))
		other.Fails("hash algorithm", "push", a.Remote(name), "main:topic")
		checkNamesBoth(t, postPush(b, c.Token, name, firstPush(other, "refs/heads/topic")))
		checkNamesBoth(t, postPush(b, c.Token, name, firstPush(other, "refs/for/main")))
		bundle := string(other.Pipe(nil, "bundle", "create", "-", "main"))
		checkNamesBoth(t, call("PUT", name+"/bundle", bundle, http.StatusConflict))
		checkNamesBoth(t, call("POST", name+"/refs", fmt.Sprintf(`{"updates": [{"ref": "x", "new": "%v"}]}`, other.ID("main")), http.StatusConflict))
		_, fetched := b.Do("POST", "/"+name+".git/git-upload-pack", c.Token, strings.NewReader(packet("want "+other.ID("main").String())+"00000009done\n"),
			"Content-Type", "application/x-git-upload-pack-request")
		checkNamesBoth(t, fetched)

		call("PUT", name+"-other", fmt.Sprintf(`{"object_format": "%v"}`, h.Other()), http.StatusCreated)
		own.Fails("fatal", "push", a.Remote(name+"-other"), "main")
		other.Git("push", a.Remote(name+"-other"), "main")
		checkNamesBoth(t, call("POST", name+"/merges", fmt.Sprintf(`{"target": "main", "source": "main", "source_repo": "%s-other"}`, name), http.StatusConflict))
		checkNamesBoth(t, call("GET", name+"/compare?target=main&source=main&source_repo="+name+"-other", "", http.StatusConflict))
		checkNamesBoth(t, call("POST", name+"/checks", fmt.Sprintf(`{"commit": "%v", "name": "ci", "state": "success"}`, other.ID("main")), http.StatusConflict))
		check()

		call("POST", name+"/forks", fmt.Sprintf(`{"name": "%s-fork"}`, name), http.StatusCreated)
		checkFormat(t, c, b.Remote(name+"-fork"), own)
		call("DELETE", name, "", http.StatusOK)
		pushFirst(t, c, other, name)
		checkFormat(t, c, a.Remote(name), other)
		if _, err := other.Try(nil, "ls-remote", b.Remote(name)); err != nil { // That server may not have heard.
			checkSays(t, err.Error(), "try again")
		}
		checkFormat(t, c, b.Remote(name), other)
		checkFormat(t, c, b.Remote(name+"-fork"), own)
	}
}

// An id of the other hash names nothing in a repository. In one of SHA-1 it is most likely that of an LFS object.
func TestPurgeRefusesIDsOfTheOtherHash(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	call := func(method, path, body string) string {
		_, answer := s.Do(method, "/api/v1/repos/acme/web"+path, c.Token, strings.NewReader(body))
		return answer
	}
	purge := func(h git.Hash, secret string) string {
		return call("POST", "/purge", fmt.Sprintf(`{"objects": ["%v"]}`, h.Sum(git.TypeBlob, []byte(secret))))
	}
	pushFirst(t, c, initWith(t, c, git.SHA1), "acme/web")
	refused := purge(git.SHA256, "first")
	checkSays(t, refused, `"object_format"`)
	checkNamesBoth(t, refused)
	if name := call("GET", "/name", ""); strings.Contains(name, git.SHA256.Sum(git.TypeBlob, []byte("first")).String()) {
		t.Errorf("a purge that was refused has left a ban: %s", name)
	}

	call("DELETE", "", "")
	pushFirst(t, c, initWith(t, c, git.SHA256), "acme/web")
	checkSays(t, purge(git.SHA1, "the deleted repository may have it"), `"purged":["acme/web"]`)

	// The export has only a ban of SHA-1.
	export := t.TempDir()
	for _, args := range [][]string{{"export", "acme/web", export}, {"import", "acme/again", export}} {
		if out, err := c.Kedge(append(args, "--server", s.URL, "--token", c.Token)...); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	_, name := s.Do("GET", "/api/v1/repos/acme/again/name", c.Token, nil)
	checkSays(t, name, git.SHA1.Sum(git.TypeBlob, []byte("the deleted repository may have it")).String())
}

func packet(line string) string { return fmt.Sprintf("%04x%s\n", len(line)+5, line) }

func TestOneOfTwoFirstPushesChoosesTheHash(t *testing.T) {
	c := start(t, config{Servers: 2})
	bodies := [][]byte{firstPush(initWith(t, c, git.SHA1), "refs/heads/a"), firstPush(initWith(t, c, git.SHA256), "refs/heads/b")}
	swaps := c.Fault("slow,ops=swap,delay=300ms") // So that both pass their receivers' checks.
	answers := make(chan string)
	for i, body := range bodies {
		go func() { answers <- postPush(c.Servers[i], c.Token, "acme/web", body) }()
	}
	won, lost := <-answers, <-answers
	swaps.End()
	if !strings.Contains(won, "ok refs/") {
		won, lost = lost, won
	}
	checkSays(t, won, "ok refs/heads/")
	checkNamesBoth(t, lost)
	clone := c.Clone(t, "--mirror", c.Servers[0].Remote("acme/web"))
	if refs := clone.Git("for-each-ref"); strings.Count(refs, "refs/") != 1 {
		t.Errorf("the repository has %q, want one ref", refs)
	}
}

func TestOnlyGitItselfIsOfferedTwoHashes(t *testing.T) {
	c := start(t, config{})
	for agent, want := range map[string]string{
		"git/2.39.5":              " object-format=sha1 object-format=sha256 agent",
		"git/3.0.0":               " object-format=sha1 object-format=sha256 agent",
		"git/2.0 (libgit2 1.9.7)": "push-options object-format=sha1 agent",
		"go-git/5.x":              "push-options object-format=sha1 agent",
		"git/dulwich/1.2.17":      "push-options object-format=sha1 agent",
		"JGit/7.1":                "push-options object-format=sha1 agent",
		"git/isomorphic-git@1.30": "push-options object-format=sha1 agent",
	} {
		_, listing := c.Servers[0].Do("GET", "/acme/web.git/~0/info/refs?service=git-receive-pack", c.Token, nil, "User-Agent", agent)
		checkSays(t, listing, want)
	}
}

func TestSHA256WaitsForFormat9(t *testing.T) {
	hashtest.NeedSHA1(t)
	c := start(t, config{Level: 8})
	s := c.Servers[0]
	checkSays(t, postPush(s, c.Token, "acme/web", firstPush(initWith(t, c, git.SHA256), "refs/heads/main")), "kedge bucket format")
	_, answer := s.Do("PUT", "/api/v1/repos/acme/web", c.Token, strings.NewReader(`{"object_format": "sha256"}`))
	checkSays(t, answer, "format_level")
	initWith(t, c, git.SHA1).Git("push", s.Remote("acme/web"), "main")
}
