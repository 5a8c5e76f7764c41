package record

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// A script is a client that has a repository to itself, and so knows what some
// of its answers must be. It stops at the first outcome that it cannot build on.
type script struct {
	*actor
	ctx  context.Context
	repo string
}

// Cluster is the faults that scripts stage between their requests. Package rig describes them.
type Cluster interface {
	Strike(ctx context.Context, name string, seed uint64, pause time.Duration) error
	Strand(ctx context.Context, seed uint64, repos []string, send func(server string)) (land func() error, err error)
	BackUpIndex(ctx context.Context, repo string) (restore func() error, err error)
	BackUpBucket(ctx context.Context, moved ...string) (restore func() error, err error)
	DamageLFS(ctx context.Context, repo string) error
	DamageDerived(ctx context.Context, repo string, seed uint64) error
	WatchDerivedUses(ctx context.Context) error
	SpoilBlocks(ctx context.Context) error
	CountOutlastedSweeps(ctx context.Context) error
	Collect(ctx context.Context, repo string) error
	WatchImpairments() (impaired func() bool)
	CollectUnderClones(ctx context.Context, repo string) error
	SkewClocks(ctx context.Context, skews ...time.Duration) error
	Mint(ctx context.Context, subject, repos string) (string, error)
	FalsifyAnswers(ctx context.Context, meanwhile func()) error
	Misdate(ctx context.Context, meanwhile func()) error
	CollectWithoutConditions(ctx context.Context, repo string) error
	ShareBucket() (gone func() []string, err error)
	CopyBucket(to string) error
	Stranger(ctx context.Context, bucket string, meanwhile func(server string)) error
	Misdirect(ctx context.Context, seed uint64, bucket string, meanwhile func()) error
	Pause(ctx context.Context, server string, meanwhile func()) error
	ShortenRetention(ctx context.Context, seed uint64, to time.Duration) error
	Command(ctx context.Context, server string, args ...string) error
}

// newScript gives a script a repository whose name does not begin another's.
func (r *Recorder) newScript(ctx context.Context, name ...any) *script {
	a := r.newActor(fmt.Sprint(name...))
	return &script{a, ctx, r.Repos[0] + "-" + a.name + "-x"}
}

// helper returns another client of the script's repository.
func (s *script) helper(n int) *script {
	return &script{s.newActor(fmt.Sprint(s.name, "-", n)), s.ctx, s.repo}
}

// repeat starts a script after each gap until the time is up, and lets all finish.
func (r *Recorder) repeat(ctx context.Context, d time.Duration, name string, gap time.Duration, run func(*script)) {
	var scripts sync.WaitGroup
	defer scripts.Wait()
	for n, end := 0, time.Now().Add(d); time.Now().Before(end) && ctx.Err() == nil; n++ {
		scripts.Go(func() { run(r.newScript(ctx, name, "-", n)) })
		rest(ctx, gap)
	}
}

// mostTries bounds how often a script is started again once the time is up.
const mostTries = 8

// complete runs each script again and again, beside the others, until the time is up and it has once come to its end.
func (r *Recorder) complete(ctx context.Context, d time.Duration, scripts map[string]func(*script) (ended bool)) {
	var all sync.WaitGroup
	defer all.Wait()
	end := time.Now().Add(d)
	for name, run := range scripts {
		all.Go(func() {
			for n, left := 0, mostTries; left > 0 && ctx.Err() == nil; n++ {
				if run(r.newScript(ctx, name, "-", n)) {
					left = 1
				}
				if time.Now().After(end) {
					left--
				}
			}
		})
	}
}

// inRounds runs one round after another until the time is up, or one fails.
func inRounds(ctx context.Context, d time.Duration, run func(round int) error) (err error) {
	for round, end := 0, time.Now().Add(d); err == nil && ctx.Err() == nil && time.Now().Before(end); round++ {
		err = run(round)
	}
	return err
}

// together calls f for all the items at once.
func together[T any](items []T, f func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { f(item) })
	}
	all.Wait()
}

// ask makes a request of one server, once. If there is a promise, any answer
// for which request returns an error breaks it, unless the server failed.
func (s *script) ask(server, how string, promise history.Promise, request func(route) error) *history.Event {
	to, e := route{server: server, repo: s.repo}, &history.Event{Kind: history.Call, How: how, Promise: promise}
	s.perform(to, e, func() error { return request(to) })
	return e
}

// expect is ask for any server, until one does not refuse. It reports whether the answer was right.
func (s *script) expect(how string, promise history.Promise, request func(route) error) bool {
	return insist(s.ctx, func() *history.Event { return s.ask(s.anyServer(), how, promise, request) })
}

// persist is expect for a request that is safe to repeat, even if its outcome is unknown.
func (s *script) persist(how string, promise history.Promise, request func(route) error) bool {
	for range mostTries {
		var last *history.Event
		ok := insist(s.ctx, func() *history.Event { last = s.ask(s.anyServer(), how, promise, request); return last })
		if last == nil || last.Outcome != history.Unknown {
			return ok
		}
	}
	return false
}

// send makes a request of the API that prepares for others.
func (s *script) send(method, path string, body, answer any) bool {
	return s.expect("prepare", "", func(to route) error { return s.api(to, method, path, body, answer) })
}

// begin creates the repository with a first commit on main.
func (s *script) begin(settings fields) (id string, ok bool) {
	body := fields{}
	if settings != nil {
		body["settings"] = settings
	}
	var first struct{ ID string }
	ok = s.send(http.MethodPut, "", body, nil) && s.send(http.MethodPost, "/commits", writing("main", "first", "a", "b"), &first)
	return first.ID, ok
}

// writing is the body of a commit that gives files one content.
func writing(branch, content string, paths ...string) fields {
	var files []fields
	for _, path := range paths {
		files = append(files, fields{"path": path, "content": content})
	}
	return fields{"branch": branch, "message": content, "files": files}
}

// creating is the body of a request that creates a ref.
func creating(ref, id string) fields { return fields{"updates": []fields{{"ref": ref, "new": id}}} }

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, args...))
}

// rejection returns the API's answer if it blames the request, or else nil.
func rejection(err error) *apiError {
	if failure, ok := errors.AsType[*apiError](err); ok && failure.Status < http.StatusInternalServerError {
		return failure
	}
	return nil
}

// mayReject takes a rejection for a right answer.
func mayReject(err error) error {
	if rejection(err) != nil {
		return nil
	}
	return err
}

// mustReject takes nothing but a rejection for a right answer.
func mustReject(err error) error {
	if err == nil {
		return wrong("it was not refused")
	}
	return mayReject(err)
}

// mustLack takes nothing but a refusal for want of an object for a right answer.
func mustLack(kind history.Kind, err error) error {
	if outcome(kind, err) == history.Missing {
		return nil
	}
	return mustReject(err)
}
