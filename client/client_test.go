package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/token"
)

func TestTheExampleRuns(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	example := exec.Command("go", "run", "./example")
	example.Env = append(os.Environ(), "KEDGE_SERVER="+c.Servers[0].URL, "KEDGE_TOKEN="+c.Token)
	example.Stderr = t.Output()
	if out, err := example.Output(); err != nil || string(out) != "Hello\nfrom an agent\n" {
		t.Errorf("got %q, %v; want the agent's change", out, err)
	}
}

// losing loses the answer to its first change.
type losing struct{ sent bool }

func (l *losing) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || l.sent || r.Method == http.MethodGet {
		return answer, err
	}
	l.sent = true
	return nil, errors.Join(errors.New("lost"), answer.Body.Close())
}

func TestALostAnswerIsAskedForAgain(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	if err := k.Create(t.Context(), "acme/web"); err != nil {
		t.Fatal(err)
	}
	k.HTTP = &http.Client{Transport: &losing{}}
	done, err := k.Commit(t.Context(), "acme/web", client.Commit{Branch: "main", Message: "once", Files: []client.File{{Path: "a", Content: []byte{}}}})
	if got := c.Clone(t, c.Servers[0].Remote("acme/web")).Git("rev-list", "HEAD"); err != nil || got != done.ID {
		t.Errorf("got %+v, %v, and the history %s; want one commit", done, err, got)
	}
	_, err = k.Land(t.Context(), "acme/web", client.Landing{Source: "none", Target: "main"})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "not_found" {
		t.Errorf("got %v, want not_found", err)
	}
}

func TestTextThatIsNotUTF8IsRefusedAndNotReplaced(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	if err := k.Create(t.Context(), "acme/web"); err != nil {
		t.Fatal(err)
	}
	for _, commit := range []client.Commit{
		{Branch: "main", Message: "m", Patch: "diff --git a/a b/a\nnew file mode 100644\n--- /dev/null\n+++ b/a\n@@ -0,0 +1 @@\n+caf\xe9\n"},
		{Branch: "main", Message: "m", Files: []client.File{{Path: "caf\xe9", Content: []byte{}}}},
	} {
		_, err := k.Commit(t.Context(), "acme/web", commit)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "invalid" {
			t.Errorf("%+v: got %v, want invalid", commit, err)
		}
	}
}

// holding keeps back a change, and has its client give up.
type holding struct {
	held   *http.Request
	giveUp func()
}

func (h *holding) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		return http.DefaultTransport.RoundTrip(r)
	}
	h.held = r.Clone(context.WithoutCancel(r.Context()))
	h.giveUp()
	return nil, errors.New("held")
}

func TestALandingThatWasGivenUpDoesNotLandOnceItsBranchIsPutBack(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	k, work, remote := &client.Client{Server: c.Servers[0].URL, Token: c.Token}, c.Init(t), c.Servers[0].Remote("acme/web")
	work.Commit(map[string]string{"a": "1"})
	work.Commit(map[string]string{"a": "2"})
	work.Git("push", remote, "HEAD~:refs/heads/main", "HEAD:refs/heads/topic")
	before := work.Listed(remote)

	ctx, giveUp := context.WithCancel(t.Context())
	landing, h := client.Landing{Source: "topic", Target: "main"}, &holding{giveUp: giveUp}
	if _, err := (&client.Client{Server: k.Server, Token: k.Token, HTTP: &http.Client{Transport: h}}).Land(ctx, "acme/web", landing); err == nil {
		t.Fatal("it was not held")
	}
	if _, err := k.Land(t.Context(), "acme/web", landing); err != nil {
		t.Fatal(err)
	}
	work.Git("push", "--force", remote, "HEAD~:refs/heads/main")
	answer, err := http.DefaultTransport.RoundTrip(h.held)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if !maps.Equal(before, work.Listed(remote)) || answer.StatusCode != http.StatusConflict {
		t.Errorf("the late landing gets %s; want a conflict, and no change", answer.Status)
	}
}

// repeating sends a change twice, as a proxy might, and returns the second answer.
type repeating struct{ between func() }

func (p repeating) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || r.Method == http.MethodGet {
		return answer, err
	}
	answer.Body.Close()
	p.between()
	again := r.Clone(r.Context())
	again.Body, _ = r.GetBody()
	return http.DefaultTransport.RoundTrip(again)
}

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// repeatingHeld is a proxy that sends the first change again once the fault holds it, and passes on the second answer.
func repeatingHeld(held *testcluster.Fault) *http.Client {
	return &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodGet || held == nil {
			return http.DefaultTransport.RoundTrip(r)
		}
		var first sync.WaitGroup
		defer first.Wait()
		defer held.End()
		first.Go(func() {
			if answer, err := http.DefaultTransport.RoundTrip(r); err == nil {
				answer.Body.Close()
			}
		})
		held.Await(1)
		held = nil
		again := r.Clone(r.Context())
		again.Body, _ = r.GetBody()
		return http.DefaultTransport.RoundTrip(again)
	})}
}

