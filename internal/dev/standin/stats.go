package standin

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

const (
	// Clients beyond this many are counted only by operation and in the total.
	maxCountedClients = 100_000
	maxWatches        = 256
)

type stats struct {
	mu sync.Mutex
	control.Stats
	// reads counts by key, in this second of Unix time.
	reads  map[string]int
	second int64
}

func newStats() *stats {
	return &stats{Stats: control.Stats{
		ByOp:     map[control.Op]control.Counts{},
		ByClient: map[string]control.Counts{},
		ByPrefix: map[string]control.Counts{},
	}}
}

func (s *stats) add(req *request, c control.Counts) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turnSecondLocked()
	if req.op == control.Get || req.op == control.Head {
		s.reads[req.path()] += int(c.Requests)
	}
	s.Total = s.Total.Add(c)
	s.ByOp[req.op] = s.ByOp[req.op].Add(c)
	if old, ok := s.ByClient[req.client]; ok || len(s.ByClient) < maxCountedClients {
		s.ByClient[req.client] = old.Add(c)
	}
	for prefix, old := range s.ByPrefix {
		if strings.HasPrefix(req.path(), prefix) {
			s.ByPrefix[prefix] = old.Add(c)
		}
	}
}

func (s *stats) turnSecondLocked() {
	now := time.Now().Unix()
	if now == s.second {
		return
	}
	s.Busiest = control.KeyReads{}
	for key, reads := range s.reads {
		if now == s.second+1 && reads > s.Busiest.Reads {
			s.Busiest = control.KeyReads{Key: key, Reads: reads}
		}
	}
	s.reads = map[string]int{}
	s.second = now
}

func (s *stats) watch(prefix string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.ByPrefix[prefix]; !ok && len(s.ByPrefix) == maxWatches {
		return fmt.Errorf("%d prefixes are watched already", maxWatches)
	}
	s.ByPrefix[prefix] = control.Counts{}
	return nil
}

func (s *stats) snapshot() control.Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turnSecondLocked()
	return control.Stats{Total: s.Total, Busiest: s.Busiest, ByOp: maps.Clone(s.ByOp), ByClient: maps.Clone(s.ByClient), ByPrefix: maps.Clone(s.ByPrefix)}
}
