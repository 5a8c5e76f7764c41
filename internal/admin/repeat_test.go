package admin_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// replacing returns the command that restores a backup on purpose, even if the last restore was of the same one.
func replacing(t *testing.T, c *testcluster.Cluster, backup string) []string {
	t.Helper()
	command := []string{"import", "--replace", "acme/web", backup}
	var feed api.Events
	_, answer := c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/events?order=desc", c.Token, nil)
	if err := json.Unmarshal([]byte(answer), &feed); err != nil {
		t.Fatal(err)
	}
	for _, e := range feed.Events {
		if e.Kind == "restore" {
			return append(command, fmt.Sprint("--again=", e.Position))
		}
	}
	return command
}

// The command is cut off at each request that changes anything, both before and after the server has it. Then come a push, and the same command.
func TestRepeatOfAnInterruptedRestoreKeepsThePushesSince(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		for cut, name := range []string{"the restore", "the purge"} {
			t.Run(fmt.Sprint(name, ", sent: ", isSent), func(t *testing.T) {
				s := newRestoreScene(t)
				w, backup := viaServer(t, s.c), t.TempDir()
				banned := strings.Repeat("1", len(s.work.ID("HEAD").String()))
				w.run("repo", "purge", "acme/web", banned)
				w.run("export", "acme/web", backup)
				s.push()

				var requests int
				reached, over := make(chan struct{}), make(chan struct{})
				defer close(over)
				tell := sync.OnceFunc(func() { close(reached) })
				command := proxied(t, s.c, func(send func() (int, string)) (int, string) {
					requests++
					if requests <= cut {
						return send()
					}
					if isSent {
						send()
					}
					tell()
					<-over
					return http.StatusBadGateway, "no upstream"
				}).command("import", "--replace", "acme/web", backup, "--work-dir", t.TempDir())
				var said bytes.Buffer
				command.Stderr = &said
				if err := command.Start(); err != nil {
					t.Fatal(err)
				}
				<-reached
				_ = command.Process.Signal(os.Interrupt)
				_ = command.Wait() // It fails, and says why.
				if isMade := isSent || cut > 0; !isMade {
					w.run("import", "--replace", "acme/web", backup)
					checkListed(t, s.work.Listed(s.remote), s.work.Listed(backup))
					return
				}
				if strings.Contains(said.String(), "can be run again") || !strings.Contains(said.String(), "made") {
					t.Errorf("it says %q; want it to tell of the restore", &said)
				}
				s.commit()
				want := s.work.Listed(s.remote)
				w.fails("was restored at position", "import", "--replace", "acme/web", backup)
				checkListed(t, s.work.Listed(s.remote), want)
			})
		}
	}
}

func TestSecondRestoreOfABackupNamesTheFirst(t *testing.T) {
	s := newRestoreScene(t)
	w, command := viaServer(t, s.c), []string{"import", "--replace", "acme/web", s.backup}
	s.push()
	w.run(command...)
	first := result[admin.Imported](w, command...).Replaced.Position // It has nothing to undo.
	s.commit()
	w.run("repo", "gc", "acme/web")
	s.c.Servers[0].Stop()
	s.c.Servers[0].Wipe()
	s.c.Servers[0].Start()
	again := fmt.Sprint("--again=", first)
	w.fails(again, command...)
	w.run(append(command, again)...)
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.backup))

	s.commit()
	want := s.work.Listed(s.remote)
	w.fails("was restored at position", append(command, again)...)
	checkListed(t, s.work.Listed(s.remote), want)
}

func TestSecondRestoreOfARefKeepsThePushesSince(t *testing.T) {
	s := newRestoreScene(t)
	w, good := viaServer(t, s.c), s.work.ID("main")
	s.push()
	w.run("repo", "restore", "acme/web", "main", "--at", "1")
	w.run("repo", "restore", "acme/web", "main", "--at", "1")
	s.work.Git("reset", "--hard", good.String())
	s.push()
	w.fails("--at 3", "repo", "restore", "acme/web", "main", "--at", "1")
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))
	w.run("repo", "restore", "acme/web", "main", "--at", "3")
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.backup))
}

func TestSecondRestoreOfABackupKeepsANewDefaultBranch(t *testing.T) {
	s := newRestoreScene(t)
	s.backup = t.TempDir()
	w, command := viaServer(t, s.c), []string{"import", "--replace", "acme/web", s.backup}
	s.work.Git("push", s.remote, "main:stable")
	w.run("export", "acme/web", s.backup)
	s.push()
	w.run(command...)
	w.run("repo", "set", "acme/web", "default_branch=stable")
	w.fails("was restored at position", command...)
	if got := w.defaultBranch("acme/web"); got != "refs/heads/stable" {
		t.Errorf("after the repeat the default branch is %s; want stable", got)
	}
	w.run(replacing(t, s.c, s.backup)...)
	if got := w.defaultBranch("acme/web"); got != "refs/heads/main" {
		t.Errorf("after a restore that was meant the default branch is %s; want main", got)
	}
}

func TestUndeleteRemembersTheLastRestore(t *testing.T) {
	for _, name := range []string{"acme/web", "acme/site"} {
		t.Run(name, func(t *testing.T) {
			s := newRestoreScene(t)
			w := viaServer(t, s.c)
			s.push()
			first := result[admin.Imported](w, "import", "--replace", "acme/web", s.backup).Replaced.Position
			s.commit()
			want, remote := s.work.Listed(s.remote), s.c.Servers[0].Remote(name)
			w.run("repo", "delete", "acme/web")
			w.run("repo", "undelete", "acme/web", "--as", name)
			again := fmt.Sprint("--again=", first)
			w.fails(again, "import", "--replace", name, s.backup)
			checkListed(t, s.work.Listed(remote), want)
			w.run("import", "--replace", name, s.backup, again)
			checkListed(t, s.work.Listed(remote), s.work.Listed(s.backup))
		})
	}
}

func TestRepeatOfARestoreThatHadNothingToChangeKeepsThePushesSince(t *testing.T) {
	s := newRestoreScene(t)
	w := viaServer(t, s.c)
	w.run("repo", "restore", "acme/web", "main", "--at", "1")
	s.push()
	w.fails("--at 2", "repo", "restore", "acme/web", "main", "--at", "1")
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))
}

func TestRestoreThatHadNothingToChangeHidesNoLoss(t *testing.T) {
	s := newRestoreScene(t)
	w := viaServer(t, s.c)
	s.push()
	s.work.Git("push", "-f", s.remote, "main~:refs/heads/main")
	w.run("repo", "restore", "acme/web", "main", "--at", "3")
	w.run("repo", "restore", "acme/web", "main")
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))
}