// A proxy sends a commit twice. The first is still being stored, and has taken the room that the second needs.
func TestCommitThatALimitRefusesDoesNotApplyThroughACopy(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	if err := k.Create(t.Context(), "acme/web"); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Kedge("limits", "owner:acme", "bytes=300KB", "--server", k.Server, "--token", k.Token); err != nil {
		t.Fatal(err)
	}
	k.HTTP = repeatingHeld(c.Fault("hold,ops=put,key=.pack"))
	content := make([]byte, 200_000)
	rand.Read(content)
	_, err := k.Commit(t.Context(), "acme/web", client.Commit{Branch: "main", Message: "m", Files: []client.File{{Path: "a", Content: content}}})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "over_limit" {
		t.Fatalf("got %v, want the limit's refusal", err)
	}
	if status, answer := c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/refs/main", c.Token, nil); status != http.StatusNotFound {
		t.Errorf("the commit was refused, but its branch gives %d %s", status, answer)
	}
}

func checkCodes(t *testing.T, err error, code, refused string) {
	t.Helper()
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != code || e.Refusal().Code != refused {
		t.Errorf("got %#v, want %s, and that the server said %s", err, code, refused)
	}
}

// A proxy sends each change twice, and passes on the answer to the second. That is true of the second, and the change is made once.
func TestRefusalSpeaksOfTheCopyThatGotIt(t *testing.T) {
	ctx, direct := t.Context(), startWithWeb(t)
	k := &client.Client{Server: direct.Server, Token: direct.Token, HTTP: &http.Client{Transport: repeating{func() {}}}}
	checkCodes(t, k.Create(ctx, "acme/new"), "exists", "exists")
	checkCodes(t, k.Fork(ctx, "acme/new", "acme/fork"), "exists", "exists")
	checkCodes(t, k.Delete(ctx, "acme/fork"), "not_found", "not_found")
	_, err := k.Commit(ctx, "acme/new", writing("a", "x"))
	succeed(t, err)
	if n := countCommits(t, direct, "acme/new"); n != 1 {
		t.Errorf("there are %d commits; want one, since the call has a key", n)
	}
}

func TestPlainRefusalIsARefusal(t *testing.T) {
	ctx, k := t.Context(), startWithWeb(t)
	_, err := client.CallSince[struct{}](ctx, k, http.MethodPatch, "repos/acme/web/settings", map[string]any{"revision": 99, "public_read": true})
	checkCodes(t, err, "conflict", "conflict")
	checkCodes(t, k.Create(ctx, "acme/web"), "exists", "exists")
	checkCodes(t, k.Create(ctx, "acme/a b"), "invalid", "invalid")
	checkCodes(t, k.Delete(ctx, "acme/none"), "not_found", "not_found")
	checkCodes(t, k.CancelLanding(ctx, "acme/web", "none"), "not_found", "not_found")
	narrow, err := k.Narrow(ctx, token.Scope{Repos: []string{"bob/*"}}, time.Hour)
	succeed(t, err)
	stranger := &client.Client{Server: k.Server, Token: narrow}
	checkCodes(t, stranger.Create(ctx, "acme/new"), "forbidden", "forbidden")
	_, err = stranger.Commit(ctx, "acme/web", writing("a", "x"))
	checkCodes(t, err, "forbidden", "forbidden")
}

// The position is read from a server that has heard of a revocation. The change would go to one that has not, and then again.
func TestNothingIsSentWithATokenThatWasRefused(t *testing.T) {
	k := &client.Client{Server: "http://127.0.0.1", Token: "revoked", HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		if r.Method != http.MethodGet {
			t.Errorf("%s %s was sent", r.Method, r.URL)
		}
		body := strings.NewReader(`{"error": {"status": 401, "code": "unauthenticated", "message": "revoked"}}`)
		return &http.Response{StatusCode: http.StatusUnauthorized, Body: io.NopCloser(body)}, nil
	})}}
	checkCodes(t, k.Create(t.Context(), "acme/web"), "unauthenticated", "unauthenticated")
	_, err := k.Commit(t.Context(), "acme/web", client.Commit{})
	checkCodes(t, err, "unauthenticated", "unauthenticated")
}

