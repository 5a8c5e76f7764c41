package target

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/child"
)

const (
	startTimeout = 5 * time.Minute
	stopTimeout  = time.Minute
	maxLogBytes  = 2 << 10
)

// StartDev runs "binary dev" in dir, with more arguments if given, and waits
// until it is ready. Its output goes to dev.log there.
func StartDev(ctx context.Context, binary, dir string, servers int, more []string) (c *Cluster, stop func(), err error) {
	port := child.FreePorts(servers + 1)
	description := filepath.Join(dir, "cluster.json")
	log := filepath.Join(dir, "dev.log")
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.RemoveAll(description), os.RemoveAll(log)); err != nil {
		return nil, nil, err
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	p, err := child.Command{
		Argv: append([]string{binary, "dev", "--dir", dir, "--servers", fmt.Sprint(servers), "--port", fmt.Sprint(port)}, more...),
		Log:  log,
		Ready: func(context.Context) bool {
			_, err := os.Stat(description)
			return err == nil
		},
	}.Start(starting)
	if err != nil {
		return nil, nil, fmt.Errorf("start %s dev: %w", binary, err)
	}
	stop = func() { p.Stop(syscall.SIGTERM, stopTimeout) }
	if c, err = ReadCluster(description); err != nil {
		stop()
		return nil, nil, err
	}
	return c, stop, nil
}
