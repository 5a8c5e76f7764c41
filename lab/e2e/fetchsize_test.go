package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git/pack"
)

const changedFileBytes = 64 << 10

// bytesOfAFetch returns the size of the pack that brings a clone some small changes to a file.
func bytesOfAFetch(t *testing.T, content string, changes int, cloneFlags ...string) int {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": content})
	clone := c.Clone(t, append(cloneFlags, remote)...)
	for range changes {
		content += "more"
		r.Commit(files{"f": content})
	}
	r.Git("push", remote, "main")
	trace := filepath.Join(t.TempDir(), "pack")
	clone.Env = append(clone.Env, "GIT_TRACE_PACKFILE="+trace)
	clone.Git("fetch")
	sent, err := os.ReadFile(trace)
	if err != nil {
		t.Fatal(err)
	}
	clone.Git("fsck", "--strict")
	return len(sent)
}

func TestFetchWithAFilterOfTreesGetsDeltas(t *testing.T) {
	for _, changes := range []int{1, 3} {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			if sent := bytesOfAFetch(t, noise(changedFileBytes), changes, "--filter=tree:2"); sent > changedFileBytes/2 {
				t.Errorf("it took %d bytes", sent)
			}
		})
	}
}

func TestFetchGetsADeltaForAVeryLargeFile(t *testing.T) {
	sent := bytesOfAFetch(t, noise(changedFileBytes)+strings.Repeat("x", pack.MaxDeltaBytes), 1)
	knownbug.ShowsIf(t, "fetches-still-larger-than-stock", sent > changedFileBytes/2, fmt.Sprint("it took ", sent, " bytes"))
}
