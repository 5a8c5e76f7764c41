package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

const queueOnMain = `protections=[{"pattern": "main", "required_checks": [{"name": "t"}], "queue": true}]`

// warnings returns what a command that succeeds writes to its standard error.
func warnings(t *testing.T, c *cluster, args ...string) string {
	t.Helper()
	var said strings.Builder
	cmd := exec.CommandContext(t.Context(), testcluster.Program(t), asOperator(c, args...)...)
	cmd.Env, cmd.Stderr = []string{}, &said
	if err := cmd.Run(); err != nil {
		t.Fatalf("kedge %q: %v: %s", args, err, &said)
	}
	return said.String()
}

func TestCommandsSayThatARefIsNotWhatWasTyped(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	seed(t, c, remote, files{"f": "1"}).Git("push", remote, "main:refs/tags/v1", "main:agent/1")
	for _, command := range []string{"audit", "log"} {
		checkSays(t, administer(t, c, command, "acme/web", "--ref", "refs/tags/v1"), "v1")
		refuses(t, c, "give --ref refs/tags/v1", command, "acme/web", "--ref", "v1")
		checkSays(t, warnings(t, c, command, "acme/web", "--ref", "mian"), "has no refs/heads/mian")
	}
	refuses(t, c, "has no branch mian", "landing", "candidates", "acme/web", "mian")
	refuses(t, c, "has no branch mian", "landing", "candidates", "acme/web", "mian", "--follow")
	checkSays(t, warnings(t, c, "landing", "candidates", "acme/web", "agent/1"), "has no merge queue")
	administer(t, c, "repo", "set", "acme/web", queueOnMain)
	for _, command := range []string{"landing candidates acme/web main", "audit acme/web --ref agent/1 --actor nobody"} {
		if said := warnings(t, c, strings.Fields(command)...); said != "" {
			t.Errorf("kedge %s says %q", command, said)
		}
	}
}

func TestAdviceOnAQueuedBranchWorks(t *testing.T) {
	c := start(t, config{})
	remote, backup := c.Servers[0].Remote("acme/web"), filepath.Join(t.TempDir(), "backup.git")
	work := seed(t, c, remote, files{"f": "1"})
	administer(t, c, "export", "acme/web", backup)
	bad := work.Commit(files{"f": "2"}).String()
	work.Git("push", remote, "main")
	administer(t, c, "repo", "set", "acme/web", queueOnMain)

	refuses(t, c, "kedge revert --wait", "revert", "acme/web", bad, "main")
	checkSays(t, administer(t, c, "revert", "acme/web", bad, "main", "--wait"), "Waiting")

	refuses(t, c, "turn its queue off", "import", "acme/web", backup, "--replace")
	administer(t, c, "repo", "set", "acme/web", "protections=[]")
	administer(t, c, "import", "acme/web", backup, "--replace")
}

func TestWaitingRevertOfNothingDoesNotSayThatTheChangeHasLanded(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	work := seed(t, c, remote, files{"f": "1"})
	bad := work.Commit(files{"f": "2"}).String()
	work.Commit(files{"f": "1"})
	work.Git("push", remote, "main")
	checkSays(t, administer(t, c, "revert", "acme/web", bad, "main", "--follow"), "main no longer has those changes")
}

func TestAdministratorsChangeLandsThroughASuspendedOwnersQueue(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	work := seed(t, c, remote, files{"f": "1"})
	administer(t, c, "repo", "set", "acme/web", queueOnMain)
	confirmed(t, c, "owner", "suspend", "acme")
	change := work.Commit(files{"f": "2"}).String()
	work.Git("push", "-o", "wait", remote, "main:refs/for/main")
	administer(t, c, "check", "report", "acme/web", change, "t", "success")
	testcluster.Eventually(t, "the wait to end", func() bool {
		for candidate := range strings.FieldsSeq(administer(t, c, "landing", "candidates", "acme/web", "main")) {
			administer(t, c, "check", "report", "acme/web", candidate, "t", "success")
		}
		return administer(t, c, "landing", "list", "acme/web") == ""
	})
	work.Git("fetch", remote, "main")
	checkSays(t, work.Git("rev-list", "FETCH_HEAD"), change)
}

func TestOwnersDeletionChecksItsHookAPageAtATime(t *testing.T) {
	c := start(t, config{Flags: []string{"--webhook-private"}})
	s, in := c.Servers[0], newInbox(t)
	for i := range 101 {
		path := fmt.Sprintf("/api/v1/repos/acme/r%03d", i)
		status, answer := s.Do(http.MethodPut, path, c.Token, nil)
		if status == http.StatusCreated && i < 100 { // So only the second page has an event to wait for.
			status, answer = s.Do(http.MethodDelete, path+"?since=any", c.Token, nil)
		}
		if status >= http.StatusBadRequest {
			t.Fatal(status, answer)
		}
	}
	administer(t, c, "hook", "add", "acme/*", in.URL)
	confirmed(t, c, "owner", "suspend", "acme")
	checkSays(t, warnings(t, c, "owner", "delete", "acme"), "has had its events up to acme/r099")
	if left := administer(t, c, "hook", "list", "acme/*"); left != "" || !in.has("acme/r100") {
		t.Errorf("these hooks are left, or the last events were not posted: %q", left)
	}
}

func TestIncompleteRepeatOfAnOwnersExportKeepsTheWholeOne(t *testing.T) {
	c := start(t, config{})
	remote, dir := c.Servers[0].Remote("acme/web"), filepath.Join(t.TempDir(), "export")
	work := seed(t, c, remote, files{"f": "1"})
	whole, oid := work.ID("main").String(), strings.Repeat("a", 64)
	administer(t, c, "owner", "export", "acme", dir)
	work.Commit(files{".gitattributes": "big filter=lfs\n", "big": "version https://git-lfs.github.com/spec/v1\noid sha256:" + oid + "\nsize 3\n"})
	work.Git("push", "--no-verify", "-o", "allow-missing-lfs", remote, "main")
	for range 2 {
		refuses(t, c, "exit status 3", "owner", "export", "acme", dir)
		checkSays(t, work.Git("-C", filepath.Join(dir, "web.git"), "rev-parse", "main"), whole)
		record, err := os.ReadFile(filepath.Join(dir, "web.draft", "export.json"))
		checkSays(t, fmt.Sprint(string(record), err), oid)
	}
}
