package standin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"kedge.dev/kedge/internal/dev/standin/control"
)

const maxFaults = 4096

var errNoSuchFault = errors.New("no such fault")

// faults are the faults in force.
type faults struct {
	mu     sync.Mutex
	active []*fault // oldest first
	lastID control.FaultID
}

type fault struct {
	control.Fault
	id      control.FaultID
	removed chan struct{}
	// held counts the requests that a Hold has chosen and that have yet to
	// take effect.
	held sync.WaitGroup

	// These are guarded by faults.mu.
	chosen, struck int
	lastKey        string
	changed        chan struct{} // closed and replaced when struck grows
}

// noFault is what strikes a healthy request.
var noFault = &fault{}

func (f *fault) matchesLocked(req *request) bool {
	return (f.Count == 0 || f.chosen < f.Count) &&
		(f.Client == "" || f.Client == req.client) &&
		(len(f.Ops) == 0 || slices.Contains(f.Ops, req.op)) &&
		canStrike(f.Kind, req) &&
		slices.ContainsFunc(req.paths, func(path string) bool { return strings.Contains(path, f.Key) }) &&
		(f.Probability == 0 || rand.Float64() < f.Probability)
}

func canStrike(kind control.Kind, req *request) bool {
	switch kind {
	case control.Conflict, control.LoserError:
		return req.op == control.Swap
	case control.BareTags:
		return req.op == control.Swap && strings.HasPrefix(req.header.Get("If-Match"), `"`)
	case control.Quota:
		return req.op == control.Swap || req.op == control.Put || req.op == control.Part
	case control.KeepUpload:
		return req.op == control.Complete
	}
	return true
}

func (f *fault) statusLocked() control.FaultStatus {
	return control.FaultStatus{ID: f.id, Fault: f.Fault, Struck: f.struck, LastKey: f.lastKey}
}

func (s *faults) add(spec control.Fault) (control.FaultStatus, error) {
	if err := spec.Validate(); err != nil {
		return control.FaultStatus{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.active) == maxFaults {
		return control.FaultStatus{}, fmt.Errorf("%d faults are in force already", maxFaults)
	}
	s.lastID++
	f := &fault{Fault: spec, id: s.lastID, removed: make(chan struct{}), changed: make(chan struct{})}
	s.active = append(s.active, f)
	return f.statusLocked(), nil
}

// choose returns the fault that is to strike req.
func (s *faults) choose(req *request) *fault {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.active {
		if f.matchesLocked(req) {
			f.chosen++
			if f.Kind == control.Hold {
				f.held.Add(1)
			}
			return f
		}
	}
	return noFault
}

// strike tells those who await f that it has struck req.
func (s *faults) strike(f *fault, req *request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.struck++
	f.lastKey = req.path()
	close(f.changed)
	f.changed = make(chan struct{})
}

func (s *faults) list() []control.FaultStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := make([]control.FaultStatus, len(s.active))
	for i, f := range s.active {
		all[i] = f.statusLocked()
	}
	return all
}

// await waits until the fault has struck n requests.
func (s *faults) await(ctx context.Context, id control.FaultID, n int) (control.FaultStatus, error) {
	for {
		s.mu.Lock()
		i := slices.IndexFunc(s.active, func(f *fault) bool { return f.id == id })
		if i < 0 {
			s.mu.Unlock()
			return control.FaultStatus{}, errNoSuchFault
		}
		f := s.active[i]
		status, changed := f.statusLocked(), f.changed
		s.mu.Unlock()
		if status.Struck >= n {
			return status, nil
		}
		select {
		case <-changed:
		case <-f.removed:
		case <-ctx.Done():
			return status, ctx.Err()
		}
	}
}

// remove ends the chosen faults and waits for the requests that they held.
func (s *faults) remove(chosen func(control.FaultID) bool) {
	var ended []*fault
	s.mu.Lock()
	s.active = slices.DeleteFunc(s.active, func(f *fault) bool {
		if !chosen(f.id) {
			return false
		}
		close(f.removed)
		ended = append(ended, f)
		return true
	})
	s.mu.Unlock()
	for _, f := range ended {
		f.held.Wait()
	}
}

// awaitRemoval reports whether f was removed before ctx ended.
func (f *fault) awaitRemoval(ctx context.Context) bool {
	select {
	case <-f.removed:
		return true
	case <-ctx.Done():
		return false
	}
}
