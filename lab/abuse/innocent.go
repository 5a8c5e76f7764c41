package abuse

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

const (
	// innocentAgents is how many loops run at once.
	innocentAgents = 8
	// branchCommits is how many commits an agent pushes before it begins another branch.
	branchCommits  = 4
	smallFileBytes = 1 << 10
	largeFileBytes = 400 << 10
	errandPause    = 500 * time.Millisecond
)

// An innocent is the victim's ordinary work on the attacked server. Its loops of a
// push and a fetch are timed. Its errands are the larger and rarer requests, which
// only must not fail.
type innocent struct {
	*stage
	// repo takes the pushes, and cloned does not change.
	repo, cloned   string
	loops, errands []func(context.Context) error
}

// newInnocent returns one with a new repository, that has done everything once.
func (s *stage) newInnocent(ctx context.Context) (i *innocent, err error) {
	i = &innocent{stage: s}
	if i.repo, err = s.load(ctx, Victim, nil); err != nil {
		return nil, err
	}
	if i.cloned, err = s.load(ctx, Victim, ordinary); err != nil {
		return nil, err
	}
	for range innocentAgents {
		i.loops = append(i.loops, (&agent{remote: i.remote(i.repo), fileBytes: smallFileBytes}).loop)
	}
	large := &agent{remote: i.remote(i.repo), fileBytes: largeFileBytes}
	i.errands = append(i.errands, large.loop, i.clone, i.useLFS, i.followFeed)
	return i, i.work(ctx, 0).firstFailure
}

func (i *innocent) remote(repo string) client.Remote {
	remote := i.Cluster.Remote(0, repo)
	remote.Token = i.innocent
	return remote
}

// A record is how an innocent's work went.
type record struct {
	loopMillis         float64 // the p99
	requests, failures int
	firstFailure       error
}

// work does each job once, and then begins it again until the duration has passed.
func (i *innocent) work(ctx context.Context, duration time.Duration) (r record) {
	working, stop := context.WithTimeout(ctx, duration)
	defer stop()
	var mu sync.Mutex
	var loops report.Histogram
	do := func(job func(context.Context) error, timed bool) error {
		ctx, cancel := context.WithTimeout(ctx, i.Patience)
		defer cancel()
		began := time.Now()
		err := job(ctx)
		took := time.Since(began)
		mu.Lock()
		defer mu.Unlock()
		if timed {
			loops.Record(took, err)
		}
		r.requests++
		if err != nil {
			r.failures++
			r.firstFailure = cmp.Or(r.firstFailure, err)
		}
		return err
	}
	var all sync.WaitGroup
	for n, job := range slices.Concat(i.loops, i.errands) {
		all.Go(func() {
			for timed, more := n < len(i.loops), true; more; more = working.Err() == nil {
				if do(job, timed) != nil || !timed {
					clock.Sleep(working, errandPause)
				}
			}
		})
	}
	all.Wait()
	r.loopMillis = loops.Millis(0.99)
	return r
}

// An agent adds commits to branches of its own.
type agent struct {
	remote    client.Remote
	fileBytes int
	// commits counts those on the branch. It is zero after a push that may not have landed.
	commits int
	branch  string
	held    map[wire.ID]wire.Stored // what it last pushed
	tip     wire.ID
}

func (a *agent) loop(ctx context.Context) error {
	update := client.Update{Ref: a.branch, Old: a.tip}
	parent := a.tip
	commits := a.commits % branchCommits
	if commits == 0 {
		update = client.Update{Ref: goodRefs + rand.Text()}
		parent = seed.content().refs[0].New
	}
	b := new(builder)
	update.New = b.commit(b.tree(file("file", b.blob(noise(a.fileBytes)))), parent)
	a.commits = 0
	if err := a.push(ctx, update, b.pack()); err != nil {
		return fmt.Errorf("push: %w", err)
	}
	if err := a.fetch(ctx, update, parent, b); err != nil {
		return fmt.Errorf("fetch: %w", err)
	}
	a.commits = commits + 1
	a.branch = update.Ref
	a.tip = update.New
	a.held = b.objects
	return nil
}

func (a *agent) push(ctx context.Context, update client.Update, pack []byte) error {
	s := a.remote.Open(ctx)
	defer s.Close()
	listed := update.Old // A push may be shown only some refs.
	if err := s.ListForPush(find(update.Ref, &listed)); err != nil {
		return err
	}
	if listed != update.Old {
		return fmt.Errorf("%s is listed at %s, not %s", update.Ref, listed, update.Old)
	}
	return s.Push([]client.Update{update}, pack)
}

func (a *agent) fetch(ctx context.Context, update client.Update, have wire.ID, pushed *builder) error {
	held := func(id wire.ID) (wire.Type, []byte, bool) {
		o, ok := a.held[id]
		return o.Type, o.Data, ok
	}
	return fetch(ctx, a.remote, update.Ref, client.Want{ID: update.New, Haves: []wire.ID{have}}, held, pushed.ids())
}

// fetch gets a ref, which must be at want.ID and bring the given objects.
func fetch(ctx context.Context, remote client.Remote, ref string, want client.Want, held wire.Held, objects []wire.ID) error {
	s := remote.Open(ctx)
	defer s.Close()
	if err := s.Handshake(); err != nil {
		return err
	}
	var listed wire.ID
	if err := s.ListRefs(client.FetchPrefixes(ref, true), find(ref, &listed)); err != nil {
		return err
	}
	if listed != want.ID {
		return fmt.Errorf("%s is listed at %s, not %s", ref, listed, want.ID)
	}
	pack, err := s.Fetch(nil, want)
	if err != nil {
		return err
	}
	got, err := wire.IndexPack(pack, held, nil)
	if i := slices.IndexFunc(objects, func(id wire.ID) bool { return !slices.Contains(got, id) }); err == nil && i >= 0 {
		return fmt.Errorf("the pack lacks %s", objects[i])
	}
	return err
}

func find(ref string, id *wire.ID) client.Visitor {
	return func(name, hexID []byte) {
		if string(name) == ref {
			*id, _ = wire.ParseID(hexID) // a malformed id stays wrong
		}
	}
}

func (i *innocent) clone(ctx context.Context) error {
	c := ordinary.content()
	if err := fetch(ctx, i.remote(i.cloned), c.refs[0].Ref, client.Want{ID: c.refs[0].New, Shallow: true}, nil, c.ids); err != nil {
		return fmt.Errorf("clone: %w", err)
	}
	return nil
}

func (i *innocent) useLFS(ctx context.Context) error {
	data := noise(smallFileBytes)
	url := i.remote(i.repo).URL + lfsPath(data)
	if _, err := i.send(ctx, i.innocent, http.MethodPut, url, data); err != nil {
		return err
	}
	got, err := i.send(ctx, i.innocent, http.MethodGet, url, nil)
	if err == nil && !bytes.Equal(got, data) {
		return errors.New("an LFS object came back changed")
	}
	return err
}

// followFeed opens a stream of events, and waits for the first.
func (i *innocent) followFeed(ctx context.Context) error {
	stream, err := i.open(ctx, i.innocent, http.MethodGet, i.Cluster.Servers[0].URL+"/api/v1/repos/"+i.cloned+"/events?stream=true", nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	tip := []byte(ordinary.content().refs[0].New.String())
	var seen bytes.Buffer
	for !bytes.Contains(seen.Bytes(), tip) {
		if _, err := io.CopyN(&seen, stream, 1); err != nil {
			return fmt.Errorf("the feed ended before its first push: %w", err)
		}
	}
	return nil
}
