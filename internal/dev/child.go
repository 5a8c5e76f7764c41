package dev

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	restartPause = time.Second
	maxStartTime = 2 * time.Minute
	// maxStopTime is how long a child may drain before it is killed.
	maxStopTime = 5 * time.Second

	readyPollPause   = 25 * time.Millisecond
	readyPollTimeout = 2 * time.Second

	// logTailBytes is how much of its log explains a child's failure to start.
	logTailBytes = 1024
)

// A child is one process of the cluster, through all its restarts.
type child struct {
	name      string
	address   string
	readyPath string
	dir       string
	logPath   string
	argv, env []string
	out       *log.Logger
	restarted chan<- struct{}

	// readyPID is the latest process that became ready, or 0 before the first.
	readyPID atomic.Int64
	stop     context.CancelFunc // nil until started
	stopped  chan struct{}
}

func (c *child) url() string { return "http://" + c.address }

// start returns once the child is ready. From then on it is restarted whenever
// it dies, until stopAll. A child that dies before it was ever ready is not.
func (c *child) start(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var running context.Context
	running, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.stopped = make(chan struct{})
	first := make(chan error, 1)
	go c.supervise(running, first)

	var err error
	select {
	case err = <-first:
	case <-time.After(maxStartTime):
		err = fmt.Errorf("not ready after %s", maxStartTime)
	case <-ctx.Done():
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("start %s: %w; %s ends:\n%s", c.name, err, c.logPath, c.logTail())
	}
	return nil
}

// stopAll stops children together, and waits for them.
func stopAll(children ...*child) {
	for _, c := range children {
		if c.stop != nil {
			c.stop()
			defer func() { <-c.stopped }()
		}
	}
}

func (c *child) supervise(ctx context.Context, first chan<- error) {
	defer close(c.stopped)
	// The kernel kills a child when the thread that started it ends, so no other
	// goroutine may use that thread: one that locked it and exited would end it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	err := c.runOnce(ctx, func() { first <- nil })
	if c.readyPID.Load() == 0 {
		first <- err
		return
	}
	for ctx.Err() == nil {
		c.out.Printf("%s stopped (%v), and will be restarted.", c.name, err)
		if !clock.Sleep(ctx, restartPause) {
			return
		}
		err = c.runOnce(ctx, func() {
			c.out.Printf("%s is ready again, as process %d.", c.name, c.readyPID.Load())
			select {
			case c.restarted <- struct{}{}:
			default:
			}
		})
	}
}

// runOnce runs one process, calls onReady if it gets that far, and returns why
// it ended.
func (c *child) runOnce(ctx context.Context, onReady func()) error {
	cmd, err := c.spawn(ctx)
	if err != nil {
		return err
	}
	alive, died := context.WithCancelCause(context.WithoutCancel(ctx))
	go func() {
		_ = cmd.Wait() // ProcessState describes every exit, a clean one too
		died(errors.New(cmd.ProcessState.String()))
	}()
	if c.awaitReady(alive) {
		c.readyPID.Store(int64(cmd.Process.Pid))
		onReady()
	}
	<-alive.Done()
	return context.Cause(alive)
}

func (c *child) spawn(ctx context.Context) (*exec.Cmd, error) {
	output, err := os.OpenFile(c.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.CommandContext(ctx, c.argv[0], c.argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = c.env, output, output
	cmd.SysProcAttr = childAttributes()
	cmd.WaitDelay = maxStopTime
	cmd.Cancel = func() error {
		// A child that someone paused must run in order to stop.
		return errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Process.Signal(syscall.SIGCONT))
	}
	return cmd, cmd.Start()
}

// awaitReady reports whether the child became ready before ctx ended.
func (c *child) awaitReady(ctx context.Context) bool {
	client := &http.Client{Timeout: readyPollTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url()+c.readyPath, nil)
	for err == nil && clock.Sleep(ctx, readyPollPause) {
		if response, err := client.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return true
		}
	}
	return false
}

func (c *child) logTail() string {
	text, err := os.ReadFile(c.logPath)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(text[max(0, len(text)-logTailBytes):]))
}
