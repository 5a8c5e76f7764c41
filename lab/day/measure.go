package day

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

// A Check times requests to a repository that has had a day. Its clients are the git and kedge programs.
type Check struct {
	bench.Subject
	// Binary is the kedge program.
	Binary string
	// Pushes is how many the day had.
	Pushes int64
	Out    io.Writer
}

// report runs some requests to a cluster's first server, and prints their time and what the server read for them.
func (c Check) report(ctx context.Context, name string, servers *target.Cluster, requests func() error) error {
	const metric = `kedge_replica_fetched_bytes_total{source="bucket"}`
	before, err := servers.Scrape(ctx, 0)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := requests(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	took := time.Since(began)
	after, err := servers.Scrape(ctx, 0)
	fmt.Fprintf(c.Out, "%-34s %7.3f s %8.1f MB read %6.0f MB resident\n",
		name, took.Seconds(), (after[metric]-before[metric])/1e6, after["process_resident_memory_bytes"]/1e6)
	return err
}

// History times reads of the retained changes, through a server that has the present refs.
func (c Check) History(ctx context.Context) error {
	server, agent := c.Cluster.Servers[0].URL, rand.IntN(agents)
	get := func(format string, args ...any) func() error {
		return func() error {
			return c.Cluster.Probe(ctx, server+"/api/v1/repos/"+c.Repository+"/"+fmt.Sprintf(format, args...))
		}
	}
	log := func(ref string, more ...string) func() error {
		return func() error {
			args := append([]string{"log", c.Repository, "--server", server, "--token", c.Cluster.Token, "--ref", ref}, more...)
			output, err := exec.CommandContext(ctx, c.Binary, args...).CombinedOutput()
			if err != nil || !strings.Contains(string(output), strings.TrimPrefix(strings.TrimSuffix(ref, "*"), "refs/heads/")) {
				return errors.Join(fmt.Errorf("want changes of %s, got %q", ref, output), err)
			}
			return nil
		}
	}
	if err := get("refs?limit=1")(); err != nil {
		return err
	}
	early := c.Pushes / 10
	for _, r := range []struct {
		name    string
		request func() error
	}{
		{"log --ref of an old branch", log(Branch(agent, 1))},
		{"log --ref of a folder, last 20", log(fmt.Sprintf("refs/heads/agent/%d/*", agent), "--limit", "20")},
		{"log --ref main, last 20", log(gen.Main, "--limit", "20")},
		{"main at a tenth of the day", get("refs/heads/main?at=%d", early)},
		{"a folder of refs then", get("refs?at=%d&prefix=refs/heads/agent/%d/", early, agent)},
		{"the first 100 refs then", get("refs?at=%d&limit=100", early)},
	} {
		if err := c.report(ctx, r.name, c.Cluster, r.request); err != nil {
			return err
		}
	}
	return nil
}

// Cold times a clone of the default branch, and then a push and a fetch, each through a new server with no peers.
func (c Check) Cold(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp(c.Dir, "cold")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	outside, agent, ci := client.Git{Dir: dir}, client.Git{Dir: filepath.Join(dir, "agent")}, client.Git{Dir: filepath.Join(dir, "ci")}
	branch := fmt.Sprintf("refs/heads/cold/%x", rand.Uint64())
	cold := func(name string, requests func(url string) error) error {
		loner, stop, err := c.Cluster.StartLoner(ctx, c.Binary, filepath.Join(dir, name))
		if err != nil {
			return err
		}
		defer stop()
		return c.report(ctx, "cold "+name, loner, func() error { return requests(loner.Remote(0, c.Repository).View(branch).WithPassword()) })
	}
	err = cold("clone", func(url string) error {
		_, err := outside.Run(ctx, "clone", "--bare", "--single-branch", url, agent.Dir)
		return err
	})
	if err != nil {
		return err
	}
	packs, _ := filepath.Glob(filepath.Join(agent.Dir, "objects/pack/*.pack"))
	for _, name := range packs {
		if info, err := os.Stat(name); err == nil {
			fmt.Fprintf(c.Out, "%-34s %18.1f MB\n", "  its pack", float64(info.Size())/1e6)
		}
	}
	if _, err := outside.Run(ctx, "clone", "--bare", agent.Dir, ci.Dir); err != nil {
		return err
	}
	if err := changeAFile(ctx, agent, branch); err != nil {
		return err
	}
	return cold("push and fetch", func(url string) error {
		_, err := agent.Run(ctx, "push", url, branch)
		if err == nil {
			_, err = ci.Run(ctx, "fetch", "--no-tags", url, branch)
		}
		return err
	})
}

// changeAFile makes a branch that adds a line to a file which the default branch changed some time ago.
func changeAFile(ctx context.Context, g client.Git, branch string) error {
	paths, err := g.Run(ctx, "log", "-1", "--skip=9", "--format=", "--name-only", "--diff-filter=M", gen.Main)
	if err != nil {
		return err
	}
	path, _, _ := strings.Cut(paths, "\n")
	content, err := g.Run(ctx, "cat-file", "blob", gen.Main+":"+path)
	if err != nil {
		return err
	}
	content += branch
	return g.Feed(ctx, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, "commit %s\ncommitter A <a@example.com> %d +0000\ndata 4\nEdit\nfrom %s^0\nM 644 inline %s\ndata %d\n%s\n",
			branch, time.Now().Unix(), gen.Main, path, len(content), content)
		return err
	}, "fast-import", "--quiet")
}
