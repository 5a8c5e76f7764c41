package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const peerRepo wal.Repo = "acme/app"

var peer = cluster.Member{Name: "peer"}

// onePeer is a cluster with one other server, which holds every repository.
type onePeer struct {
	alone
	answer func(ctx context.Context, body []byte, w io.Writer) error
}

func (onePeer) WarmPeers(string) []cluster.Member { return []cluster.Member{peer} }

func (onePeer) Ping(context.Context, cluster.Member) error { return nil }

func (onePeer) Call(context.Context, cluster.Member, string, []byte) ([]byte, error) { return nil, nil }

func (p onePeer) Stream(ctx context.Context, _ cluster.Member, _ string, body []byte) (io.ReadCloser, error) {
	var answer bytes.Buffer
	err := p.answer(ctx, body, &answer)
	return io.NopCloser(&answer), err
}

func newSet(t testing.TB, store bucket.Bucket, peers Peers) *Set {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	s := New(Config{Bucket: store, Cache: disk, Peers: peers})
	t.Cleanup(func() {
		s.Close()
		disk.Close()
	})
	return s
}

// A page is on a request's way, so no peer may hold it up for long.
func TestPageComesFromTheBucketIfThePeerFails(t *testing.T) {
	for name, failure := range map[string]func(*testing.T) func(context.Context, []byte, io.Writer) error{
		"lies": func(*testing.T) func(context.Context, []byte, io.Writer) error {
			return func(_ context.Context, _ []byte, w io.Writer) error {
				_, err := w.Write([]byte("wrong"))
				return err
			}
		},
		"is silent": func(*testing.T) func(context.Context, []byte, io.Writer) error {
			return func(ctx context.Context, _ []byte, _ io.Writer) error {
				<-ctx.Done()
				return ctx.Err()
			}
		},
		"lacks it": func(t *testing.T) func(context.Context, []byte, io.Writer) error {
			other := newSet(t, buckettest.NewMemory(), nil)
			other.Open(peerRepo)
			return func(ctx context.Context, body []byte, w io.Writer) error {
				return other.serveChunk(context.WithoutCancel(ctx), peer, body, w)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			link, _ := bucket.Write(t.Context(), store, peerRepo.NewKey(0, wal.KindPage), []byte("right"))
			ctx, cancel := context.WithTimeout(t.Context(), 2*recordTimeout)
			defer cancel()
			data, err := newSet(t, store, onePeer{answer: failure(t)}).Open(peerRepo).ReadFile(ctx, link)
			if string(data) != "right" {
				t.Errorf("a peer that %s: %q, %v", name, data, err)
			}
		})
	}
}

func headMessage() []byte {
	return append(wal.AppendField([]byte{messageHead}, []byte(`"etag"`)), new(wal.Index).Next().Encode()...)
}

func recordMessage(key string) []byte {
	return append(wal.AppendField([]byte{messageRecord}, []byte(key)), "record"...)
}

func TestMessageThatComesRoundAgainIsNotPassedOn(t *testing.T) {
	s := newSet(t, buckettest.NewMemory(), nil)
	child := s.feeds.join(peerRepo)
	for _, message := range [][]byte{headMessage(), recordMessage("key")} {
		for range 3 {
			if err := s.receive(peerRepo, message[0], message[1:]); err != nil {
				t.Fatal(err)
			}
		}
	}
	if len(child) != 2 {
		t.Fatalf("%d messages were passed on", len(child))
	}
}

func TestWithheldHeadsEndWithTheLatest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f feeds
		child, index := f.join(peerRepo), new(wal.Index)
		for range 2 {
			for range 3 {
				index = index.Next()
				f.withhold(peerRepo, commit.Head{Index: index})
			}
			time.Sleep(2 * headGap)
		}
		if len(child) != 2 || f.news(peerRepo, commit.Head{Index: index}) {
			t.Fatalf("%d heads were sent, up to swap %d of %d", len(child), f.swaps[peerRepo], index.Swaps)
		}
	})
}

func TestChildThatFallsBehindIsCutOff(t *testing.T) {
	s := newSet(t, buckettest.NewMemory(), nil)
	s.feeds.join(peerRepo)
	for range maxQueuedMessages + 1 {
		s.spreadRecord(peerRepo, wal.NewNonce().String(), []byte("record"))
	}
	if s.feeds.fed(peerRepo) {
		t.Fatal("it is still fed")
	}
}

