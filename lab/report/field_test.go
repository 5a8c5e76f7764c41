package report

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func says(t *testing.T, r *Result, want ...string) {
	t.Helper()
	var out strings.Builder
	r.Print(&out)
	for _, text := range want {
		if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), text) {
			t.Errorf("%q is not in:\n%s", text, out.String())
		}
	}
}

func TestReportNamesTheLimitOfAnyShard(t *testing.T) {
	r := &Result{Seconds: 1, Generators: []Generator{{LagMillis: 2, ProbeMillis: 2}}}
	r.Generators[0].Observe(0.6, 0)
	says(t, r, "limit=none")
	r.Merge(&Result{Generators: []Generator{{Shard: 1, ProbeMillis: 80}}})
	says(t, r, "limit=link", "the link of shard 1")
	r.Generators[0].Observe(0.99, 0)
	says(t, r, "limit=generator,link", "the generator of shard 0")
}

func TestReportShowsEventsInFloors(t *testing.T) {
	r := &Result{Seconds: 6, IntervalSeconds: 1, FloorMillis: 100, Event: &Event{Name: "wipe", AtSeconds: 2}, Timeline: make([]Interval, 6)}
	for i, millis := range []int{200, 350, 900, 200, 300, 200} {
		r.Timeline[i].Latency.Of(SmallLoop).Record(time.Duration(millis)*time.Millisecond, nil)
	}
	r.Latency.Of(LargeLoop).Record(250*time.Millisecond, nil)
	r.Latency.Of(Shallow).Record(0, errors.New("refused"))
	says(t, r, "200.0 ms before it and 900.0 ms after; from 1 s after it", "loop-large 1 0.0 250.0 250.0 2.5", "clone_p99_ms=inf")
	r.Timeline[5].Latency.Of(SmallLoop).Record(0, errors.New("refused"))
	says(t, r, "inf ms after; it was not normal again")
}

func TestReportShowsEachPhaseOfAnEvent(t *testing.T) {
	e := &Event{Name: "both", AtSeconds: 2, Phases: []string{"x2", "x6"}, PhaseSeconds: 1, Overload: true, SlowClones: 1024}
	r := &Result{Seconds: 7, IntervalSeconds: 1, Event: e, Timeline: make([]Interval, 7)}
	for i, step := range []struct{ millis, done, mib int64 }{{100, 50, 64}, {100, 50, 64}, {150, 100, 90}, {900, 80, 192}, {900, 90, 99}, {100, 50, 64}, {100, 50, 64}} {
		r.Timeline[i] = Interval{Loops: step.done, AnonBytes: []int64{70 << 20, step.mib << 20}}
		r.Timeline[i].Latency.Of(SmallLoop).Record(time.Duration(step.millis)*time.Millisecond, nil)
		r.Timeline[i].Latency.Of(Loop).Record(time.Duration(step.millis)*time.Millisecond, nil)
	}
	says(t, r, "while x6 was 9.00 times", "80.0 loops a second while x6, which is 80%", "50 50 100 80 90 50 50",
		"rose by 128 MiB, which is 128 KiB for each", "from 1 s after it", "192 MiB of RssAnon")
}
