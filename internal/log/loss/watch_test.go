package loss_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

const repo wal.Repo = "acme/app"

var content = []byte("a pack")

// A world is a bucket, a log that links one pack, and servers that all reach each other.
type world struct {
	*testing.T
	store    *buckettest.Memory
	pack     bucket.Link
	state    *wal.State
	indexErr error
	members  []cluster.Member
	handlers map[string]func(context.Context, cluster.Member, []byte) ([]byte, error)
	calls    chan struct{}
}

func inWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, store: buckettest.NewMemory(), state: wal.NewState(repo), calls: make(chan struct{}, 100)}
		w.handlers = map[string]func(context.Context, cluster.Member, []byte) ([]byte, error){}
		w.pack = bucket.NewLink(repo.NewKey(0, wal.KindPack), content)
		w.state.Life, w.state.Packs = wal.Alive, []*wal.Pack{{Link: w.pack}}
		story(w)
	})
}

func (w *world) ConfirmIndex(context.Context) (*wal.Index, error) { return new(wal.Index), w.indexErr }

func (w *world) ConfirmPacks(context.Context) ([]bucket.Link, error) {
	return w.state.PackLinks(), w.indexErr
}

func (w *world) ReadFile(ctx context.Context, link bucket.Link) ([]byte, error) {
	return bucket.Read(ctx, w.store, link)
}

func (w *world) Close() {}

type peer struct {
	*world
	self cluster.Member
}

func (p peer) Self() cluster.Member         { return p.self }
func (p peer) Isolated() bool               { return false }
func (p peer) Rank(string) []cluster.Member { return p.members }

func (p peer) Handle(_ string, h func(context.Context, cluster.Member, []byte) ([]byte, error)) {
	p.handlers[p.self.Name] = h
}

func (p peer) Call(ctx context.Context, to cluster.Member, _ string, body []byte) ([]byte, error) {
	p.calls <- struct{}{}
	return p.handlers[to.Name](ctx, p.self, body)
}

func (w *world) start(name string) *loss.Watch {
	self := cluster.Member{Name: name}
	w.members = append(w.members, self)
	return loss.NewWatch(w.Context(), loss.Config{
		Bucket: w.store, Peers: peer{w, self}, Open: func(wal.Repo) loss.Log { return w }, Log: slog.New(slog.DiscardHandler),
	})
}

func (w *world) put(data []byte) {
	if _, err := bucket.Write(w.Context(), w.store, w.pack.Key, data); err != nil {
		w.Fatal(err)
	}
}

func (w *world) read(watch *loss.Watch) error {
	return watch.Judge(w.Context(), repo, loss.ReadChunk(w.Context(), w.store, w.pack, 0, make([]byte, w.pack.Size)))
}

func TestRule(t *testing.T) {
	for name, c := range map[string]struct {
		setUp func(*world)
		lost  bool
	}{
		"missing":   {func(*world) {}, true},
		"damaged":   {func(w *world) { w.put(bytes.ToUpper(content)) }, true},
		"cut short": {func(w *world) { w.put(content[:2]) }, true},
		"swept":     {func(w *world) { w.state.Packs = nil }, false},
		"no index":  {func(w *world) { w.indexErr = bucket.ErrUnavailable }, false},
		"forbidden": {func(w *world) {
			w.store.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("403") })
		}, false},
	} {
		inWorld(t, func(w *world) {
			watch := w.start("a")
			c.setUp(w)
			read := w.read(watch)
			if read == nil || loss.Is(read) != c.lost || (c.lost && errors.Is(read, bucket.ErrNotFound)) {
				w.Errorf("%s: the read gave %v, want a loss: %v", name, read, c.lost)
			}
			if push := watch.AdmitPush(w.Context(), w.state); (push != nil) != c.lost || (watch.Lost() == 1) != c.lost {
				w.Errorf("%s: a push got %v with %d files lost, want a loss: %v", name, push, watch.Lost(), c.lost)
			}
		})
	}
}

func TestLossStopsEveryServerUntilTheFileIsRight(t *testing.T) {
	inWorld(t, func(w *world) {
		finder, pushed, idle := w.start("a"), w.start("b"), w.start("c")
		go idle.Run()
		w.put(bytes.ToUpper(content))
		_ = w.read(finder)
		time.Sleep(time.Minute)
		if err := pushed.AdmitPush(w.Context(), w.state); !loss.Is(err) || idle.Lost() != 1 || len(w.calls) != 2 {
			w.Fatalf("a push got %v, %d files are lost, and %d calls were made; want one loss, told once to each", err, idle.Lost(), len(w.calls))
		}
		w.put(content)
		if err := pushed.AdmitPush(w.Context(), w.state); err != nil {
			w.Errorf("with the file back, a push got %v", err)
		}
		time.Sleep(time.Minute)
		if idle.Lost() != 0 {
			w.Error("a server with no requests still counts the file as lost")
		}
	})
}

