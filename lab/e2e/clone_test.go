package e2e

import (
	"os"
	"os/exec"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestKedgeCloneThroughAnotherServer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2, TLS: true})
	origin := c.Init(t)
	origin.Grow(1, 100, 50)
	origin.Git("push", "-q", "--mirror", c.Servers[0].Remote("acme/app"))
	for _, flags := range [][]string{nil, {"--depth=1"}, {"--depth=3", "--branch=side"}} {
		flags = append(flags, c.Servers[1].Remote("acme/app"))
		stock, ours := c.Clone(t, flags...), c.Init(t)
		ours.Dir = t.TempDir()
		command := exec.Command(testcluster.Program(t), append(append([]string{"clone"}, flags...), ours.Dir)...)
		command.Env = append(ours.Env, "PATH="+os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1")
		if out, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		for _, fact := range [][]string{{"show-ref", "--head"}, {"ls-files", "--stage"}, {"status", "-sb"}, {"rev-list", "--all"}, {"fsck"}} {
			if got, want := ours.Git(fact...), stock.Git(fact...); got != want {
				t.Errorf("git %s gives %q, and in Git's clone %q", fact[0], got, want)
			}
		}
	}
}
