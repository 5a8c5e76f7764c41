package api

import (
	"encoding/json"
	"sync"
	"time"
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

// runJob answers with the progress of some work, and then its result.
func runJob[Report any](x *exchange, work func(progress func(string)) (Report, error)) {
	var (
		sending sync.Mutex
		ticking sync.WaitGroup
	)
	say := func(line JobLine[Report]) {
		sending.Lock()
		defer sending.Unlock()
		data, _ := json.Marshal(line)
		_ = x.w.Send(append(data, '\n')) // If the client has gone, the context ends.
	}
	x.w.Stream(jobLinesType)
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
	report, err := work(func(text string) { say(JobLine[Report]{Progress: text}) })
	close(done)
	ticking.Wait()
	if err != nil {
		say(JobLine[Report]{Error: x.explain(err)})
	} else {
		say(JobLine[Report]{Report: &report})
	}
}
