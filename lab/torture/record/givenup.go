package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

var errGivenUp = errors.New("its client gave it up")

// A quitter sends a change through a proxy, and gives it up. The proxy passes it to a server that is paused.
type quitter struct {
	*ledger
	cluster Cluster
	// paused is not among the script's own servers.
	paused, how string
	// hidden keeps the client's close from the server. Only a request that names a position is safe from that.
	hidden bool
	// unread is the connection that the change lies in, if it was sent.
	unread *net.TCPConn
	// observe looks for the change's effects, unless it is nil. The rule linearizable judges those on refs.
	observe func()
}

// givenUp are the changes, each with what its client does next.
var givenUp = map[string]struct {
	hidden bool
	run    func(*quitter)
}{
	"closed-ref-deletion":    {false, func(q *quitter) { q.unpush(topicRef, q.a, nil) }},
	"closed-ref-creation":    {false, func(q *quitter) { q.unpush(topicRef+"2", nil, q.b) }},
	"closed-deletion":        {false, (*quitter).deleteAndMakeAgain},
	"closed-settings":        {false, (*quitter).publishAndHide},
	"closed-commit":          {false, (*quitter).commitAndOverwrite},
	"hidden-ref-deletion":    {true, func(q *quitter) { q.unpush(topicRef, q.a, nil) }},
	"hidden-ref-creation":    {true, func(q *quitter) { q.unpush(topicRef+"2", nil, q.b) }},
	"hidden-push-to-deleted": {true, (*quitter).pushAndDelete},
	"hidden-deletion":        {true, (*quitter).deleteAndMakeAgain},
	"hidden-settings":        {true, (*quitter).publishAndHide},
	"hidden-commit":          {true, (*quitter).commitAndOverwrite},
}

// GivenUpKinds names the requests that show that GivenUp has staged each of its changes.
func GivenUpKinds() []string {
	return append(slices.Sorted(maps.Keys(givenUp)), "read-as-stranger", "read-newer", "read-successor")
}

// GivenUp lets changes lie unread in a paused server, while their clients repeat them elsewhere and then undo them.
func (r *Recorder) GivenUp(ctx context.Context, cluster Cluster, d time.Duration) error {
	return inRounds(ctx, d, func(round int) error {
		paused, others := r.URLs[round%len(r.URLs)], *r
		others.URLs = slices.DeleteFunc(slices.Clone(r.URLs), func(url string) bool { return url == paused })
		var quitters []*quitter
		for how, kind := range givenUp {
			l := &ledger{script: others.newScript(ctx, how, "-", round)}
			quitters = append(quitters, &quitter{ledger: l, cluster: cluster, paused: paused, how: how, hidden: kind.hidden})
		}
		together(quitters, func(q *quitter) {
			q.ledger = newLedger(q.script)
			q.list(route{server: paused, repo: q.repo}, q.family)
		})
		err := cluster.Pause(ctx, paused, func() { together(quitters, func(q *quitter) { givenUp[q.how].run(q) }) })
		together(quitters, (*quitter).awaitEnd)
		return err
	})
}

// giveUp records the first change that send makes, and reports whether there was one.
func (q *quitter) giveUp(e *history.Event, send func(ctx context.Context, proxy route) error) bool {
	e.How = "give-up"
	q.perform(route{server: q.paused, repo: q.repo}, e, func() error {
		request, err := intercept(q.ctx, q.anyServer(), func(ctx context.Context, proxy string) error {
			return send(ctx, route{server: proxy, repo: q.repo})
		})
		if request == nil {
			return fmt.Errorf("%w: %w", errUnlisted, err)
		}
		paused, err := url.Parse(q.paused)
		if err != nil {
			return err
		}
		conn, err := net.Dial("tcp", paused.Host)
		if err != nil {
			return err
		}
		q.unread = conn.(*net.TCPConn)
		if _, err = conn.Write(request); err == nil && !q.hidden {
			err = q.unread.CloseWrite() // The server cannot tell this from a close.
		}
		return errors.Join(errGivenUp, err)
	})
	return q.unread != nil
}

// intercept gives send a proxy that passes reads to a server. It returns the first other request as it came, and ends send.
func intercept(ctx context.Context, server string, send func(ctx context.Context, proxy string) error) ([]byte, error) {
	target, err := url.Parse(server)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, giveUp := context.WithTimeout(ctx, requestTimeout)
	defer giveUp()
	reads, kept := httputil.NewSingleHostReverseProxy(target), make(chan []byte, 1)
	reads.Transport, reads.ErrorLog = web.Transport, log.New(io.Discard, "", 0)
	proxy := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Method == http.MethodGet {
			reads.ServeHTTP(w, req)
			return
		}
		var request bytes.Buffer
		req.Close = true
		if req.Write(&request) == nil {
			select {
			case kept <- request.Bytes():
			default:
			}
		}
		giveUp()
		panic(http.ErrAbortHandler)
	})}
	defer proxy.Close()
	go func() { _ = proxy.Serve(listener) }() // It ends when it is closed.
	err = send(ctx, "http://"+listener.Addr().String())
	select {
	case request := <-kept:
		return request, nil
	default:
		return nil, errors.Join(errUnsentChange, err)
	}
}

var errUnsentChange = errors.New("no change was sent")

