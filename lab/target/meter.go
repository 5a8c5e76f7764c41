package target

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/report"
)

const (
	cpuMetric    = "process_cpu_seconds_total"
	swapsMetric  = "kedge_commit_swaps_total"
	upkeepMetric = "kedge_maintain_written_bytes_total"
	// scrapeTimeout keeps a paused server from holding up the others' samples.
	scrapeTimeout   = 800 * time.Millisecond
	usageTimeout    = 5 * time.Second
	maxMetricsBytes = 4 << 20
)

// metrics are one server's samples, by name and labels.
type metrics map[string]float64

func parseMetrics(r io.Reader) (metrics, error) {
	m, lines := metrics{}, bufio.NewScanner(r)
	for lines.Scan() {
		line := lines.Text()
		if i := strings.LastIndexByte(line, ' '); i > 0 && line[0] != '#' {
			if value, err := strconv.ParseFloat(line[i+1:], 64); err == nil {
				m[line[:i]] = value
			}
		}
	}
	return m, lines.Err()
}

// A Meter follows the servers' metrics. It is not concurrent.
type Meter struct {
	// CPUSeconds is what each server has used since the Meter was made.
	CPUSeconds []float64

	cluster *Cluster
	last    []metrics // of each server; nil until it has answered
	timeout time.Duration
}

// NewMeter starts measuring from now.
func (c *Cluster) NewMeter(ctx context.Context) *Meter { return c.newMeter(ctx, scrapeTimeout) }

// NewPatientMeter is for a cluster in which no server is paused, and no sample may be missed.
func (c *Cluster) NewPatientMeter(ctx context.Context) *Meter { return c.newMeter(ctx, startTimeout) }

func (c *Cluster) newMeter(ctx context.Context, timeout time.Duration) *Meter {
	m := &Meter{CPUSeconds: make([]float64, len(c.Servers)), cluster: c, last: make([]metrics, len(c.Servers)), timeout: timeout}
	m.Read(ctx)
	return m
}

// Read returns what the servers used since the last call. What a silent server
// used is counted when it next answers.
func (m *Meter) Read(ctx context.Context) report.Usage {
	var total report.Usage
	for _, usage := range m.readEach(ctx) {
		total.Add(usage)
	}
	return total
}

// Committer returns the server that swapped most since the last reading.
func (m *Meter) Committer(ctx context.Context) (int, error) {
	return m.busiest(ctx, swapsMetric, func(u report.Usage) float64 { return u.Swaps })
}

// Primary returns the server that folded most since the last reading.
func (m *Meter) Primary(ctx context.Context) (int, error) {
	return m.busiest(ctx, upkeepMetric, func(u report.Usage) float64 { return u.FoldedBytes })
}

func (m *Meter) busiest(ctx context.Context, metric string, rise func(report.Usage) float64) (int, error) {
	server, each := 0, m.readEach(ctx)
	for i, usage := range each {
		if rise(usage) > rise(each[server]) {
			server = i
		}
	}
	if rise(each[server]) == 0 {
		return 0, fmt.Errorf("%s rises on no server", metric)
	}
	return server, nil
}

func (m *Meter) readEach(ctx context.Context) []report.Usage {
	ctx, cancel := context.WithTimeout(ctx, m.timeout)
	defer cancel()
	each := make([]report.Usage, len(m.last))
	var wg sync.WaitGroup
	for i := range each {
		wg.Go(func() {
			now, err := m.cluster.Scrape(ctx, i)
			if err != nil {
				return
			}
			before := m.last[i]
			if before == nil {
				before = now
			} else if now[cpuMetric] < before[cpuMetric] {
				before = nil // it restarted, and counts from zero
			}
			each[i], m.last[i] = usageBetween(before, now), now
			m.CPUSeconds[i] += each[i].CPUSeconds
		})
	}
	wg.Wait()
	return each
}

// Scrape returns a server's samples, by name and labels.
func (c *Cluster) Scrape(ctx context.Context, server int) (map[string]float64, error) {
	resp, err := c.request(ctx, http.MethodGet, c.Servers[server].URL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return parseMetrics(io.LimitReader(resp.Body, maxMetricsBytes))
}

func usageBetween(before, now metrics) report.Usage {
	var u report.Usage
	for series, value := range now {
		rise := value - before[series]
		switch name, labels, _ := strings.Cut(series, "{"); name {
		case cpuMetric:
			u.CPUSeconds = rise
		case swapsMetric:
			u.Swaps += rise
		case upkeepMetric:
			if strings.Contains(labels, `task="fold"`) {
				u.FoldedBytes = rise
			}
		case "kedge_storage_requests_total":
			u.StorageRequests += rise
			u.StorageDollars += rise * dollarsPerRequest(labels)
		case "kedge_storage_bytes_total":
			u.StorageBytes += rise
			if strings.Contains(labels, `direction="sent"`) {
				u.WrittenBytes += rise
			}
		case "go_memstats_heap_inuse_bytes":
			u.HeapBytes = value
		case "go_goroutines":
			u.Goroutines = value
		case "kedge_index_bytes":
			u.IndexBytes = max(u.IndexBytes, value)
		case "kedge_packs":
			u.Packs = max(u.Packs, value)
		}
	}
	return u
}

// dollarsPerRequest is the list price of S3 Standard in us-east-1.
func dollarsPerRequest(labels string) float64 {
	switch {
	case strings.Contains(labels, `op="delete`):
		return 0
	case strings.Contains(labels, `op="get`), strings.Contains(labels, `op="read`):
		return 0.0004 / 1000
	}
	return 0.005 / 1000
}

// Stored returns what the store holds, or nil if it is not a stand-in or takes
// too long to count.
func (c *Cluster) Stored(ctx context.Context) *report.Stored {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	usage, err := control.New(c.Store.URL).Usage(ctx, "")
	if err != nil {
		return nil
	}
	return &report.Stored{Objects: usage.Objects, Bytes: usage.Bytes}
}
