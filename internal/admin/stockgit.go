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
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// A gitDir is the folder of a repository that stock Git works on.
type gitDir string

func (d gitDir) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "git", append([]string{"-C", string(d)}, args...)...)
	// Inside a hook, these would point Git at some other repository.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "GIT_DIR" || name == "GIT_WORK_TREE" || name == "GIT_OBJECT_DIRECTORY"
	})
	// Copy the stored history, without replacement objects or grafts.
	cmd.Env = append(cmd.Env, "GIT_NO_REPLACE_OBJECTS=1", "GIT_GRAFT_FILE=")
	return cmd
}

func (d gitDir) run(ctx context.Context, stdin io.Reader, stdout io.Writer, args ...string) error {
	var stderr bytes.Buffer
	cmd := d.command(ctx, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, stdout, &stderr
	switch err := cmd.Run(); {
	case errors.Is(err, exec.ErrNotFound):
		return errors.New("this command needs git; install it")
	case err != nil && stderr.Len() > 0:
		return fmt.Errorf("git %s: %s", args[0], bytes.TrimSpace(stderr.Bytes()))
	case err != nil:
		return fmt.Errorf("git %s: %w", args[0], err)
	}
	return nil
}

// output returns a command's short answer.
func (d gitDir) output(ctx context.Context, stdin io.Reader, args ...string) (string, error) {
	var stdout strings.Builder
	err := d.run(ctx, stdin, &stdout, args...)
	return strings.TrimSpace(stdout.String()), err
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
