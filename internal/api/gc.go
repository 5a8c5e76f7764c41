package api

import (
	"encoding/json"
	"sync"
	"time"

	"kedge.dev/kedge/internal/maintain"
)

// keepAliveGap is how often a stream with nothing to say shows that it is alive.
const keepAliveGap = 10 * time.Second

// A GCLine is one line of a collection's answer. The last has a report or an error.
type GCLine struct {
	Progress string           `json:"progress,omitempty"`
	Report   *maintain.Report `json:"report,omitempty"`
	Error    *Error           `json:"error,omitempty"`
}

// collect takes no lane, since maintenance has its own.
func (x *exchange) collect() error {
	var request struct {
		DryRun bool `json:"dry_run"`
	}
	if err := x.decode(&request); err != nil {
		return err
	}
	if head, err := x.caller.ConfirmHead(x.ctx); err != nil {
		return err
	} else if head.Index.Position == 0 {
		return maintain.ErrNoRepository
	}
	x.stream("application/x-ndjson")
	var (
		sending sync.Mutex
		working sync.WaitGroup
		last    GCLine
	)
	say := func(line GCLine) {
		sending.Lock()
		defer sending.Unlock()
		data, _ := json.Marshal(line)
		_ = x.send(append(data, '\n')) // If the client has gone, the context ends.
	}
	done := make(chan struct{})
	working.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(keepAliveGap):
				say(GCLine{})
			}
		}
	})
	options := maintain.Options{DryRun: request.DryRun || x.flag("dry_run")}
	report, err := x.Maintain.GC(x.ctx, x.caller.Repo(), options, func(text string) { say(GCLine{Progress: text}) })
	close(done)
	working.Wait()
	if last.Report = &report; err != nil {
		last = GCLine{Error: x.explain(err)}
	}
	say(last)
	return nil
}
