package standin

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

func TestSlowWritesTellTheDiskFromLatencyAndUpload(t *testing.T) {
	withLimits(t, control.Limits{ConnectionBytes: burstBytes}, func(t *testing.T, s *Store, send func(string, string) *httptest.ResponseRecorder) {
		const latency = control.Duration(30 * time.Millisecond)
		s.latency.Store(&control.Latency{Write: latency})
		send("PUT /b/early", "")
		time.Sleep(time.Second)
		start := time.Now()
		send("PUT /b/large", strings.Repeat("x", 5*burstBytes))
		// A write waits for the one before it on its key, as it would for a stalled fsync.
		_, err := s.disk.claim(objectSpace + "b/stalled")
		must(t, err)
		time.AfterFunc(3*time.Second, func() { s.disk.release(objectSpace + "b/stalled") })
		send("PUT /b/stalled", "")
		send("PUT /b/quick", "")
		got := s.slowWrites.since(start)
		if len(got) != 2 || got[0].Key != "b/large" || got[0].Took != latency || got[0].Disk != 0 {
			t.Fatalf("want the upload, with only its latency, and then the stalled write: %+v", got)
		}
		if w := got[1]; w.Key != "b/stalled" || w.Took != control.Duration(3*time.Second) || w.Disk < w.Took-latency {
			t.Errorf("want 3 s, nearly all of it the disk's: %+v", w)
		}
	})
}
