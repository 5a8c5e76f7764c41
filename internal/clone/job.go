package clone

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/clone/indexpack"
	"kedge.dev/kedge/internal/clone/worktree"
	"kedge.dev/kedge/internal/git"
)

// A job is one clone.
type job struct {
	Options
	git    runner
	config config
	// origin is the name of the remote.
	origin string
	// filter is that of a partial clone, or empty.
	filter string
	// commit is what has been checked out, or zero.
	commit git.ID
}

func (j *job) gitPath(name string) string { return filepath.Join(j.git.dir, ".git", name) }

// clone gives HEAD a commit only once all objects are there, and writes the index only once all files are.
// So even a process that is killed leaves nothing that looks whole.
func (j *job) clone(ctx context.Context) error {
	url, err := j.initialize(ctx, git.SHA1)
	if err != nil {
		return err
	}
	r, err := connect(ctx, j.git, j.origin, url, j.Quiet)
	if err != nil {
		return err
	}
	defer r.close()
	if r.hash != git.SHA1 { // It takes a repository to reach the server, and only that tells the hash.
		if err := os.RemoveAll(j.gitPath("")); err != nil {
			return err
		}
		if _, err := j.initialize(ctx, r.hash); err != nil {
			return err
		}
	}
	j.say("Cloning into '%s'...\n", j.Dir)
	p, err := j.plan(r)
	if err != nil {
		return err
	}
	j.filter = j.chooseFilter(r)
	g, inner := errgroup.WithContext(ctx)
	g.Go(func() error { return j.configure(inner, p) })
	if len(p.wants()) == 0 {
		j.warn("the repository seems to be empty")
		return g.Wait()
	}
	tree, err := worktree.New(j.git.dir, worktree.Options{
		Commit: p.head, Sparse: j.Sparse, IgnoresCase: j.config.isOn("core.ignorecase"), LeaveToGit: j.config.convertsEveryFile(),
	})
	if err != nil {
		return cmp.Or(g.Wait(), err)
	}
	defer tree.Close()
	objects, shallow, err := j.download(ctx, r, p.wants(), j.Depth, j.fetchFlags(), tree)
	if err != nil {
		_ = g.Wait() // The download's error matters more.
		return err
	}
	defer objects.Close()
	var converted []string
	g.Go(func() error { return objects.Install(inner) })
	g.Go(func() (err error) {
		if err = j.downloadMissing(inner, r, objects, tree); err == nil {
			converted, err = j.findConverted(inner, tree.Paths())
		}
		return err
	})
	if err := g.Wait(); err != nil {
		return err
	}
	if j.commit = tree.Commit(); j.commit.IsZero() && !p.head.IsZero() {
		return fmt.Errorf("cannot check out %s, which leads to no commit", p.head)
	}
	if err := j.writeRefs(ctx, p, objects, shallow); err != nil {
		return err
	}
	if j.commit.IsZero() {
		j.warn("the server's HEAD names no commit, so nothing is checked out")
		return nil
	}
	return j.finishCheckout(ctx, tree, converted)
}

// initialize makes an empty repository, and returns the URL as the user's settings rewrite it.
func (j *job) initialize(ctx context.Context, h git.Hash) (url string, err error) {
	if err := checkVariables(j.git.env); err != nil {
		return "", err
	}
	if err := j.git.with("GIT_DEFAULT_HASH="+h.String()).run(ctx, []string{"init", "--quiet"}); err != nil {
		return "", err
	}
	// A setting can depend on the URL, and the remote's name on a setting.
	if j.config, err = j.git.readConfig(ctx); err != nil {
		return "", err
	}
	j.origin = cmp.Or(j.config["clone.defaultremotename"], "origin")
	if _, taken := j.config["remote."+j.origin+".url"]; taken {
		return "", fmt.Errorf("%w, since the remote %s has a URL already", errUseGit, j.origin)
	}
	if err := j.git.run(ctx, []string{"config", "--", "remote." + j.origin + ".url", j.URL}); err != nil {
		return "", err
	}
	var g errgroup.Group
	g.Go(func() (err error) {
		j.config, err = j.git.readConfig(ctx)
		return err
	})
	url, err = j.git.output(ctx, nil, "ls-remote", "--get-url", "--", j.origin)
	return strings.TrimSuffix(url, "\n"), cmp.Or(g.Wait(), err, j.config.check(j.origin))
}

func (j *job) initialBranch() string {
	return branches + cmp.Or(j.config["init.defaultbranch"], "master")
}

// download returns a pack that has been checked, which the caller must Close.
func (j *job) download(ctx context.Context, r *remote, wants []git.ID, depth int, flags []string, tree *worktree.Tree) (*indexpack.Pack, map[git.ID]bool, error) {
	if !j.Progress {
		flags = append(flags, "no-progress")
	}
	shallow, err := r.fetch(wants, depth, flags)
	if err != nil {
		return nil, nil, err
	}
	meter := j.newMeter()
	defer meter.end()
	dir := j.gitPath("objects/pack")
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, nil, err
	}
	objects, err := indexpack.New(dir, indexpack.Options{
		Hash: r.hash, Wants: wants, Shallow: shallow, Promised: j.promised(), Listener: tree, Progress: meter.update,
	})
	if err != nil {
		return nil, nil, err
	}
	if err := objects.Receive(ctx, &download{remote: r, messages: meter.relay}); err != nil {
		objects.Close()
		return nil, nil, err
	}
	return objects, shallow, nil
}

// fetchFlags returns those of the clone's first pack.
func (j *job) fetchFlags() (flags []string) {
	if j.Depth > 0 && j.Revision == "" {
		flags = append(flags, "include-tag")
	}
	if j.filter != "" {
		flags = append(flags, "filter "+j.filter)
	}
	return flags
}
