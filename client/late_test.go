package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/token"
)

// A gateway is shown each change first. It passes on those that it does not answer.
type gateway func(*http.Request) *http.Response

func (g gateway) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet {
		if answer := g(r); answer != nil {
			return answer, nil
		}
	}
	return http.DefaultTransport.RoundTrip(r)
}

func through(direct *client.Client, g gateway) *client.Client {
	return &client.Client{Server: direct.Server, Token: direct.Token, HTTP: &http.Client{Transport: g}}
}

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func startWithWeb(t *testing.T) *client.Client {
	c := testcluster.Start(t, testcluster.Config{})
	direct := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	succeed(t, direct.Create(t.Context(), "acme/web"))
	return direct
}

func TestLateForkOrUndeleteTakesNoSuccessor(t *testing.T) {
	ctx, direct := t.Context(), startWithWeb(t)
	late := through(direct, func(*http.Request) *http.Response {
		succeed(t, direct.Delete(ctx, "acme/web"), direct.Create(ctx, "acme/web"))
		return nil
	})
	if late.Fork(ctx, "acme/web", "ann/fork") == nil {
		t.Error("a late fork has taken the next repository of its parent's name")
	}
	succeed(t, direct.Fork(ctx, "acme/web", "ann/timely"), direct.Delete(ctx, "acme/web"))

	undelete := func(k *client.Client) error {
		_, err := client.CallToCreate[struct{}](ctx, k, "ann/back", http.MethodPost, "repos/acme/web/undelete", map[string]string{"name": "ann/back"})
		return err
	}
	late = through(direct, func(*http.Request) *http.Response {
		succeed(t, direct.Create(ctx, "acme/web"), direct.Delete(ctx, "acme/web"))
		return nil
	})
	if undelete(late) == nil {
		t.Error("a late undelete has taken the next repository of the name")
	}
	succeed(t, undelete(direct))
}

func TestCallsWorkOnAServerThatIsNotYetUpgraded(t *testing.T) {
	k := through(startWithWeb(t), func(r *http.Request) *http.Response {
		if !r.URL.Query().Has("since") {
			return nil
		}
		const refusal = `{"error": {"status": 400, "code": "invalid", "message": "unknown query parameter \"since\"; see /api/v1/openapi.json"}}`
		return &http.Response{StatusCode: http.StatusBadRequest, Request: r, Body: io.NopCloser(strings.NewReader(refusal))}
	})
	_, err := client.CallSince[struct{}](t.Context(), k, http.MethodPost, "hooks", map[string]string{"repos": "none/*", "url": "http://127.0.0.1:1/"})
	succeed(t, err, k.Fork(t.Context(), "acme/web", "ann/web"))
}

// The client of format 6 reads a position, and sends one request with it.
func TestOldClientDeletesABusyRepository(t *testing.T) {
	ctx, k := t.Context(), startWithWeb(t)
	read, err := client.Call[struct{ Position uint64 }](ctx, k, http.MethodGet, "repos/acme/web", nil, nil)
	succeed(t, err)
	_, err = client.Call[struct{}](ctx, k, http.MethodPatch, "repos/acme/web/settings", nil, map[string]any{"protections": []any{map[string]any{"pattern": "main", "no_force": true}}})
	succeed(t, err)
	_, err = client.Call[struct{}](ctx, k, http.MethodDelete, "repos/acme/web", url.Values{"since": {strconv.FormatUint(read.Position, 10)}}, nil)
	refusal, ok := errors.AsType[*client.Error](err)
	knownbug.ShowsIf(t, "old-client-cannot-delete-a-busy-repo", ok && refusal.Refusal().Code == "conflict", "the deletion got 409")
}

// A tally counts the requests for acme/web.
type tally int

func (n *tally) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.Contains(r.URL.Path, "/repos/acme/web") {
		*n++
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestForkTakesOneRequestOfItsSource(t *testing.T) {
	k, requests := startWithWeb(t), new(tally)
	k.HTTP = &http.Client{Transport: requests}
	succeed(t, k.Fork(t.Context(), "acme/web", "ann/web"))
	if *requests > 1 {
		t.Errorf("the source got %d requests; want one", *requests)
	}
}

// A beforePost runs while a change is on its way.
type beforePost func()

func (happen beforePost) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		happen()
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestHeldLandingFromAForkTakesNothingLater(t *testing.T) {
	ctx, k := t.Context(), startWithWeb(t)
	commit := func(repo, path string) string {
		done, err := k.Commit(ctx, repo, client.Commit{Branch: "main", Message: "m", Files: []client.File{{Path: path, Content: []byte("x")}}})
		succeed(t, err)
		return done.ID
	}
	landAfter := func(happen func()) (client.Committed, error) {
		held := *k
		held.HTTP = &http.Client{Transport: beforePost(happen)}
		return held.Land(ctx, "acme/web", client.Landing{SourceRepo: "ann/web", Source: "main", Target: "main", Strategy: "fast-forward"})
	}
	commit("acme/web", "first")
	succeed(t, k.Fork(ctx, "acme/web", "ann/web"))
	meant := commit("ann/web", "meant")
	if landed, err := landAfter(func() { commit("ann/web", "unfinished") }); err != nil || landed.ID != meant {
		t.Errorf("%s has landed (%v); want %s", landed.ID, err, meant)
	}
	_, err := landAfter(func() {
		succeed(t, k.Delete(ctx, "ann/web"))
		succeed(t, k.Fork(ctx, "acme/web", "ann/web"))
		commit("ann/web", "of a stranger")
	})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "moved" {
		t.Errorf("a landing from a later fork of the name gets %v; want moved", err)
	}
}

func TestSourcesPositionIsToldOnlyToItsReaders(t *testing.T) {
	k := startWithWeb(t)
	narrow, err := k.Narrow(t.Context(), token.Scope{Repos: []string{"ann/*"}}, time.Hour)
	succeed(t, err)
	for bearer, want := range map[string]bool{k.Token: true, narrow: false} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, k.Server+"/api/v1/repos/ann/web", nil)
		request.Header = http.Header{"Authorization": {"Bearer " + bearer}, "Kedge-Source": {"acme/web"}}
		response, err := http.DefaultClient.Do(request)
		succeed(t, err)
		response.Body.Close()
		if told := response.Header.Get("Kedge-Source-Position") != ""; told != want || response.StatusCode != http.StatusNotFound {
			t.Errorf("got %s, with the position: %v; want 404, and %v", response.Status, told, want)
		}
	}
}

func TestUndatedCallIsToldThePositionWithWhichToRepeatIt(t *testing.T) {
	ctx, k := t.Context(), startWithWeb(t)
	var ids []string
	for _, path := range []string{"first", "second"} {
		done, err := k.Commit(ctx, "acme/web", client.Commit{Branch: "main", Message: "m", Files: []client.File{{Path: path, Content: []byte("x")}}})
		succeed(t, err)
		ids = append(ids, done.ID)
	}
	update := func(fields map[string]any) error {
		fields["ref"] = "refs/heads/topic"
		answer, err := k.Open(ctx, http.MethodPost, "repos/acme/web/refs", nil, map[string]any{"updates": []any{fields}})
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	succeed(t, update(map[string]any{"new": ids[0]}))
	succeed(t, update(map[string]any{"old": ids[0], "new": ids[1]}))
	succeed(t, update(map[string]any{"old": ids[1], "new": ids[0], "force": true}))
	err := update(map[string]any{"old": ids[0], "delete": true})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusConflict || refusal.Position == 0 {
		t.Errorf("the deletion gets %v; want 409 with a position", err)
	}
}
