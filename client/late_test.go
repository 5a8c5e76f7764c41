package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/client"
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

func writing(path, content string) client.Commit {
	return client.Commit{Branch: "main", Message: "m", Files: []client.File{{Path: path, Content: []byte(content)}}}
}

func countCommits(t *testing.T, k *client.Client, repo string) int {
	page, err := client.Call[struct{ Commits []struct{} }](t.Context(), k, http.MethodGet, "repos/"+repo+"/commits", nil, nil)
	succeed(t, err)
	return len(page.Commits)
}

// The call is held on its way, and its caller gives it up and writes again. It arrives a moment later.
func TestCallThatWasGivenUpPassesNoNewerChange(t *testing.T) {
	direct := startWithWeb(t)
	for name, call := range map[string]func(context.Context, *client.Client) error{
		"commit": func(ctx context.Context, k *client.Client) error {
			_, err := k.Commit(ctx, "acme/web", writing("f", "given up"))
			return err
		},
		"deletion": func(ctx context.Context, k *client.Client) error { return k.Delete(ctx, "acme/web") },
	} {
		for overtaken := range 3 {
			write := func() {
				_, err := direct.Commit(t.Context(), "acme/web", writing("f", rand.Text()))
				succeed(t, err)
			}
			ctx, giveUp := context.WithCancel(t.Context())
			var held *http.Request
			left := overtaken
			err := call(ctx, through(direct, func(r *http.Request) *http.Response {
				if left > 0 {
					left--
					write()
					return nil
				}
				held = r.Clone(t.Context())
				held.Body, _ = r.GetBody()
				giveUp()
				return &http.Response{StatusCode: http.StatusBadGateway, Request: r, Body: http.NoBody}
			}))
			if err == nil {
				t.Fatalf("the %s has passed a newer change without being sent anew", name)
			}
			write()
			answer, err := http.DefaultTransport.RoundTrip(held)
			succeed(t, err)
			answer.Body.Close()
			if answer.StatusCode != http.StatusConflict {
				t.Fatalf("a %s that was given up after %d refusals gets %s; want a conflict", name, overtaken, answer.Status)
			}
		}
	}
}

func TestRacingCommitsAllLandOnce(t *testing.T) {
	k := startWithWeb(t)
	const racers = 16
	commitOf := func(i int) client.Commit {
		commit := writing(fmt.Sprint("file", i%2*i), fmt.Sprint(i)) // Every other one has a file to itself.
		commit.Key = fmt.Sprint("key", i)
		return commit
	}
	var work sync.WaitGroup
	for i := range racers {
		work.Go(func() {
			first, errFirst := k.Commit(t.Context(), "acme/web", commitOf(i))
			again, errAgain := k.Commit(t.Context(), "acme/web", commitOf(i))
			if errFirst != nil || errAgain != nil || again != first {
				t.Errorf("got %v, %v, and for its repeat %v, %v; want one commit", first, errFirst, again, errAgain)
			}
		})
	}
	work.Wait()
	if n := countCommits(t, k, "acme/web"); n != racers {
		t.Errorf("there are %d commits; want %d", n, racers)
	}
}

func TestBusyRepositoryIsDeleted(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	c.Fault("slow,ops=put+swap,delay=30ms")
	for name, protections := range map[string][]any{"written": {}, "refusing": {map[string]any{"pattern": "refs/*", "writers": []string{"nobody"}}}} {
		t.Run(name, func(t *testing.T) {
			repo, k := "acme/"+name, &client.Client{Server: c.Servers[0].URL, Token: c.Token}
			succeed(t, k.Create(t.Context(), repo))
			_, err := client.CallSince[struct{}](t.Context(), k, http.MethodPatch, "repos/"+repo+"/settings", map[string]any{"protections": protections})
			succeed(t, err)
			ctx, stop := context.WithCancel(t.Context())
			var writers sync.WaitGroup
			defer writers.Wait()
			defer stop()
			var answers atomic.Int64
			for i := range 16 {
				writer := &client.Client{Server: c.Servers[i%2].URL, Token: c.Token}
				writers.Go(func() {
					for ctx.Err() == nil {
						commit := writing("f", rand.Text())
						commit.Branch = fmt.Sprint("agent/", i)
						_, _ = writer.Commit(ctx, repo, commit) // It may be refused.
						answers.Add(1)
					}
				})
			}
			testcluster.Eventually(t, "the writers", func() bool { return answers.Load() > 32 })
			if _, err := c.Kedge("repo", "delete", repo, "--server", k.Server, "--token", k.Token); err != nil {
				t.Error(err)
			}
		})
	}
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
