package maintain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// underAnswer has a cold server begin to answer for a branch, which is then deleted.
func (w *world) underAnswer(story func(primary, reader *server, snap *replica.Snapshot, tip git.ID)) {
	primary, reader := w.start(), w.startWith(func(_ *server, c *replica.Config) { c.Retain = w.retain })
	main := primary.push("main", git.ID{}, adding(blob(1, 100)))
	tip := primary.push("topic", git.ID{}, adding(blob(2, 4*litterBytes), main))
	reader.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		snap.KeepObjects()
		primary.delete("topic", tip)
		story(primary, reader, snap, tip)
	})
}

func (w *world) checkNoMarks() {
	w.Helper()
	if keys, _ := w.usage(testRepo.AnswerPrefix()); keys > 0 {
		w.Errorf("%d marks are left", keys)
	}
}

func TestAnswerOutlastsTheRetentionWindow(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		var collector *server
		var topic git.ID
		w.underAnswer(func(primary, _ *server, snap *replica.Snapshot, tip git.ID) {
			for range 3 {
				w.outliveRetention()
				primary.gc()
			}
			if err := upload.WritePack(w.Context(), new(bytes.Buffer), snap.Objects(w.Context()), nil, []git.ID{tip}); err != nil {
				t.Error(err)
			}
			collector, topic = primary, tip
		})
		time.Sleep(time.Second)
		w.checkNoMarks()
		collector.gc()
		if collector.stores(topic) {
			t.Error("the branch is kept after the answer has ended")
		}
	})
}

func TestMarkOfADeadServerLapses(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		w.underAnswer(func(primary, reader *server, _ *replica.Snapshot, tip git.ID) {
			w.outliveRetention()
			primary.gc()
			if !primary.stores(tip) {
				t.Fatal("the branch was collected under its answer")
			}
			reader.client.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("killed") })
			w.outliveRetention()
			primary.gc()
			if primary.stores(tip) {
				t.Error("the branch is kept for a server that has died")
			}
			w.checkNoMarks()
		})
	})
}

// longIndex returns a commit whose pack has an index that replicas keep on the disk, and its ids. Its own is the last.
func longIndex() (c change, ids []git.ID) {
	var files []object
	for i := range 12_000 {
		files = append(files, blob(i, 20))
		ids = append(ids, files[i].id())
	}
	var entries []byte
	for i, id := range ids {
		entries = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%05d", i), ID: id}.Append(hashtest.Hash, entries)
	}
	folder := object{kind: git.TypeTree, body: entries}
	top := object{kind: git.TypeCommit, body: fmt.Appendf(nil, "tree %v\nauthor A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\nwork\n", folder.id())}
	return change{id: top.id(), objects: append(files, folder, top)}, append(ids, top.id())
}

// startFragile returns a server, and a function that damages all that is on its disk.
func (w *world) startFragile() (s *server, damage func()) {
	dir := w.TempDir()
	s = w.startWith(func(_ *server, c *replica.Config) {
		c.Cache = must(cache.Open(dir, 0))
		w.Cleanup(func() { _ = c.Cache.Close() })
	})
	return s, func() {
		for _, path := range must(filepath.Glob(filepath.Join(dir, "*", "*"))) {
			must(0, os.Truncate(path, 0))
		}
	}
}

// withDamagedSweptIndex gives a story the objects of a pack whose index is on the reader's disk. Harm collects, and damages that disk.
func withDamagedSweptIndex(t *testing.T, story func(snap *replica.Snapshot, objects *pack.Set, files []git.ID, harm func())) {
	inWorld(t, func(w *world) {
		primary := w.start()
		reader, damage := w.startFragile()
		c, ids := longIndex()
		primary.push("main", git.ID{}, c)
		reader.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			story(snap, must(snap.Objects(w.Context()).Complete()), ids, sync.OnceFunc(func() {
				primary.gc()
				damage()
			}))
		})
	})
}

func TestObjectsAreFoundAgainIfTheirIndexIsDamagedAndSwept(t *testing.T) {
	withDamagedSweptIndex(t, func(_ *replica.Snapshot, objects *pack.Set, ids []git.ID, harm func()) {
		harm()
		for _, id := range ids[:100] {
			if _, _, err := objects.Read(id); err != nil {
				t.Error(err)
				return
			}
		}
	})
}

type harmingWriter func()

func (harm harmingWriter) Write(p []byte) (int, error) {
	harm()
	return len(p), nil
}

// The collection begins with the answer, which has no mark yet.
func TestCloneEndsWholeIfItsIndexIsDamagedAndSwept(t *testing.T) {
	withDamagedSweptIndex(t, func(snap *replica.Snapshot, objects *pack.Set, ids []git.ID, harm func()) {
		snap.KeepObjects()
		if err := upload.WritePack(context.Background(), harmingWriter(harm), objects, nil, ids[len(ids)-1:]); err != nil {
			t.Error(err)
		}
	})
}

// sends reports whether an answer from a snapshot ends whole.
func (w *world) sends(snap *replica.Snapshot, tip git.ID) error {
	return upload.WritePack(w.Context(), io.Discard, snap.Objects(w.Context()), nil, []git.ID{tip})
}

