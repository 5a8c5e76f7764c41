package record

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

// maxAnswerBytes bounds one answer of the API, or one post of a webhook.
const maxAnswerBytes = 32 << 20

// web uses each connection once. Else Go would repeat some requests by itself.
var web = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: requestTimeout}

// fields is a JSON object.
type fields = map[string]any

// apiError is an answer whose status is not a success.
type apiError struct {
	Status   int
	Code     string
	Message  string
	Position uint64
}

func (e *apiError) Error() string { return fmt.Sprintf("HTTP %d %s: %s", e.Status, e.Code, e.Message) }

func (e *apiError) outcome(kind history.Kind) history.Outcome {
	switch {
	case e.Code == "moved", e.Code == "exists":
		return history.Conflict
	case e.Code == "protected", e.Code == "unauthenticated" && kind == history.Use:
		return history.Denied
	case e.Code == "expired", e.Code == "refused" && saysMissing.MatchString(e.Message):
		return history.Missing
	case e.Code == "not_found" && kind == history.Fetch:
		return history.Missing
	case e.Status == http.StatusConflict && kind == history.Policy:
		return history.Conflict
	case e.Status == http.StatusServiceUnavailable:
		return history.Refused
	case e.Status >= http.StatusInternalServerError:
		return history.Unknown
	default:
		// Every request is well formed and allowed, and names what is known to exist.
		return history.Wrong
	}
}

// runAPI runs the clients that use nothing but Kedge's own interfaces.
func (r *Recorder) runAPI(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, repo := range r.Repos {
		all.Go(func() { r.newActor(repo+"-follower").follow(ctx, repo) })
	}
	if r.HookAddress != "" {
		all.Go(func() { r.newActor("receiver").receive(ctx, r.Repos[len(r.Repos)-1]) })
	}
	if strings.HasSuffix(r.HookAddress, ":0") { // It needs a port of its own.
		all.Go(func() { r.pushOnceToEach(ctx) })
	}
	all.Go(func() { r.runPolicy(ctx) })
	all.Go(func() { r.keepStarting(ctx, "forker", forkGap, (*actor).forkBusy) })
	all.Go(func() { r.keepStarting(ctx, "line", lineGap, (*actor).outliveAncestors) })
	all.Go(func() { r.keepStarting(ctx, "revoker", revocationGap, (*actor).revoke) })
}

// anywhere is the plain way to a repository through any server.
func (a *actor) anywhere(repo string) route { return route{server: a.anyServer(), repo: repo} }

// api makes a request below a repository's path. Body and answer may be nil.
func (a *actor) api(to route, method, path string, body, answer any) error {
	return exchange(method, client.AnySince(method, to.server+"/api/v1/repos/"+to.repo+path), a.Token, body, answer)
}

// call records a request that no rule of order applies to.
func (a *actor) call(to route, how string, request func() error) *history.Event {
	e := &history.Event{Kind: history.Call, How: how}
	a.perform(to, e, request)
	return e
}

func exchange(method, url, token string, body, answer any) error {
	var sent []byte
	if body != nil {
		sent, _ = json.Marshal(body) // Bodies are plain data.
	}
	got, err := transfer(method, url, token, sent)
	if err != nil || answer == nil {
		return err
	}
	if err := json.Unmarshal(got, answer); err != nil {
		return fmt.Errorf("%w: %w", errWrong, err)
	}
	return nil
}

func transfer(method, url, token string, body []byte) ([]byte, error) {
	req, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+token)
	// LFS insists on this type, and the API ignores it.
	req.Header.Set("Content-Type", "application/vnd.git-lfs+json")
	resp, err := web.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	got, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCutBody, err)
	}
	if resp.StatusCode < http.StatusMultipleChoices {
		return got, nil
	}
	failure := struct{ Error apiError }{apiError{Status: resp.StatusCode, Message: string(got)}}
	_ = json.Unmarshal(got, &failure) // LFS has errors of another shape, which stay as text.
	return nil, &failure.Error
}
