package e2e

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

type collectedSpan struct {
	trace, id, parent, name, server string
	took                            time.Duration
}

// A collector takes OTLP over HTTP.
type collector struct {
	mu    sync.Mutex
	spans []collectedSpan
}

func (c *collector) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var batch otlp.TracesData // An export has the same encoding.
	if body, err := io.ReadAll(r.Body); err != nil || r.URL.Path != "/v1/traces" || proto.Unmarshal(body, &batch) != nil {
		w.WriteHeader(http.StatusBadRequest)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, from := range batch.GetResourceSpans() {
		var server string
		for _, a := range from.GetResource().GetAttributes() {
			if a.GetKey() == "service.instance.id" {
				server = a.GetValue().GetStringValue()
			}
		}
		for _, s := range from.GetScopeSpans()[0].GetSpans() {
			c.spans = append(c.spans, collectedSpan{
				hex.EncodeToString(s.GetTraceId()), hex.EncodeToString(s.GetSpanId()), hex.EncodeToString(s.GetParentSpanId()),
				s.GetName(), server, time.Duration(s.GetEndTimeUnixNano() - s.GetStartTimeUnixNano()),
			})
		}
	}
}

// find returns the span at the end of a path of names, each of which is a child of the one before.
func (c *collector) find(trace, parent string, path ...string) (found collectedSpan, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range path {
		i := slices.IndexFunc(c.spans, func(s collectedSpan) bool { return s.trace == trace && s.parent == parent && s.name == name })
		if i < 0 {
			return found, false
		}
		found, parent = c.spans[i], c.spans[i].id
	}
	return found, true
}

func TestSlowPushIsExplainedByItsEventItsLineAndItsTrace(t *testing.T) {
	const delay = 300 * time.Millisecond
	var spans collector
	web := httptest.NewServer(&spans)
	t.Cleanup(web.Close)
	logFile := filepath.Join(t.TempDir(), "access.log")
	c := start(t, config{Servers: 2, Flags: []string{"--access-log", logFile}, Env: []string{"OTEL_EXPORTER_OTLP_ENDPOINT=" + web.URL, "OTEL_BSP_SCHEDULE_DELAY=50"}})
	ann := seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
	c.Fault(fmt.Sprintf("slow,ops=swap,key=acme/web,delay=%v", delay))

	// One of the servers is not the committer.
	for i, s := range c.Servers {
		trace, parent := fmt.Sprintf("%032x", i+1), fmt.Sprintf("%016x", 7)
		ann.Commit(files{"a": noise(1 << 20)})
		ann.Git("-c", "http.postBuffer=10000000", "-c", "http.extraHeader=traceparent: 00-"+trace+"-"+parent+"-01",
			"-c", "http.extraHeader=X-Forwarded-For: forged", "-c", "http.extraHeader=X-Forwarded-For: 192.0.2.1", "push", s.Remote("acme/web"), "main")

		var event struct {
			Position uint64
			Request  string
		}
		out, err := c.Kedge("log", "acme/web", "--limit=1", "--json", "--server", s.URL, "--token", c.Token)
		if err != nil || json.Unmarshal([]byte(out), &event) != nil || event.Request == "" {
			t.Fatalf("the event is %s, %v", out, err)
		}
		var line struct {
			ID, Trace    string
			ForwardedFor string `json:"forwarded_for"`
			Position     uint64
			Phases       struct{ Committing float64 }
		}
		testcluster.Eventually(t, "the event's line", func() bool {
			log, _ := os.ReadFile(logFile)
			return slices.ContainsFunc(strings.Split(string(log), "\n"), func(text string) bool {
				return strings.Contains(text, `"id":"`+event.Request+`"`) && json.Unmarshal([]byte(text), &line) == nil
			})
		})
		if line.Position != event.Position || line.Trace != trace || line.Phases.Committing < delay.Seconds() || line.ForwardedFor != "forged, 192.0.2.1" {
			t.Errorf("the line of %+v is %+v", event, line)
		}
		testcluster.Eventually(t, "the push's spans", func() bool {
			upload, uploaded := spans.find(trace, parent, "push", "uploading", "store.put")
			_, committed := spans.find(trace, parent, "push", "committing", "commit")
			return uploaded && upload.server == s.Name && committed
		})
	}
	// A starved machine can make each server commit for itself, so TestTraceReachesTheCommitterThroughAGatherer has the rest.
	testcluster.Eventually(t, "the slow swap's span", func() bool {
		spans.mu.Lock()
		defer spans.mu.Unlock()
		return slices.ContainsFunc(spans.spans, func(s collectedSpan) bool { return s.name == "store.swap" && s.took >= delay })
	})
}

func TestLandingsEventNamesItsRequest(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	ann.Commit(files{"b": "1"})
	ann.Git("-c", "http.extraHeader=X-Request-Id: task-42", "push", s.Remote("acme/web"), "main:refs/for/main")
	_, events := s.Do(http.MethodGet, "/api/v1/repos/acme/web/events?order=desc&limit=1", c.Token, nil)
	if strings.Count(events, `"request":"task-42"`) != 2 {
		t.Errorf("want the event and its landing to name the request: %s", events)
	}
}
