package child

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

// revivePause is how long a program stays dead.
const revivePause = time.Second

// A Supervisor runs a Command again whenever its process dies.
type Supervisor struct {
	Command
	// MaxStartTime is how long Start waits, and Patience is as for [Process.Stop].
	MaxStartTime, Patience time.Duration
	// OnDeath and OnRevival, unless nil, are told of a process that ended unasked,
	// and of its successor being ready.
	OnDeath   func(*os.ProcessState)
	OnRevival func()

	pid atomic.Int64
	mu  sync.Mutex
	// release ends the supervision, and returns the latest process. It is nil
	// before the start and after the stop.
	release func() *Process
}

// PID returns the id of the latest process that became ready.
func (s *Supervisor) PID() int { return int(s.pid.Load()) }

// Start returns once the program is ready. One that dies before then is not run again.
func (s *Supervisor) Start(ctx context.Context) error {
	return s.Restart(ctx, syscall.SIGKILL, nil)
}

// Restart ends the process with a signal, calls between unless it is nil, and
// returns once the next process is ready.
func (s *Supervisor) Restart(ctx context.Context, signal syscall.Signal, between func() error) (failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopLocked(signal)
	if between != nil {
		failure = between()
	}
	starting, cancel := context.WithTimeout(ctx, s.MaxStartTime)
	defer cancel()
	p, err := s.Command.Start(starting)
	if err != nil {
		return errors.Join(failure, err)
	}
	s.pid.Store(int64(p.Pid))
	running, end := context.WithCancel(context.WithoutCancel(ctx))
	latest := make(chan *Process)
	go func() { latest <- s.supervise(running, p) }()
	s.release = func() *Process {
		end()
		return <-latest
	}
	return failure
}

func (s *Supervisor) supervise(ctx context.Context, p *Process) *Process {
	for {
		select {
		case <-ctx.Done():
			return p
		case <-p.Exited():
		}
		if s.OnDeath != nil {
			s.OnDeath(p.Wait())
		}
		if !clock.Sleep(ctx, revivePause) {
			return p
		}
		next, err := s.Spawn()
		if err != nil {
			continue
		}
		p = next
		if p.AwaitReady(ctx) == nil {
			s.pid.Store(int64(p.Pid))
			if s.OnRevival != nil {
				s.OnRevival()
			}
		}
	}
}

// Stop ends the process, if there is one, with a signal, and waits for it.
func (s *Supervisor) Stop(signal syscall.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopLocked(signal)
}

func (s *Supervisor) stopLocked(signal syscall.Signal) {
	if s.release != nil {
		s.release().Stop(signal, s.Patience)
		s.release = nil
	}
}
