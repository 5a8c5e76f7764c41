package clone

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/clone/parallel"
	"kedge.dev/kedge/internal/clone/worktree"
	"kedge.dev/kedge/internal/git"
)

// minCheckedPaths is about as many as git check-attr answers for in the time that it takes to start.
const minCheckedPaths = 500

func (j *job) setSparse(ctx context.Context) error {
	if len(j.Sparse) == 0 {
		return nil
	}
	folders := slices.DeleteFunc(slices.Clone(j.Sparse), func(folder string) bool { return folder == "." })
	set := []string{"sparse-checkout", "set", "--cone", "--sparse-index"}
	// Git takes a name such as [id] for a mistaken pattern. One with a wildcard most likely is.
	if !strings.ContainsAny(strings.Join(folders, ""), "*?") {
		set = append(set, "--skip-checks")
	}
	return j.git.run(ctx, slices.Concat(allCores, set, []string{"--"}, folders))
}

// findConverted asks Git which files have an attribute that may make them differ from their blobs.
func (j *job) findConverted(ctx context.Context, paths []string) (converted []string, err error) {
	var mu sync.Mutex
	batches := slices.Collect(slices.Chunk(paths, minCheckedPaths+len(paths)/runtime.GOMAXPROCS(0)))
	err = parallel.Each(ctx, batches, func(batch []string) error {
		out, err := j.git.with("GIT_FLUSH=0").output(ctx, []byte(strings.Join(batch, "\x00")+"\x00"), "check-attr", "--all", "--stdin", "-z")
		mu.Lock()
		defer mu.Unlock()
		for fields := strings.Split(out, "\x00"); len(fields) >= 3; fields = fields[3:] {
			if j.config.converts(fields[1], fields[2]) {
				converted = append(converted, fields[0])
			}
		}
		return err
	})
	slices.Sort(converted)
	return slices.Compact(converted), err
}

func (c config) converts(attribute, value string) bool {
	switch attribute {
	case "eol":
		return value == "crlf"
	case "filter":
		driver := "filter." + value
		return c[driver+".smudge"] != "" || c[driver+".process"] != "" || c.isOn(driver+".required")
	}
	return attribute == "ident" || attribute == "working-tree-encoding"
}

// hasOddAttributes reports whether Git may read a file of attributes otherwise on the disk, where it
// is for the steps here, than in the index, where it is for git clone.
func (j *job) hasOddAttributes(paths []string) bool {
	return slices.ContainsFunc(paths, func(name string) bool {
		if path.Base(name) != git.Gitattributes.String() {
			return false
		}
		content, err := os.ReadFile(filepath.Join(j.git.dir, name))
		return err != nil || bytes.HasPrefix(content, []byte("\ufeff")) || bytes.IndexByte(content, 0) >= 0
	})
}

// finishCheckout has Git write the files that are left to it, and writes the index.
func (j *job) finishCheckout(ctx context.Context, tree *worktree.Tree, converted []string) error {
	// Unlike checkout-index, this lets a filter such as LFS fetch its files in batches.
	checkOut := slices.Concat(allCores, []string{"read-tree", "--reset", "-u", "--no-recurse-submodules", "HEAD"})
	if name := tree.Collision(); name != "" {
		j.warn("this file system takes %q and another path for one, so only one of them is checked out", name)
	}
	if tree.IsLeftToGit() || j.hasOddAttributes(tree.Paths()) {
		return j.git.run(ctx, checkOut)
	}
	draft := j.gitPath("index.draft")
	if len(converted) > 0 {
		if err := cmp.Or(tree.Withdraw(ctx, converted), j.writeDraft(tree, draft)); err != nil {
			return err
		}
		plain := []string{"-c", "core.splitIndex=false", "-c", "core.fsmonitor=false"}
		err := j.git.with("GIT_INDEX_FILE="+draft).run(ctx, slices.Concat(plain, checkOut))
		if err := cmp.Or(err, tree.Adopt(ctx), os.Remove(draft)); err != nil {
			return err
		}
	}
	if err := tree.WriteIndex(draft); err != nil {
		return err
	}
	return os.Rename(draft, j.gitPath("index"))
}

// writeDraft writes the index by which Git checks out the withdrawn files. With the real one as
// it is, Git would hash every other file again, since all are as new as it is.
func (j *job) writeDraft(tree *worktree.Tree, path string) error {
	if len(j.Sparse) == 0 {
		return tree.WriteIndexOfWithdrawn(path)
	}
	// Only a sparse checkout keeps Git from reading the skipped folders, and Git then decides what it skips.
	return cmp.Or(tree.WriteIndex(path), os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
}

// runAfterCheckout runs the steps whose failure leaves the clone in place, as in Git.
func (j *job) runAfterCheckout(ctx context.Context) error {
	if j.commit.IsZero() {
		return nil
	}
	commands := [][]string{{"hook", "run", "--ignore-missing", "post-checkout", "--", j.commit.Hash().Hex(git.ID{}), j.commit.String(), "1"}}
	if j.RecurseSubmodules {
		update := []string{"submodule", "update", "--require-init", "--recursive", "--no-single-branch"}
		if j.Depth > 0 {
			update[len(update)-1] = "--single-branch"
		}
		if j.Quiet {
			update = append(update, "--quiet")
		}
		commands = append(commands, update)
	}
	if err := j.git.run(ctx, commands...); err != nil {
		return fmt.Errorf("%s is checked out, but then %w", j.Dir, err)
	}
	return nil
}