// The collection begins before the answer has run for long enough to be marked.
func TestAnswerThatBeginsAtTheEndOfTheWindowEndsWhole(t *testing.T) {
	for name, collect := range map[string]func(*server){
		"requested": func(s *server) { s.gc() },
		"routine": func(s *server) {
			for range 2 { // The second entry gives a time to the first.
				s.start().log(wal.Entry{Revoke: &wal.Revoke{}})
			}
			s.tend(order{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				primary, reader := w.start(), w.start()
				main := primary.push("main", git.ID{}, adding(blob(1, 100)))
				tip := primary.push("topic", git.ID{}, adding(blob(2, 4*litterBytes), main))
				primary.gc()
				primary.delete("topic", tip)
				time.Sleep(w.retain - time.Second)
				reader.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
					snap.KeepObjects()
					time.Sleep(3 * time.Second)
					collect(primary)
					if !primary.stores(tip) {
						t.Error("the branch was collected under its answer")
					} else if err := w.sends(snap, tip); err != nil {
						t.Error(err)
					}
				})
			})
		})
	}
}

// answerAcross has a cold server begin an answer, and go on with it after a story.
func answerAcross(t *testing.T, story func(primary *server)) (err error) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		w.underAnswer(func(primary, _ *server, snap *replica.Snapshot, tip git.ID) {
			story(primary)
			err = w.sends(snap, tip)
		})
	})
	return err
}

func (s *server) deleteRepository() { s.log(wal.Entry{Delete: &wal.Delete{}}) }

func (s *server) reuseName() {
	s.deleteRepository()
	s.push("main", git.ID{}, adding(blob(3, 100)))
}

func (s *server) outliveAndCollect() {
	for range 2 {
		s.gc()
		s.outliveRetention()
	}
	s.gc()
}

func TestAnswerOutlastsItsRepository(t *testing.T) {
	for name, story := range map[string]func(*server){
		"deleted":                 func(s *server) { s.deleteRepository(); s.outliveAndCollect() },
		"repacked and deleted":    func(s *server) { s.gc(); s.deleteRepository(); s.outliveAndCollect() },
		"name is in use again":    func(s *server) { s.reuseName(); s.outliveAndCollect() },
		"repacked and used again": func(s *server) { s.gc(); s.reuseName(); s.outliveAndCollect() },
	} {
		if err := answerAcross(t, story); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnswerFromAForkOutlastsItAndItsParent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		parent, reader := w.start(), w.startWith(func(_ *server, c *replica.Config) { c.Retain = w.retain })
		main := parent.push("main", git.ID{}, adding(blob(1, 100)))
		tip := parent.push("topic", git.ID{}, adding(blob(2, 4*litterBytes), main))
		fork := parent.fork("acme/fork")
		reader.on(fork.repo).with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			snap.KeepObjects()
			fork.delete("topic", tip)
			parent.destroy()
			fork.outliveAndCollect()
			fork.reuseName()
			fork.outliveAndCollect()
			parent.outliveAndCollect()
			if err := w.sends(snap, tip); err != nil {
				t.Error(err)
			}
		})
	})
}

func TestBundleOfADeletedRepositoryOutlastsARepack(t *testing.T) {
	inWorld(t, func(w *world) {
		primary := w.start()
		tip := primary.push("main", git.ID{}, adding(blob(1, 4*litterBytes)))
		litter := primary.push("topic", git.ID{}, adding(blob(2, 4*litterBytes)))
		primary.delete("topic", litter)
		time.Sleep(w.retain / 2)
		primary.deleteRepository()
		primary.gc()
		time.Sleep(w.retain * 3 / 4)
		w.start().with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			snap.KeepObjects()
			primary.outliveAndCollect()
			if err := upload.WritePack(w.Context(), io.Discard, snap.ObjectsEvenDeleted(w.Context()), nil, []git.ID{tip}); err != nil {
				t.Error(err)
			}
		})
	})
}

func TestAnswerEndsWholeThoughItsServerCannotWrite(t *testing.T) {
	var wrong error
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		w.underAnswer(func(primary, reader *server, snap *replica.Snapshot, tip git.ID) {
			reader.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if isWrite(call) {
					return errors.New("denied")
				}
				return apply()
			})
			primary.outliveAndCollect()
			wrong = w.sends(snap, tip)
		})
	})
	knownbug.ShowsAs(t, "answer-that-cannot-be-marked", wrong, "that has been collected")
}

func TestCollectionCanBeToldNotToWaitForAReader(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		w.underAnswer(func(primary, _ *server, _ *replica.Snapshot, tip git.ID) {
			primary.outliveAndCollect()
			if !primary.stores(tip) {
				t.Fatal("the branch was collected under its answer")
			}
			must(primary.GC(w.Context(), testRepo, Options{BreakClones: true}, func(string) {}))
			if primary.stores(tip) {
				t.Error("a reader keeps the branch")
			}
		})
	})
}

func TestCollectionSaysThatAReaderHoldsItBack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		w.underAnswer(func(primary, _ *server, _ *replica.Snapshot, _ git.ID) {
			time.Sleep(w.retain / 2)
			if held := primary.gc().HeldBack; len(held) > 0 {
				t.Errorf("within the window: %q", held)
			}
			primary.outliveAndCollect()
			if held := primary.gc().HeldBack; len(held) != 1 || !strings.Contains(held[0], "--break-clones") {
				t.Errorf("after the window: %q", held)
			}
			if held := must(primary.GC(w.Context(), testRepo, Options{BreakClones: true}, nil)).HeldBack; len(held) > 0 {
				t.Errorf("with no regard for clones: %q", held)
			}
		})
	})
}

func TestNothingExpiredIsLeftWhenCollectionReturnsBesideAClone(t *testing.T) {
	var heldBack []string
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		w.underAnswer(func(primary, _ *server, _ *replica.Snapshot, _ git.ID) {
			primary.outliveAndCollect()
			heldBack = primary.gc().HeldBack
		})
	})
	knownbug.ShowsIf(t, "gc-returns-with-garbage", len(heldBack) > 0, fmt.Sprint(heldBack))
}
