package admin

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
)

var tracedRefusal = regexp.MustCompile(`trace git-lfs: HTTP: (200|403|404|405|413|422|429|50[0-47])$`)

// errTransferRefused marks a host that took a batch, and then had no leave or no room for an object of it.
var errTransferRefused = errors.New("the transfer was refused")

var errLFSDown = errors.New("its LFS server is down")

// lfsUnanswered matches what Git LFS says if it gets no connection, or one ends before its answer has.
var lfsUnanswered = regexp.MustCompile(`dial tcp|": EOF|unexpected EOF|connection reset|broken pipe|i/o timeout|TLS handshake timeout`)

// runLFS adds to a failure the status of the host's last refusal. Git LFS prints a host's own message in place of that.
func (r gitRemote) runLFS(ctx context.Context, args []string) error {
	trace, err := r.trace("GIT_TRACE=3")
	if err != nil {
		return err
	}
	defer trace.Close()
	_, _, err = r.run(ctx, nil, args...)
	status, seen := "", map[string]bool{}
	for lines := bufio.NewScanner(io.NewSectionReader(trace, 0, math.MaxInt64)); lines.Scan(); {
		if match := tracedRefusal.FindStringSubmatch(lines.Text()); match != nil {
			seen[match[1]] = true
			if slices.Contains([]string{"404", "405", "413", "422", "501"}, match[1]) {
				status = match[1]
			}
		}
	}
	refusesOne := seen["413"] || seen["422"] || (seen["200"] && (seen["403"] || seen["507"])) // Such a host may also close the connection.
	switch {
	case err == nil && seen["422"]: // Git LFS only warns of that.
		return fmt.Errorf("%s refused an LFS object (HTTP 422)", r.shown)
	case err != nil && !refusesOne && (seen["429"] || seen["500"] || seen["502"] || seen["503"] || seen["504"] || lfsUnanswered.MatchString(err.Error())):
		return fmt.Errorf("%w\n(%w)", err, errLFSDown)
	case err != nil && seen["200"] && strings.Contains(err.Error(), "batch response: "): // It speaks Git LFS, and the status may be an object's.
		return err
	case err != nil && seen["200"] && (seen["403"] || seen["507"]):
		return fmt.Errorf("%w\n(%w)", err, errTransferRefused)
	case err == nil, status == "", status == "404" && strings.Contains(err.Error(), "Repository or object not found"):
		return err
	}
	return fmt.Errorf("%w\n(HTTP %s)", err, status) // A line of its own is about no one object.
}

// trace gives r's commands some variables, and a file as descriptor 3. It has no name, since it will hold secrets.
func (r *gitRemote) trace(env ...string) (*os.File, error) {
	file, err := os.CreateTemp(r.cache.path(""), "trace")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.extraFiles, r.env = []*os.File{file}, slices.Concat(r.env, env)
	return file, nil
}
