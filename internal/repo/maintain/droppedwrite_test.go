package maintain

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/trail"
)

// sortOf returns the kind of a file that a change is stored in, or the folder of any other key. It is empty for the log's own writes.
func sortOf(key string) string {
	folder, _, _ := strings.Cut(key, "/")
	_, isObject := wal.OwnerOf(key).ParseLFSKey(key)
	switch kind := wal.KindOf(key); {
	case slices.Contains([]string{"index", "announce", "names", "cluster", "fingerprints"}, folder):
		return ""
	case folder != "data":
		return folder
	case isObject:
		return "object"
	case strings.HasPrefix(key, wal.OwnerOf(key).PinPrefix()):
		return "pin"
	case slices.Contains([]wal.Kind{wal.KindPack, wal.KindTable, wal.KindHistory, wal.KindLFSTable}, kind):
		return string(kind)
	}
	return ""
}

// dropAtSwap removes the nth key of a sort that a server writes, as the next swap of an index is about to land. Keys of different sorts
// are written in no fixed order. Its result is that key, and the sorts of all that were written.
func (s *server) dropAtSwap(sort string, nth int) (dropped func() (string, []string)) {
	var (
		mu      sync.Mutex
		written = map[string][]string{}
		key     string
	)
	s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		mu.Lock()
		defer mu.Unlock()
		if call.Op == buckettest.Swap && strings.HasPrefix(call.Key, wal.IndexPrefix) && key == "" && len(written[sort]) > nth {
			key = written[sort][nth]
			must(0, s.bucket.Delete(ctx, key))
		} else if of := sortOf(call.Key); (call.Op == buckettest.Put || call.Op == buckettest.Swap) && of != "" && !slices.Contains(written[of], call.Key) {
			written[of] = append(written[of], call.Key)
		}
		return apply()
	})
	return func() (string, []string) {
		s.client.Intercept(nil)
		mu.Lock()
		defer mu.Unlock()
		return key, slices.Sorted(maps.Keys(written))
	}
}

func markHook(ctx context.Context, b bucket.Bucket, s *wal.State) (string, error) {
	id := fmt.Sprintf("%d-%s", s.Generation, wal.NewNonce())
	_, err := bucket.Write(ctx, b, s.Repo.HookKey(id), nil)
	return id, err
}

func (s *server) tryLog(prepare func(*wal.State) wal.Entry) (err error) {
	s.with(func(p *propose.Proposer, snap *replica.Snapshot) {
		_, err = p.Propose(s.Context(), snap.State, prepare(snap.State))
	})
	return err
}

// Each write of each change is dropped in turn. The change must mend that, or fail and hold its repository.
func TestNoChangeSucceedsWithoutAWriteThatTheStoreDropsBeforeItsSwap(t *testing.T) {
	t.Parallel()
	pushed := func(w *world) { w.start().pushWithLFS(1) }
	guard := func(s *server) error { return s.Forks.Guard(s.Context(), s.repo) }
	collect := func(s *server) error {
		_, err := s.GC(s.Context(), s.repo, Options{}, func(string) {})
		return err
	}
	for name, c := range map[string]struct {
		repo    wal.Repo
		prepare func(*world)
		change  func(*server) error
		sorts   []string
	}{
		"fork": {child, pushed, func(s *server) error {
			parent, fork := accesstest.Admin(s.replicas, testRepo, ""), accesstest.Admin(s.replicas, child, "")
			defer parent.Close()
			defer fork.Close()
			o := forks.Options{LifetimeSeconds: 3600, Hooks: []wal.Hook{{URL: "https://ci.example"}}, MarkHook: markHook}
			_, err := s.Forks.Fork(s.Context(), parent, fork, o)
			return err
		}, []string{"expiring", "forks", "hooks", "members", "pin"}},
		"webhook": {testRepo, pushed, func(s *server) error {
			return s.tryLog(func(state *wal.State) wal.Entry {
				return wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: must(markHook(s.Context(), s.client, state)), URL: "https://ci.example"}}}
			})
		}, []string{"hooks"}},
		"catalog": {testRepo, pushed, func(s *server) error {
			return s.tryLog(func(state *wal.State) wal.Entry {
				return must(catalog.Flush(s.Context(), s.client, wal.NewestFormat, state))
			})
		}, []string{string(wal.KindLFSTable)}},
		"fork that has lost its pins": {child, func(w *world) {
			s := w.start()
			s.pushWithLFS(1)
			s.fork(child)
			s.destroy()
			must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
		}, guard, []string{"object", string(wal.KindLFSTable)}},
		"past that has lost its pin": {renamed, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			s.rename(renamed)
			s.collectAway(testRepo)
			must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
		}, guard, []string{string(wal.KindHistory)}},
		"undelete that copies": {child, func(w *world) {
			fork, _ := w.forkWithPin(true)
			fork.deleteRepository()
		}, func(s *server) error { return s.undelete(s.state().Log.Deleted, child) }, []string{string(wal.KindPack)}},
		"expiry": {testRepo, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			s.gc()
			w.outliveRetention()
		}, collect, []string{"audit", "trail"}},
		"erasure": {testRepo, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			s.deleteRepository()
			s.gc()
			w.outliveDeletion()
		}, collect, []string{"audit", "trail"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var met []string
			try := func(sort string, nth int) (key string, sorts []string) {
				inWorld(t, func(w *world) {
					c.prepare(w)
					s := w.startWith(func(_ *server, c *replica.Config) { c.Bucket = fence.New(fence.Config{Bucket: c.Bucket}) }).on(c.repo)
					dropped := s.dropAtSwap(sort, nth)
					err := c.change(s)
					if key, sorts = dropped(); key != "" {
						met = append(met, sortOf(key))
						s.checkMendedOrHeld(key, err)
					} else if err != nil {
						w.Errorf("with nothing dropped: %v", err)
					}
					time.Sleep(time.Second)
				})
				return key, sorts
			}
			_, sorts := try("", 0)
			for _, sort := range sorts {
				for nth, key := 0, "first"; key != ""; nth++ {
					key, _ = try(sort, nth)
				}
			}
			if slices.ContainsFunc(c.sorts, func(sort string) bool { return !slices.Contains(met, sort) }) {
				t.Errorf("only %v were dropped; want %v among them", met, c.sorts)
			}
		})
	}
}

func (s *server) checkMendedOrHeld(key string, outcome error) {
	_, err := commit.ReadHead(s.Context(), s.bucket, s.repo, commit.Head{})
	if isHeld := errors.Is(err, wal.ErrHeld); isHeld || outcome != nil {
		if !isHeld || outcome == nil || !strings.HasPrefix(key, wal.DataPrefix) {
			s.Errorf("without %s, the change gives %v, and the repository is held: %v", key, outcome, isHeld)
		}
		return
	}
	cold := s.start().on(s.repo)
	if cold.state().Life == wal.Alive {
		if _, err := cold.Verify(s.Context(), s.repo, func(string) {}); err != nil {
			s.Errorf("without %s, the change succeeds, and verify gives %v", key, err)
		}
	}
	switch sortOf(key) {
	case "audit", "trail":
		if len(s.keysUnder(trail.Prefix)) == 0 || len(s.keysUnder(trail.NotePrefix)) == 0 {
			s.Errorf("the change succeeds without %s, or another in its place", key)
		}
	case "expiring", "forks", "hooks":
		if !s.hasKey(key) {
			s.Errorf("the change succeeds without %s", key)
		}
	}
}
