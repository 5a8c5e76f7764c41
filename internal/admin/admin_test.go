package admin_test

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A way is the flags by which commands reach a cluster's repositories.
type way struct {
	t     *testing.T
	c     *testcluster.Cluster
	flags []string
}

func viaServer(t *testing.T, c *testcluster.Cluster) way {
	return way{t, c, []string{"--server", c.Servers[0].URL, "--token", c.Token, "--work-dir", t.TempDir()}}
}

func viaBucket(t *testing.T, c *testcluster.Cluster) way {
	return way{t, c, []string{"--bucket", c.Bucket, "--work-dir", t.TempDir()}}
}

// bothWays runs a test twice, each time on a cluster of its own.
func bothWays(t *testing.T, config testcluster.Config, test func(*testing.T, *testcluster.Cluster, way)) {
	t.Parallel()
	for name, via := range map[string]func(*testing.T, *testcluster.Cluster) way{"server": viaServer, "bucket": viaBucket} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, config)
			test(t, c, via(t, c))
		})
	}
}

func (w way) run(args ...string) string {
	w.t.Helper()
	out, err := w.c.Kedge(append(args, w.flags...)...)
	if err != nil {
		w.t.Fatal(err)
	}
	return out
}

func (w way) fails(text string, args ...string) {
	w.t.Helper()
	if out, err := w.c.Kedge(append(args, w.flags...)...); err == nil || !strings.Contains(err.Error(), text) {
		w.t.Fatalf("%q should fail with %q: %s %v", args, text, out, err)
	}
}

// incomplete requires status 3, and returns standard output.
func (w way) incomplete(text string, args ...string) string {
	w.t.Helper()
	out, err := w.c.Kedge(append(args, w.flags...)...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 || !strings.Contains(err.Error(), text) {
		w.t.Fatalf("%q should exit with 3 and say %q: %s %v", args, text, out, err)
	}
	return out
}

// command is for a run that the test interferes with.
func (w way) command(args ...string) *exec.Cmd {
	return exec.CommandContext(w.t.Context(), testcluster.Program(w.t), append(args, w.flags...)...)
}

func result[T any](w way, args ...string) (v T) {
	w.t.Helper()
	if out := w.run(append(args, "--json")...); json.Unmarshal([]byte(out), &v) != nil {
		w.t.Fatalf("%q printed %q", args, out)
	}
	return v
}

// awaitExpiry collects until a position is no longer retained.
func (w way) awaitExpiry(repo string, position uint64) {
	w.t.Helper()
	testcluster.Eventually(w.t, "retention to pass", func() bool {
		var report maintain.Report
		out, err := w.c.Kedge(append([]string{"repo", "gc", repo, "--json"}, w.flags...)...)
		if json.Unmarshal([]byte(out), &report) != nil || (err != nil) != (len(report.HeldBack) > 0) {
			w.t.Fatalf("gc printed %q: %v", out, err)
		}
		return uint64(report.Oldest) > position
	})
}

func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func refsOf(r *testcluster.Repo, dir string) string {
	return r.Git("-C", dir, "for-each-ref", "--format=%(objectname) %(*objectname) %(refname)")
}

// checkExport requires a sound repository with the given refs and nothing else.
func checkExport(t *testing.T, r *testcluster.Repo, dir, refs string) {
	t.Helper()
	if got := refsOf(r, dir); got != refs {
		t.Errorf("the export has\n%.2000s\nwant\n%.2000s", got, refs)
	}
	if extra := r.Git("-C", dir, "fsck", "--strict", "--unreachable"); extra != "" {
		t.Errorf("the export holds more than its refs reach:\n%s", extra)
	}
}

func (w way) workDir() string { return w.flags[len(w.flags)-1] }
