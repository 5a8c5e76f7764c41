package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/git/hashtest"
)

// currentClients names a folder whose bin has the newest git, and a python with the newest pygit2 and dulwich. CI sets it.
const currentClients = "KEDGE_TEST_CURRENT_CLIENTS"

// Debian's packages of Python modules are for Debian's Python.
const python = "/usr/bin/python3"

// An otherClient is a Git implementation other than the one on the PATH.
type otherClient struct {
	// probe is a command that succeeds if the client is there, and install says
	// how to get it if not.
	probe   []string
	install string
	// command returns what runs "clone", "fetch" or "push" in the present folder. The depth "0" is none.
	command func(verb, url, depth string) []string
	flaw    flaw
}

// A flaw is what a client cannot do, with stock Git's server either.
type flaw int

const (
	flawless flaw = iota
	noShallowClones
	// cannotDeepen is to ignore "unshallow" lines.
	cannotDeepen
	// needsDepth is to fetch into a shallow clone only when given a depth.
	needsDepth
)

func otherClients(t *testing.T) map[string]otherClient {
	hashtest.NeedSHA1(t)
	testdata, err := filepath.Abs("testdata")
	if err != nil {
		t.Fatal(err)
	}
	script := func(interpreter, name string) func(verb, url, depth string) []string {
		return func(verb, url, depth string) []string {
			return []string{interpreter, filepath.Join(testdata, name), verb, url, depth}
		}
	}
	gogit := filepath.Join(t.TempDir(), "gogit")
	var jars []string
	for _, name := range []string{
		"org.eclipse.jgit", "org.eclipse.jgit.pgm", "org.eclipse.jgit.ui", "org.eclipse.jgit.lfs", "org.eclipse.jgit.http.apache",
		"args4j", "javaewah", "jsch", "slf4j-api", "slf4j-nop", "httpclient", "httpcore", "commons-logging",
	} {
		jars = append(jars, "/usr/share/java/"+name+".jar")
	}
	jgit := []string{"java", "-cp", strings.Join(jars, ":"), "org.eclipse.jgit.pgm.Main"}
	clients := map[string]otherClient{
		"go-git": {
			probe: []string{"go", "-C", filepath.Join(testdata, "gogit"), "build", "-buildvcs=false", "-o", gogit}, install: "let Go download it",
			command: func(verb, url, depth string) []string { return []string{gogit, verb, url, depth} }, flaw: cannotDeepen,
		},
		"libgit2": {[]string{python, "-c", "import pygit2"}, "apt-get install python3-pygit2", script(python, "with_pygit2.py"), noShallowClones},
		"dulwich": {[]string{python, "-c", "import dulwich"}, "apt-get install python3-dulwich", script(python, "with_dulwich.py"), needsDepth},
		"isomorphic-git": {
			probe:   []string{"node", "-e", "require(process.argv[1])", filepath.Join(testdata, "isomorphic/node_modules/isomorphic-git")},
			install: "npm install --prefix lab/e2e/testdata/isomorphic", command: script("node", "isomorphic/main.js"),
		},
		"JGit": {
			probe: slices.Concat(jgit, []string{"--git-dir", t.TempDir(), "init", "--bare"}), install: "apt-get install jgit-cli",
			command: func(verb, url, _ string) []string { return slices.Concat(jgit, gitArguments(verb, url)) }, flaw: noShallowClones,
		},
	}
	if dir := os.Getenv(currentClients); dir != "" {
		python, git, install := filepath.Join(dir, "bin/python"), filepath.Join(dir, "bin/git"), "see .ci/run"
		clients["current-libgit2"] = otherClient{[]string{python, "-c", "import pygit2"}, install, script(python, "with_pygit2.py"), flawless}
		clients["current-dulwich"] = otherClient{[]string{python, "-c", "import dulwich"}, install, script(python, "with_dulwich.py"), needsDepth}
		clients["current-git"] = otherClient{[]string{git, "version"}, install, func(verb, url, depth string) []string {
			command := append([]string{git}, gitArguments(verb, url)...)
			if depth != "0" {
				command = append(command, "--depth", depth)
			}
			return command
		}, flawless}
	}
	return clients
}

func gitArguments(verb, url string) []string {
	return map[string][]string{"clone": {verb, url, "."}, "fetch": {verb}, "push": {verb, "origin", "main"}}[verb]
}

func TestOtherClients(t *testing.T) {
	c := start(t, config{Servers: 2})
	for name, client := range otherClients(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if out, err := exec.Command(client.probe[0], client.probe[1:]...).CombinedOutput(); err != nil {
				installed.Missing(t, "%s is not here (%s): %v: %.300s", name, client.install, err, out)
			}
			t.Run("plain", func(t *testing.T) { client.work(t, c, "acme/"+name, "", "0") })
			t.Run("view", func(t *testing.T) { client.work(t, c, "views/"+name, "/only/agent", "0") })
			if client.flaw != noShallowClones {
				t.Run("shallow", func(t *testing.T) { client.work(t, c, "shallow/"+name, "", "1") })
				t.Run("shallow view", func(t *testing.T) { client.work(t, c, "shallow-views/"+name, "/only/agent", "1") })
			}
		})
	}
}

// work clones, fetches and pushes. Stock Git makes the commits, and is the judge.
func (client otherClient) work(t *testing.T, c *cluster, name, view, cloneDepth string) {
	ann, remote := c.Init(t), c.Servers[0].Remote(name)
	ann.Grow(4, 100, 60)
	ann.Git("reset", "--hard")
	ann.Git("push", "--mirror", remote)

	bob := c.Init(t)
	bob.Dir = t.TempDir()
	// JGit ignores a password in the URL.
	home := t.TempDir()
	if err := os.WriteFile(filepath.Join(home, ".netrc"), []byte("machine 127.0.0.1 login git password "+c.Token+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	run := func(verb, depth string) {
		t.Helper()
		args := client.command(verb, c.Servers[1].Remote(name)+view, depth)
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir, cmd.Env = bob.Dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "JAVA_TOOL_OPTIONS=-Duser.home=" + home}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", verb, err, out)
		}
		bob.Git("fsck", "--strict")
	}
	checkLength := func(commits string) {
		t.Helper()
		if got := bob.Git("rev-list", "--count", ann.ID("main").String()); cloneDepth != "0" && got != commits {
			t.Fatalf("main has %s commits in the clone, want %s", got, commits)
		}
	}
	run("clone", cloneDepth)
	checkLength("1")
	if bob.ID("HEAD") != ann.ID("main") {
		t.Fatal("the clone is at another commit")
	}
	// Main moves before each push, so the listings have .have lines.
	for i, size := range []int{10, 2 << 20} {
		ann.Commit(files{"from Ann": noise(size)})
		ann.Git("push", remote, "main")
		depth := 0
		if cloneDepth != "0" && client.flaw == needsDepth {
			depth = 2 + 2*i
		}
		run("fetch", strconv.Itoa(depth))
		bob.Git("reset", "--hard", ann.ID("main").String())
		bob.Commit(files{"from Bob": noise(size)})
		run("push", "0")
		checkRef(t, bob, remote, "refs/heads/main", "main")
		ann.Git("pull", remote, "main")
	}
	checkLength("5")
	if cloneDepth != "0" && client.flaw != cannotDeepen {
		for _, depth := range []string{"8", "1"} {
			ann.Commit(files{"from Ann": depth})
			ann.Git("push", remote, "main")
			run("fetch", depth)
			checkLength(depth)
		}
	}
	checkSame(t, c, ann, remote)
}
