package fence_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

const repo wal.Repo = "acme/web"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is a bucket that an unfenced writer moves on, and one process that watches it.
type world struct {
	*testing.T
	store, client *buckettest.Memory
	fence         *fence.Fence
	clock         *age.Clock
	file          string
}

func inWorld(t *testing.T, test func(*world)) {
	file := filepath.Join(t.TempDir(), "seen")
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, store: buckettest.NewMemory(), file: file}
		w.write(cluster.IDKey, "c")
		w.clock = age.NewClock(w.store, time.Hour)
		must(w.clock.Read(t.Context()))
		w.grow(repo, 2)
		w.grow(wal.Revocations, 2)
		must(0, w.start("here"))
		test(w)
	})
}

func (w *world) start(address string) error {
	w.client = w.store.Client()
	w.fence = fence.New(fence.Config{Bucket: w.client})
	w.fence.Begin(w.id(), address, w.file)
	defer w.fence.Flush()
	return w.fence.Review(w.Context())
}

func (w *world) id() fence.ID {
	id, _, err := fence.ReadID(w.Context(), w.store)
	return must(id, err)
}

func (w *world) write(key, data string) { must(bucket.Write(w.Context(), w.store, key, []byte(data))) }

func (w *world) stored(key string) string {
	data, _, _ := w.store.Get(w.Context(), key, bucket.Absent)
	return string(data)
}

func (w *world) grow(repo wal.Repo, records int) {
	for range records {
		head := must(commit.ReadHead(w.Context(), w.store, repo, commit.Head{}))
		ix := head.Index.Next()
		if page := ix.Overflow(); page != nil {
			ix.Spill(page, must(bucket.Write(w.Context(), w.store, repo.NewKey(0, wal.KindPage), page.Encode())), 0)
		}
		record, _ := wal.NewRecord(0, []wal.Proposal{must(wal.Propose(&wal.Entry{ID: wal.EntryID{Nonce: wal.NewNonce()}, Revoke: &wal.Revoke{}}))})
		ix.Append(record)
		must(w.store.Swap(w.Context(), repo.IndexKey(), head.Version, ix.Encode()))
	}
}

func (w *world) tick() {
	time.Sleep(time.Minute)
	must(w.clock.Read(w.Context()))
	must(0, w.clock.RaiseIfDue(w.Context()))
}

func (w *world) read(repo wal.Repo) error {
	_, err := commit.ReadHead(w.Context(), w.fence, repo, commit.Head{})
	return err
}

// look reads all that can show a rollback.
func (w *world) look() error {
	defer w.fence.Flush()
	_, _, err := w.fence.Get(w.Context(), age.Key, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	return errors.Join(err, w.read(wal.Revocations), w.read(repo), w.fence.Examine(w.Context(), repo))
}

// advance has the process see everything move on, and returns the bucket from before.
func (w *world) advance() (backup *world) {
	backup = &world{T: w.T, store: w.store.Copy()}
	w.grow(repo, 3)
	w.grow(wal.Revocations, 1)
	w.tick()
	must(0, w.look())
	return backup
}

func (w *world) putBack(backup *world, key string) { w.write(key, backup.stored(key)) }

func TestIndexThatGoesBackIsHeld(t *testing.T) {
	// The older log may be shorter than the lost one, as long, longer, or so long that only its pages can tell.
	for _, grown := range []int{0, 1, 3, 4, 200} {
		t.Run(fmt.Sprint(grown), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.putBack(w.advance(), repo.IndexKey())
				w.grow(repo, grown)
				older := w.stored(repo.IndexKey())
				err := w.read(repo)
				if grown == 200 && err == nil { // A replica asks for this when the pages do not lead to its state.
					err = w.fence.Examine(w.Context(), repo)
				}
				if !errors.Is(err, wal.ErrHeld) || w.id().Stopped {
					t.Fatalf("got %v, and the id %v; want only a hold", err, w.id())
				}
				if hold, _ := wal.DecodeHeldIndex([]byte(w.stored(repo.IndexKey()))); string(hold.Index) != older || hold.Reached < 5 {
					t.Errorf("the hold has reached %d, and must keep the older index", hold.Reached)
				}
				must(0, w.start("here"))
				if err := w.read(repo); !errors.Is(err, wal.ErrHeld) {
					t.Errorf("a new process gets %v", err)
				}
			})
		})
	}
}

func TestRepositoryInUseIsRememberedHoweverManyOthersAreRead(t *testing.T) {
	inWorld(t, func(w *world) {
		defer w.fence.Keep(repo)()
		backup := w.advance()
		for i := range 5000 {
			other := wal.Repo(fmt.Sprint("other/r", i))
			w.grow(other, 1)
			must(0, w.read(other))
		}
		w.putBack(backup, repo.IndexKey())
		if err := w.read(repo); !errors.Is(err, wal.ErrHeld) {
			t.Errorf("got %v, want a hold", err)
		}
	})
}

func TestRollbackIsRefusedThoughTheStoreTakesNoWrites(t *testing.T) {
	for key, want := range map[string]error{repo.IndexKey(): wal.ErrHeld, age.Key: fence.ErrStopped} {
		inWorld(t, func(w *world) {
			w.putBack(w.advance(), key)
			w.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Swap {
					return bucket.ErrNoWrites
				}
				return apply()
			})
			for range 2 {
				if err := w.look(); !errors.Is(err, want) {
					t.Errorf("%s: got %v, want %v", key, err, want)
				}
			}
		})
	}
}

