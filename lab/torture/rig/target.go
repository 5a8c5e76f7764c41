package rig

import (
	"io"
	"regexp"
	"strconv"
	"sync"
	"time"
)

const (
	// swapSample is how long the servers are watched to find the committer.
	swapSample      = 300 * time.Millisecond
	maxMetricsBytes = 4 << 20
)

var swapsMetric = regexp.MustCompile(`(?m)^kedge_commit_swaps_total\S* (\S+)$`)

// anyServer draws a server. Most are only readers of a given repository.
func anyServer(k *strike) *server { return oneOf(k, k.servers...) }

// committer returns the server that is swapping most, which normally is the
// busiest repository's primary too. If none is, any will do.
func committer(k *strike) *server {
	busiest, most := anyServer(k), 0.0
	var mu sync.Mutex
	_ = each(k.servers, func(s *server) error { // One that does not answer is not committing.
		before, err := readCounter(s.url, swapsMetric)
		if err != nil {
			return err
		}
		sleep(k.run, swapSample)
		after, err := readCounter(s.url, swapsMetric)
		mu.Lock()
		defer mu.Unlock()
		if after-before > most {
			busiest, most = s, after-before
		}
		return err
	})
	if most == 0 {
		k.note = "(no server was committing)"
	}
	return busiest
}

// readCounter sums the series of a server's metrics that match.
func readCounter(url string, series *regexp.Regexp) (total float64, err error) {
	resp, err := prober.Get(url + "/metrics")
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	metrics, err := io.ReadAll(io.LimitReader(resp.Body, maxMetricsBytes))
	if err != nil {
		return 0, err
	}
	for _, match := range series.FindAllSubmatch(metrics, -1) {
		n, err := strconv.ParseFloat(string(match[1]), 64)
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}

// on aims a fault that leaves the process alone.
func on(pick func(*strike) *server, fault func(*strike, *server) error) func(*strike) error {
	return func(k *strike) error { return fault(k, pick(k)) }
}

// holding aims a fault that needs the process to itself.
func holding(pick func(*strike) *server, fault func(*strike, *server) error) func(*strike) error {
	return func(k *strike) error { return k.hold(pick(k), fault) }
}

func (k *strike) hold(s *server, fault func(*strike, *server) error) error {
	s.busy.Lock()
	defer s.busy.Unlock()
	if k.run.Err() != nil {
		return nil
	}
	return fault(k, s)
}
