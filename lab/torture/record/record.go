// Package record drives Git servers with the pushes and reads most likely to
// expose a broken promise, and writes down what it sent and got. It needs only
// URLs and a token, and judges nothing but whether a single answer is sound.
//
// Clients work in teams. A team fights over one family of a few refs, through
// all the servers, and moves to a new family before its history grows too long
// to search. Several recorders may share repositories, if their histories are
// checked together and nobody else pushes there.
package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

const (
	// requestTimeout outlasts every fault, so that a request which never ends is the server's doing.
	requestTimeout = 90 * time.Second
	// failureRest keeps requests that fail at once from displacing the others.
	failureRest = 100 * time.Millisecond
)

// Config describes the servers and the load.
type Config struct {
	URLs  []string
	Token string
	// Name tells this recorder's refs and repositories from other recorders'.
	Name string
	Seed uint64
	// Repos are the long-lived repositories. The first takes half of the load.
	Repos []string
	Teams int
	// Rate caps the operations a second. Zero is no cap.
	Rate float64
	// Bulk is about how many pushes of megabytes to add each second. Any at all
	// also adds wide trees and a long listing.
	Bulk float64
	// Assets is about how many large files to add or edit each second. Any at
	// all also adds a large repository, and clients that read it slowly.
	Assets float64
	// Retain is the servers' retention window, which revivals aim at the end of.
	Retain time.Duration
	// API adds all that is not plain Git: the JSON API, forks, policy, the feed, tokens and LFS.
	API bool
	// HookAddress, if not empty, is where to listen for a webhook's posts.
	HookAddress string
	// OneRace makes each race to create a repository wait for the one before. They are the only part of the
	// plain load that waits for no answer, and so queue without end at a server that is slower than they come.
	OneRace bool
}

// Recorder writes one history.
type Recorder struct {
	Config
	history *history.Writer
	pace    *rate.Limiter
}

// New returns a recorder that writes to out.
func New(config Config, out *history.Writer) *Recorder {
	limit := rate.Inf
	if config.Rate > 0 {
		limit = rate.Limit(config.Rate)
	}
	return &Recorder{Config: config, history: out, pace: rate.NewLimiter(limit, 1+config.Teams*teamSize)}
}

// Run applies the mixed load until the context ends, and lets the requests in flight finish.
func (r *Recorder) Run(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, repo := range r.Repos {
		main := r.createMain(ctx, repo)
		for i := range mainPushers {
			all.Go(func() { r.newActor(fmt.Sprint(repo, "-main-", i)).moveMain(ctx, main) })
		}
	}
	for i := range r.Teams {
		repo := r.Repos[0]
		if i%2 == 1 {
			repo = r.Repos[(1+i/2)%len(r.Repos)]
		}
		all.Go(func() { r.runTeam(ctx, repo, fmt.Sprintf("t%03d", i)) })
	}
	all.Go(func() { r.newActor("cloner").keepCloning(ctx) })
	all.Go(func() { r.raceToCreate(ctx) })
	if r.Bulk > 0 {
		all.Go(func() { r.runBulk(ctx) })
	}
	if r.Assets > 0 {
		all.Go(func() { r.runAssets(ctx) })
	}
	if r.API {
		all.Go(func() { r.runAPI(ctx) })
	}
}

// actor is one client. It makes one request at a time.
type actor struct {
	*Recorder
	name   string
	random *rand.Rand
}

func (r *Recorder) newActor(name string) *actor {
	name = r.Name + "-" + name
	stream := fnv.New64a()
	stream.Write([]byte(name))
	return &actor{r, name, rand.New(rand.NewPCG(r.Seed, stream.Sum64()))}
}

func (a *actor) anyServer() string { return a.URLs[a.random.IntN(len(a.URLs))] }

func (a *actor) chance(p float64) bool { return a.random.Float64() < p }

// route is a way to a repository.
type route struct {
	server, repo string
	// view is empty for a plain URL.
	view string
}

func (a *actor) remote(to route) client.Remote {
	remote := client.Remote{URL: to.server + "/" + to.repo + ".git", Token: a.Token}
	if to.view != "" {
		return remote.View(to.view)
	}
	return remote
}

// connect opens a session. It outlives the run, so that stopping makes no outcome unknown.
func (a *actor) connect(to route) (*client.Session, func()) {
	ctx, cancel := requestContext()
	session := a.remote(to).Open(ctx)
	return session, func() { session.Close(); cancel() }
}

func requestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), requestTimeout)
}

// perform times a request and records it. The request fills in the rest of the event.
func (a *actor) perform(to route, e *history.Event, request func() error) {
	time.Sleep(a.pace.Reserve().Delay())
	e.Client, e.Server, e.Repo = a.name, to.server, to.repo
	if to.view != "" {
		e.Client += " in a view"
	}
	e.Start = cmp.Or(e.Start, history.Now())
	err := request()
	e.End = cmp.Or(e.End, history.Now())
	if errors.Is(err, errUnsent) {
		return
	}
	if e.Outcome = outcome(e.Kind, err); err != nil {
		e.Message, e.Refs, e.Raw = err.Error(), nil, e.Kind != history.Push && errors.Is(err, errCutBody)
	}
	if outlastedWindow(e, a.Retain) {
		e.Outcome = history.Refused
	}
	a.history.Add(e)
	if e.Outcome == history.Refused || e.Outcome == history.Unknown {
		time.Sleep(failureRest)
	}
}

// insist repeats a request for as long as it is refused, which changes nothing,
// and reports whether it succeeded.
func insist(ctx context.Context, request func() *history.Event) bool {
	for ctx.Err() == nil {
		if outcome := request().Outcome; outcome != history.Refused {
			return outcome == history.OK
		}
	}
	return false
}

// keepStarting runs a script with a new actor after each gap, and waits for all of them.
func (r *Recorder) keepStarting(ctx context.Context, name string, gap time.Duration, script func(*actor, context.Context)) {
	var scripts sync.WaitGroup
	defer scripts.Wait()
	for n := 0; rest(ctx, gap); n++ {
		scripts.Go(func() { script(r.newActor(fmt.Sprint(name, "-", n)), ctx) })
	}
}

// rest returns false if the context ends first.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
