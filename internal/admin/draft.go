package admin

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// An export is made in a folder of its own, inside the one that was asked for, and moved up once it
// is on the disk. So a failure removes only that, whatever else has been put beside it meanwhile.
const (
	draftFolder = "unfinished-export"
	// The refs take their place last, so a draft that was cut short has none.
	draftRefs        = "packed-refs.draft"
	packedRefsHeader = "# pack-refs with: sorted \n"
	// exportedKey, in an export's configuration, tells an import that its HEAD is meant even if it has no commit.
	exportedKey = "kedge.exported"
)

func (x *exporter) create(ctx context.Context, h git.Hash, defaultBranch string, banned []string) error {
	if err := os.MkdirAll(x.Dir, 0o750); err != nil {
		return err
	}
	draft := filepath.Join(x.Dir, draftFolder)
	if err := os.Mkdir(draft, 0o750); err != nil {
		return fmt.Errorf("is another export writing to %s? %w", x.Dir, err)
	}
	x.git, x.head = gitDir(draft), defaultBranch
	if git.CheckRefName(x.head) != nil {
		x.head = git.DefaultBranch
	}
	if err := x.git.initBare(ctx, h); err != nil {
		return err
	}
	for key, value := range map[string]string{exportedKey: "true", positionKey: fmt.Sprint(x.namedPosition())} {
		if err := x.git.run(ctx, nil, io.Discard, "config", "--local", key, value); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(banned, namesPerOption) {
		if err := x.git.run(ctx, nil, io.Discard, "config", "--local", "--add", bansKey, strings.Join(some, " ")); err != nil {
			return err
		}
	}
	return x.git.run(ctx, nil, io.Discard, "symbolic-ref", "HEAD", x.head)
}

func (x *exporter) erase() {
	if x.git != "" {
		_ = os.RemoveAll(string(x.git)) // The caller reports the error that made the export fail.
		x.git = ""
	}
}

// finish keeps an export that Git finds fault with, since it may be all that there is.
func (x *exporter) finish(ctx context.Context) error {
	if err := os.Rename(x.git.path(draftRefs), x.git.path("packed-refs")); err != nil {
		return err
	}
	x.Progress("Checking the export")
	if err := x.readBack(ctx); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		x.leftOut().Fault = err.Error()
	}
	return x.publish()
}

// readBack requires that the user's Git finds the refs that were sent, and all that they reach.
func (x *exporter) readBack(ctx context.Context) error {
	file, err := os.Open(x.git.path("packed-refs"))
	if err != nil {
		return err
	}
	defer file.Close()
	sent, found := sha256.New(), sha256.New()
	if _, err := io.Copy(sent, file); err != nil {
		return err
	}
	_, _ = io.WriteString(found, packedRefsHeader)
	err = x.git.eachRef(ctx, func(r *bufio.Reader) error {
		_, err := r.WriteTo(found)
		return err
	})
	if err != nil {
		return err
	}
	if !bytes.Equal(sent.Sum(nil), found.Sum(nil)) {
		return errors.New("git for-each-ref does not list the refs that were written")
	}
	if head, err := x.git.output(ctx, nil, "symbolic-ref", "HEAD"); err != nil || head != x.head {
		return errors.Join(fmt.Errorf("HEAD is not %s", x.head), err)
	}
	return x.git.run(ctx, nil, io.Discard, "fsck", "--connectivity-only", "--no-dangling", "--no-progress")
}

// publish moves the draft up. HEAD goes last, since without it no Git takes a folder for a repository.
func (x *exporter) publish() error {
	var names []string
	err := filepath.WalkDir(string(x.git), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if filepath.Dir(path) == string(x.git) && entry.Name() != "HEAD" {
			names = append(names, entry.Name())
		}
		return syncPath(path)
	})
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(names, []string{"HEAD"}) {
		if _, err := os.Lstat(filepath.Join(x.Dir, name)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("something else has made %s meanwhile; name a new folder", filepath.Join(x.Dir, name))
		}
	}
	for _, batch := range [][]string{names, {"HEAD"}} {
		for _, name := range batch {
			if err := os.Rename(x.git.path(name), filepath.Join(x.Dir, name)); err != nil {
				return err
			}
		}
		if err := syncPath(x.Dir); err != nil {
			return err
		}
	}
	x.erase()
	// The folders above may be new too. Those that we cannot read or sync, we did not make.
	for dir := x.Dir; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		_ = syncPath(filepath.Dir(dir))
	}
	return nil
}

// syncPath is a variable so that a test can see what is synced.
var syncPath = func(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
