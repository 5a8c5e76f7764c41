package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
)

// The bucket is counted in each storedEvery, unless it begins with over maxCountedObjects. That visits every object.
const (
	storedEvery       = 10 * time.Second
	maxCountedObjects = 200_000
)

var (
	errWrong     = errors.New(report.WrongAnswer)
	errVictim    = errors.New(report.ThroughVictim)
	errOutlasted = errors.New("the run has ended")
	errAllBusy   = errors.New("every branch is busy")
	errUnlisted  = errors.New("branch not listed for the push")
)

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %w", errWrong, fmt.Errorf(format, args...))
}

func causeOf(err error) string {
	for _, known := range []error{errWrong, errVictim, errUnknown, errAllBusy, errUnlisted, errOwnMachine} {
		if errors.Is(err, known) {
			return known.Error()
		}
	}
	if status, ok := errors.AsType[*client.StatusError](err); ok {
		return fmt.Sprint("HTTP ", status.Code)
	}
	if _, ok := errors.AsType[*client.RefusedError](err); ok {
		return "refused"
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	}
	if _, ok := errors.AsType[*net.OpError](err); ok || errors.Is(err, io.ErrUnexpectedEOF) {
		return "connection"
	}
	return "other"
}

// A recorder fills in a Result, from any goroutine.
type recorder struct {
	start, end time.Time // of the measured part
	interval   time.Duration
	// closed counts what comes after the end too, in the last interval.
	closed bool

	mu     sync.Mutex
	result report.Result
}

func newRecorder(start time.Time, duration, interval time.Duration) *recorder {
	return &recorder{start: start, end: start.Add(duration), interval: interval, result: report.Result{
		Started: start, Seconds: duration.Seconds(), IntervalSeconds: interval.Seconds(),
		Timeline: make([]report.Interval, (duration+interval-1)/interval),
	}}
}

// An outcome is how a request ended, and when its answer was complete.
type outcome struct {
	at  time.Time
	err error
	// began is when the first byte of its pack came. That and receivedBytes are zero if they are not known.
	began         time.Time
	receivedBytes int64
}

func ended(err error) outcome { return outcome{at: time.Now(), err: err} }

// record counts work as one of each kind.
func (r *recorder) record(due time.Time, o outcome, kinds ...report.Kind) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kind := range kinds {
		if o.err == nil && r.measures(o.at) {
			r.result.AddFinished(kind, 1)
			if kind == report.Loop {
				r.intervalAt(o.at).Loops++
			}
		}
		if r.measures(due) {
			r.result.Latency.Of(kind).Record(o.at.Sub(due), o.err)
			r.intervalAt(due).Latency.Of(kind).Record(o.at.Sub(due), o.err)
		}
	}
}

func (r *recorder) recordPush(server int, due time.Time, o outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.measures(due) {
		r.result.PushByServer.Of(server).Record(o.at.Sub(due), o.err)
	}
}

func (r *recorder) recordLateUpload(due time.Time, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.measures(due) && bytes > 0 {
		r.result.LateUploads = append(r.result.LateUploads, bytes)
	}
}

func (r *recorder) finished(kind report.Kind) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.result.Finished[kind]
}

func (r *recorder) measures(t time.Time) bool {
	return !t.Before(r.start) && (t.Before(r.end) || r.closed)
}

func (r *recorder) intervalAt(t time.Time) *report.Interval {
	return &r.result.Timeline[min(int(t.Sub(r.start)/r.interval), len(r.result.Timeline)-1)]
}

// blame counts err, if it is not nil, under its cause.
func (r *recorder) blame(what report.Kind, err error) {
	if err == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	example := fmt.Sprintf("%s at %.1f s: %v", what, time.Since(r.start).Seconds(), err)
	r.result.AddFailure(causeOf(err), report.Failure{Count: 1, First: strings.ReplaceAll(example, "\n", "; ")})
}

func (r *recorder) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Notes = append(r.result.Notes, fmt.Sprintf(format, args...))
}

// meterServers fills in what the servers and the bucket used in each interval.
func (r *recorder) meterServers(ctx context.Context, cluster *target.Cluster) {
	stored := cluster.Stored(ctx)
	countable := stored != nil && stored.Objects <= maxCountedObjects
	if !sleepUntil(ctx, r.start) {
		return
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	meter, last := cluster.NewMeter(ctx), len(r.result.Timeline)-1
	slowDowns := cluster.SlowDowns(ctx)
	for i := 0; i <= last && sleepUntil(ctx, r.start.Add(min(time.Duration(i+1)*r.interval, r.end.Sub(r.start)))); i++ {
		// Nothing else touches these fields until the run has ended.
		interval := &r.result.Timeline[i]
		interval.Usage = meter.Read(ctx)
		interval.AnonBytes = cluster.AnonBytes()
		r.result.Usage.Add(interval.Usage)
		if due := i == last || i%max(1, int(storedEvery/r.interval)) == 0; due && countable {
			wg.Go(func() { interval.Stored = cluster.Stored(ctx) })
		}
	}
	r.result.SlowDowns = max(0, cluster.SlowDowns(ctx)-slowDowns)
	for _, seconds := range meter.CPUSeconds {
		r.result.CoresByServer = append(r.result.CoresByServer, seconds/r.result.Seconds)
	}
}