func TestBucketThatGoesBackIsStopped(t *testing.T) {
	for name, mishap := range map[string]func(w, backup *world){
		"all of it":       func(w, backup *world) { w.store.Become(backup.store) },
		"the counter":     func(w, backup *world) { w.putBack(backup, age.Key) },
		"the revocations": func(w, backup *world) { w.putBack(backup, wal.Revocations.IndexKey()) },
		"no revocations":  func(w, _ *world) { must(0, w.store.Delete(w.Context(), wal.Revocations.IndexKey())) },
		"with the server down": func(w, backup *world) {
			w.store.Become(backup.store)
			_ = w.start("here")
		},
		"and the restore undoes the stop": func(w, backup *world) {
			w.store.Become(backup.store.Copy())
			_ = w.look()
			w.store.Become(backup.store)
			_ = w.fence.Review(w.Context())
		},
		"to before it was resumed": func(w, backup *world) {
			w.write(cluster.IDKey, "c resumed 7")
			must(0, w.start("here"))
			must(0, w.look())
			w.putBack(backup, cluster.IDKey)
			_ = w.start("here")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				mishap(w, w.advance())
				if err := w.look(); !errors.Is(err, fence.ErrStopped) || !w.id().Stopped {
					t.Fatalf("got %v, and the id %v; want a stop", err, w.id())
				}
				if err := w.fence.Delete(w.Context(), repo.IndexKey()); !errors.Is(err, fence.ErrStopped) {
					t.Errorf("a deletion gives %v", err)
				}
				must(0, os.Remove(w.file))
				if err := w.start("here"); !errors.Is(err, fence.ErrStopped) {
					t.Errorf("a server with an empty disk gets %v", err)
				}
			})
		})
	}
}

func TestProcessThatSleptThroughAStopStartsAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.Become(w.advance().store)
		w.write(cluster.IDKey, "c resumed 7")
		if err := w.look(); !errors.Is(err, fence.ErrResumed) {
			t.Errorf("got %v, want %v", err, fence.ErrResumed)
		}
		if err := errors.Join(w.start("here"), w.look()); err != nil {
			t.Errorf("with its old disk it gets %v", err)
		}
	})
}

func TestNothingElseTripsTheFence(t *testing.T) {
	// late has the process read one key, while everything moves on and it sees that.
	late := func(key string) func(w, _ *world) {
		return func(w, _ *world) {
			w.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				err := apply()
				if call.Key == key {
					w.client.Intercept(nil)
					w.advance()
				}
				return err
			})
			must(0, w.look())
		}
	}
	// stale has the store answer one read from the past.
	stale := func(key string) func(w, backup *world) {
		return func(w, backup *world) {
			present := w.stored(key)
			w.putBack(backup, key)
			w.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Key == key {
					defer w.write(key, present)
				}
				return apply()
			})
			_ = w.look()
			w.client.Intercept(nil)
		}
	}
	for name, event := range map[string]func(w, backup *world){
		"a late index": late(repo.IndexKey()), "a late counter": late(age.Key), "a late list": late(wal.Revocations.IndexKey()),
		"a stale index": stale(repo.IndexKey()), "a stale counter": stale(age.Key), "a stale list": stale(wal.Revocations.IndexKey()),
		"a long pause": func(w, _ *world) { w.grow(repo, 300) },
		"a long pause, and a sweep": func(w, _ *world) {
			w.grow(repo, 300)
			for _, page := range must(bucket.ListAll(w.Context(), w.store, repo.DataPrefix())) {
				must(0, w.store.Delete(w.Context(), page.Key))
			}
		},
		"a recovery": func(w, _ *world) {
			w.write(repo.IndexKey(), string(wal.SkippedTo(2*wal.RecoveryLead, 1).Next().Encode()))
		},
		"a counter that is taken back": func(w, backup *world) {
			w.write(age.Key, string(age.BeginAnew([]byte(backup.stored(age.Key)))))
		},
		"a lost counter": func(w, _ *world) {
			must(0, w.store.Delete(w.Context(), age.Key))
			must(age.NewClock(w.store, time.Hour).Read(w.Context()))
		},
		"a damaged counter": func(w, _ *world) { w.write(age.Key, "damage") },
		"an old disk": func(w, _ *world) {
			old := must(os.ReadFile(w.file))
			w.advance()
			must(0, os.WriteFile(w.file, old, 0o600))
			must(0, w.start("here"))
		},
		"a damaged disk": func(w, _ *world) {
			data := must(os.ReadFile(w.file))
			for i, c := range data {
				if c >= '0' && c < '9' {
					must(0, os.WriteFile(w.file, fmt.Appendf(nil, "%s9%s", data[:i], data[i+1:]), 0o600))
					must(0, w.start("here"))
				}
			}
		},
		"a disk that has served an exact copy": func(w, backup *world) {
			w.store.Become(backup.store)
			must(0, w.start("elsewhere"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				event(w, w.advance())
				if err := w.look(); err != nil || w.id().Stopped {
					t.Errorf("got %v, and the id %v", err, w.id())
				}
			})
		})
	}
}