func FuzzFeed(f *testing.F) {
	f.Add(wal.AppendField(wal.AppendField(nil, recordMessage("key")), headMessage()))
	f.Add(wal.AppendField(nil, commit.Head{}.AppendTo([]byte{messageHead})))
	var stream []byte
	s := newSet(f, buckettest.NewMemory(), onePeer{answer: func(_ context.Context, _ []byte, w io.Writer) error {
		_, err := w.Write(stream)
		return err
	}})
	s.Open(peerRepo)
	f.Fuzz(func(t *testing.T, data []byte) {
		defer s.feeds.leave(peerRepo, s.feeds.join(peerRepo))
		stream = data
		if s.readFeed(t.Context(), peerRepo, peer) == nil {
			t.Fatal("a feed has ended well")
		}
	})
}

func FuzzChunkRequest(f *testing.F) {
	const content = "a recent file"
	s := newSet(f, buckettest.NewMemory(), nil)
	s.Open(peerRepo)
	for _, r := range []chunkRequest{{Repo: peerRepo, Key: "key", Offset: 2, Size: 6}, {Key: "key", Offset: 1<<63 - 1, Size: 2, Chunk: 1}} {
		body, _ := json.Marshal(r)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		s.recent.put("key", []byte(content))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var answer bytes.Buffer
		s.serveChunk(ctx, peer, body, &answer)
		if !bytes.Contains([]byte(content), answer.Bytes()) {
			t.Fatalf("%q is served", answer.Bytes())
		}
	})
}

func TestStuckPeerIsGivenUpSoonerWhileARequestWaits(t *testing.T) {
	for waiters, within := range []time.Duration{2 * longChunkTimeout, 2 * waitedTimeout} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			link, _ := bucket.Write(t.Context(), store, peerRepo.NewKey(0, wal.KindPack), make([]byte, bucket.ChunkBytes+1))
			stuck := func(ctx context.Context, _ []byte, _ io.Writer) error {
				<-ctx.Done()
				return ctx.Err()
			}
			c := newSet(t, store, onePeer{answer: stuck}).Open(peerRepo)
			c.packWaiters.Store(int64(waiters))
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			if _, err := c.ReadFile(ctx, link); err != nil {
				t.Errorf("with %d waiting: %v", waiters, err)
			}
		})
	}
}

// A peerAmongMany is one of hundreds that hold every repository.
type peerAmongMany struct{ onePeer }

func (peerAmongMany) WarmPeers(string) []cluster.Member {
	return slices.Repeat([]cluster.Member{peer}, 400)
}

func TestRequestWaitsForAStuckPeerOnlyOnceEvenAmongManyReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		link, _ := bucket.Write(t.Context(), store, peerRepo.NewKey(0, wal.KindPack), make([]byte, 3*bucket.ChunkBytes))
		store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(backOffTime + time.Millisecond)
			return apply()
		})
		stuck := func(ctx context.Context, _ []byte, _ io.Writer) error {
			<-ctx.Done()
			return ctx.Err()
		}
		c := newSet(t, store, peerAmongMany{onePeer{answer: stuck}}).Open(peerRepo)
		c.seed = peer
		c.packWaiters.Store(1)
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		if _, err := c.ReadFile(ctx, link); err != nil {
			t.Error(err)
		}
	})
}

// A silentPeer does not even answer pings.
type silentPeer struct{ onePeer }

func (silentPeer) Ping(ctx context.Context, _ cluster.Member) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestRequestDoesNotWaitForAPeerThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		link, _ := bucket.Write(t.Context(), store, peerRepo.NewKey(0, wal.KindPack), make([]byte, 2*bucket.ChunkBytes))
		c := newSet(t, store, silentPeer{onePeer{answer: func(ctx context.Context, _ []byte, _ io.Writer) error {
			<-ctx.Done()
			return ctx.Err()
		}}}).Open(peerRepo)
		c.seed = peer
		c.packWaiters.Store(1)
		ctx, cancel := context.WithTimeout(t.Context(), waitedTimeout/2)
		defer cancel()
		if _, err := c.ReadFile(ctx, link); err != nil {
			t.Error(err)
		}
	})
}

// In a partition, many of the peers that a cold replica picks at random are silent.
func TestReplicaThatIsBuiltForARequestWaitsForOnlyOneSilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, asked := buckettest.NewMemory(), 0
		c := newSet(t, store, onePeer{answer: func(ctx context.Context, _ []byte, _ io.Writer) error {
			asked++
			<-ctx.Done()
			return ctx.Err()
		}}).Open(peerRepo)
		for _, size := range []int{10, 10, bucket.ChunkBytes + 1} {
			link, _ := bucket.Write(t.Context(), store, peerRepo.NewKey(0, wal.KindPack), make([]byte, size))
			if _, err := c.ReadFile(t.Context(), link); err != nil || asked != 1 {
				t.Fatalf("peers were asked %d times: %v", asked, err)
			}
			time.Sleep(2 * backOffTime)
		}
	})
}
