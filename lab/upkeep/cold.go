package upkeep

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

// A Loner is a server that has just started. One from StartLoner has no peer to help it.
type Loner struct {
	subject Subject
	cluster *target.Cluster
	// Stop kills it.
	Stop func()
}

// A Cost is what one request took, and how much the server read for it.
type Cost struct {
	Took                 time.Duration
	SentBytes, ReadBytes int64
}

func (c Cost) String() string {
	return fmt.Sprintf("%.3f s, %.1f MB sent at %.0f MB/s, %.1f MB read",
		c.Took.Seconds(), float64(c.SentBytes)/1e6, float64(c.SentBytes)/1e6/c.Took.Seconds(), float64(c.ReadBytes)/1e6)
}

// StartLoner starts a server with its cache in dir.
func (s Subject) StartLoner(ctx context.Context, dir string) (*Loner, error) {
	cluster, stop, err := s.Cluster.StartLoner(ctx, s.Binary, dir)
	return &Loner{s, cluster, stop}, err
}

// Adopt is StartLoner for a server that someone else has just started, and that has the cluster's secret.
func (s Subject) Adopt(url string) *Loner {
	cluster := *s.Cluster
	cluster.Servers = []target.Process{{URL: url}}
	return &Loner{s, &cluster, func() {}}
}

// measure times a request, and then checks its answer.
func (l *Loner) measure(ctx context.Context, request func() (sentBytes int64, check func() error, err error)) (c Cost, err error) {
	const metric = `kedge_replica_fetched_bytes_total{source="bucket"}`
	before, err := l.cluster.Scrape(ctx, 0)
	if err != nil {
		return c, err
	}
	began := time.Now()
	sent, check, err := request()
	c = Cost{Took: time.Since(began), SentBytes: sent}
	if err == nil {
		err = gen.Interruptible(ctx, check)
	}
	if err != nil {
		return c, err
	}
	after, err := l.cluster.Scrape(ctx, 0)
	c.ReadBytes = int64(after[metric] - before[metric])
	return c, err
}

// Loop pushes a new commit to a new branch, and fetches it.
func (l *Loner) Loop(ctx context.Context) (Cost, error) {
	model, ref := l.subject.Model, fmt.Sprintf("refs/heads/cold/%x", rand.Uint64())
	commit := model.Edit(rand.New(rand.NewPCG(rand.Uint64(), 0)), model.Tip(), 0)
	var pack bytes.Buffer
	if err := gen.WriteThinPack(&pack, commit); err != nil {
		return Cost{}, err
	}
	remote := l.cluster.Remote(0, l.subject.Repository).View(ref)
	return l.measure(ctx, func() (int64, func() error, error) {
		session := remote.Open(ctx)
		defer session.Close()
		if err := session.ListForPush(func(_, _ []byte) {}); err != nil {
			return 0, nil, err
		}
		if err := session.Push([]client.Update{{Ref: ref, New: commit.ID}}, pack.Bytes()); err != nil {
			return 0, nil, err
		}
		return l.fetch(ctx, remote, ref, gen.Fetch{Want: commit, Have: model.Tip()}, true)
	})
}

// Clone clones the default branch, to a depth unless that is zero. The answer is
// read at no more than readRate bytes a second, and is dropped unless it is to be checked.
func (l *Loner) Clone(ctx context.Context, depth int, readRate float64, checked bool) (Cost, error) {
	remote := l.cluster.Remote(0, l.subject.Repository).View(gen.Main)
	remote.ReadRate = readRate
	return l.measure(ctx, func() (int64, func() error, error) {
		return l.fetch(ctx, remote, gen.Main, gen.Fetch{Want: l.subject.Model.Tip(), Depth: depth}, checked)
	})
}

func (l *Loner) fetch(ctx context.Context, remote client.Remote, ref string, f gen.Fetch, checked bool) (int64, func() error, error) {
	session := remote.Open(ctx)
	defer session.Close()
	request := client.Request{Wants: []wire.ID{f.Want.ID}, Depth: f.Depth, NoTags: true}
	if f.Have != nil {
		request.Haves = []wire.ID{f.Have.ID}
	}
	if err := session.Handshake(); err != nil {
		return 0, nil, err
	}
	if err := session.ListRefs([]string{ref}, func(_, _ []byte) {}); err != nil {
		return 0, nil, err
	}
	var err, wrong error
	switch {
	case !checked:
		session.Pack = io.Discard
		_, err = session.Ask(nil, request)
	case f.Have == nil && f.Depth == 0 && l.subject.Model.Huge:
		wrong, err = l.subject.Model.CheckArriving(session, request, f)
	default:
		answer, err := session.Ask(nil, request)
		return session.Received, func() error { return l.subject.Model.Check(f, gen.Answer(answer)) }, err
	}
	return session.Received, func() error { return wrong }, err
}
