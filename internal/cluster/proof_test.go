package cluster

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func countCalls(n *node) *atomic.Int32 {
	handled := new(atomic.Int32)
	n.Handle("count", func(context.Context, Member, []byte) ([]byte, error) { handled.Add(1); return nil, nil })
	return handled
}

func calls(t *testing.T, from, to *node) bool {
	_, err := from.Call(t.Context(), to.Self(), "count", nil)
	return err == nil
}

func TestServerOnACopyOfTheBucketIsNoPeer(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	live := startNode(t, store, "live")
	other := startNode(t, store.Copy(), "other")
	handledByLive, handledByOther := countCalls(live), countCalls(other)
	if calls(t, other, live) || calls(t, live, other) || handledByLive.Load()+handledByOther.Load() > 0 {
		t.Error("one took the other's call")
	}
	if live.ranks(other) || other.ranks(live) || live.gossip.list.NumMembers() > 1 {
		t.Error("one takes the other for a member")
	}
}

func TestDeadPeersAddressPassesToAnother(t *testing.T) {
	t.Parallel()
	for name, storeOf := range map[string]func(*buckettest.Memory) *buckettest.Memory{
		"cluster": func(*buckettest.Memory) *buckettest.Memory { return buckettest.NewMemory() },
		"copy":    (*buckettest.Memory).Copy,
	} {
		store := buckettest.NewMemory()
		nodes := startNodes(t, store, 2)
		heir := startNode(t, storeOf(store), nodes[1].Self().Name)
		handled := countCalls(heir)
		nodes[1].intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { heir.Handler().ServeHTTP(w, r) })
		if calls(t, nodes[0], nodes[1]) || handled.Load() > 0 {
			t.Errorf("a server of another %s took the call", name)
		}
	}
}

// A movable bucket's address comes to lead to another store.
type movable struct {
	bucket.Bucket
	moved atomic.Pointer[buckettest.Memory]
}

func (m *movable) now() bucket.Bucket {
	if moved := m.moved.Load(); moved != nil {
		return moved
	}
	return m.Bucket
}

func (m *movable) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	return m.now().Get(ctx, key, known, opts...)
}

func (m *movable) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	return m.now().Put(ctx, key, body, size, opts...)
}

func TestChallengeDropsOnlyThePeerWhoseStoreHasChanged(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	straying := &movable{Bucket: store}
	self, steady, stray := startNode(t, store, "self"), startNode(t, store, "steady"), startNode(t, straying, "stray")
	awaitAgreement(t, self, steady, stray)
	goOn := make(chan struct{})
	var streams []io.Reader
	for _, n := range []*node{steady, stray} {
		countCalls(n)
		n.HandleStream("late", func(ctx context.Context, _ Member, _ []byte, w io.Writer) error {
			select {
			case <-goOn:
			case <-ctx.Done():
			}
			_, err := io.WriteString(w, "news")
			return err
		})
		stream, err := self.Stream(t.Context(), n.Self(), "late", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		streams = append(streams, stream)
	}

	straying.moved.Store(store.Copy())
	self.Challenge()
	eventually(t, "the stray is refused", func() bool { return !calls(t, self, stray) })
	countCalls(self)
	if calls(t, stray, self) || !calls(t, self, steady) || !calls(t, steady, self) {
		t.Error("the stray's call is taken, or the other's is not")
	}
	close(goOn)
	if news, err := io.ReadAll(streams[0]); string(news) != "news" || err != nil {
		t.Errorf("the steady peer's stream: %q, %v", news, err)
	}
	if news, err := io.ReadAll(streams[1]); len(news) > 0 || !errors.Is(err, ErrUnreachable) {
		t.Errorf("the stray's stream: %q, %v", news, err)
	}

	straying.moved.Store(nil)
	eventually(t, "it is a peer again", func() bool { return calls(t, self, stray) && calls(t, stray, self) })
}

// The bucket is put back to a time before either had started, or to an earlier run of each.
func TestPeersMeetThoughTheirEntriesWerePutBack(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	a, b := startNode(t, store, "a"), startNode(t, store, "b")
	countCalls(b)
	earlier := encode(entry{status: a.roster.ownStatus(), Password: "that of an earlier run"})
	if err := errors.Join(store.Delete(t.Context(), entryKey("b")), store.Put(t.Context(), entryKey("a"), bytes.NewReader(earlier), int64(len(earlier)))); err != nil {
		t.Fatal(err)
	}
	a.passwords.byName.Clear()
	b.passwords.byName.Clear()
	eventually(t, "a call is taken", func() bool { return calls(t, a, b) })
}

func TestReplayedCallIsNotHandledAgain(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	handled := countCalls(b)
	var recorded atomic.Pointer[func() int]
	b.intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		again := func() *http.Request {
			again := r.Clone(t.Context())
			again.Body = io.NopCloser(bytes.NewReader(slices.Clone(body)))
			return again
		}
		if r.URL.Path == urlPath("count") {
			recorded.CompareAndSwap(nil, new(func() int {
				answer := httptest.NewRecorder()
				next.ServeHTTP(answer, again())
				return answer.Code
			}))
		}
		next.ServeHTTP(w, again())
	})
	for made := int32(1); made < rememberedCalls+10; made++ {
		if !calls(t, a, b) {
			t.Fatal("an honest call failed")
		}
		if status := (*recorded.Load())(); status == http.StatusOK || handled.Load() != made {
			t.Fatalf("after %d calls a replay gets %d, and %d were handled", made, status, handled.Load())
		}
	}
}
