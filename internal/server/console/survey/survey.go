// Package survey gathers every server's metrics for the console. Start with [Surveyor.Report].
//
// It keeps no history and has no timer, so it costs nothing while nobody looks.
// A report holds running totals. Whoever wants rates compares two reports, which
// may come from different servers behind a load balancer.
package survey

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/replica"
)

const (
	vitalsCall = "vitals"
	// A survey makes maxCalls at once. Each has callTimeout, and all surveyTimeout.
	maxCalls      = 32
	callTimeout   = time.Second
	surveyTimeout = 3 * time.Second
	// reuseTime is how long a report is cached.
	reuseTime = time.Second
)

// Peers is what a survey needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Members() []cluster.Member
	Absent() []cluster.Absence
	Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error)
	Handle(name string, handler func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error))
}

// Config is what a Surveyor depends on.
type Config struct {
	Peers    Peers
	Metrics  prometheus.Gatherer
	Statuses func(limit int) []replica.Status
	// Unready says why this server should get no requests, or nothing.
	Unready func(context.Context) string
}

// A Surveyor takes surveys, and answers those of its peers.
type Surveyor struct {
	Config

	mu     sync.Mutex
	latest *Report
	taken  time.Time
}

// New returns a Surveyor.
func New(config Config) *Surveyor {
	s := &Surveyor{Config: config}
	s.Peers.Handle(vitalsCall, func(context.Context, cluster.Member, []byte) ([]byte, error) {
		a := s.measure()
		a.Absent = a.Absent[:min(len(a.Absent), maxAbsences)]
		return json.Marshal(a)
	})
	return s
}

// Report returns a recent report, which is shared and must not be changed.
func (s *Surveyor) Report() *Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.taken) >= reuseTime {
		s.latest = s.survey()
		s.taken = time.Now()
	}
	return s.latest
}

// survey has a context of its own, as its result outlives whoever asked first.
func (s *Surveyor) survey() *Report {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	members := s.Peers.Members()
	answers := make([]*answer, len(members))
	var group errgroup.Group
	group.SetLimit(maxCalls)
	for i, member := range members {
		group.Go(func() error {
			answers[i] = s.ask(ctx, member)
			return nil
		})
	}
	_ = group.Wait()
	return compile(members, answers)
}

// ask returns nil if the server does not answer.
func (s *Surveyor) ask(ctx context.Context, member cluster.Member) (a *answer) {
	if member == s.Peers.Self() {
		return s.measure()
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := s.Peers.Call(ctx, member, vitalsCall, nil)
	if err != nil || json.Unmarshal(body, &a) != nil {
		return nil
	}
	return a
}
