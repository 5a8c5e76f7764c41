package standin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kedge.dev/kedge/internal/dev/standin/control"
)

func (r *rig) add(text string) control.FaultID {
	r.t.Helper()
	f, err := control.ParseFault(text)
	must(r.t, err)
	id, err := r.AddFault(r.t.Context(), f)
	must(r.t, err)
	return id
}

func (r *rig) awaitStrike(id control.FaultID) {
	r.t.Helper()
	_, err := r.AwaitFault(r.t.Context(), id, 1)
	must(r.t, err)
}

func TestFaultsAndTheirEffects(t *testing.T) {
	for kind, want := range map[string]struct{ put, get int }{
		"error": {500, 404}, "throttle": {503, 404}, "conflict": {409, 404}, "cut": {noReply, 404},
		"lose-reply": {noReply, 200}, "slow,delay=1ms": {200, 200}, "late,delay=1h": {noReply, 404},
	} {
		t.Run(kind, func(t *testing.T) {
			r := start(t, vfs.NewMem(), inMemory)
			r.add(kind + ",count=1")
			r.want(want.put, "PUT /b/k", large, "If-None-Match: *")
			r.want(want.get, "GET /b/k", "")
		})
	}
}

func TestLateWriteLands(t *testing.T) {
	r := start(t, vfs.NewMem(), inMemory)
	r.add("late,ops=put,delay=10ms")
	r.want(noReply, "PUT /b/k", large)
	for r.do("GET /b/k", "").status == 404 {
	}
	r.wantBody("/b/k", large)
}

func TestFaultsStrikeOnlyWhatTheyMatch(t *testing.T) {
	r := start(t, vfs.NewMem(), inMemory)
	r.add("error,client=a,ops=put+delete,key=/index")
	r.want(200, "PUT /b/r/index", "", as("b"))
	r.want(200, "PUT /b/r/pack", "", as("a"))
	r.want(200, "GET /b/r/index", "", as("a"))
	r.want(500, "PUT /b/r/index", "", as("a"))
	r.want(500, "POST /b?delete", "<Delete><Object><Key>x</Key></Object><Object><Key>r/index</Key></Object></Delete>", as("a"))
	must(t, r.ClearFaults(t.Context()))
	r.want(200, "PUT /b/r/index", "", as("a"))
	r.want(400, "POST /_standin/faults", `{"kind": "error", "op": "put"}`)
}

func TestStagedRaces(t *testing.T) {
	// The first writer is stopped, and a rival tries the same swap.
	for kind, want := range map[string]struct{ first, rival int }{
		"hold": {412, 200}, "hold-reply": {200, 412}, "hang": {noReply, 200},
	} {
		t.Run(kind, func(t *testing.T) {
			r := start(t, vfs.NewMem(), inMemory)
			id := r.add(kind + ",count=1")
			first := r.begin("PUT /b/k", "first", "If-None-Match: *")
			r.awaitStrike(id)
			r.want(want.rival, "PUT /b/k", "rival", "If-None-Match: *")
			if len(first) > 0 {
				t.Fatal("the first writer was not kept waiting")
			}
			must(t, r.RemoveFault(t.Context(), id))
			if status := <-first; status != want.first {
				t.Errorf("the first writer got %d, want %d", status, want.first)
			}
		})
	}
}

func TestHeldWriteLandsBeforeItsReleaseReturns(t *testing.T) {
	r := start(t, vfs.NewMem(), inMemory)
	must(t, r.SetLatency(t.Context(), control.Latency{Write: control.Duration(50 * time.Millisecond)}))
	id := r.add("hold,ops=put")
	r.begin("PUT /b/k", "held")
	r.awaitStrike(id)
	must(t, r.RemoveFault(t.Context(), id))
	r.wantBody("/b/k", "held")
}

// The clock here is synctest's, which moves only when everything waits.
func TestLatencyIncludesFsync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := watchSyncs(func() { time.Sleep(10 * time.Millisecond) })
		latency := control.Tiers["slow"]
		latency.TailFraction = 0.2
		s, err := open(fs, Config{Dir: "/store", Latency: latency})
		must(t, err)
		defer s.Close()
		taken := map[time.Duration]int{}
		for range 200 {
			begun := time.Now()
			s.perform(&request{op: control.Put, paths: []string{"b/k"}, content: inlineDraft(nil)}, s.drawLatency(control.Put))
			taken[time.Since(begun)]++
		}
		if tail := taken[260*time.Millisecond]; len(taken) != 2 || tail == 0 || tail > 100 || taken[65*time.Millisecond] != 200-tail {
			t.Errorf("writes took %v", taken)
		}
	})
}
