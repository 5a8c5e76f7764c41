package lfs_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

const tracked = "*.bin filter=lfs\n"

// Git LFS takes the old host's tracking refs for proof that it need send nothing.
func TestPushAfterSetURLIsRefusedAndItsAdviceWorks(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	work, contents := withFiles(t, c, 2)
	contents = append(contents, "replacement")
	work.Commit(map[string]string{"0.bin": contents[2]})
	old := c.Servers[0].Remote("acme/old")
	work.Git("remote", "add", "origin", old)
	work.Git("push", "origin", "main")
	if err := os.RemoveAll(filepath.Join(work.Dir, ".git/lfs/objects")); err != nil {
		t.Fatal(err)
	}
	work.Git("remote", "set-url", "origin", balanced(t, c, "acme/new", func(*http.Request) {}))
	work.Fails(`"git lfs fetch --all OLD_URL" if you lack it, then "git lfs push --all REMOTE"`, "push", "origin", "main")
	work.Git("lfs", "fetch", "--all", old)
	work.Git("lfs", "push", "--all", "origin")
	work.Git("push", "origin", "main")
	if n := served(c, "acme/new", contents); n != len(contents) {
		t.Errorf("the new repository has %d objects of %d", n, len(contents))
	}
}

func TestWhichPointersNeedTheirObjects(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	type commit = map[string]string
	pointer, elsewhere := pointerTo("missing"), "[lfs]\n\turl = https://lfs.example.com/\n"
	for name, test := range map[string]struct {
		commits []commit
		// refused is the path that the refusal names.
		refused string
	}{
		"tracked":           {[]commit{{".gitattributes": tracked, "a/b/x.bin": pointer}}, "a/b/x.bin"},
		"not-tracked":       {[]commit{{".gitattributes": tracked, "x.txt": pointer}}, ""},
		"not-a-pointer":     {[]commit{{".gitattributes": tracked, "x.bin": "text", "empty.bin": pointerTo("")}}, ""},
		"at-two-paths":      {[]commit{{".gitattributes": "b/* filter=lfs", "a/x": pointer, "b/x": pointer}}, "b/x"},
		"nested-rule":       {[]commit{{"a/.gitattributes": tracked, "a/x.bin": pointer}}, "a/x.bin"},
		"rule-undone":       {[]commit{{".gitattributes": tracked, "a/.gitattributes": "* -filter", "a/x.bin": pointer}}, ""},
		"crlf":              {[]commit{{".gitattributes": tracked, "x.bin": strings.ReplaceAll(pointer, "\n", "\r\n")}}, "x.bin"},
		"only-in-history":   {[]commit{{".gitattributes": tracked, "x.bin": pointer}, {"x.bin": "text"}}, "x.bin"},
		"tracked-for-a-bit": {[]commit{{"a/x.bin": pointer}, {".gitattributes": tracked}, {".gitattributes": "#"}}, "a/x.bin"},
		"elsewhere":         {[]commit{{".gitattributes": tracked, "x.bin": pointer}, {".lfsconfig": elsewhere}}, ""},
		"remote-elsewhere":  {[]commit{{".gitattributes": tracked, "x.bin": pointer, ".lfsconfig": "[Remote \"origin\"]\nlfsURL = https://lfs.example.com/"}}, ""},
		"no-longer":         {[]commit{{".gitattributes": tracked, "x.bin": pointer, ".lfsconfig": elsewhere}, {".lfsconfig": "[lfs]\nlocksverify = false"}}, "x.bin"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			work, remote := c.Init(t), c.Servers[0].Remote("acme/"+name)
			for _, files := range test.commits {
				work.Commit(files)
			}
			if test.refused == "" {
				work.Git("push", remote, "main")
				return
			}
			work.Fails(fmt.Sprintf("%s of %q", oidOf("missing"), test.refused), "push", remote, "main")
			put(t, c.Servers[0], c.Token, "acme/"+name, "missing", http.StatusOK)
			work.Git("push", remote, "main")
		})
	}
}

