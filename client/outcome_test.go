package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"kedge.dev/kedge/client"
)

func TestOutcomeSeesAnEndInTheEventThatBeganTheWait(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("after") != "6" {
			http.Error(w, "the event has been passed over", http.StatusBadRequest)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"cursor": 7, "events": [{"waits": [{"position": 7, "state": "waiting"}, {"position": 7, "state": "dropped"}]}]}`)
	}))
	defer server.Close()
	c := &client.Client{Server: server.URL}
	if end, err := c.Outcome(t.Context(), "acme/web", client.Wait{Position: 7, Source: "fix"}); end.State != "dropped" || err != nil {
		t.Errorf("got %+v, %v; want it to be dropped", end, err)
	}
}
