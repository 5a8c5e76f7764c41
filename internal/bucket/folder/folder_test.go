package folder

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// Package fitness has the conformance suite. These are the cases that only a folder has.
func TestKeysStayInTheFolderAndApart(t *testing.T) {
	parent := t.TempDir()
	f, err := Open(filepath.Join(parent, "bucket"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	keys := []string{"+a", "../out", "./x", ".kedge/locks/1", "/x", "A", strings.Repeat("A", 100), "a", "b//c", "b/c/", "b/c0", "x"}
	for _, key := range keys {
		if err := f.Put(t.Context(), key, strings.NewReader(key), int64(len(key))); err != nil {
			t.Fatal(err)
		}
	}
	listed, err := bucket.ListAll(t.Context(), f, "")
	if !slices.EqualFunc(listed, keys, func(o bucket.Info, key string) bool { return o.Key == key && o.Size == int64(len(key)) }) {
		t.Errorf("got %v, %v; want %q", listed, err, keys)
	}
	for _, key := range []string{"b", "x/under"} {
		if _, _, err := f.Get(t.Context(), key, bucket.Absent); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("%s: got %v, want no such object", key, err)
		}
	}
	if err := f.Delete(t.Context(), "x/under", "b"); err != nil {
		t.Fatal(err)
	}
	if after, _ := bucket.ListAll(t.Context(), f, ""); len(after) != len(keys) {
		t.Errorf("deleting keys that do not exist left %v", after)
	}
	if err := f.Delete(t.Context(), keys...); err != nil {
		t.Fatal(err)
	}
	if left, _ := filepath.Glob(parent + "/*/[^.]*"); len(left) > 0 {
		t.Errorf("want no folders left, got %q", left)
	}
	if _, err := Open(filepath.Join(parent, "unmounted", "bucket")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("got %v, want a missing parent to be refused", err)
	}
}

func TestOpenRemovesOnlyItsOwnAbandonedFiles(t *testing.T) {
	dir, long := t.TempDir(), time.Now().Add(-2*abandonedAfter)
	for _, name := range []string{rand.Text(), "notes.txt"} {
		path := filepath.Join(dir, tempDir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600), os.Chtimes(path, long, long)); err != nil {
			t.Fatal(err)
		}
	}
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if left, err := os.ReadDir(filepath.Join(dir, tempDir)); len(left) != 1 || left[0].Name() != "notes.txt" {
		t.Errorf("left: %v, %v", left, err)
	}
}
