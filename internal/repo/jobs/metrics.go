package jobs

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A Task is a kind of maintenance. It labels metrics and errors.
type Task string

// The tasks.
const (
	TaskFold       Task = "fold"
	TaskCheckpoint Task = "checkpoint"
	TaskMerge      Task = "merge"
	TaskSeal       Task = "seal"
	TaskExpire     Task = "expire"
	TaskCollect    Task = "collect"
	TaskRescue     Task = "rescue"
	TaskDerive     Task = "derive"
	TaskSnapshot   Task = "snapshot"
	TaskSweep      Task = "sweep"
	TaskVerify     Task = "verify"
	TaskFork       Task = "fork"
	TaskRelease    Task = "release"
)

// Metrics count what jobs do.
type Metrics struct {
	WrittenBytes, seconds, overtaken, Failures *prometheus.CounterVec
	DeletedBytes, DamageFound                  prometheus.Counter
}

// NewMetrics registers them with r, unless that is nil.
func NewMetrics(r prometheus.Registerer) Metrics {
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "kedge_maintain_" + name + "_total", Help: help}
	}
	byTask := func(name, help string) *prometheus.CounterVec {
		counters := promauto.With(r).NewCounterVec(opts(name, help), []string{"task"})
		// A counter that first appears at one shows no increase to an alert.
		for _, t := range []Task{TaskFold, TaskCheckpoint, TaskMerge, TaskSeal, TaskExpire, TaskCollect, TaskRescue, TaskDerive, TaskSnapshot, TaskSweep, TaskVerify, TaskFork, TaskRelease} {
			counters.WithLabelValues(string(t))
		}
		return counters
	}
	return Metrics{
		WrittenBytes: byTask("written_bytes", "Bytes that maintenance wrote to the bucket."),
		seconds:      byTask("seconds", "Time spent on maintenance."),
		overtaken:    byTask("overtaken", "Attempts wasted because the log had moved on."),
		Failures:     byTask("failures", "Tasks that were given up for now."),
		DamageFound:  promauto.With(r).NewCounter(opts("damage_found", "Verifications that found something lost or damaged.")),
		DeletedBytes: promauto.With(r).NewCounter(opts("deleted_bytes", "Bytes swept from the bucket.")),
	}
}

// TaskLabel names a step's task in profiles.
const TaskLabel = "upkeep"
