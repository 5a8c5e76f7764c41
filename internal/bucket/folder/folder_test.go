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

func TestFolderThatWasMovedAsideIsNotUsed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "bucket")
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	version, err := f.Swap(t.Context(), "key", bucket.Absent, []byte("1"))
	if err := errors.Join(err, os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old"))); err != nil {
		t.Fatal(err)
	}
	_, _, errGet := f.Get(t.Context(), "key", bucket.Absent)
	_, _, errSame := f.Get(t.Context(), "key", version)
	_, _, errAbsent := f.Get(t.Context(), "absent", bucket.Absent)
	_, errSwap := f.Swap(t.Context(), "key", version, []byte("2"))
	for i, err := range []error{errGet, errSame, errAbsent, errSwap, f.Put(t.Context(), "other", strings.NewReader("1"), 1), f.Delete(t.Context(), "key")} {
		if err == nil || !strings.Contains(err.Error(), "no longer the folder") {
			t.Errorf("call %d gives %v", i, err)
		}
	}
	if err := errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)); err != nil {
		t.Fatal(err)
	}
	if body, _, err := f.Get(t.Context(), "key", bucket.Absent); err != nil || string(body) != "1" {
		t.Errorf("once it is back: %q, %v", body, err)
	}
}
