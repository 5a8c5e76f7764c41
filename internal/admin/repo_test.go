package admin_test

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestRepoCommands(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		w.run("repo", "create", "acme/web", "default_branch=2024")
		w.run("repo", "create", "acme/app")
		w.run("repo", "create", "other/app")
		w.fails("already exists", "repo", "create", "acme/web")
		w.fails("not a repository name", "repo", "create", "web")
		w.fails("unknown field", "repo", "set", "acme/web", "pubic_read=true")
		w.run("repo", "set", "acme/web", "max-push-bytes=1MiB", `protections=[{"pattern": "main", "no_delete": true}]`)
		if got := result[api.Repo](w, "repo", "show", "acme/web"); got.DefaultBranch != "refs/heads/2024" || got.Settings.MaxPushBytes != 1<<20 {
			t.Errorf("show gives %+v", got)
		}
		work := c.Init(t)
		work.Commit(map[string]string{"a": "1"})
		work.Git("push", c.Servers[0].Remote("acme/web"), "main")
		work.Fails("protected", "push", c.Servers[0].Remote("acme/web"), ":main")
		w.run("verify", "acme/web")
		w.run("repo", "fork", "acme/web", "ann/web")
		dir := t.TempDir()
		w.run("export", "ann/web", dir)
		checkExport(t, work, dir, refsOf(work, "."))

		w.run("repo", "delete", "acme/app")
		w.fails("see kedge repo list", "repo", "show", "acme/app")
		if got := w.run("repo", "list", "acme/"); got != "acme/web\n" {
			t.Errorf("list gives %q", got)
		}
	})
}

func TestLogAndRestore(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		work, remote := c.Init(t), testcluster.WithToken(c.Servers[0].Remote("acme/web"), c.Mint(auth.Grant{Subject: "bob"}))
		first := work.Commit(map[string]string{"a": "1"})
		work.Git("push", remote, "main", "main:topic", "main:topic-2")
		w.fails("neither force-pushed nor deleted", "repo", "restore", "acme/web", "main")
		second := work.Commit(map[string]string{"a": "2"})
		work.Git("push", remote, "main")
		work.Git("push", "--force", remote, "main~1:refs/heads/main")
		work.Git("push", remote, ":topic")

		forced := fmt.Sprintf("bob  refs/heads/main  forced %s...%s\n", second, first)
		for args, want := range map[string]struct {
			lines int
			end   string
		}{
			"":                    {6, fmt.Sprintf("refs/heads/topic  deleted, was %s\n", first)},
			"--ref main":          {3, forced},
			"--ref main -n 2":     {2, forced},
			"--since 1 --limit 2": {2, forced},
		} {
			if got := w.run(append([]string{"log", "acme/web"}, strings.Fields(args)...)...); strings.Count(got, "\n") != want.lines || !strings.HasSuffix(got, want.end) {
				t.Errorf("log %s gives\n%s", args, got)
			}
		}

		w.run("repo", "restore", "acme/web", "topic")
		if got := result[admin.Restored](w, "repo", "restore", "acme/web", "main"); got.Old != first || got.From != 2 {
			t.Errorf("restore gives %+v", got)
		}
		if got := work.Listed(remote); got["refs/heads/main"] != second.String() || got["refs/heads/topic"] != first.String() {
			t.Errorf("after restoring, the refs are %v", got)
		}
		w.fails("did not exist at position 4", "repo", "restore", "acme/web", "topic", "--at", "4")
		w.run("repo", "restore", "acme/web", "main", "--at", "1")
		if got := work.Listed(remote)["refs/heads/main"]; got != first.String() {
			t.Errorf("main is %s, not as at position 1", got)
		}
	})
}

func TestRestoreOfARefNamedLikeALanding(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		work, remote := c.Init(t), c.Servers[0].Remote("acme/web")
		work.Commit(map[string]string{"a": "1"})
		work.Git("push", remote, "main")
		work.Commit(map[string]string{"unreviewed": "1"})
		work.Git("push", "-o", "no-landing", remote, "main:refs/for/main")
		before := fmt.Sprint(work.Listed(remote))
		work.Git("push", remote+"/only/refs", ":refs/for/main")
		w.run("repo", "restore", "acme/web", "refs/for/main")
		if got := fmt.Sprint(work.Listed(remote)); got != before {
			t.Errorf("the refs are %s, want %s", got, before)
		}
	})
}

func TestFollow(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		w.run("repo", "create", "acme/web")
		follow := w.command("log", "acme/web", "--follow")
		out, err := follow.StdoutPipe()
		if err != nil || follow.Start() != nil {
			t.Fatal("cannot start", err)
		}
		lines := bufio.NewScanner(out)
		expect := func(text string) {
			if !lines.Scan() || !strings.Contains(lines.Text(), text) {
				t.Fatalf("got %q, want %q", lines.Text(), text)
			}
		}
		expect("create")
		work := c.Init(t)
		for i := range 2 {
			id := work.Commit(map[string]string{"a": fmt.Sprint(i)})
			work.Git("push", c.Servers[0].Remote("acme/web"), "main")
			expect(id.String())
			c.Servers[0].Kill()
			c.Servers[0].Start()
		}
		if err := follow.Process.Signal(os.Interrupt); err != nil || follow.Wait() != nil {
			t.Errorf("following did not end well: %v, %v", err, follow.ProcessState)
		}
	})
}

func TestNarrowAndRevoke(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		holding := func(token string) way { return way{t, c, []string{"--server", c.Servers[0].URL, "--token", token}} }
		parent := result[api.Token](way{t, c, nil}, "token", "--secret", c.Secret, "--repo", "acme/*").Token
		child := strings.TrimSpace(holding(parent).run("token", "--access", "read"))
		holding(parent).run("repo", "create", "acme/web")
		holding(child).run("repo", "show", "acme/web")
		holding(child).fails("does not give write access", "repo", "create", "acme/app")
		holding(parent).fails("token", "token", "--repo", "*")

		w.fails("part of a token", "token", "revoke", parent[:40])
		w.fails("nothing before or after", "token", "revoke", "Bearer "+parent)
		w.revoke(parent)
		// A server that was not told looks by itself now and then, and when it starts.
		c.Servers[0].Kill()
		c.Servers[0].Start()
		holding(child).fails("revoked", "repo", "show", "acme/web")
	})
}

func TestWhereCommandsGo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	file := filepath.Join(t.TempDir(), "cluster.json")
	if err := os.WriteFile(file, fmt.Appendf(nil, `{"token": %q, "servers": [{"url": %q}]}`, c.Token, c.Servers[0].URL), 0o600); err != nil {
		t.Fatal(err)
	}
	way{t, c, []string{"--cluster", file}}.run("repo", "create", "acme/web")
	way{t, c, nil}.fails("give --server and --token, or --bucket", "repo", "list")
	way{t, c, []string{"--server", c.Servers[0].URL}}.fails("give --token", "repo", "list")

	for _, grant := range []auth.Grant{{}, {Access: auth.Admin, View: "agent/"}, {Access: auth.Admin, Repos: []string{"acme/app"}}} {
		limited := way{t, c, []string{"--server", c.Servers[0].URL, "--token", c.Mint(grant)}}
		limited.fails("token", "repo", "sweep")
		limited.fails("token", "verify", "acme/web")
	}

	c.Env = []string{"KEDGE_SERVER=http://127.0.0.1:1"}
	viaBucket(t, c).run("repo", "show", "acme/web")
}
