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
)

// lastRelease is the commit of the release of format 8.
const lastRelease = "f9f247db"

// LastRelease returns the path of that release's program. It skips the test if the source has come without its history.
func LastRelease(t testing.TB) string {
	t.Helper()
	hashtest.NeedSHA1(t)
	Program(t)
	if err := exec.Command("git", "cat-file", "-e", lastRelease+"^{commit}").Run(); err != nil {
		t.Skipf("the history has no commit %s: %v", lastRelease, err)
	}
	program, err := buildLastRelease()
	must(t, err)
	return program
}

// buildLastRelease keeps the source in one place, since Go's build cache goes by its path.
var buildLastRelease = sync.OnceValues(func() (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "kedge-test-"+lastRelease)
	if _, err := os.Stat(dir); err != nil {
		if err := unpackLastRelease(dir); err != nil {
			return "", err
		}
	}
	return gotool.Build(dir, "kedge")
})

func unpackLastRelease(dir string) error {
	root, err := gotool.Root()
	if err != nil {
		return err
	}
	draft := fmt.Sprint(dir, ".", os.Getpid())
	defer os.RemoveAll(draft)
	const script = `mkdir -p "$2" && git archive -o "$2/source.tar" "$1" && tar -xf "$2/source.tar" -C "$2" && rm "$2/source.tar"`
	unpack := exec.Command("sh", "-c", script, "sh", lastRelease, draft)
	unpack.Dir = root
	if out, err := unpack.CombinedOutput(); err != nil {
		return fmt.Errorf("unpack %s: %w: %s", lastRelease, err, out)
	}
	if err := os.Rename(draft, dir); !os.IsExist(err) { // Another package's tests may have been first.
		return err
	}
	return nil
}
