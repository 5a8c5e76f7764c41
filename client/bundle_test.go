package client_test

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestCallRestoresABundle(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	for _, repo := range []string{"acme/old", "acme/new"} {
		work.Commit(map[string]string{"f": repo})
		work.Git("push", s.Remote(repo), "main")
	}
	k := &client.Client{Server: s.URL, Token: c.Token}
	bundle, err := k.Open(t.Context(), http.MethodGet, "repos/acme/new/bundle", nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer bundle.Body.Close()
	if _, err := client.CallSince[any](t.Context(), k, http.MethodPut, "repos/acme/old/bundle", bundle.Body); err != nil {
		t.Fatal(err)
	}
	if got, want := work.Git("ls-remote", s.Remote("acme/old"), "main"), work.Git("rev-parse", "main"); !strings.HasPrefix(got, want) {
		t.Errorf("main is %s, want %s", got, want)
	}
}
