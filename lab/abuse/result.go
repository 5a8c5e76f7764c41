package abuse

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// The targets: how many times its quiet p99 the innocent's loop may take, and how
// many times its limit of memory the server may use.
const (
	maxSlowdown = 1.5
	maxOveruse  = 1.25
)

// A Result is what one attack by one party did.
type Result struct {
	Attack, As string
	// LoopMillis is the p99 of the innocent's loop, in which a failure counts as
	// for ever. QuietMillis is the same with no attack.
	LoopMillis, QuietMillis float64
	// Requests and Failures count the innocent's loops and errands.
	Requests, Failures int
	FirstFailure       error
	Server
	Answers []Answer
	// Misses names the targets that were missed.
	Misses []string
}

func (r *Result) judge(config Config) {
	for miss, happened := range map[string]bool{
		"died":     r.Died,
		"failures": r.Failures > 0,
		"latency":  !(r.LoopMillis <= maxSlowdown*r.QuietMillis),
		"memory":   config.MemoryBytes > 0 && float64(r.MemoryBytes) > maxOveruse*float64(config.MemoryBytes),
		"cache":    config.CacheBytes > 0 && r.CacheBytes > config.CacheBytes,
		"readyz":   r.Unready,
	} {
		if happened {
			r.Misses = append(r.Misses, miss)
		}
	}
	slices.Sort(r.Misses)
}

const rowFormat = "%-19s %-12s %7v %6v %9v %7v %6v %7v %8v  %-22s %s"

// Heading names the columns of [Result.String].
var Heading = fmt.Sprintf(rowFormat, "attack", "as", "p99 ms", "×quiet", "failed", "mem MiB", "cache", "bucket", "cores", "missed", "the attacker was answered")

// String is one row of a table.
func (r Result) String() string {
	counts := map[string]int{}
	for _, a := range r.Answers {
		counts[a.Kind] += a.Count
	}
	var answers []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		answers = append(answers, fmt.Sprint(kind, "×", counts[kind]))
	}
	if r.WhyUnready != nil {
		answers = append(answers, fmt.Sprintf("\n    the health check: %.200q", r.WhyUnready.Error()))
	}
	millis, slowdown := fmt.Sprintf("%.0f", r.LoopMillis), fmt.Sprintf("%.1f", r.LoopMillis/r.QuietMillis)
	if math.IsInf(r.LoopMillis, 0) {
		millis = "never"
		slowdown = "-"
	}
	missed := "-"
	if len(r.Misses) > 0 {
		missed = strings.Join(r.Misses, ",")
	}
	return fmt.Sprintf(rowFormat, r.Attack, r.As, millis, slowdown, fmt.Sprint(r.Failures, "/", r.Requests),
		r.MemoryBytes>>20, r.CacheBytes>>20, r.BucketBytes>>20, fmt.Sprintf("%.1f+%.1f", r.Cores, r.Denied), missed, strings.Join(answers, " "))
}
