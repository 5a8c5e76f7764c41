// Package reads measures each kind of clone and fetch on one server with
// nothing else to do, the first time after a restart and afterwards, so that
// Kedge can be compared with stock Git on the same history. Every answer is
// checked, after the meter has been read.
package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

// A server that uses less than quietCores has finished its work. That is waited
// for, for up to quietPatience.
const (
	quietCores    = 0.05
	quietPatience = time.Hour
)

// ErrWrong marks an answer that is wrong, as opposed to a refusal or a failure.
var ErrWrong = errors.New("wrong answer")

// A Server is the first server of a cluster, and holds the model.
type Server struct {
	Cluster    *target.Cluster
	Repository string // OWNER/NAME
	// Restart is nil for a server that keeps nothing between requests.
	Restart func(context.Context) error
	// Firsts is how many times each kind is read for the first time. The median counts.
	Firsts int
	// Quiet is how long it must be idle before a read counts as paid for.
	Quiet    time.Duration
	Progress func(string)
}

// A Cost is the mean of some reads.
type Cost struct {
	CPUSeconds float64 `json:"server_cpu_s"`
	Seconds    float64 `json:"seconds"`
	Bytes      int64   `json:"received_bytes"`
}

// A Result is what one kind of read cost one server.
type Result struct {
	First Cost `json:"first"`
	Later Cost `json:"later"`
	// FirstCPUSeconds has every sample of which First is the median.
	FirstCPUSeconds []float64 `json:"first_server_cpu_s"`
	// Failure, if set, is why there are no costs.
	Failure string `json:"failure,omitempty"`
}

// A Row compares the two servers on one kind of read.
type Row struct {
	Kind  string `json:"kind"`
	Kedge Result `json:"kedge"`
	Stock Result `json:"stock"`
}

// Compare measures the kinds that are named, or all. A refusal is a result. If
// any answer was wrong, it returns every row and also an error.
func Compare(ctx context.Context, model *gen.Repository, kedge, stock Server, names []string) (rows []Row, wrong error) {
	kinds := kindsOf(model)
	for _, name := range names {
		if !slices.ContainsFunc(kinds, func(k kind) bool { return k.name == name }) {
			return nil, fmt.Errorf("no kind of read is called %q", name)
		}
	}
	for _, k := range kinds {
		if len(names) > 0 && !slices.Contains(names, k.name) {
			continue
		}
		measure := func(s Server) Result {
			var result Result
			err := gen.Interruptible(ctx, func() (err error) {
				result, err = s.measure(ctx, model, k)
				return err
			})
			if errors.Is(err, ErrWrong) {
				wrong = errors.Join(wrong, fmt.Errorf("%s: %w", k.name, err))
			}
			if err != nil {
				s.Progress(k.name + ": " + err.Error())
				return Result{Failure: err.Error()}
			}
			s.Progress(k.name + ": " + result.String())
			return result
		}
		row := Row{k.name, measure(kedge), measure(stock)}
		if ctx.Err() != nil {
			return rows, errors.Join(wrong, ctx.Err())
		}
		rows = append(rows, row)
	}
	return rows, wrong
}

func (s Server) measure(ctx context.Context, model *gen.Repository, k kind) (result Result, err error) {
	reads := make([]read, 1+k.repeats)
	for turn := range reads {
		reads[turn] = k.read(turn)
	}
	firsts := make([]Cost, max(s.Firsts, 1))
	for i := range firsts {
		if s.Restart != nil {
			if err := s.Restart(ctx); err != nil {
				return result, fmt.Errorf("restart: %w", err)
			}
		}
		if firsts[i], err = s.cost(ctx, model, reads[:1]); err != nil {
			return result, err
		}
		result.FirstCPUSeconds = append(result.FirstCPUSeconds, firsts[i].CPUSeconds)
	}
	slices.SortFunc(firsts, func(a, b Cost) int { return cmp.Compare(a.CPUSeconds, b.CPUSeconds) })
	result.First = firsts[len(firsts)/2]
	result.Later, err = s.cost(ctx, model, reads[1:])
	return result, err
}

// cost sends the reads one after another. Work that they leave behind counts
// as theirs.
func (s Server) cost(ctx context.Context, model *gen.Repository, reads []read) (cost Cost, err error) {
	before, err := s.AwaitQuiet(ctx, s.Quiet)
	if err != nil {
		return cost, err
	}
	answers, start := make([]client.Answer, len(reads)), time.Now()
	for i, r := range reads {
		buffer, release, err := client.Reserve()
		if err != nil {
			return cost, err
		}
		defer release()
		session := s.Cluster.Remote(0, s.Repository).Open(ctx)
		answers[i], err = r.send(session, model.Tip(), buffer)
		session.Close()
		if err != nil {
			return cost, err
		}
		cost.Bytes += session.Received
	}
	took := time.Since(start)
	after, err := s.AwaitQuiet(ctx, s.Quiet)
	if err != nil {
		return cost, err
	}
	for i, r := range reads {
		if err := r.check(model, answers[i]); err != nil {
			return cost, fmt.Errorf("%w: %w", ErrWrong, err)
		}
	}
	count := float64(len(reads))
	return Cost{(after - before) / count, took.Seconds() / count, cost.Bytes / int64(len(reads))}, nil
}

// AwaitQuiet returns all the CPU seconds that the server has used, once it has
// been idle for so long.
func (s Server) AwaitQuiet(ctx context.Context, quiet time.Duration) (float64, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, quietPatience, errors.New("the server was never idle"))
	defer cancel()
	for before := -1.0; ; {
		now, err := s.cpuSeconds(ctx)
		if err != nil {
			return 0, err
		}
		if before >= 0 && now-before <= quietCores*quiet.Seconds() {
			return now, nil
		}
		select {
		case <-time.After(quiet):
			before = now
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// cpuSeconds reads the process's own clock where Linux offers it. The metric counts in hundredths
// of a second, and asking for it takes the server's time too.
func (s Server) cpuSeconds(ctx context.Context) (float64, error) {
	var used unix.Timespec
	if pid := s.Cluster.Servers[0].PID; pid > 0 && unix.ClockGettime(int32(^pid<<3|2), &used) == nil {
		return time.Duration(used.Nano()).Seconds(), nil
	}
	samples, err := s.Cluster.Scrape(ctx, 0)
	return samples["process_cpu_seconds_total"], err
}
