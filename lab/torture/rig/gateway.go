package rig

import (
	"context"
	"errors"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// gateway stands between the servers and the store, as a balancer does.
type gateway struct {
	url    string
	server *http.Server
	// meddler, unless nil, takes every call.
	meddler atomic.Pointer[meddler]
}

// A meddler answers a call in the store's place, and may ask the store.
type meddler func(w http.ResponseWriter, call *http.Request, store http.Handler)

func startGateway(storeURL string) (*gateway, error) {
	target, err := url.Parse(storeURL)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	store := httputil.NewSingleHostReverseProxy(target)
	store.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	store.ErrorLog, store.ErrorHandler = log.New(io.Discard, "", 0), func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	g := &gateway{url: "http://" + listener.Addr().String()}
	g.server = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		if meddle := g.meddler.Load(); meddle != nil {
			(*meddle)(w, call, store)
		} else {
			store.ServeHTTP(w, call)
		}
	})}
	go func() { _ = g.server.Serve(listener) }() // It ends when it is closed.
	return g, nil
}

// bucketURL is how servers reach the bucket.
func (r *Rig) bucketURL() string {
	if r.gateway != nil {
		return r.gateway.url + "/kedge"
	}
	return r.store.url + "/kedge"
}

var errNoGateway = errors.New("the cluster was started without a gateway")

// falseEvery says how many calls of a kind there are for each that is answered falsely. Rare kinds are struck most.
var falseEvery = map[string]int{"read": 20, "swap": 20, "write": 8, "deletion": 2, "listing": 2, "begin": 2, "part": 2, "completion": 1}

func kindOfCall(call *http.Request) string {
	switch query := call.URL.Query(); {
	case call.Method == http.MethodDelete, query.Has("delete"):
		return "deletion"
	case call.Method == http.MethodPost && query.Has("uploads"):
		return "begin"
	case call.Method == http.MethodPost:
		return "completion"
	case query.Has("partNumber"):
		return "part"
	case call.Method == http.MethodPut && call.Header.Get("If-Match")+call.Header.Get("If-None-Match") != "":
		return "swap"
	case call.Method == http.MethodPut:
		return "write"
	case query.Has("list-type"), query.Has("uploads"):
		return "listing"
	default:
		return "read"
	}
}

// falseAnswers all have the status 200, and none has an ETag. Only the last reaches the store.
var falseAnswers = []meddler{
	saying("application/xml", "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n  "),
	saying("text/html", "<html><body>Down for maintenance.</body></html>\n"),
	saying("application/xml", ""),
	func(w http.ResponseWriter, call *http.Request, store http.Handler) {
		whole := httptest.NewRecorder()
		store.ServeHTTP(whole, call)
		w.Header().Set("Content-Type", "application/xml")
		w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
	},
}

func saying(contentType, body string) meddler {
	return func(w http.ResponseWriter, call *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, call.Body) // If the caller has gone, the answer goes nowhere.
		w.Header().Set("Content-Type", contentType)
		w.Write([]byte(body))
	}
}

// FalsifyAnswers gives some calls of every kind a success that is not the store's, while meanwhile runs.
// No call is struck twice in a row, so a server that asks again gets on.
func (r *Rig) FalsifyAnswers(ctx context.Context, meanwhile func()) error {
	if r.gateway == nil {
		return errNoGateway
	}
	var mu sync.Mutex
	calls, struck, justStruck := map[string]int{}, map[string]int{}, map[string]bool{}
	choose := func(call *http.Request) meddler {
		mu.Lock()
		defer mu.Unlock()
		kind, same := kindOfCall(call), call.Method+call.URL.RequestURI()
		if justStruck[same] {
			delete(justStruck, same)
			return nil
		}
		calls[kind]++
		if (calls[kind]-1)%falseEvery[kind] != 0 {
			return nil
		}
		struck[kind]++
		justStruck[same] = true
		return falseAnswers[(struck[kind]-1)%len(falseAnswers)]
	}
	r.gateway.meddler.Store(new(meddler(func(w http.ResponseWriter, call *http.Request, store http.Handler) {
		if answer := choose(call); answer != nil {
			answer(w, call, store)
		} else {
			store.ServeHTTP(w, call)
		}
	})))
	err := r.newStrike(ctx, "false-answers", 0, 0).during(nil, history.Impaired, 0,
		func() error { meanwhile(); return nil },
		func() error { r.gateway.meddler.Store(nil); return nil })
	mu.Lock()
	defer mu.Unlock()
	for kind, count := range struck {
		err = errors.Join(err, r.noteCount(ctx, "false-"+kind, int64(count)))
	}
	return err
}

// Misdate says that each index which is read was written tomorrow, while meanwhile runs. The reply's own
// date contradicts that, so it excuses no server.
func (r *Rig) Misdate(ctx context.Context, meanwhile func()) error {
	if r.gateway == nil {
		return errNoGateway
	}
	var reads atomic.Int64
	r.gateway.meddler.Store(new(meddler(func(w http.ResponseWriter, call *http.Request, store http.Handler) {
		if call.Method != http.MethodGet || !strings.Contains(call.URL.Path, "/index/") {
			store.ServeHTTP(w, call)
			return
		}
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, call)
		maps.Copy(w.Header(), answer.Header())
		if answer.Code == http.StatusOK {
			reads.Add(1)
			w.Header().Set("Last-Modified", time.Now().Add(25*time.Hour).UTC().Format(http.TimeFormat))
		}
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
	})))
	meanwhile()
	r.gateway.meddler.Store(nil)
	return r.noteCount(ctx, "wrong-date", reads.Load())
}

// CollectWithoutConditions runs a collection on the bucket itself, through a gateway
// of its own that makes every write unconditional. That may fail, and excuses no server.
func (r *Rig) CollectWithoutConditions(ctx context.Context, repo string) error {
	g, err := startGateway(r.store.url)
	if err != nil {
		return err
	}
	defer g.server.Close()
	var swaps atomic.Int64
	g.meddler.Store(new(meddler(func(w http.ResponseWriter, call *http.Request, store http.Handler) {
		if kindOfCall(call) == "swap" {
			swaps.Add(1)
			call.Header.Del("If-Match")
			call.Header.Del("If-None-Match")
		}
		store.ServeHTTP(w, call)
	})))
	_, _ = r.kedge(ctx, "repo", "gc", repo, "--bucket", g.url+"/kedge", "--work-dir", r.data("work")) // It ought to refuse.
	return r.noteCount(ctx, "ignored-condition", swaps.Load())
}
