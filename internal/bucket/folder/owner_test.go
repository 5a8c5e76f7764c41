package folder

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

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
