package admin_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/base/installed"
)

func TestPushNeverWritesThroughASymbolicRef(t *testing.T) {
	c, w, work := oneCommit(t)
	here := w.url("acme/web")
	first := work.Git("rev-parse", "main")
	work.Commit(nil)
	// The second host does not pass on the request for protocol v2, and so names no symbolic ref.
	script := filepath.Join(t.TempDir(), "ssh")
	write(t, script, `for last; do :; done; unset GIT_PROTOCOL; exec sh -c "$last"`)
	c.Env = []string{"GIT_SSH_COMMAND=sh " + script, "GIT_SSH_VARIANT=ssh"}
	for _, prefix := range []string{"", "old.invalid:"} {
		for _, change := range []string{":master", "+" + first + ":master"} {
			old := newHost(t, work)
			work.Git("push", "-f", here, "main", "main:refs/heads/master")
			work.Git("push", old.dir, "main")
			work.Git("-C", old.dir, "symbolic-ref", "refs/heads/master", "refs/heads/main")
			w.run("mirror", "acme/web", prefix+old.dir, "--push")
			work.Git("push", here, change)
			_, err := c.Kedge(append([]string{"mirror", "acme/web", prefix + old.dir, "--push"}, w.flags...)...)
			got := work.Listed(old.dir)
			if got["refs/heads/main"] != work.Git("rev-parse", "main") || (err == nil) != maps.Equal(got, work.Listed(here)) {
				t.Errorf("after %s to %q, got %v and %v; want main kept, and any difference named", change, prefix, got, err)
			}
		}
	}
}

func TestPushLeavesARollbackOnTheOtherHost(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Commit(nil)
	work.Git("push", here, "main", "main:topic")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m)
	work.Commit(nil)
	work.Git("push", here, "main:topic")
	onePass(t, m)
	// Only topic had that value in Kedge.
	work.Git("push", "-f", old.dir, "main~2:main", "main~:topic")
	want := work.Listed(old.dir)
	work.Commit(nil)
	work.Git("push", here, "main", "main:topic")
	onePass(t, m, "main", "topic")
	if got := work.Listed(old.dir); !maps.Equal(got, want) {
		t.Errorf("got %v; want %v", got, want)
	}
	w.fails("refs/heads/main", "mirror", "acme/web", old.dir, "--push")
}

func TestPushSendsTheLFSObjectsOfRefsThatAreThereAlready(t *testing.T) {
	installed.Need(t, "git-lfs")
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/web", work.Dir)
	folder, plain := newHost(t, work), newHost(t, work)
	work.Git("push", "--no-verify", "-o", "allow-missing-lfs", w.url("next/web"), "main")
	work.Git("push", "--no-verify", folder.dir, "main")
	for _, to := range []string{w.url("next/web"), strings.TrimSuffix(folder.dir, ".git")} {
		for _, want := range []int{1, 0} {
			if done := result[admin.Mirrored](w.afresh(), "mirror", "acme/web", to, "--push"); done.LFSObjects != want {
				t.Errorf("it sent %d objects to %s; want %d", done.LFSObjects, to, want)
			}
		}
	}
	if !w.hasLFS("next/web", "logo") {
		t.Error("the other host lacks the object")
	}
	w.incomplete(oidOf("logo"), "mirror", "acme/web", plain.url, "--push")
	checkEqual(t, work, w.url("acme/web"), plain.dir)
}

func TestPushWorksWhereGitPushDoes(t *testing.T) {
	c, w, work := oneCommit(t)
	work.Git("push", w.url("acme/web"), "main:trunk")
	script := filepath.Join(t.TempDir(), "ssh")
	write(t, script, `for last; do :; done; exec sh -c "$last"`)
	ways := map[string]func(host) (url, config string){
		"a user with no password": func(h host) (string, string) {
			return strings.Replace(h.url, ":hunter2", "", 1), "[credential]\nhelper = \"!echo username=git; echo password=hunter2 #\""
		},
		"an extra header": func(h host) (string, string) {
			return strings.Replace(h.url, "git:hunter2@", "", 1), "[http]\nextraHeader = Authorization: Basic Z2l0Omh1bnRlcjI="
		},
		"core.sshCommand": func(h host) (string, string) { return "ssh://old.invalid" + h.dir, "[core]\nsshCommand = sh " + script },
		"insteadOf":       func(h host) (string, string) { return "old:web", fmt.Sprintf("[url %q]\ninsteadOf = old:web", h.dir) },
		"pushInsteadOf": func(h host) (string, string) {
			return "/no/such", fmt.Sprintf("[url %q]\npushInsteadOf = /no/such", h.dir)
		},
		"a folder less .git": func(h host) (string, string) { return strings.TrimSuffix(h.dir, ".git"), "" },
	}
	for name, way := range ways {
		old, file := newHost(t, work), filepath.Join(t.TempDir(), "config")
		work.Git("-C", old.dir, "symbolic-ref", "HEAD", "refs/heads/trunk")
		url, config := way(old)
		write(t, file, config+"\n")
		c.Env = []string{"GIT_CONFIG_GLOBAL=" + file, "GIT_SSH_VARIANT=ssh"}
		if _, err := c.Kedge(append([]string{"mirror", "acme/web", url, "--push"}, w.flags...)...); err != nil || work.Listed(old.dir)["refs/heads/trunk"] == "" {
			t.Errorf("with %s, got %v; want the branch copied", name, err)
		}
	}
}

