package admin

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// A gitDir is the folder of a repository that stock Git works on.
type gitDir string

func (d gitDir) path(name string) string { return filepath.Join(string(d), name) }

// keptVariables start the names of those of Git's variables that say how to reach a URL, or where Git and
// its configuration are. Any other might point it at another repository, hide refs or choose a format.
var keptVariables = []string{
	"GIT_SSH", "GIT_SSL_", "GIT_PROXY_", "GIT_HTTP_", "GIT_CURL_FTP_", "GIT_ASKPASS", "GIT_TERMINAL_PROMPT", "GIT_USER_AGENT", "GIT_SMART_HTTP",
	"GIT_ALLOW_PROTOCOL", "GIT_PROTOCOL_FROM_USER", "GIT_CONFIG_", "GIT_EXEC_PATH", "GIT_TRACE",
}

func (d gitDir) command(ctx context.Context, args ...string) *exec.Cmd {
	// The folder was named on purpose, which is what safe.bareRepository asks for.
	cmd := exec.CommandContext(ctx, "git", append([]string{"-C", string(d), "-c", "safe.bareRepository=all"}, args...)...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		kept := slices.ContainsFunc(keptVariables, func(start string) bool { return strings.HasPrefix(variable, start) })
		return strings.HasPrefix(variable, "GIT_") && !kept
	})
	// Copy the stored history, without replacement objects or grafts. Messages are read, so they must be English.
	cmd.Env = append(cmd.Env, "GIT_NO_REPLACE_OBJECTS=1", "GIT_GRAFT_FILE=", "LANGUAGE=en",
		"GIT_DEFAULT_REF_FORMAT=files", "GIT_DEFAULT_HASH=sha1")
	return cmd
}

// skipped matches what Git says when it goes on without something.
var skipped = regexp.MustCompile(`(?m)^(error: |warning: ignoring ).*`)

func (d gitDir) run(ctx context.Context, stdin io.Reader, stdout io.Writer, args ...string) error {
	var stderr bytes.Buffer
	cmd := d.command(ctx, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, stdout, &stderr
	if err := cmd.Run(); err != nil {
		return failureOf(args, err, stderr.String())
	}
	if args[0] == "for-each-ref" && skipped.Match(stderr.Bytes()) {
		return fmt.Errorf("git cannot read every ref of %s; mend or delete these: %s", d, bytes.TrimSpace(stderr.Bytes()))
	}
	return nil
}

// A gitError is what a command of Git's said when it failed.
type gitError struct{ command, said string }

func (e *gitError) Error() string { return "git " + e.command + ": " + e.said }

func failureOf(args []string, err error, stderr string) error {
	if errors.Is(err, exec.ErrNotFound) {
		return errors.New("this command needs git; install it")
	}
	for args[0] == "-c" || args[0] == "--config-env" {
		args = args[2:]
	}
	if strings.TrimSpace(stderr) == "" {
		return fmt.Errorf("git %s: %w", args[0], err)
	}
	return &gitError{args[0], strings.TrimSpace(stderr)}
}

// eachRef hands read a line "ID NAME" for each ref, in order. It fails if Git skips a damaged one.
func (d gitDir) eachRef(ctx context.Context, read func(*bufio.Reader) error) error {
	return d.stream(ctx, nil, read, "for-each-ref", "--format=%(objectname) %(refname)")
}

// output returns a command's short answer.
func (d gitDir) output(ctx context.Context, stdin io.Reader, args ...string) (string, error) {
	var stdout strings.Builder
	err := d.run(ctx, stdin, &stdout, args...)
	return strings.TrimSuffix(stdout.String(), "\n"), err // A name may end in other kinds of space.
}

// stream hands a command's output to read, as it is written.
func (d gitDir) stream(ctx context.Context, stdin io.Reader, read func(*bufio.Reader) error, args ...string) error {
	r, w := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.CloseWithError(d.run(ctx, stdin, w, args...))
	}()
	err := read(bufio.NewReader(r))
	r.Close()
	<-done
	return err
}

// lines calls fn with each line of a command's output.
func (d gitDir) lines(ctx context.Context, stdin io.Reader, fn func(line string) error, args ...string) error {
	return d.stream(ctx, stdin, func(r *bufio.Reader) error {
		scanner := bufio.NewScanner(r)
		for scanner.Scan() {
			if err := fn(scanner.Text()); err != nil {
				return err
			}
		}
		return scanner.Err()
	}, args...)
}

// revisions returns the input for "git rev-list --stdin" that means tips --not known.
func revisions(tips []git.ID, known map[git.ID]bool) io.Reader {
	var text []byte
	for _, id := range tips {
		text = append(id.AppendHex(text), '\n')
	}
	for id := range known {
		text = append(id.AppendHex(append(text, '^')), '\n')
	}
	return bytes.NewReader(text)
}

// parseRef reads a line of the form "ID NAME".
func parseRef(line string) (git.Ref, error) {
	hex, name, _ := strings.Cut(line, " ")
	id, err := git.ParseID([]byte(hex))
	if err != nil || name == "" {
		return git.Ref{}, fmt.Errorf("malformed ref %.120q", line)
	}
	return git.Ref{Name: name, ID: id}, nil
}
