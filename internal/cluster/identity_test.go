package cluster

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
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
	earlier := encode(entry{status: a.roster.ownStatus(), Key: "that of an earlier run"})
	if err := errors.Join(store.Delete(t.Context(), entryKey("b")), store.Put(t.Context(), entryKey("a"), bytes.NewReader(earlier), int64(len(earlier)))); err != nil {
		t.Fatal(err)
	}
	a.keys.byName.Clear()
	b.keys.byName.Clear()
	b.port.dropAll()
	eventually(t, "a call is taken", func() bool { return calls(t, a, b) })
}

// Each has a connection open from before, to which the challenge must apply too.
func TestChallengeBindsOpenConnections(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	straying := &movable{Bucket: store}
	self, stray := startNode(t, store, "self"), startNode(t, straying, "stray")
	handledBySelf, handledByStray := countCalls(self), countCalls(stray)
	everyWay := func() (taken int) {
		for _, ctx := range []context.Context{t.Context(), Alone(t.Context())} {
			for from, to := range map[*node]*node{self: stray, stray: self} {
				if _, err := from.Call(ctx, to.Self(), "count", nil); err == nil {
					taken++
				}
			}
		}
		return taken
	}
	if taken := everyWay(); taken != 4 {
		t.Fatalf("%d of 4 calls were taken", taken)
	}
	straying.moved.Store(store.Copy())
	if err := self.directory.renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	if taken, handled := everyWay(), handledBySelf.Load()+handledByStray.Load(); taken > 0 || handled != 4 {
		t.Errorf("%d calls were answered after the challenge and %d handled, want none", taken, handled-4)
	}
}

// The secret and a server's public key are all that a greeting needs, and a copy of the bucket has that key.
func TestImpostorLacksThePrivateKey(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	nodes := startNodes(t, store, 2)
	a, b := nodes[0], nodes[1]
	impostor := startNode(t, store.Copy(), b.Self().Name)
	impostor.directory.identity.Store(&identity{key: b.directory.identity.Load().key, certificate: newIdentity().certificate})
	handledByA, handledByImpostor := countCalls(a), countCalls(impostor)
	b.intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { impostor.Handler().ServeHTTP(w, r) })
	if calls(t, impostor, a) || calls(t, a, b) || handledByA.Load()+handledByImpostor.Load() > 0 {
		t.Error("a call from the impostor, or to it, was taken")
	}
}

// Whoever can write to the bucket can publish a key, and need not check a greeting.
func TestCalleeMustHaveTheSecretToo(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	a, stranger := startNode(t, store, "a"), startNode(t, store, "stranger", withSecret("not the secret of the test cluster"))
	handled := countCalls(stranger)
	stranger.intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		g, _ := stranger.authenticate(r)
		r.Header.Set(proofHeader, g.proof(stranger.secrets[0], "caller"))
		next.ServeHTTP(w, r)
	})
	if _, err := a.Call(t.Context(), stranger.Self(), "count", nil); !errors.Is(err, errStranger) || handled.Load() > 0 {
		t.Errorf("%d calls reached it, and the error is %v", handled.Load(), err)
	}
}