func TestServerThatStartsLaterIsToldToo(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		_ = w.read(first)
		later := w.start("b")
		go first.Run()
		time.Sleep(time.Minute)
		if err := later.AdmitPush(w.Context(), w.state); !loss.Is(err) {
			w.Errorf("a push got %v, want the loss", err)
		}
	})
}

func TestPushThatDoesNotNeedTheFileIsAdmitted(t *testing.T) {
	inWorld(t, func(w *world) {
		watch := w.start("a")
		_ = w.read(watch)
		w.state.Log.Recoverable = []wal.DeletedRepo{{Fork: wal.Fork{Packs: w.state.Packs}}}
		w.state.Packs = nil
		if err := watch.AdmitPush(w.Context(), w.state); err != nil {
			w.Errorf("the next repository of the name got %v", err)
		}
	})
}

func TestReaderThatHasGoneStartsNoCheck(t *testing.T) {
	inWorld(t, func(w *world) {
		watch := w.start("a")
		gone, cancel := context.WithCancel(w.Context())
		cancel()
		_ = watch.Judge(gone, repo, loss.Doubt(bucket.ErrNotFound, w.pack, 0, 0))
		synctest.Wait()
		if !watch.Empty() {
			w.Error("the log was opened, and is being watched")
		}
	})
}

// A file that an earlier run left is known only by its key and its size on the local disk.
func TestLocalFileThatHasGrownIsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		watch := w.start("a")
		w.put(content)
		watch.Suspect(repo, loss.Suspect{Link: bucket.Link{Key: w.pack.Key, Size: w.pack.Size + 1}})
		if err := watch.AdmitPush(w.Context(), w.state); err != nil || !watch.Empty() {
			w.Errorf("a push got %v; want the file found sound", err)
		}
	})
}

// A movingLog gives each of its indexes once, and then the last for good. Like a replica,
// it has its failed reads judged.
type movingLog struct {
	*world
	watch   *loss.Watch
	indexes []*wal.Index
}

func (l *movingLog) ConfirmIndex(context.Context) (*wal.Index, error) {
	index := l.indexes[0]
	if len(l.indexes) > 1 {
		l.indexes = l.indexes[1:]
	}
	return index, nil
}

func (l *movingLog) ReadFile(ctx context.Context, link bucket.Link) ([]byte, error) {
	data := make([]byte, link.Size)
	return data, l.watch.Judge(ctx, repo, loss.ReadChunk(ctx, l.store, link, 0, data))
}

// The check of a lost page reads a manifest that has just been swept, and the check of
// that manifest reads the page.
func TestChecksDoNotWaitForEachOther(t *testing.T) {
	inWorld(t, func(w *world) {
		page, swept := bucket.NewLink(repo.NewKey(0, wal.KindPage), content), bucket.NewLink(repo.NewKey(0, wal.KindManifest), content)
		log := &movingLog{world: w, indexes: []*wal.Index{
			{Position: 2, Older: page, Checkpoint: wal.Checkpoint{Position: 1, Link: swept}}, {Position: 2, Older: page},
		}}
		log.watch = loss.NewWatch(w.Context(), loss.Config{
			Bucket: w.store, Peers: peer{world: w}, Open: func(wal.Repo) loss.Log { return log }, Log: slog.New(slog.DiscardHandler),
		})
		if _, err := log.ReadFile(w.Context(), page); !loss.Is(err) {
			w.Errorf("the read gave %v, want a loss", err)
		}
	})
}

func TestLeftoverIsSuspectedForEachForkOnlyUntilItIsFound(t *testing.T) {
	inWorld(t, func(w *world) {
		watch, packs := w.start("a"), w.state.Packs
		go watch.Run()
		w.state.Packs = nil // The first to ask no longer links it.
		watch.SuspectOnce(repo, w.pack)
		time.Sleep(time.Minute)
		synctest.Wait()
		w.state.Packs = packs
		watch.SuspectOnce(repo, w.pack)
		if err := watch.AdmitPush(w.Context(), w.state); !loss.Is(err) {
			w.Errorf("a push got %v; want a loss", err)
		}
		w.put(content)
		time.Sleep(time.Minute)
		watch.SuspectOnce("ann/app", w.pack)
		if !watch.Empty() {
			w.Error("a file that was found is in question again")
		}
	})
}