func TestEveryDoorChecksPointers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	remote := s.Remote("acme/web")
	work.Commit(map[string]string{"README": "x"})
	work.Git("branch", "old")
	work.Commit(map[string]string{".gitattributes": tracked})
	work.Git("push", remote, "main", "main:guarded")
	admin(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "refs/heads/guarded", "landings_only": true}]`)

	byGit := func(from, to string) func(string, ...string) string {
		return func(content string, options ...string) string {
			work.Git("checkout", "--detach", from)
			work.Commit(map[string]string{content + ".bin": pointerTo(content)})
			args := []string{"push", remote, to}
			for _, option := range options {
				args = append(args, "-o", option)
			}
			if out, err := work.Try(nil, args...); err != nil {
				return fmt.Sprint(out, err)
			}
			return ""
		}
	}
	byAPI := func(branch string) func(string, ...string) string {
		return func(content string, options ...string) string {
			request := fmt.Sprintf(`{"branch": %q, "message": "m", "options": %q, "files": [{"path": %q, "content": %q}]}`,
				branch, options, content+".bin", pointerTo(content))
			status, body := s.Do("POST", "/api/v1/repos/acme/web/commits", c.Token, strings.NewReader(request))
			if status == http.StatusCreated {
				return ""
			} else if status != http.StatusUnprocessableEntity {
				t.Errorf("a commit gets %d %s", status, body)
			}
			return body
		}
	}
	doors := map[string]func(content string, options ...string) (refusal string){
		"push": byGit("main", "+HEAD:refs/heads/topic"), "landing": byGit("main", "HEAD:refs/for/main"),
		"landing under the rules of its target": byGit("old", "HEAD:refs/for/main"),
		"commit":                                byAPI("main"), "commit that lands": byAPI("guarded"),
	}
	for name, door := range doors {
		if refusal := door(name); !strings.Contains(refusal, "lacks the LFS object "+oidOf(name)) {
			t.Errorf("a %s without its object gets %q", name, refusal)
		}
		put(t, s, c.Token, "acme/web", name, http.StatusOK)
		if refusal := door(name) + door(name+" allowed", "allow-missing-lfs"); refusal != "" {
			t.Errorf("a %s with its object, or with the option, gets %q", name, refusal)
		}
	}
	admin(t, c, "repo", "set", "acme/web", "external_lfs=true")
	for name, door := range doors {
		if refusal := door(name + " elsewhere"); refusal != "" {
			t.Errorf("with external_lfs, a %s gets %q", name, refusal)
		}
	}
	admin(t, c, "repo", "fork", "acme/web", "ann/web")
	remote = s.Remote("ann/web")
	if refusal := doors["push"]("in a fork"); refusal != "" {
		t.Errorf("a fork of a repository with external_lfs gets %q", refusal)
	}
}

func TestImportsAndRestoresBringPointersWithoutObjects(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	for _, flags := range [][]string{nil, {"--replace"}} {
		content := fmt.Sprint(flags)
		work.Commit(map[string]string{".gitattributes": tracked, "x.bin": pointerTo(content)})
		_, err := c.Kedge(append([]string{"import", "acme/web", work.Dir, "--server", s.URL, "--token", c.Token}, flags...)...)
		if got := work.Listed(s.Remote("acme/web"))["refs/heads/main"]; got != work.Git("rev-parse", "main") || !strings.Contains(fmt.Sprint(err), oidOf(content)) {
			t.Errorf("import %v leaves main at %q and says %v; want the refs, and the name of the missing object", flags, got, err)
		}
	}
}

func TestPointerThatALaterPushTracksNeedsItsObject(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	type commit = map[string]string
	const rules, elsewhere = ".gitattributes", "[lfs]\n\turl = https://lfs.example.com/\n"
	pointer := pointerTo("missing")
	for name, test := range map[string]struct {
		stored, later commit
		// refused is the path that the refusal names.
		refused string
	}{
		"new-rule":        {commit{"a/x.bin": pointer}, commit{rules: tracked}, "a/x.bin"},
		"nested-rule":     {commit{"a/b/x.bin": pointer}, commit{"a/" + rules: tracked}, "a/b/x.bin"},
		"exception-ends":  {commit{rules: tracked, "a/" + rules: "* -filter", "a/x.bin": pointer}, commit{"a/" + rules: "#"}, "a/x.bin"},
		"moved-under-one": {commit{rules: tracked, "x.txt": pointer}, commit{"x.txt": "gone", "x.bin": pointer}, "x.bin"},
		"moved-here":      {commit{rules: tracked, "x.bin": pointer, ".lfsconfig": elsewhere}, commit{".lfsconfig": "#"}, "x.bin"},
		"still-elsewhere": {commit{"x.bin": pointer, ".lfsconfig": elsewhere}, commit{rules: tracked}, ""},
		"lost-before":     {commit{rules: tracked, "x.bin": pointer}, commit{rules: tracked + "*.png filter=lfs"}, ""},
		"lost-and-moved":  {commit{rules: tracked, "x.bin": pointer}, commit{"x.bin": "gone", "a/y.bin": pointer}, ""},
	} {
		for door, to := range map[string]string{"push": "main", "landing": "HEAD:refs/for/main"} {
			t.Run(name+"-"+door, func(t *testing.T) {
				t.Parallel()
				repo := "acme/" + name + "-" + door
				work, remote := c.Init(t), c.Servers[0].Remote(repo)
				work.Commit(test.stored)
				work.Git("push", "-o", "allow-missing-lfs", remote, "main")
				work.Commit(test.later)
				if test.refused != "" {
					work.Fails(fmt.Sprintf("%s of %q", oidOf("missing"), test.refused), "push", remote, to)
					put(t, c.Servers[0], c.Token, repo, "missing", http.StatusOK)
				}
				work.Git("push", remote, to)
			})
		}
	}
}

func TestWaitingLandingNeedsTheObjectsThatItsTargetHasComeToTrack(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	call := func(method, path, body string) string {
		status, answer := s.Do(method, "/api/v1/repos/acme/web/"+path, c.Token, strings.NewReader(body))
		if status >= http.StatusMultipleChoices {
			t.Fatalf("%s %s gets %d %s", method, path, status, answer)
		}
		return answer
	}
	pass := func(branch string) {
		call("POST", "checks", fmt.Sprintf(`{"commit": %q, "name": "ci", "state": "success"}`, work.Git("rev-parse", branch)))
	}
	work.Commit(map[string]string{"README": "x"})
	work.Git("branch", "topic")
	work.Git("push", s.Remote("acme/web"), "main")
	work.Commit(map[string]string{".gitattributes": tracked})
	work.Git("checkout", "topic")
	work.Commit(map[string]string{"x.bin": pointerTo("missing")})
	work.Git("push", s.Remote("acme/web"), "topic", "main:rules")
	admin(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "ci"}]}]`)

	call("POST", "merges", `{"source": "topic", "target": "main", "wait_for_checks": true}`)
	pass("main")
	work.Git("push", s.Remote("acme/web"), "main")
	pass("topic")
	for strings.Contains(call("GET", "merges", ""), "topic") {
		time.Sleep(10 * time.Millisecond)
	}
	if events := call("GET", "events?after=0", ""); !strings.Contains(events, "lacks the LFS object "+oidOf("missing")) {
		t.Errorf("the landing was not dropped for its object: %s", events)
	}
}

