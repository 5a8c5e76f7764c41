package abuse

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"kedge.dev/kedge/lab/target"
)

// Go runs goroutines in turn, so in the attacker's process each step of the innocent would wait for
// thousands of the flood's, and the server would be blamed. So it can work in a process of its own.

// A worker is a new innocent: its repository, and its [innocent.work].
type worker struct {
	repo string
	work func(context.Context, time.Duration) record
}

func (s *stage) workerHere(ctx context.Context) (worker, error) {
	good, err := s.newInnocent(ctx)
	if err != nil {
		return worker{}, err
	}
	return worker{good.repo, good.work}, nil
}

// A briefing is the first message to the innocent's process. Each later one is how long to work, or
// zero to become a new innocent, and is answered with an outcome.
type briefing struct {
	Servers           []target.Process
	CA, Prefix, Token string
	Tokens            map[string]string
	Patience          time.Duration
}

type outcome struct {
	Repo, FirstFailure string
	LoopMillis         float64
	Requests, Failures int
}

// ServeInnocent is the process that [Config.Innocent] starts. It returns at the end of its input.
func ServeInnocent(ctx context.Context, in io.Reader, out io.Writer) error {
	orders, outcomes := gob.NewDecoder(in), gob.NewEncoder(out)
	var b briefing
	if err := orders.Decode(&b); err != nil {
		return err
	}
	cluster := &target.Cluster{Servers: b.Servers}
	if b.CA != "" {
		if err := cluster.Trust(b.CA); err != nil {
			return err
		}
	}
	s := emptyStage(Config{Cluster: cluster, Tokens: b.Tokens, Patience: b.Patience}, b.Prefix)
	s.innocent = b.Token
	var good worker
	for duration := time.Duration(0); orders.Decode(&duration) == nil; {
		var r record
		if duration == 0 {
			good, r.firstFailure = s.workerHere(ctx)
		} else {
			r = good.work(ctx, duration)
		}
		o := outcome{Repo: good.repo, LoopMillis: r.loopMillis, Requests: r.requests, Failures: r.failures}
		if r.firstFailure != nil {
			o.FirstFailure = r.firstFailure.Error()
		}
		if err := outcomes.Encode(o); err != nil {
			return err
		}
	}
	return nil
}

// moveInnocent starts the innocent's process, in which all later innocents work.
func (s *stage) moveInnocent(ctx context.Context) (stop func(), err error) {
	process := exec.CommandContext(ctx, s.Innocent[0], s.Innocent[1:]...)
	process.Stderr = os.Stderr
	in, errIn := process.StdinPipe()
	out, errOut := process.StdoutPipe()
	if err := cmp.Or(errIn, errOut, process.Start()); err != nil {
		return nil, err
	}
	orders, outcomes := gob.NewEncoder(in), gob.NewDecoder(out)
	// Its own repositories have another prefix, since it makes up other contents for them.
	errBrief := orders.Encode(briefing{s.Cluster.Servers, s.Cluster.Remote(0, "").Trust.File(), s.prefix + "apart-", s.innocent, s.Tokens, s.Patience})
	order := func(duration time.Duration) (string, record) {
		var o outcome
		if err := cmp.Or(errBrief, orders.Encode(duration), outcomes.Decode(&o)); err != nil {
			return "", record{failures: 1, firstFailure: fmt.Errorf("the innocent's process: %w", err)}
		}
		r := record{loopMillis: o.LoopMillis, requests: o.Requests, failures: o.Failures}
		if o.FirstFailure != "" {
			r.firstFailure = errors.New(o.FirstFailure)
		}
		return o.Repo, r
	}
	work := func(_ context.Context, duration time.Duration) record {
		_, r := order(duration)
		return r
	}
	s.newWorker = func(context.Context) (worker, error) {
		repo, r := order(0)
		return worker{repo, work}, r.firstFailure
	}
	return func() {
		_ = process.Process.Kill() // It has nothing to save, and may have ended.
		_ = process.Wait()
	}, nil
}
