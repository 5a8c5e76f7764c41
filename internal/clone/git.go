package clone

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// exitWait is how long a Git that has been told to end may take to tidy up.
const exitWait = 5 * time.Second

// allCores has Git check out in parallel.
var allCores = []string{"-c", "checkout.workers=0"}

// otherRepository is the variables that would send Git elsewhere, as they do within a hook.
var otherRepository = []string{
	"GIT_DIR", "GIT_COMMON_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_OBJECT_DIRECTORY", "GIT_ALTERNATE_OBJECT_DIRECTORIES",
	"GIT_SHALLOW_FILE", "GIT_GRAFT_FILE", "GIT_CONFIG", "GIT_QUARANTINE_PATH",
}

// A runner runs the installed Git in the new repository.
type runner struct {
	dir    string
	env    []string
	stderr io.Writer
}

func newRunner(dir string, env []string, stderr io.Writer) runner {
	env = slices.DeleteFunc(slices.Clone(env), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(otherRepository, name)
	})
	return runner{dir: dir, env: env, stderr: stderr}
}

func (r runner) with(variable string) runner {
	r.env = append(slices.Clip(r.env), variable)
	return r
}

// command names the repository, as git clone does for its own steps. Git would not trust one that it found in another user's folder.
func (r runner) command(ctx context.Context, args ...string) *exec.Cmd {
	command := r.with("GIT_DIR="+r.dir+"/.git").commandOutside(ctx, args...)
	command.Dir = r.dir
	return command
}

// commandOutside is for Git in the caller's folder, with no repository.
func (r runner) commandOutside(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "git", args...)
	command.Env = r.env
	command.Stderr = r.stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // Git then ends its own children.
	command.WaitDelay = exitWait
	return command
}

// output returns what a command prints. Its errors go to the user.
func (r runner) output(ctx context.Context, stdin []byte, args ...string) (string, error) {
	command := r.command(ctx, args...)
	if stdin != nil {
		command.Stdin = bytes.NewReader(stdin)
	}
	out, err := command.Output()
	if err != nil {
		for args[0] == "-c" {
			args = args[2:]
		}
		err = fmt.Errorf("git %s: %w", args[0], err) // The other arguments may have a token.
	}
	return string(out), err
}

// run runs commands in turn, until one fails.
func (r runner) run(ctx context.Context, commands ...[]string) error {
	for _, args := range commands {
		if _, err := r.output(ctx, nil, args...); err != nil {
			return err
		}
	}
	return nil
}
