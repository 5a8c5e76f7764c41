package propose

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

var peer = cluster.Member{Name: "peer"}

// trusting is a cluster whose other server is ranked first, and has once shown that it uses the bucket.
type trusting struct {
	replica.Peers
	to         *answering
	challenged *atomic.Bool
}

type answering struct {
	replica.Peers
	handlers sync.Map
}

type (
	callHandler   = func(context.Context, cluster.Member, []byte) ([]byte, error)
	streamHandler = func(context.Context, cluster.Member, []byte, io.Writer) error
)

func (a *answering) Handle(name string, h callHandler)         { a.handlers.Store(name, h) }
func (a *answering) HandleStream(name string, h streamHandler) { a.handlers.Store(name, h) }

func (p trusting) Rank(string) []cluster.Member             { return []cluster.Member{peer, p.Self()} }
func (trusting) WarmPeers(string) []cluster.Member          { return []cluster.Member{peer} }
func (trusting) Ping(context.Context, cluster.Member) error { return nil }
func (p trusting) Challenge()                               { p.challenged.Store(true) }

func (p trusting) Call(ctx context.Context, _ cluster.Member, name string, body []byte) ([]byte, error) {
	h, _ := p.to.handlers.Load(name)
	return h.(callHandler)(ctx, p.Self(), body)
}

func (p trusting) Stream(ctx context.Context, _ cluster.Member, name string, body []byte) (io.ReadCloser, error) {
	h, _ := p.to.handlers.Load(name)
	var answer bytes.Buffer
	err := h.(streamHandler)(ctx, p.Self(), body, &answer)
	return io.NopCloser(&answer), err
}

func TestNothingIsAcknowledgedOnAPeersWord(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ours := buckettest.NewMemory()
			theirs := ours
			if elsewhere {
				theirs = ours.Copy()
			}
			alone, _ := newSet(t, ours, nil).Peers()
			peers := trusting{Peers: alone, to: &answering{Peers: alone}, challenged: new(atomic.Bool)}
			defer newSet(t, theirs, peers.to).Open(peerRepo).Close()
			r := newSet(t, ours, peers).Open(peerRepo)
			defer r.Close()
			snapshot, err := r.Confirm(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			defer snapshot.Release()
			verdict, err := r.Propose(t.Context(), snapshot.State, wal.Entry{Create: new(wal.Create)})
			if elsewhere && (!errors.Is(err, replica.ErrUnknown) || !peers.challenged.Load()) {
				t.Errorf("what is only in a copy is %v, %v; peers challenged: %v", verdict.Code, err, peers.challenged.Load())
			}
			if !elsewhere && (err != nil || verdict.Code != wal.Accepted || peers.challenged.Load()) {
				t.Errorf("what is in the bucket is %v, %v; peers challenged: %v", verdict.Code, err, peers.challenged.Load())
			}
		})
	}
}
