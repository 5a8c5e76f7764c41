package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"kedge.dev/kedge/lab/wire"
)

// Git runs the real git program in a bare repository.
type Git struct {
	Dir   string
	Trust Trust
	// Messages, unless nil, gets a copy of what git prints on its standard error.
	Messages io.Writer
}

// GitEnv returns an environment in which git ignores the user's settings,
// never prompts, and never collects garbage. Settings are "key=value".
func GitEnv(settings ...string) []string {
	settings = append(settings, "gc.auto=0", "maintenance.auto=false")
	env := []string{
		"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull, "GIT_TERMINAL_PROMPT=0", "GIT_DEFAULT_HASH=" + wire.ObjectFormat,
		fmt.Sprint("GIT_CONFIG_COUNT=", len(settings)),
	}
	if roots := os.Getenv("SSL_CERT_FILE"); roots != "" {
		env = append(env, "GIT_SSL_CAINFO="+roots) // trust what Go trusts
	}
	for i, setting := range settings {
		key, value, _ := strings.Cut(setting, "=")
		env = append(env, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", i, key), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", i, value))
	}
	return env
}

// InitBare creates an empty repository.
func InitBare(ctx context.Context, dir string) (Git, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return Git{}, err
	}
	git := Git{Dir: dir}
	_, err := git.Run(ctx, "init", "--quiet", "--bare", "--template=", "--initial-branch=main")
	return git, err
}

// Run returns a command's output, without the last newline.
func (g Git) Run(ctx context.Context, args ...string) (string, error) {
	return g.run(ctx, nil, args)
}

// Feed runs a command on what write writes.
func (g Git) Feed(ctx context.Context, write func(io.Writer) error, args ...string) error {
	input := stream(write)
	defer input.Close()
	_, err := g.run(ctx, input, args)
	return err
}

func (g Git) run(ctx context.Context, input io.Reader, args []string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, "git", args...)
	cmd.Dir, cmd.Env, cmd.Stdin, cmd.Stderr = g.Dir, GitEnv(), input, &stderr
	if g.Messages != nil {
		cmd.Stderr = io.MultiWriter(&stderr, g.Messages)
	}
	if g.Trust.file != "" {
		// Without a folder of its own, curl also reads all the system's authorities.
		cmd.Env = append(cmd.Env, "GIT_SSL_CAINFO="+g.Trust.file, "GIT_SSL_CAPATH="+os.DevNull)
	}
	CancelAsGroup(cmd)
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("git %s: %w: %s", args[0], cmp.Or(ctx.Err(), err), bytes.TrimSpace(stderr.Bytes()))
	}
	return strings.TrimSuffix(string(output), "\n"), nil
}

// CancelAsGroup makes Git's helpers end with it, or a command that timed out would go on. Its output then
// always ends too, so there is no need for a WaitDelay, which a slow machine could overrun after a success.
func CancelAsGroup(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
}

// WithPassword returns the remote as a URL for the git program.
func (r Remote) WithPassword() string {
	scheme, rest, _ := strings.Cut(r.URL, "://")
	return scheme + "://" + url.UserPassword("lab", r.Token).String() + "@" + rest
}