func TestPushTouchesOnlyTheRefsThatItNames(t *testing.T) {
	_, w, work := oneCommit(t)
	for i := range 3 {
		work.Commit(map[string]string{"large": noise(byte(i), 20_000)})
	}
	work.Git("push", w.url("acme/web"), "main")
	work.Commit(nil)
	work.Git("push", "-o", "no-landing", w.url("acme/web"), "main:refs/for/main")
	strict, small := newHost(t, work), newHost(t, work)
	write(t, filepath.Join(strict.dir, "hooks/pre-receive"), "#!/bin/sh\n! grep -q refs/kedge\n")
	work.Git("-C", small.dir, "config", "receive.maxInputSize", "45000") // That one needs slices.
	for _, to := range []string{strict.dir, small.dir, w.url("next/web")} {
		w.run("mirror", "acme/web", to, "--push", "--slice-bytes=20KB")
		checkEqual(t, work, w.url("acme/web"), to)
	}
}

func TestPushLeavesADefaultBranchThatMovesWithOneOfItsRefs(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", old.dir, "main")
	work.Git("push", here, "main", "main:agent/1")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Only: []string{"agent/*"}, Push: true})
	onePass(t, m)
	tip := work.Commit(nil).String()
	work.Git("push", old.dir, "main")
	work.Git("push", here, "main:agent/1")
	onePass(t, m)
	if got := work.Listed(old.dir); got["refs/heads/main"] != tip || got["refs/heads/agent/1"] != tip {
		t.Errorf("got %v; want both at %s", got, tip)
	}
}

func TestPushToAKedgeGivesTheOptionsThatItNeeds(t *testing.T) {
	installed.Need(t, "git-lfs")
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs -text\n", "lost.bin": lfsPointer("lost")})
	tree, err := work.Try([]byte("040000 tree "+work.Git("rev-parse", "HEAD^{tree}")+"\t.git\n"), "mktree")
	if err != nil {
		t.Fatal(err)
	}
	harmful := strings.TrimSpace(string(tree))
	work.Git("branch", "harmful", work.Git("commit-tree", "-m", "harm", harmful))
	w.incomplete(oidOf("lost"), "import", "acme/web", work.Dir, "--admit", harmful)
	w.incomplete(oidOf("lost"), "mirror", "acme/web", w.url("next/web"), "--push", "--admit", harmful)
	checkEqual(t, work, w.url("acme/web"), w.url("next/web"))
}

func TestPushOverHTTPCopiesARefThatGitTakesForAnother(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	const name, namesake = "refs/heads/agent/1", "refs/heads/refs/heads/agent/1"
	work.Git("push", here, "main")
	work.Git("push", old.dir, "main", "main:"+namesake)
	m := w.mirror(admin.MirrorOptions{URL: old.url, Only: []string{"agent/*"}, Push: true})
	for _, change := range []string{"main:", "+main~2:", ":", "main:"} {
		tip := work.Commit(nil).String()
		work.Git("push", here, change+name, "main:agent/0", "main:agent/2")
		onePass(t, m)
		if got := work.Listed(old.dir); got[name] != work.Listed(here)[name] || got[namesake] != got["refs/heads/main"] || got["refs/heads/agent/2"] != tip {
			t.Errorf("after %s, got %v; want all copied, and the namesake kept", change+name, got)
		}
	}
	work.Git("-C", old.dir, "update-ref", name, "main")
	work.Commit(nil)
	for _, change := range []string{"main:", ":"} {
		work.Git("push", here, change+name)
		onePass(t, m, "agent/1")
	}
}

func TestPushLeavesABranchThatIsRestoredOnTheOtherHost(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Commit(nil)
	work.Git("push", here, "main~:refs/heads/main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m)
	work.Git("push", here, ":release")
	onePass(t, m)
	work.Git("push", old.dir, "main:release")
	for _, public := range []string{"true", "false"} {
		w.run("repo", "set", "acme/web", "public_read="+public) // That makes the next pass list both sides.
		onePass(t, m, "release")
	}
	if work.Listed(old.dir)["refs/heads/release"] == "" {
		t.Error("the restored branch was deleted again")
	}
}

func TestPushCopiesARefThatGitTakesForAnother(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	const name, namesake = "refs/heads/agent/1", "refs/heads/refs/heads/agent/1"
	work.Git("push", here, "main")
	work.Git("push", old.dir, "main", "main:"+namesake)
	for _, change := range []string{"main:", "main:", ":"} {
		work.Commit(nil)
		work.Git("push", here, change+name)
		w.run("mirror", "acme/web", old.dir, "--push", "--only=agent/*")
		if got := work.Listed(old.dir); got[name] != work.Listed(here)[name] || got[namesake] != got["refs/heads/main"] {
			t.Errorf("after %s, got %v; want it copied, and its namesake kept", change+name, got)
		}
	}
}

func TestPushBringsBothOfTwoNamesakes(t *testing.T) {
	_, w, work := oneCommit(t)
	source, overHTTP, folder := newHost(t, work), newHost(t, work), newHost(t, work)
	for _, names := range [][]string{
		{"heads/main", "heads/a"},
		{"heads/main", "heads/a", "heads/refs/heads/a", "heads/x", "heads/refs/heads/x", "tags/v1", "remotes/refs/tags/v1"},
	} {
		for _, name := range names {
			tip := work.Commit(nil).String()
			work.Git("push", source.dir, "main")
			work.Git("-C", source.dir, "update-ref", "refs/"+name, tip)
		}
		w.run("mirror", "acme/web", source.dir)
		for _, target := range []string{overHTTP.url, folder.dir} {
			w.run("mirror", "acme/web", target, "--push")
			checkEqual(t, work, source.dir, target)
		}
	}
}
