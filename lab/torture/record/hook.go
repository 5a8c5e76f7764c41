package record

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// spurnedPosts is the fraction of a webhook's posts that are not acknowledged.
	spurnedPosts = 0.02
	// deliveryTimeout is how long after the load the last event may take to arrive.
	deliveryTimeout = 2 * time.Minute
)

// receiver is the far end of a repository's webhooks. A request to make one
// that got no answer is repeated, so there may be several.
type receiver struct {
	*actor
	repo, secret string

	mu sync.Mutex
	// acknowledged is how far each hook has got, by its id.
	acknowledged map[string]uint64
}

// receive adds a webhook and records its posts, until the load has ended and all its events have come.
func (a *actor) receive(ctx context.Context, repo string) {
	r := &receiver{actor: a.newActor("hook"), repo: repo, secret: rand.Text(), acknowledged: map[string]uint64{}}
	listener, err := net.Listen("tcp", a.HookAddress)
	if err != nil {
		r.note(&history.Event{}, err)
		return
	}
	server := &http.Server{Handler: r, ReadTimeout: requestTimeout}
	go func() { _ = server.Serve(listener) }() // It ends with Shutdown.
	defer func() { _ = server.Shutdown(context.WithoutCancel(ctx)) }()

	var hook struct{ ID string }
	for ctx.Err() == nil && hook.ID == "" {
		to, body := a.anywhere(repo), fields{"url": "http://" + listener.Addr().String(), "secret": r.secret}
		a.call(to, "add-hook", func() error { return a.api(to, http.MethodPost, "/hooks", body, &hook) })
	}
	<-ctx.Done()
	if hook.ID != "" {
		r.note(&history.Event{How: "last"}, a.awaitDelivery(r, hook.ID))
	}
}

// awaitDelivery waits until a hook has sent the newest event that there is now.
func (a *actor) awaitDelivery(r *receiver, hook string) error {
	ctx, cancel := context.WithTimeout(context.Background(), deliveryTimeout)
	defer cancel()
	var newest struct{ Events []history.Change }
	for rest(ctx, feedGap) {
		if len(newest.Events) == 0 {
			to := a.anywhere(r.repo)
			a.call(to, "newest-event", func() error { return a.api(to, http.MethodGet, "/events?order=desc&limit=1", nil, &newest) })
			continue
		}
		r.mu.Lock()
		done := r.acknowledged[hook] >= newest.Events[0].Position
		r.mu.Unlock()
		if done {
			return nil
		}
	}
	return fmt.Errorf("the event %v had not come after %v", newest.Events, deliveryTimeout)
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	body, err := io.ReadAll(io.LimitReader(req.Body, maxAnswerBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var post struct {
		Hook           string
		After, Through uint64
		Events         []history.Change
		Missed         bool
	}
	err = json.Unmarshal(body, &post)
	r.mu.Lock()
	defer r.mu.Unlock()
	reached, known := r.acknowledged[post.Hook]
	switch {
	case err != nil:
	case !r.signed(req.Header.Get("Kedge-Signature"), body):
		err = fmt.Errorf("the signature of %.100q is wrong", body)
	case post.Missed, known && post.After > reached:
		err = fmt.Errorf("events were skipped after %d", reached)
	}
	r.note(&history.Event{How: "post", After: post.After, Through: post.Through, Changes: withoutZeros(post.Events)}, err)
	if r.chance(spurnedPosts) {
		r.acknowledged[post.Hook] = max(reached, post.After)
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	r.acknowledged[post.Hook] = max(reached, post.Through)
}

func (r *receiver) signed(header string, body []byte) bool {
	stamp, signature, _ := strings.Cut(strings.TrimPrefix(header, "t="), ",v1=")
	mac := hmac.New(sha256.New, []byte(r.secret))
	fmt.Fprintf(mac, "%s.%s", stamp, body)
	return signature == fmt.Sprintf("%x", mac.Sum(nil))
}

func (r *receiver) note(e *history.Event, err error) {
	e.Kind, e.Repo, e.Outcome, e.Start = history.Delivery, r.repo, history.OK, history.Now()
	if e.End = e.Start; err != nil {
		e.Outcome, e.Message = history.Wrong, err.Error()
	}
	r.history.Add(e)
}
