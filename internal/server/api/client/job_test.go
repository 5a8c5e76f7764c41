package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/api"
)

func TestGCAsksAgainWhileItIsQueued(t *testing.T) {
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		line := api.JobLine[maintain.Report]{Report: &maintain.Report{Packs: 7}}
		if asked.Add(1) <= 3 {
			line = api.JobLine[maintain.Report]{Error: &api.Error{Status: http.StatusServiceUnavailable, Code: api.CodeQueued}}
		}
		_ = json.NewEncoder(w).Encode(line)
	}))
	defer server.Close()
	said := 0
	report, err := (&Client{Server: server.URL}).GC(t.Context(), "acme/app", maintain.Options{}, func(string) { said++ })
	if err != nil || report.Packs != 7 || said != 3 {
		t.Errorf("got %+v, %v, after %d lines; want the report, and a line for each wait", report, err, said)
	}
}