// A platform passes on what its agents name, with a token that covers more than theirs.
func TestPathLeadsToNoOtherRepository(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	for _, repo := range []string{"acme/task", "other/secret"} {
		err := k.Create(t.Context(), repo)
		if err == nil {
			_, err = k.Commit(t.Context(), repo, client.Commit{Branch: "main", Message: "m", Files: []client.File{{Path: "a..b", Content: []byte(repo)}}})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	read := func(repo, path string) (string, error) {
		file, _, err := k.File(t.Context(), repo, "", path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		content, err := io.ReadAll(file)
		return string(content), err
	}
	content, errRead := read("acme/task", "../../../other/secret/files/a..b")
	for _, err := range []error{errRead, k.Delete(t.Context(), "acme/../other/secret")} {
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "invalid" {
			t.Errorf("got %v, and read %q; want invalid", err, content)
		}
	}
	if content, err := read("other/secret", "a..b"); err != nil || content != "other/secret" {
		t.Errorf("got %q, %v; want the file", content, err)
	}
}

func TestForksAreMadeWithOptionsAndListed(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--webhook-private"}})
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	if err := k.Create(t.Context(), "acme/web"); err != nil {
		t.Fatal(err)
	}
	hooks, err := k.ForkWith(t.Context(), "acme/web", "ann/web", client.ForkOptions{
		Settings: map[string]any{"max_push_bytes": 1000}, Hooks: []client.Hook{{URL: k.Server + "/healthz"}}, DefaultBranchOnly: true, LifetimeSeconds: 3600,
	})
	if err != nil || len(hooks) != 1 || hooks[0].ID == "" || hooks[0].Secret == "" {
		t.Errorf("got %+v, %v; want a hook with an id and a secret", hooks, err)
	}
	server := []string{"--server", k.Server, "--token", k.Token}
	if _, err := c.Kedge(append([]string{"repo", "fork", "acme/web", "bob/web", "max_push_bytes=1000", "--lifetime", "2h", "--default-branch-only"}, server...)...); err != nil {
		t.Error(err)
	}
	var names string
	for name, err := range k.Forks(t.Context(), "acme/web") {
		if err != nil {
			t.Fatal(err)
		}
		names += name + "\n"
	}
	printed, err := c.Kedge(append([]string{"repo", "forks", "acme/web"}, server...)...)
	if names != "ann/web\nbob/web\n" || strings.TrimSpace(printed) != strings.TrimSpace(names) {
		t.Errorf("the client lists %q, and the command %q, %v", names, printed, err)
	}
}

// A report applies, and its answer is lost. Something else happens before the client tries again.
func TestARetryIsNoNewRequest(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	ctx, direct := t.Context(), &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	for name, meanwhile := range map[string]func(repo string, check client.Check) error{
		"failed": func(repo string, check client.Check) error {
			check.State = "failure"
			_, err := direct.Report(ctx, repo, check)
			return err
		},
		"deleted": func(repo string, _ client.Check) error { return direct.Delete(ctx, repo) },
	} {
		t.Run(name, func(t *testing.T) {
			repo, work := "acme/"+name, c.Init(t)
			check := client.Check{Commit: work.Commit(map[string]string{"a": "1"}).String(), Name: "test", State: "success"}
			work.Git("push", c.Servers[0].Remote(repo), "main")
			lossy := &losing{}
			k := &client.Client{Server: direct.Server, Token: c.Token, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				answer, err := lossy.RoundTrip(r)
				if err != nil {
					if err := meanwhile(repo, check); err != nil {
						t.Error(err)
					}
				}
				return answer, err
			})}}
			_, err := k.Report(ctx, repo, check)
			if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code != "unknown_outcome" {
				t.Errorf("a report that was recorded is called %s", refusal.Code)
			}
			if checks, _ := direct.Checks(ctx, repo, check.Commit); name == "failed" && (len(checks) != 1 || checks[0].State != "failure") {
				t.Errorf("the checks are %+v; want the later failure", checks)
			}
		})
	}
}

func TestAGatewaysErrorIsNoRefusal(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	if err := k.Create(t.Context(), "acme/web"); err != nil {
		t.Fatal(err)
	}
	lossy := &losing{}
	k.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		if answer, err := lossy.RoundTrip(r); err == nil {
			return answer, nil
		}
		body := strings.NewReader(`{"error": {"code": "GatewayTimeout", "message": "no answer"}}`)
		return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: io.NopCloser(body)}, nil
	})}
	if _, err := k.Commit(t.Context(), "acme/web", client.Commit{Branch: "main", Message: "m", Files: []client.File{{Path: "a", Content: []byte{}}}}); err != nil {
		t.Errorf("got %#v for a commit that was made", err)
	}
}
