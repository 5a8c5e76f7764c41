package replica

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// stoppedLeaders is a server whose parent answers, unlike the two that rank above that.
type stoppedLeaders struct {
	alone
	feed      io.ReadCloser
	suspected sync.Map
}

func (p *stoppedLeaders) Suspect(m cluster.Member) { p.suspected.Store(m, nil) }

func (p *stoppedLeaders) Rank(string) []cluster.Member {
	return slices.DeleteFunc([]cluster.Member{{Name: "first"}, {Name: "second"}, {Name: "parent"}, p.Self()}, func(m cluster.Member) bool {
		_, suspected := p.suspected.Load(m)
		return suspected
	})
}

func (*stoppedLeaders) Ping(ctx context.Context, m cluster.Member) error {
	if m.Name != "parent" {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (p *stoppedLeaders) Stream(context.Context, cluster.Member, string, []byte) (io.ReadCloser, error) {
	return p.feed, nil
}

func TestStalledFeedFindsAStoppedCommitterWithoutAPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, err := cache.Open(t.TempDir(), 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		feed, parent := io.Pipe()
		defer parent.Close()
		peers := &stoppedLeaders{feed: feed}
		s := New(Config{Bucket: buckettest.NewMemory(), Cache: disk, Peers: peers})
		defer s.Close()
		go s.readFeed(t.Context(), "acme/app", cluster.Member{Name: "parent"})
		for range 100 {
			parent.Write(wal.AppendField(nil, []byte{messageHead}))
		}
		time.Sleep(time.Second)
		if first := peers.Rank("")[0]; first.Name != "parent" {
			t.Errorf("%s ranks first, want the first that answers", first.Name)
		}
	})
}
