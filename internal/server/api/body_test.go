package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
)

// A bodyMeter notes the largest reservation before, and after, the last byte of a body.
type bodyMeter struct {
	cost.Free
	body                  *strings.Reader
	earlyBytes, lateBytes int64
}

func (m *bodyMeter) Reserve(_ string, bytes int64) error {
	if m.body.Len() > 0 {
		m.earlyBytes = max(m.earlyBytes, bytes)
	} else {
		m.lateBytes = max(m.lateBytes, bytes)
	}
	return nil
}

func TestLongBodyTakesItsMemoryOnlyOnceItIsWhole(t *testing.T) {
	const size = 4 << 20
	sent := strings.Repeat("x", size)
	meter := &bodyMeter{body: strings.NewReader(sent)}
	r := httptest.NewRequestWithContext(cost.With(t.Context(), meter), http.MethodPost, "/", meter.body)
	got, err := New(Config{TempDir: t.TempDir}).newExchange(httptest.NewRecorder(), r).body(maxChangeBytes)
	if err != nil || string(got) != sent {
		t.Fatalf("got %d bytes, %v; want the %d that were sent", len(got), err, size)
	}
	if meter.earlyBytes > size/4 || meter.lateBytes < bodyMemoryFactor*size {
		t.Errorf("it reserved %d bytes as it came, and %d when whole; want little, and then %d", meter.earlyBytes, meter.lateBytes, bodyMemoryFactor*size)
	}
}
