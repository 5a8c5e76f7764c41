package record

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const quietHookGap = 2 * time.Second

// pushOnceToEach keeps making repositories that have a webhook, get one commit, and are then left alone.
// In a busy repository, the next push hides it if a fault has kept an event from its sender.
func (r *Recorder) pushOnceToEach(ctx context.Context) {
	notes := &receiver{actor: r.newActor("quiet-hook"), repo: r.Repos[0]}
	listener, err := net.Listen("tcp", r.HookAddress)
	if err != nil {
		notes.note(&history.Event{}, err)
		return
	}
	var delivered sync.Map
	server := &http.Server{ReadTimeout: requestTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var post struct {
			Repo   string
			Events []history.Change
		}
		if err := json.NewDecoder(io.LimitReader(req.Body, maxAnswerBytes)).Decode(&post); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		for _, e := range post.Events {
			delivered.Store(fmt.Sprint(post.Repo, " at ", e.Position), true)
		}
	})}
	go func() { _ = server.Serve(listener) }() // It ends with Shutdown.
	defer func() { _ = server.Shutdown(context.WithoutCancel(ctx)) }()

	r.keepStarting(ctx, "quiet", quietHookGap, func(a *actor, ctx context.Context) {
		repo := r.Repos[0] + "-" + a.name
		// A request that fails is promised nothing, and its repository is given up.
		send := func(method, path string, body, answer any) bool {
			return a.api(a.anywhere(repo), method, path, body, answer) == nil
		}
		var commit struct{ Position uint64 }
		if !send(http.MethodPut, "", nil, nil) || !send(http.MethodPost, "/hooks", fields{"url": "http://" + listener.Addr().String()}, nil) ||
			!send(http.MethodPost, "/commits", writing("main", "once", "a"), &commit) {
			return
		}
		<-ctx.Done()
		event := fmt.Sprint(repo, " at ", commit.Position)
		waiting, cancel := context.WithTimeout(context.WithoutCancel(ctx), deliveryTimeout)
		defer cancel()
		for _, came := delivered.Load(event); !came; _, came = delivered.Load(event) {
			if !rest(waiting, feedGap) {
				notes.note(&history.Event{How: "last"}, fmt.Errorf("the only push to %s had not come after %v", event, deliveryTimeout))
				return
			}
		}
	})
}
