package target

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const (
	startTimeout = 5 * time.Minute
	stopTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	maxLogBytes  = 2 << 10
	// Ports are drawn below the range that the system hands to clients.
	firstPort, lastPort = 10_000, 30_000
	maxPortDraws        = 100
)

// StartDev runs "binary dev" in dir, with more arguments if given, and waits
// until it is ready. Its output goes to dev.log there.
func StartDev(ctx context.Context, binary, dir string, servers int, more []string) (c *Cluster, stop func(), err error) {
	port, err := freePorts(servers + 1)
	if err != nil {
		return nil, nil, err
	}
	description := filepath.Join(dir, "cluster.json")
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.RemoveAll(description)); err != nil {
		return nil, nil, err
	}
	log, err := os.Create(filepath.Join(dir, "dev.log"))
	if err != nil {
		return nil, nil, err
	}
	defer log.Close()

	running, cancel := context.WithCancel(ctx)
	arguments := []string{"dev", "--dir", dir, "--servers", fmt.Sprint(servers), "--port", fmt.Sprint(port)}
	cmd := exec.CommandContext(running, binary, append(arguments, more...)...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = log, log, stopTimeout
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	alive, died := context.WithCancelCause(context.Background())
	go func() { died(errors.Join(errors.New("it exited"), cmd.Run())) }()
	stop = func() {
		cancel()
		<-alive.Done()
	}
	if c, err = awaitCluster(alive, description); err != nil {
		stop()
		output, _ := os.ReadFile(log.Name())
		return nil, nil, fmt.Errorf("start %s dev: %w\n%s", binary, err, bytes.TrimSpace(output[max(0, len(output)-maxLogBytes):]))
	}
	return c, stop, nil
}

func awaitCluster(alive context.Context, description string) (*Cluster, error) {
	for deadline := time.After(startTimeout); ; {
		select {
		case <-alive.Done():
			return nil, context.Cause(alive)
		case <-deadline:
			return nil, fmt.Errorf("not ready after %v", startTimeout)
		case <-time.After(pollInterval):
			if c, err := ReadCluster(description); !errors.Is(err, os.ErrNotExist) {
				return c, err
			}
		}
	}
}

// freePorts returns the first of count ports in a row that nobody listens on.
func freePorts(count int) (int, error) {
	for range maxPortDraws {
		first, free := firstPort+rand.IntN(lastPort-firstPort), 0
		for ; free < count; free++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+free))
			if err != nil {
				break
			}
			_ = listener.Close()
		}
		if free == count {
			return first, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in a row", count)
}
