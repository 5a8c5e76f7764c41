// Package upkeep measures what a repository costs to keep: what a server with an empty
// disk needs to serve it, and how much the bucket holds once its garbage is collected.
package upkeep

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"

	"kedge.dev/kedge/lab/bench"
)

const mebibyte = 1 << 20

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
	if err != nil {
		return "", fmt.Errorf("kedge repo gc: %w: %s", err, bytes.TrimSpace(stderr.Bytes()))
	}
	line, _, _ := bytes.Cut(output, []byte("\n"))
	return string(line), nil
}
