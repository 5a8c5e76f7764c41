package rig

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestCutsStopOneDirectionOfOneLink(t *testing.T) {
	called := make(chan string, 8)
	callee := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { called <- r.Header.Get("Kedge-Peer-Name") }))
	defer callee.Close()
	var n network
	defer func() { _ = n.close() }()
	url, err := n.proxy("callee", callee.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	call := func(caller string) error {
		req, _ := http.NewRequest(http.MethodPost, url, nil)
		req.Header.Set("Kedge-Peer-Name", caller)
		req.Close = true
		resp, err := http.DefaultClient.Do(req)
		if err == nil {
			resp.Body.Close()
		}
		return err
	}

	heal := n.add(&cut{reset: true, stops: func(f flow) bool { return f.caller == "a" }})
	if call("a") == nil || call("b") != nil || <-called != "b" {
		t.Fatal("the cut of a's calls did not stop exactly those")
	}
	heal()

	heal = n.add(&cut{stops: func(f flow) bool { return f.reply }})
	answered := make(chan error, 1)
	go func() { answered <- call("a") }()
	if <-called != "a" || len(answered) > 0 {
		t.Fatal("the call did not arrive, or its answer did")
	}
	heal()
	if err := <-answered; err != nil {
		t.Fatalf("the answer did not come after healing: %v", err)
	}
}
