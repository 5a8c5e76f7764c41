package reply_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"kedge.dev/kedge/internal/server/reply"
)

func get(t *testing.T, handler func(*reply.Writer)) *http.Response {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		handler(reply.NewWriter(w))
	}))
	t.Cleanup(server.Close)
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return response
}

func TestAnswerCanBecomeAnErrorUntilItHasBegun(t *testing.T) {
	response := get(t, func(w *reply.Writer) {
		w.Header().Set("Content-Length", "1000")
		w.Retract()
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, "no")
	})
	if body, err := io.ReadAll(response.Body); string(body) != "no" || err != nil {
		t.Errorf("got %q, %v", body, err)
	}
}

func TestHalfAnAnswerDoesNotPassForWhole(t *testing.T) {
	response := get(t, func(w *reply.Writer) {
		w.Send([]byte("half"))
		w.Retract()
	})
	if body, err := io.ReadAll(response.Body); err == nil {
		t.Errorf("got %q, and no error", body)
	}
}
