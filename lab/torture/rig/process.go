package rig

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// startTimeout allows for a start in the middle of other faults.
	startTimeout = 2 * time.Minute
	// drainTimeout is how long a process has to obey SIGTERM.
	drainTimeout = 45 * time.Second
	pollInterval = 25 * time.Millisecond

	// Ports come from below the range that systems give to outgoing
	// connections, which could take one while its process is down.
	firstPort, portCount = 12000, 18000
	maxPortTries         = 100
)

// prober asks for readiness and metrics. A paused server must not hold it up.
var prober = &http.Client{Timeout: time.Second}

// process is a program that is stopped and started again on one port.
type process struct {
	name, url, readyPath string
	program, log         string
	args                 []string
	fail                 func(error)

	life *life
}

// life is one run of a process.
type life struct {
	process *os.Process
	exited  chan struct{}
	// serving is set from readiness until the rig stops the process. An exit
	// in between is a crash.
	serving atomic.Bool
}

func (r *Rig) newProcess(name, readyPath string, args ...string) (*process, error) {
	address, err := r.freeAddress()
	if err != nil {
		return nil, err
	}
	return &process{
		name: name, url: "http://" + address, readyPath: readyPath, program: r.config.Kedge,
		log: filepath.Join(r.config.Dir, "logs", name+".log"), args: append(args, "--listen", address), fail: r.fail,
	}, nil
}

// freeAddress never gives an address twice, though its process may not have started yet.
func (r *Rig) freeAddress() (address string, err error) {
	for range maxPortTries {
		r.port = (r.port + 1) % portCount
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+r.port)
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", err
}

// start returns when the process is ready. A server may exit if it starts
// without storage, so it is started again as a supervisor would.
func (p *process) start(ctx context.Context, flags ...string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; ctx.Err() == nil; sleep(ctx, time.Second) {
		if err := p.spawn(slices.Concat(p.args, flags)); err != nil {
			return fmt.Errorf("start %s: %w", p.name, err)
		}
		for ; ctx.Err() == nil && !p.life.over(); sleep(ctx, pollInterval) {
			if p.ready() {
				p.life.serving.Store(true)
				return nil
			}
		}
	}
	return fmt.Errorf("%s did not get ready, see %s: %w", p.name, p.log, ctx.Err())
}

func (p *process) spawn(args []string) error {
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	fmt.Fprintf(log, "--- %v %q\n", history.Now(), args)
	cmd := exec.Command(p.program, args...)
	// Hiding the file's type gives the process a pipe, so that it can still log when its disk is full.
	cmd.Stdout = struct{ io.Writer }{log}
	cmd.Stderr = cmd.Stdout
	// Credentials would replace the name by which the store tells servers apart.
	cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_PROFILE=")
	if err := cmd.Start(); err != nil {
		log.Close()
		return err
	}
	l := &life{process: cmd.Process, exited: make(chan struct{})}
	p.life = l
	go func() {
		defer close(l.exited)
		defer log.Close()
		_ = cmd.Wait() // Any exit while serving is a crash, and ProcessState says how.
		if l.serving.Load() {
			p.fail(fmt.Errorf("%s died at %v, see %s: %v", p.name, history.Now(), p.log, cmd.ProcessState))
		}
	}()
	return nil
}

func (p *process) ready() bool {
	resp, err := prober.Get(p.url + p.readyPath)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// stop returns when the process is gone.
func (p *process) stop(signal syscall.Signal) {
	if p.life == nil {
		return
	}
	p.life.serving.Store(false)
	p.signal(signal)
	select {
	case <-p.life.exited:
	case <-time.After(drainTimeout):
		p.fail(fmt.Errorf("%s ignored %q for %v", p.name, signal, drainTimeout))
		p.signal(syscall.SIGKILL)
		<-p.life.exited
	}
}

func (p *process) signal(signal syscall.Signal) {
	_ = p.life.process.Signal(signal) // It fails only after a crash, which is reported already.
}

func (l *life) over() bool {
	select {
	case <-l.exited:
		return true
	default:
		return false
	}
}
