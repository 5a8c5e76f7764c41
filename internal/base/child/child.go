// Package child starts a program that serves, waits until it is ready, and stops
// it. A [Process] is one run of a [Command], and a [Supervisor] runs one again
// whenever it dies. On Linux, no child outlives the process that started it.
package child

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

const (
	pollPause = 25 * time.Millisecond
	// logTailBytes is how much of its log explains a failure to start.
	logTailBytes = 2 << 10
)

// A Command describes how to run a program.
type Command struct {
	// Env is the whole environment, or nil for this process's.
	Argv, Env []string
	// Log is the file to which the program's output is appended.
	Log string
	// Piped makes this process write the log, so that the program can still log
	// when it may write no file.
	Piped bool
	// Ready reports whether the program serves.
	Ready func(context.Context) bool
	// OnExit, unless nil, is called when a process has ended, before Exited closes.
	OnExit func(*os.ProcessState)
}

// Answers returns a Ready that waits for a URL to answer 200.
func Answers(client *http.Client, url string) func(context.Context) bool {
	return func(ctx context.Context) bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return false
		}
		response, err := client.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
}

// A Process is one run of a Command.
type Process struct {
	*os.Process
	command Command
	exited  chan struct{}
	state   *os.ProcessState // set before exited is closed
}

// Start returns once the program is ready. If ctx ends first, it kills the program.
func (c Command) Start(ctx context.Context) (*Process, error) {
	p, err := c.Spawn()
	if err != nil {
		return nil, err
	}
	if err := p.AwaitReady(ctx); err != nil {
		p.Stop(syscall.SIGKILL, 0)
		return nil, err
	}
	return p, nil
}

// Spawn starts the program, and does not wait for it.
func (c Command) Spawn() (*Process, error) {
	log, err := os.OpenFile(c.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(c.Argv[0], c.Argv[1:]...)
	cmd.Env = c.Env
	cmd.SysProcAttr = attributes()
	cmd.Stdout = log
	if c.Piped {
		cmd.Stdout = struct{ io.Writer }{log} // exec makes a pipe for all but a file
	}
	cmd.Stderr = cmd.Stdout

	p := &Process{command: c, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills a child when the thread that started it ends, so no other
		// goroutine may use that thread: one that locked it and exited would end it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.exited)
		defer log.Close()
		err := cmd.Start()
		p.Process = cmd.Process
		started <- err
		if err != nil {
			return
		}
		_ = cmd.Wait() // ProcessState describes every exit, a clean one too
		p.state = cmd.ProcessState
		if c.OnExit != nil {
			c.OnExit(p.state)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// AwaitReady fails, with the end of the log, if the process or ctx ends first.
func (p *Process) AwaitReady(ctx context.Context) error {
	for !p.command.Ready(ctx) {
		select {
		case <-p.exited:
			return WithLog(errors.New(p.state.String()), p.command.Log)
		case <-ctx.Done():
			return WithLog(fmt.Errorf("not ready: %w", ctx.Err()), p.command.Log)
		case <-time.After(pollPause):
		}
	}
	return nil
}

// WithLog adds the end of a program's log to an error, since the file may be gone by the time that anyone reads it.
func WithLog(err error, path string) error {
	log, _ := os.ReadFile(path)
	return fmt.Errorf("%w; %s ends:\n%s", err, path, bytes.TrimSpace(log[max(0, len(log)-logTailBytes):]))
}

// Exited is closed when the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Running reports whether the process has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Wait waits for the process to end, and returns how it did.
func (p *Process) Wait() *os.ProcessState {
	<-p.exited
	return p.state
}

// Stop sends a signal, and returns when the process is gone. If that takes longer
// than patience, it kills the process and returns false.
func (p *Process) Stop(signal syscall.Signal, patience time.Duration) (obeyed bool) {
	// Signals fail only if the process has ended. A paused one must run in order to obey.
	_ = p.Signal(signal)
	_ = p.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		return true
	case <-time.After(patience):
		_ = p.Kill()
		<-p.exited
		return false
	}
}
