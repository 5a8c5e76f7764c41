package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFetchSendsNoCopiedFileAgain(t *testing.T) {
	c := start(t, config{})
	remote, content := c.Servers[0].Remote("acme/web"), noise(1<<20)
	r := seed(t, c, remote, files{"v1/f": content, "old": "1"})
	for _, side := range []string{"a", "b"} {
		r.Git("checkout", "-b", side, "main")
		r.Commit(files{side: noise(1 << 20)})
	}
	r.Git("checkout", "main")
	r.Git("push", remote, "a", "b")
	clone, trace := c.Clone(t, remote), filepath.Join(t.TempDir(), "pack")
	clone.Env = append(clone.Env, "GIT_TRACE_PACKFILE="+trace)
	fetch := func(what string) {
		t.Helper()
		r.Git("push", remote, "main")
		clone.Git("fetch")
		clone.Git("fsck")
		sent, err := os.ReadFile(trace)
		if err != nil || len(sent) > len(content)/2 {
			t.Errorf("%s: the pack has %d bytes, %v; want no file that the client has", what, len(sent), err)
		}
		os.Remove(trace)
	}
	r.Commit(files{"v2/f": content, "v2/g": "new"})
	fetch("a copy")
	r.Commit(files{"old": content})
	fetch("a copy onto an existing name")
	r.Git("merge", "--no-ff", "-m", "merge", "a", "b")
	fetch("a third parent")
}

func TestShallowFetchSendsNoFileThatAnyBranchOfTheClientHas(t *testing.T) {
	c := start(t, config{})
	remote, content := c.Servers[0].Remote("acme/web"), noise(256<<10)
	r := seed(t, c, remote, files{"n": "root"})
	for _, side := range []string{"a", "b", "c"} { // These are longer than main, and so nearer by level to its later commits.
		r.Git("checkout", "-b", side, "main")
		r.Commit(files{side: noise(len(content))})
		r.Commit(files{side + "-notes": "1"})
	}
	r.Git("checkout", "main")
	r.Commit(files{"v1/f": content})
	r.Git("push", "--all", remote)
	clone, trace := c.Clone(t, remote, "--depth=1", "--no-single-branch"), filepath.Join(t.TempDir(), "pack")
	clone.Env = append(clone.Env, "GIT_TRACE_PACKFILE="+trace)
	fetchPast := func(what string) {
		t.Helper()
		r.Commit(files{"n": what})
		r.Git("push", remote, "main")
		clone.Git("fetch", "--depth=1")
		clone.Git("fsck")
		sent, err := os.ReadFile(trace)
		if err != nil || len(sent) > len(content)/2 {
			t.Errorf("%s: the pack has %d bytes, %v; want no file that the client has", what, len(sent), err)
		}
		os.Remove(trace)
	}
	r.Commit(files{"v2/f": content, "v2/g": "new"})
	fetchPast("a copy")
	r.Git("merge", "--no-ff", "-m", "merge", "a", "b", "c")
	fetchPast("a merge of three")
}

func TestFetchSendsNoSmallCopyAgain(t *testing.T) {
	const size = 4 << 10
	if sent := bytesToFetchACopy(t, size, files{}); sent > size/2 {
		t.Errorf("the pack has %d bytes; want no file that the client has", sent)
	}
}

// bytesToFetchACopy adds a file to some others, and returns the size of the pack that brings a clone a copy of it.
func bytesToFetchACopy(t *testing.T, size int, first files) int {
	c := start(t, config{})
	remote, content := c.Servers[0].Remote("acme/web"), noise(size)
	first["v1/f"] = content
	r := seed(t, c, remote, first)
	clone, trace := c.Clone(t, remote), filepath.Join(t.TempDir(), "pack")
	r.Commit(files{"v2/f": content, "v2/g": "new"})
	r.Git("push", remote, "main")
	clone.Env = append(clone.Env, "GIT_TRACE_PACKFILE="+trace)
	clone.Git("fetch")
	clone.Git("fsck")
	sent, err := os.ReadFile(trace)
	if err != nil {
		t.Fatal(err)
	}
	return len(sent)
}
