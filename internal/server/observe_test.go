package server

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/server/flow"
)

// firstLine keeps the first line that is logged.
type firstLine chan string

func (c firstLine) Write(p []byte) (int, error) {
	select {
	case c <- string(p):
	default:
	}
	return len(p), nil
}

func TestLongRequestLogsWhatItAwaits(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	logged, got := make(firstLine, 1), make(chan string, 1)
	w.tested.wrapNext(func(r *http.Request) *http.Request {
		defer must(flow.TicketOf(r.Context()).UseBucket(r.Context()))()
		o := &observer{log: slog.New(slog.NewTextHandler(logged, nil))}
		defer o.explainAfter(r.Context(), time.Millisecond, "fetch", "/acme/app.git")()
		got <- <-logged
		return r
	})
	w.do(w.tested, http.MethodPut, "/api/v1/repos/acme/app", "{}")
	if line := <-got; !strings.Contains(line, `awaits="a stored file" reads=1`) || !strings.Contains(line, "acme/app") {
		t.Errorf("the log says %s", line)
	}
}
