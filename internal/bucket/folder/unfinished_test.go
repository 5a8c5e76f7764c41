package folder

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// A stalling body calls itself when it is read.
type stalling func()

func (s stalling) ReadAt(p []byte, _ int64) (int, error) {
	s()
	return len(p), nil
}

func TestUnfinishedWriteIsAnUpload(t *testing.T) {
	dir := t.TempDir()
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	err = f.Put(t.Context(), "data/secret", stalling(sync.OnceFunc(func() {
		if others, _ := f.Uploads(t.Context(), "other/"); len(others) > 0 {
			t.Errorf("another prefix has %v", others)
		}
		uploads, err := f.Uploads(t.Context(), "data/")
		if len(uploads) != 1 || uploads[0].Key != "data/secret" {
			t.Fatalf("got %v, %v; want the unfinished write", uploads, err)
		}
		err = f.Abort(t.Context(), uploads[0])
		if left, _ := os.ReadDir(filepath.Join(dir, tempDir)); err != nil || len(left) > 0 {
			t.Errorf("the abort gave %v, and left %v", err, left)
		}
	})), 1)
	if err != nil {
		t.Errorf("a writer that lives did not begin again: %v", err)
	}
}
