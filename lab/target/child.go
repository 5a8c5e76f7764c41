package target

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// revivePause is how long a child stays dead, as under kedge dev.
const revivePause = time.Second

// A child is a process that is started again whenever it dies.
type child struct {
	argv, env  []string
	log, cache string
	ready      func(context.Context) bool

	// mu is held while one process gives way to the next.
	mu      sync.Mutex
	process *os.Process // nil before the start and after the stop
	exited  chan struct{}
}

func (c *child) pid() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.process.Pid
}

// start returns once the child is ready.
func (c *child) start(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.startLocked(ctx)
}

func (c *child) startLocked(ctx context.Context) error {
	log, err := os.OpenFile(c.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(c.argv[0], c.argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = c.env, log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	c.process, c.exited = cmd.Process, exited
	go func() {
		_ = cmd.Wait() // its log says why
		close(exited)
		c.revive(ctx, cmd.Process)
	}()
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !c.ready(starting) {
		select {
		case <-exited:
			output, _ := os.ReadFile(c.log)
			return fmt.Errorf("%s %s exited:\n%s", c.argv[0], c.argv[1], bytes.TrimSpace(output[max(0, len(output)-maxLogBytes):]))
		case <-starting.Done():
			return fmt.Errorf("%s %s is not ready: %w", c.argv[0], c.argv[1], starting.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// revive replaces a process that died, unless restart or stop has.
func (c *child) revive(ctx context.Context, dead *os.Process) {
	time.Sleep(revivePause)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.process == dead && ctx.Err() == nil {
		_ = c.startLocked(ctx) // its clients will report the failure
	}
}

// restart ends the process with a signal, calls between unless it is nil, and
// returns once the next process is ready.
func (c *child) restart(ctx context.Context, signal syscall.Signal, between func() error) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endLocked(signal)
	if between != nil {
		err = between()
	}
	return errors.Join(err, c.startLocked(ctx))
}

// stop kills the child. A server has nothing to save, and the store has synced
// whatever it acknowledged.
func (c *child) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endLocked(syscall.SIGKILL)
}

func (c *child) endLocked(signal syscall.Signal) {
	if c.process == nil {
		return
	}
	_ = c.process.Signal(signal) // it may have died already
	select {
	case <-c.exited:
	case <-time.After(stopTimeout):
		_ = c.process.Kill()
		<-c.exited
	}
	c.process = nil
}
