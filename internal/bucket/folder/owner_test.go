package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
)

func TestRootLeavesNoFileOfItsOwnInAnothersFolder(t *testing.T) {
	const owner = 999
	dir := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(dir, owner, owner) != nil {
		t.Skip("only root can use another's folder")
	}
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := bucket.Write(t.Context(), f, "data/acme/web/answers/mark", []byte("mark")); err != nil {
		t.Fatal(err)
	}
	err = filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != owner {
			t.Errorf("%s is root's, want the folder's owner's", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRootGivesAwayNothingThatItDidNotMake(t *testing.T) {
	const owner = 999
	dir := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(dir, owner, owner) != nil {
		t.Skip("only root can use another's folder")
	}
	file, folder, locks := filepath.Join(dir, "private"), filepath.Join(dir, "lost+found"), filepath.Join(dir, lockDir)
	err := errors.Join(os.WriteFile(file, nil, 0o600), os.Mkdir(folder, 0o700), os.MkdirAll(locks, 0o700), os.Symlink("lost+found", filepath.Join(dir, "data")))
	for i := range lockFiles {
		err = errors.Join(err, os.Symlink("../../private", filepath.Join(locks, strconv.Itoa(i))))
	}
	if err != nil {
		t.Fatal(err)
	}
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := bucket.Write(t.Context(), f, "data/acme/web/answers/mark", []byte("mark")); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{file, folder} {
		if info, err := os.Stat(name); err != nil || statOf(info).Uid != 0 {
			t.Errorf("%s was given away through a link (%v)", name, err)
		}
	}
}

// The folder is as root leaves it if it is killed between making it and giving it away.
func TestFolderThatAKilledRootHasLeftIsMended(t *testing.T) {
	const owner = 999
	dir := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(dir, owner, owner) != nil {
		t.Skip("only root can use another's folder")
	}
	left := filepath.Join(dir, "data")
	if err := os.Mkdir(left, 0o700); err != nil {
		t.Fatal(err)
	}
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := bucket.Write(t.Context(), f, "data/acme/web/answers/mark", []byte("mark")); err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(left)
	if err != nil {
		t.Fatal(err)
	}
	if statOf(info).Uid != owner {
		err = errors.New("the folder is still root's, so the server cannot use it")
	}
	knownbug.Shows(t, "killed-root-leaves-a-folder", err)
}

// Each name is as the owner can leave it between root's making a folder and giving it away.
func TestRootGivesAwayNothingThatTookItsNewFoldersPlace(t *testing.T) {
	const owner = 999
	dir, began := t.TempDir(), time.Now()
	if os.Geteuid() != 0 || os.Chown(dir, owner, owner) != nil {
		t.Skip("only root can use another's folder")
	}
	in := func(name string) string { return filepath.Join(dir, name) }
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	err = errors.Join(os.WriteFile(in("file"), nil, 0o600), os.Symlink("file", in("to-file")),
		os.Mkdir(in("folder"), 0o700), os.Symlink("folder", in("to-folder")),
		os.Mkdir(in("old"), 0o700), os.Chtimes(in("old"), began, began.Add(-time.Hour)), os.MkdirAll(in("new/in-use"), 0o700))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]uint32{"file": 0, "to-file": 0, "to-folder": 0, "old": 0, "new": owner} {
		f.giveNewFolder(name, began)
		if info, err := os.Stat(in(name)); err != nil || statOf(info).Uid != want {
			t.Errorf("%s does not belong to user %d (%v)", name, want, err)
		}
	}
}

// Root has just changed a folder of its own, which the owner then puts in the new folder's place.
func TestRootGivesAwayNoFolderThatItHasJustChanged(t *testing.T) {
	const owner = 999
	dir, began := t.TempDir(), time.Now()
	if os.Geteuid() != 0 || os.Chown(dir, owner, owner) != nil {
		t.Skip("only root can use another's folder")
	}
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	private, made := filepath.Join(dir, "private"), filepath.Join(dir, "made")
	if err := errors.Join(os.Mkdir(private, 0o700), os.Rename(private, made)); err != nil {
		t.Fatal(err)
	}
	f.giveNewFolder("made", began)
	info, err := os.Stat(made)
	if err != nil {
		t.Fatal(err)
	}
	var wrong error
	if statOf(info).Uid != 0 {
		wrong = errors.New("root's own folder is now the owner's")
	}
	knownbug.Shows(t, "root-gives-away-through-links", wrong)
}
