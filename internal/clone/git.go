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

func (r runner) command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "git", args...)
	command.Dir = r.dir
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

// A config is Git's settings, by their names in lower case.
type config map[string]string

func (r runner) readConfig(ctx context.Context) (config, error) {
	out, err := r.output(ctx, nil, "config", "--list", "-z")
	c := config{}
	for setting := range strings.SplitSeq(out, "\x00") {
		name, value, hasValue := strings.Cut(setting, "\n")
		if !hasValue {
			value = "true"
		}
		c[name] = value
	}
	return c, err
}

// isOn reports whether a setting has any value but false.
func (c config) isOn(name string) bool {
	return !slices.Contains([]string{"", "0", "false", "no", "off"}, strings.ToLower(c[name]))
}

// convertsEveryFile reports whether a checkout depends on more than a file's attributes.
func (c config) convertsEveryFile() bool {
	_, knowsLinks := c["core.symlinks"]
	_, hasAttributesTree := c["attr.tree"]
	addsCR := c.isOn("core.autocrlf") && !strings.EqualFold(c["core.autocrlf"], "input")
	return addsCR || strings.EqualFold(c["core.eol"], "crlf") || (knowsLinks && !c.isOn("core.symlinks")) || hasAttributesTree
}

// checkSupported returns errUseGit for the settings that only git clone obeys.
func (c config) checkSupported() error {
	for _, name := range []string{"transfer.fsckobjects", "fetch.fsckobjects", "clone.rejectshallow", "core.sharedrepository", "core.ignorestat"} {
		if c.isOn(name) {
			return fmt.Errorf("%w, since %s is set", errUseGit, name)
		}
	}
	return nil
}
