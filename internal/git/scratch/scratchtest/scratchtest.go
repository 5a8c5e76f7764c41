// Package scratchtest simulates a disk that damages scratch files.
package scratchtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Flip inverts one byte of each scratch file under dir that any process has open,
// and reports whether one was long enough. The files have no names, so it skips the
// test on a system without /proc.
func Flip(t testing.TB, dir string, offset int64) (flipped bool) {
	t.Helper()
	return each(t, dir, func(path string) bool { return flip(path, offset) })
}

// FlipForAWhile is Flip, with a function that puts those bytes back.
func FlipForAWhile(t testing.TB, dir string, offset int64) (mend func()) {
	t.Helper()
	var flipped []string
	each(t, dir, func(path string) bool {
		if flip(path, offset) {
			flipped = append(flipped, path)
		}
		return true
	})
	return func() {
		for _, path := range flipped {
			flip(path, offset)
		}
	}
}

// Replace is Flip that puts other bytes in place of those at an offset.
func Replace(t testing.TB, dir string, offset int64, other []byte) (replaced bool) {
	t.Helper()
	return each(t, dir, func(path string) bool {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return false
		}
		defer file.Close()
		if _, err = file.ReadAt(make([]byte, len(other)), offset); err == nil {
			_, err = file.WriteAt(other, offset)
		}
		return err == nil
	})
}

// Cut is Flip that empties the files, so that their mappings can no longer be read.
func Cut(t testing.TB, dir string) (cut bool) {
	t.Helper()
	return each(t, dir, func(path string) bool { return os.Truncate(path, 0) == nil })
}

func each(t testing.TB, dir string, harm func(path string) bool) (harmed bool) {
	t.Helper()
	paths, _ := filepath.Glob("/proc/[0-9]*/fd/*")
	if len(paths) == 0 {
		t.Skip("this system has no /proc")
	}
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		target, _ := os.Readlink(path)
		if strings.HasPrefix(target, dir) && strings.HasPrefix(filepath.Base(target), "scratch-") {
			harmed = harm(path) || harmed
		}
	}
	return harmed
}

func flip(path string, offset int64) bool {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	var b [1]byte
	if _, err := file.ReadAt(b[:], offset); err != nil {
		return false
	}
	_, err = file.WriteAt([]byte{^b[0]}, offset)
	return err == nil
}
