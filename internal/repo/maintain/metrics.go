package maintain

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A task is a kind of maintenance. It labels metrics and errors.
type task string

const (
	taskFold       task = "fold"
	taskCheckpoint task = "checkpoint"
	taskMerge      task = "merge"
	taskExpire     task = "expire"
	taskCollect    task = "collect"
	taskRescue     task = "rescue"
	taskDerive     task = "derive"
	taskSweep      task = "sweep"
	taskVerify     task = "verify"
	taskFork       task = "fork"
	taskRelease    task = "release"
)

type metrics struct {
	writtenBytes, seconds, overtaken, failures *prometheus.CounterVec
	deletedBytes                               prometheus.Counter
}

func newMetrics(r prometheus.Registerer) metrics {
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "kedge_maintain_" + name + "_total", Help: help}
	}
	byTask := func(name, help string) *prometheus.CounterVec {
		counters := promauto.With(r).NewCounterVec(opts(name, help), []string{"task"})
		// A counter that first appears at one shows no increase to an alert.
		for _, t := range []task{taskFold, taskCheckpoint, taskMerge, taskExpire, taskCollect, taskRescue, taskDerive, taskSweep, taskVerify, taskFork, taskRelease} {
			counters.WithLabelValues(string(t))
		}
		return counters
	}
	return metrics{
		writtenBytes: byTask("written_bytes", "Bytes that maintenance wrote to the bucket."),
		seconds:      byTask("seconds", "Time spent on maintenance."),
		overtaken:    byTask("overtaken", "Attempts wasted because the log had moved on."),
		failures:     byTask("failures", "Tasks that were given up for now."),
		deletedBytes: promauto.With(r).NewCounter(opts("deleted_bytes", "Bytes swept from the bucket.")),
	}
}
