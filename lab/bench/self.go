package bench

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/report"
)

const (
	// Every probeEvery, so many servers are asked for their cheapest answer. If
	// even the first answer is late, the delay is on the generator's side.
	probeEvery   = 100 * time.Millisecond
	probeServers = 8
	probeTimeout = 2 * time.Second
)

// meterSelf fills in how near the generator and its machine came to their limits.
func (r *run) meterSelf(ctx context.Context) {
	sleepUntil(ctx, r.start)
	cpu, pushed, waits := ownCPU(), r.pushed.Load(), r.generator.waits()
	machine, last := &r.result.Generators[0], readMachine()
	for range follow(ctx, periodic(time.Second, time.Second), r.start, r.end.Add(1)) {
		now := readMachine()
		if now.ticks > last.ticks {
			machine.Observe(1-(now.idleTicks-last.idleTicks)/(now.ticks-last.ticks), (now.received-last.received)/now.at.Sub(last.at).Seconds())
		}
		last = now
	}
	sleepUntil(ctx, r.end)
	machine.Waits = r.generator.waits() - waits
	r.result.GeneratorCores = (ownCPU() - cpu).Seconds() / r.result.Seconds
	r.result.PushedBytes = r.pushed.Load() - pushed
}

// ownCPU leaves out the git programs that the generator starts.
func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// machineCounters are zero on a system without Linux's /proc.
type machineCounters struct {
	at               time.Time
	ticks, idleTicks float64
	// received is the bytes of the interface that has had the most.
	received float64
}

func readMachine() machineCounters {
	m := machineCounters{at: time.Now()}
	stat, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, waiting, irq, softIRQ, stolen float64
	_, _ = fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen)
	m.idleTicks = idle + waiting
	m.ticks = m.idleTicks + user + nice + system + irq + softIRQ + stolen
	devices, _ := os.ReadFile("/proc/net/dev")
	for line := range strings.Lines(string(devices)) {
		_, counters, _ := strings.Cut(line, ":")
		first, _, _ := strings.Cut(strings.TrimSpace(counters), " ")
		received, _ := strconv.ParseFloat(first, 64)
		m.received = max(m.received, received)
	}
	return m
}

// probeLink records how long the quickest server takes to answer.
func (r *run) probeLink(ctx context.Context) {
	for due := range follow(ctx, periodic(0, probeEvery), r.begin, r.end) {
		if r.servers.anyUnready() {
			continue // Servers that are starting are slow whatever the link.
		}
		began, first := time.Now(), new(sync.Once)
		for server := range min(probeServers, len(r.Cluster.Servers)) {
			r.work.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				// A server that is down says nothing about the link.
				if r.Cluster.Alive(ctx, server) || ctx.Err() != nil {
					first.Do(func() { r.record(due, outcome{at: due.Add(time.Since(began))}, report.Probe) })
				}
			})
		}
	}
}
