// Package upkeep measures what a repository costs to keep: what a server with an empty
// disk needs to serve it, and how much the bucket holds once its garbage is collected.
package upkeep

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"

	"kedge.dev/kedge/lab/bench"
)

const (
	mebibyte = 1 << 20
	// heldBackStatus ends a gc that has done all it may. A clone that is being sent keeps some files.
	heldBackStatus = 3
)

// A Subject is a repository in a cluster on this machine.
type Subject struct {
	bench.Subject
	// Binary is the kedge program.
	Binary string
}

// Collect runs kedge repo gc, and returns the first line of its report.
func (s Subject) Collect(ctx context.Context) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, s.Binary, "repo", "gc", s.Repository, "--server", s.Cluster.Servers[0].URL, "--token", s.Cluster.Token)
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == heldBackStatus {
		err = nil
	}
	if err != nil {
		return "", fmt.Errorf("kedge repo gc: %w: %s", err, bytes.TrimSpace(stderr.Bytes()))
	}
	line, _, _ := bytes.Cut(output, []byte("\n"))
	return string(line), nil
}