// awaitEnd waits until the server that has woken is done with the change, and then looks for its effects.
func (q *quitter) awaitEnd() {
	if q.unread == nil {
		return
	}
	defer q.unread.Close()
	q.ask(q.paused, q.how, "", func(route) error {
		_ = q.unread.SetDeadline(time.Now().Add(requestTimeout)) // If that fails, so does the read.
		_, err := io.Copy(io.Discard, q.unread)
		if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
			return err
		}
		return nil
	})
	// An entry may have left before its request ended.
	turn := pusher(q.script)
	for range leastTurns {
		turn()
	}
	q.listEverywhere()
	if q.observe != nil {
		q.observe()
	}
}

// unpush gives up a push, repeats it and undoes it.
func (q *quitter) unpush(ref string, from, to *commit) {
	q.push(ref, from, to)
	q.moveThrough(ref, from, to, from)
}

// pushAndDelete deletes the repository that a push was meant for. The push must not begin another.
func (q *quitter) pushAndDelete() {
	const ref = topicRef + "2"
	if !q.push(ref, nil, q.b) || !insist(q.ctx, func() *history.Event { return q.deleteRepository(q.anyServer()) }) {
		return
	}
	q.observe = func() {
		q.expect("read-successor", history.Incarnation, func(to route) error {
			return mustReject(q.api(to, http.MethodGet, "/refs/"+ref, nil, nil))
		})
	}
}

// push gives up a push. Only the git program names a position.
func (q *quitter) push(ref string, from, to *commit) bool {
	p := &proposal{family: q.family, updates: []client.Update{{Ref: ref, Old: idOf(from), New: idOf(to)}}}
	if to != nil {
		q.family.remember(to)
		p.fresh = []*commit{to}
	}
	return q.giveUp(p.event(), func(ctx context.Context, proxy route) error {
		if !q.hidden {
			return q.remote(proxy).PushOnArrival(ctx, p.updates, writes(p.pack()))
		}
		return inFolder(ctx, func(git client.Git) error {
			if err := git.Feed(ctx, writes(pack(to.since(nil), nil)), "unpack-objects", "-q"); err != nil {
				return err
			}
			_, err := git.Run(ctx, "push", "--force-with-lease="+ref+":"+formatID(idOf(from)), q.remote(proxy).WithPassword(), formatID(idOf(to))+":"+ref)
			return err
		})
	})
}

func (q *quitter) deleteAndMakeAgain() {
	e, ok := q.deletion()
	if !ok {
		return
	}
	q.giveUp(e, func(ctx context.Context, proxy route) error {
		if q.hidden {
			return q.cluster.Command(ctx, proxy.server, "repo", "delete", q.repo)
		}
		return q.api(proxy, http.MethodDelete, "", fields{}, nil)
	})
	q.reuseName()
}

// deletion returns the push that a deletion of the repository amounts to, if both of its refs were founded.
func (l *ledger) deletion() (*history.Event, bool) {
	e := &history.Event{Kind: history.Push}
	for _, ref := range l.list(l.anywhere(l.repo), l.family).Refs {
		e.Updates = append(e.Updates, history.Update{Ref: ref.Name, Old: ref.Value})
	}
	return e, len(e.Updates) == len(l.family.refs)
}

// try makes a change that the one given up may have raced, and reports whether it was acknowledged.
func (q *quitter) try(method, path string, body, answer any) bool {
	var err error
	return q.expect("overtake", "", func(to route) error { err = q.api(to, method, path, body, answer); return mayReject(err) }) && err == nil
}

func (q *quitter) publishAndHide() {
	stranger, err := q.cluster.Mint(q.ctx, "stranger", "elsewhere/*")
	read := func(to route) error {
		return exchange(http.MethodGet, to.server+"/api/v1/repos/"+q.repo+"/refs", stranger, nil, nil)
	}
	sent := err == nil && q.giveUp(&history.Event{Kind: history.Call}, func(ctx context.Context, proxy route) error {
		if q.hidden {
			return q.cluster.Command(ctx, proxy.server, "repo", "set", q.repo, "public_read=true")
		}
		return q.api(proxy, http.MethodPatch, "/settings", fields{"public_read": true}, nil)
	})
	if sent && q.try(http.MethodPatch, "/settings", fields{"public_read": true}, nil) && q.expect("read-public", "", read) &&
		q.try(http.MethodPatch, "/settings", fields{"public_read": false}, nil) {
		q.observe = func() {
			for _, server := range q.URLs {
				q.ask(server, "read-as-stranger", history.Private, func(to route) error { return mustReject(read(to)) })
			}
		}
	}
}

// commitAndOverwrite works in a repository of its own, since its commits are not recorded as pushes.
func (q *quitter) commitAndOverwrite() {
	file := &quitter{ledger: &ledger{script: &script{q.actor, q.ctx, q.repo + "-file"}}}
	var before struct{ Position uint64 }
	if _, ok := file.begin(nil); !ok || !file.send(http.MethodGet, "", nil, &before) {
		return
	}
	path := "/commits"
	if q.hidden {
		path += fmt.Sprint("?since=", before.Position)
	}
	sent := q.giveUp(&history.Event{Kind: history.Call}, func(_ context.Context, proxy route) error {
		return q.api(route{server: proxy.server, repo: file.repo}, http.MethodPost, path, writing("main", "older", "a"), nil)
	})
	if sent && file.try(http.MethodPost, "/commits", writing("main", "newer", "a"), nil) {
		q.observe = func() {
			file.expect("read-newer", history.NoDiscard, func(to route) error {
				got, err := transfer(http.MethodGet, to.server+"/api/v1/repos/"+file.repo+"/files/a", q.Token, nil)
				if err == nil && string(got) != "newer" {
					return wrong("a commit that had been given up has made the file %q", got)
				}
				return err
			})
		}
	}
}
