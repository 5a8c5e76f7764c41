package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/base/gotool"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// releases builds, once, the program of each release that can share a bucket with this build.
var releases = map[wal.Format]release{wal.Format8: releaseAt("f9f247db"), wal.Format9: releaseAt("81d06a91")}

type release struct {
	commit string
	build  func() (string, error)
}

func releaseAt(commit string) release {
	return release{commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) })}
}

// EachRelease runs a test with the program of each such release.
func EachRelease(t *testing.T, test func(t *testing.T, format wal.Format, program string)) {
	for format := wal.Format8; format < wal.NewestFormat; format++ {
		t.Run(fmt.Sprint("format", format), func(t *testing.T) { test(t, format, Release(t, format)) })
	}
}

// Release returns the path of the program of a format's release. It skips the test if the source has come without its history.
func Release(t testing.TB, format wal.Format) string {
	t.Helper()
	hashtest.NeedSHA1(t)
	Program(t)
	r := releases[format]
	if err := exec.Command("git", "cat-file", "-e", r.commit+"^{commit}").Run(); err != nil {
		t.Skipf("the history has no commit %s: %v", r.commit, err)
	}
	program, err := r.build()
	must(t, err)
	return program
}

// buildRelease keeps the source in one place, since Go's build cache goes by its path.
func buildRelease(commit string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "kedge-test-"+commit)
	if _, err := os.Stat(dir); err != nil {
		if err := unpackRelease(commit, dir); err != nil {
			return "", err
		}
	}
	return gotool.Build(dir, "kedge")
}

func unpackRelease(commit, dir string) error {
	root, err := gotool.Root()
	if err != nil {
		return err
	}
	draft := fmt.Sprint(dir, ".", os.Getpid())
	defer os.RemoveAll(draft)
	const script = `mkdir -p "$2" && git archive -o "$2/source.tar" "$1" && tar -xf "$2/source.tar" -C "$2" && rm "$2/source.tar"`
	unpack := exec.Command("sh", "-c", script, "sh", commit, draft)
	unpack.Dir = root
	if out, err := unpack.CombinedOutput(); err != nil {
		return fmt.Errorf("unpack %s: %w: %s", commit, err, out)
	}
	if err := os.Rename(draft, dir); !os.IsExist(err) { // Another package's tests may have been first.
		return err
	}
	return nil
}
