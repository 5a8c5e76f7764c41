// Package clone is a faster git clone. Start at [Run].
//
// It does itself only what takes the time: indexing the pack (package indexpack) and writing the files (package
// worktree). The installed Git does the rest: it makes the repository, carries the requests with its own
// credentials, proxies and certificates, and writes the files that need a filter or a conversion. Unless this
// package is known to give the same result as git clone, it runs that instead.
package clone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Options are named as those of git clone.
type Options struct {
	URL, Dir string
	Depth    int
	// Branch may be a tag. Revision is a commit's id or any ref. At most one is set.
	Branch, Revision string
	// Sparse is the folders to check out, with the files above them. It makes a partial clone, if the server can.
	Sparse                    []string
	NoTags, RecurseSubmodules bool
	Quiet, Progress           bool

	// Env is the environment for Git.
	Env []string
	// Stderr takes progress, warnings and Git's own messages, from many goroutines.
	Stderr io.Writer
}

// errUseGit is a reason to run git clone instead.
var errUseGit = errors.New("using git clone")

// Run clones a repository. If the download or the checkout fails, it removes all that it has made.
func Run(ctx context.Context, o Options) error {
	if err := o.check(); err != nil {
		return err
	}
	undo, err := claim(o.Dir)
	if err != nil {
		return err
	}
	dir, err := realPath(o.Dir)
	if err != nil {
		return errors.Join(err, undo())
	}
	j := &job{Options: o, git: newRunner(dir, o.Env, o.Stderr)}
	if err = j.clone(ctx); errors.Is(err, errUseGit) {
		j.say("%v\n", err)
		if err = undo(); err == nil {
			return j.runGitClone(ctx, undo)
		}
	}
	if err != nil {
		return errors.Join(explain(ctx, err), undo())
	}
	return explain(ctx, j.runAfterCheckout(ctx))
}

func explain(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return errors.New("the clone was interrupted")
	}
	return err
}

func (o *Options) check() error {
	o.Sparse = slices.Clone(o.Sparse)
	for i, folder := range o.Sparse {
		if o.Sparse[i] = path.Clean(strings.TrimSpace(folder)); !fs.ValidPath(strings.ToValidUTF8(o.Sparse[i], "?")) { // Git's names are any bytes.
			return fmt.Errorf("the sparse folder %q must be a path within the repository", folder)
		}
	}
	if o.Dir == "" {
		o.Dir = strings.TrimSuffix(strings.TrimSuffix(strings.TrimRight(o.URL, "/"), "/.git"), ".git")
		o.Dir = o.Dir[strings.LastIndexAny(o.Dir, "/:@")+1:]
	}
	switch {
	case o.Dir == "":
		return errors.New("name a folder to clone into")
	case o.Depth < 0:
		return errors.New("the depth must be a positive number")
	case o.Branch != "" && o.Revision != "":
		return errors.New("give a branch or a revision, not both")
	}
	return nil
}

// realPath returns the absolute path of a folder that exists. Unlike [filepath.Abs], it follows links before it follows "..".
func realPath(dir string) (string, error) {
	if !filepath.IsAbs(dir) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		dir = here + "/" + dir
	}
	return filepath.EvalSymlinks(dir)
}

// claim makes sure of an empty folder. Undo leaves it as it was found. Neither cleans the path, which could change its meaning.
func claim(dir string) (undo func() error, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		// Of two clones that race, only one makes the folder.
		parent, _ := filepath.Split(strings.TrimRight(dir, "/"))
		err = cmp.Or(os.MkdirAll(cmp.Or(parent, "."), 0o777), os.Mkdir(dir, 0o777))
		return func() error { return os.RemoveAll(dir) }, err
	}
	if err == nil && len(entries) == 0 {
		err = os.Mkdir(dir+"/.git", 0o777)
	} else if err == nil {
		err = fmt.Errorf("%s already exists, and is not empty", dir)
	}
	return func() error {
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			err = errors.Join(err, os.RemoveAll(dir+"/"+entry.Name()))
		}
		return err
	}, err
}

func (j *job) runGitClone(ctx context.Context, undo func() error) error {
	args := []string{"clone"}
	for _, flag := range []struct {
		given bool
		text  string
	}{
		{j.Depth > 0, "--depth=" + strconv.Itoa(j.Depth)},
		{j.Branch != "", "--branch=" + j.Branch},
		{j.Revision != "", "--revision=" + j.Revision},
		{len(j.Sparse) > 0, "--sparse"},
		{len(j.Sparse) > 0, "--filter=" + noBlobs},
		{j.NoTags, "--no-tags"},
		{j.RecurseSubmodules, "--recurse-submodules"},
		{j.Quiet, "--quiet"},
		{j.Progress, "--progress"},
	} {
		if flag.given {
			args = append(args, flag.text)
		}
	}
	command := j.git.commandOutside(ctx, slices.Concat(allCores, args, []string{"--", j.URL, j.git.dir})...)
	if err := command.Run(); err != nil {
		return explain(ctx, fmt.Errorf("git clone: %w", err))
	}
	if err := j.setSparse(ctx); err != nil {
		return errors.Join(explain(ctx, err), undo())
	}
	return nil
}
