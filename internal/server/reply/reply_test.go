package reply_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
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

// unread is the answer to a client that has been dropped.
type unread struct{ http.ResponseWriter }

func (unread) Write([]byte) (int, error) { return 0, os.ErrDeadlineExceeded }

func TestSenderLearnsThatItsClientWasCutOff(t *testing.T) {
	err := reply.NewWriter(unread{httptest.NewRecorder()}).Send([]byte("part"))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("writing ended with %v", err)
	}
}
