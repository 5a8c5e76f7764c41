package api

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
)

// keepAliveGap is how often an idle stream sends a keep-alive.
const keepAliveGap = 10 * time.Second

const jobLinesType = "application/x-ndjson"

// A JobLine is one line of the answer to a request for long work. The last has a
// report or an error.
type JobLine[Report any] struct {
	Progress string  `json:"progress,omitempty"`
	Report   *Report `json:"report,omitempty"`
	Error    *Error  `json:"error,omitempty"`
}

var errStopping = problem(http.StatusServiceUnavailable, "the server is stopping, so the work may be unfinished: run it again")

// untilStopped returns the context of a job. Jobs can take hours, so a drain may not outlast one.
func (x *exchange) untilStopped() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(x.ctx)
	stop := context.AfterFunc(x.working, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

type job[Report any] = func(ctx context.Context, progress func(string)) (Report, error)

// runJob answers with the progress of some work, and then its result.
func runJob[Report any](x *exchange, work job[Report]) {
	x.w.Stream(jobLinesType)
	streamJob(x, work, func(line []byte) { _ = x.w.Send(line) }) // If the client has gone, the context ends.
}

func streamJob[Report any](x *exchange, work job[Report], send func(line []byte)) {
	var (
		sending sync.Mutex
		ticking sync.WaitGroup
	)
	say := func(line JobLine[Report]) {
		sending.Lock()
		defer sending.Unlock()
		data, _ := json.Marshal(line)
		if line.Report != nil {
			data = []byte(x.hideAncestors(string(data)))
		}
		send(append(data, '\n'))
	}
	say(JobLine[Report]{})
	done := make(chan struct{})
	ticking.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(keepAliveGap):
				say(JobLine[Report]{})
			}
		}
	})
	ctx, cancel := x.untilStopped()
	defer cancel()
	var report Report
	err := guard.Run(func() error { // The ticks must stop, or they would write to a request that has ended.
		return x.Gate.UntilRevoked(bucket.WithoutBudget(ctx), x.grant, func(ctx context.Context) (err error) {
			report, err = work(ctx, func(text string) { say(JobLine[Report]{Progress: x.hideAncestors(text)}) })
			return err
		})
	})
	if err != nil && x.working.Err() != nil {
		err = errStopping
	}
	close(done)
	ticking.Wait()
	if err != nil {
		say(JobLine[Report]{Error: x.explain(err)})
	} else {
		say(JobLine[Report]{Report: &report})
	}
}