func TestEndOfLFSConfigNeedsTheObjectsOfNestedRules(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work, remote := c.Init(t), c.Servers[0].Remote("acme/web")
	work.Commit(map[string]string{"a/.gitattributes": tracked, "a/x.bin": pointerTo("missing"), ".lfsconfig": "[lfs]\n\turl = " + c.Servers[0].URL + "/elsewhere\n"})
	work.Git("push", remote, "main")
	work.Commit(map[string]string{"other": "file"})
	work.Git("push", remote, "main")
	request := `{"branch": "main", "message": "m", "files": [{"path": ".lfsconfig", "content": "#"}]}`
	if _, body := c.Servers[0].Do("POST", "/api/v1/repos/acme/web/commits", c.Token, strings.NewReader(request)); !strings.Contains(body, "a/x.bin") {
		t.Errorf("a commit got %s; want a refusal that names the file", body)
	}
	work.Git("rm", ".lfsconfig")
	work.Commit(nil)
	for _, to := range []string{"main", "HEAD:refs/heads/topic", "HEAD:refs/for/main"} {
		if _, err := work.Try(nil, "push", remote, to); err == nil || !strings.Contains(err.Error(), "a/x.bin") {
			t.Errorf("a push to %s got %v; want a refusal that names the file", to, err)
		}
	}
}
