package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/base/gotool"
)

// Program returns the path of the kedge program, as the source now is. With
// -short it skips the test.
func Program(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("builds and runs kedge")
	}
	program, err := build()
	must(t, err)
	return program
}

var build = sync.OnceValues(func() (string, error) {
	root, err := gotool.Root()
	if err != nil {
		return "", err
	}
	// Go reuses a test's result until a file that the test looked at changes.
	for _, folder := range []string{"cmd", "internal"} {
		pass := func(_ string, _ fs.DirEntry, err error) error { return err }
		if err := filepath.WalkDir(filepath.Join(root, folder), pass); err != nil {
			return "", err
		}
	}
	return gotool.Build(root, "kedge")
})

// Kedge runs the program to its end, with nothing in its environment that is not
// the cluster's Env. It returns standard output, and standard error in the error.
func (c *Cluster) Kedge(args ...string) (string, error) { return c.Run(Program(c.t), args...) }

// Run is [Cluster.Kedge] for another build.
func (c *Cluster) Run(program string, args ...string) (string, error) {
	ctx, cancel := withPatience(c.t.Context())
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env, cmd.Stderr = c.environment(), &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("kedge %s: %w: %s", strings.Join(args, " "), cmp.Or(context.Cause(ctx), err), &stderr)
	}
	return string(out), err
}

// Background starts the program, with its output in a file. It is killed when the test ends.
func (c *Cluster) Background(log string, args ...string) *child.Process {
	c.t.Helper()
	p, err := child.Command{Argv: append([]string{Program(c.t)}, args...), Env: c.environment(), Log: log}.Spawn()
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { p.Stop(syscall.SIGKILL, 0) })
	return p
}

func (c *Cluster) environment() []string {
	return append([]string{
		"PATH=" + os.Getenv("PATH"), "TMPDIR=" + os.TempDir(), "KEDGE_MEMORY=" + memory,
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
	}, c.Env...)
}

// memory is the servers' budget, so that the tests' limits on heaps hold on any machine. Requests get 480 MiB of it.
const memory = "1280MiB"
