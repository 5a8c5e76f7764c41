package admin

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"regexp"
)

var tracedRefusal = regexp.MustCompile(`trace git-lfs: HTTP: (405|413|422|501)$`)

// runLFS adds to a failure the status of the host's last refusal. Git LFS prints a host's own message in place of that.
func (r gitRemote) runLFS(ctx context.Context, args []string) error {
	trace, err := r.trace("GIT_TRACE=3")
	if err != nil {
		return err
	}
	defer trace.Close()
	if _, _, err = r.run(ctx, nil, args...); err == nil {
		return nil
	}
	status := ""
	for lines := bufio.NewScanner(io.NewSectionReader(trace, 0, math.MaxInt64)); lines.Scan(); {
		if match := tracedRefusal.FindStringSubmatch(lines.Text()); match != nil {
			status = match[1]
		}
	}
	if status == "" {
		return err
	}
	return fmt.Errorf("%w (HTTP %s)", err, status)
}
