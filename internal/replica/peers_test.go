package replica

import (
	"bytes"
	"context"
	"io"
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

// The log is on a request's way, so no peer may hold it up for long.
func TestLogComesFromTheBucketIfTheParentFails(t *testing.T) {
	for name, failure := range map[string]func(context.Context, io.Writer) error{
		"lies": func(_ context.Context, w io.Writer) error {
			_, err := w.Write([]byte("wrong"))
			return err
		},
		"is silent": func(ctx context.Context, _ io.Writer) error {
			<-ctx.Done()
			return ctx.Err()
		},
		"lacks it": func(context.Context, io.Writer) error { return io.ErrUnexpectedEOF },
	} {
		for _, kind := range []wal.Kind{wal.KindRecord, wal.KindPage} {
			synctest.Test(t, func(t *testing.T) {
				store, asked := buckettest.NewMemory(), 0
				link, _ := bucket.Write(t.Context(), store, peerRepo.NewKey(0, kind), []byte("right"))
				r := newSet(t, store, onePeer{answer: func(ctx context.Context, _ []byte, w io.Writer) error {
					asked++
					return failure(ctx, w)
				}}).Open(peerRepo)
				r.busy.Store(true)
				r.noteParent(peer)
				ctx, cancel := context.WithTimeout(t.Context(), 120*time.Millisecond)
				defer cancel()
				if data, err := r.ReadFile(ctx, link); string(data) != "right" || asked != 1 {
					t.Errorf("a parent that %s was asked %d times for a %s: %q, %v", name, asked, kind, data, err)
				}
			})
		}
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

// Otherwise each server below it would have to fetch it too.
func TestRecordThatWasFetchedAheadOfTheFeedIsStillPassedOn(t *testing.T) {
	store := buckettest.NewMemory()
	s := newSet(t, store, nil)
	link, _ := bucket.Write(t.Context(), store, peerRepo.NewKey(0, wal.KindRecord), []byte("record"))
	r := s.Open(peerRepo)
	r.busy.Store(true)
	if _, err := r.ReadFile(t.Context(), link); err != nil {
		t.Fatal(err)
	}
	child := s.feeds.join(peerRepo)
	s.SpreadRecord(peerRepo, link.Key, []byte("record"))
	if len(child) != 1 {
		t.Errorf("%d messages were passed on", len(child))
	}
}

// manyPeers is onePeer in a large fleet.
type manyPeers struct{ onePeer }

func (manyPeers) WarmPeers(string) []cluster.Member { return make([]cluster.Member, manyReplicas+1) }

func TestLargeFleetAsksItsParentOnlyForRecordsThatAreNotFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, index := buckettest.NewMemory(), new(wal.Index).Next()
		for range freshRecords + 1 {
			proposal, _ := wal.Propose(&wal.Entry{Abandon: &wal.Abandon{}})
			record, data := wal.NewRecord(0, []wal.Proposal{proposal})
			if _, err := bucket.Write(t.Context(), store, record.Link(peerRepo).Key, data); err != nil || !index.Append(record) {
				t.Fatal(err)
			}
		}
		asked := 0
		r := newSet(t, store, manyPeers{onePeer{answer: func(context.Context, []byte, io.Writer) error {
			asked++
			return io.ErrUnexpectedEOF
		}}}).Open(peerRepo)
		r.busy.Store(true)
		r.noteParent(peer)
		for _, record := range index.Tail {
			read := &recordRead{done: make(chan struct{}), record: record}
			builder{Files: r.Files}.readRecord(t.Context(), index, read)
			if read.err != nil || asked != 1 {
				t.Errorf("got %v, and the parent has been asked %d times; want once, for the oldest", read.err, asked)
			}
		}
	})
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
		s.SpreadRecord(peerRepo, wal.NewNonce().String(), []byte("record"))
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
