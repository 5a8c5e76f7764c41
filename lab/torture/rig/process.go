package rig

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/lab/torture/history"
)

const (
	// startTimeout allows for a start in the middle of other faults.
	startTimeout = 2 * time.Minute
	// drainTimeout is how long a process has to obey SIGTERM. Servers are told so, as a supervisor must.
	drainTimeout = 45 * time.Second
	// leastWait gives a wait whose deadline has passed one short try.
	leastWait = 25 * time.Millisecond
)

// prober asks for readiness and metrics. A paused server must not hold it up.
var prober = &http.Client{Timeout: time.Second}

// process is a program that is stopped and started again on one port.
type process struct {
	paused atomic.Bool

	name, url, readyPath string
	program, log         string
	args, env            []string
	fail                 func(error)

	life *life
}

// life is one run of a process.
type life struct {
	*child.Process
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

// freeAddress reserves an address, which stays ours while its process is down.
func (r *Rig) freeAddress() (string, error) {
	if r.config.Port == 0 {
		return child.FreeAddress(), nil
	}
	for port := r.config.Port; port <= math.MaxUint16; port++ {
		if child.Reserve(port) {
			return fmt.Sprint("127.0.0.1:", port), nil
		}
	}
	return "", fmt.Errorf("no port from %d is free", r.config.Port)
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
		if p.life.AwaitReady(ctx) == nil {
			p.life.serving.Store(true)
			return nil
		}
	}
	return child.WithLog(fmt.Errorf("%s did not get ready: %w", p.name, ctx.Err()), p.log)
}

func (p *process) spawn(args []string) error {
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	fmt.Fprintf(log, "--- %v %q\n", history.Now(), args)
	log.Close()
	l := new(life)
	l.Process, err = child.Command{
		Argv: append([]string{p.program}, args...),
		Env:  append(os.Environ(), p.env...),
		Log:  p.log, Piped: true, // so that it can still log when its disk is full
		Ready: child.Answers(prober, p.url+p.readyPath),
		OnExit: func(state *os.ProcessState) {
			if l.serving.Load() {
				p.fail(child.WithLog(fmt.Errorf("%s died at %v: %v", p.name, history.Now(), state), p.log))
			}
		},
	}.Spawn()
	if err == nil {
		p.life = l
	}
	return err
}

// stop returns when the process is gone.
func (p *process) stop(signal syscall.Signal) {
	if p.life == nil {
		return
	}
	p.life.serving.Store(false)
	p.paused.Store(false)
	if !p.life.Stop(signal, drainTimeout) {
		p.fail(fmt.Errorf("%s ignored %q for %v", p.name, signal, drainTimeout))
	}
}

// failureLine matches what a server logs of a panic that it survived, what Go's HTTP server does, and a
// drain that ended only because its time was up.
var failureLine = regexp.MustCompile(`(?m)^.*(msg=panic|http: panic serving|cutting off requests that outlasted the drain).*$`)

// loggedFailure reports the first such line of any run. A request that it broke off could pass for one that a fault did.
func (p *process) loggedFailure() error {
	log, _ := os.ReadFile(p.log) // A process that never started has none.
	if line := failureLine.Find(log); line != nil {
		return fmt.Errorf("%s logged: %s", p.name, line)
	}
	return nil
}

func (p *process) signal(signal syscall.Signal) {
	p.paused.Store(signal == syscall.SIGSTOP)
	_ = p.life.Signal(signal) // It fails only after a crash, which is reported already.
}
