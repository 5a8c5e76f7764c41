package maintain

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

func (w *world) keysUnder(prefix string) (keys []string) {
	for _, o := range must(bucket.ListAll(w.Context(), w.bucket, prefix)) {
		keys = append(keys, o.Key)
	}
	if len(keys) == 0 {
		w.Fatalf("nothing is under %s", prefix)
	}
	return keys
}

// waysToUnpin spoil what keeps the files of testRepo for a fork.
var waysToUnpin = map[string]func(w *world, pins []wal.Membership){
	"lost membership": func(w *world, pins []wal.Membership) {
		for _, m := range pins {
			must(0, w.bucket.Delete(w.Context(), m.Key()))
		}
	},
	"lost pin": func(w *world, _ []wal.Membership) {
		must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
	},
	"damaged pin": func(w *world, _ []wal.Membership) {
		for _, key := range w.keysUnder(testRepo.PinPrefix()) {
			must(bucket.Write(w.Context(), w.bucket, key, []byte("damaged")))
		}
	},
}

func TestRepairMakesAForkSafeAgain(t *testing.T) {
	t.Parallel()
	for name, unpin := range waysToUnpin {
		for _, repaired := range []wal.Repo{testRepo, grandchild} {
			t.Run(name+" of "+string(repaired), func(t *testing.T) {
				inWorld(t, func(w *world) {
					root := w.start()
					main := root.pushWithLFS(1)
					middle := root.fork(child)
					last := middle.fork(grandchild)
					unpin(w, last.state().Descent.Pins)
					last.checkUnpinned()
					if err := root.on(repaired).repairWithNoCopy(); err != nil {
						t.Fatal(err)
					}
					middle.destroy()
					root.destroy()
					w.checkForkWithLFS(grandchild, main, 1)
				})
			})
		}
	}
}

func TestLostPinOfADeletedForkFailsVerifyUntilItsWindowEnds(t *testing.T) {
	t.Parallel()
	for name, unpin := range waysToUnpin {
		for _, repaired := range []wal.Repo{testRepo, child} {
			t.Run(name+" of "+string(repaired), func(t *testing.T) {
				inWorld(t, func(w *world) {
					root := w.start()
					main := root.pushWithLFS(1)
					fork := root.fork(child)
					pins := fork.state().Descent.Pins
					root.log(wal.Entry{Delete: &wal.Delete{}})
					root.gc()
					w.outliveDeletion()
					fork.log(wal.Entry{Delete: &wal.Delete{}})
					must(fork.Verify(w.Context(), child, nil))
					unpin(w, pins)
					fork.checkUnpinned()
					must(0, root.on(repaired).repairWithNoCopy())
					if !root.gc().Purged {
						t.Fatal("the parent was not erased")
					}
					root.gc()
					must(fork.Verify(w.Context(), child, nil))
					must(0, fork.undelete(fork.state().Log.Deleted, child))
					must(0, fork.repairWithNoCopy())
					root.gc()
					w.checkForkWithLFS(child, main, 1)
				})
			})
		}
	}
}

func TestLFSObjectThatIsLostWithItsTableIsNotForgotten(t *testing.T) {
	t.Parallel()
	for name, replaceTable := range map[string]func(*world, *server){
		"repair": func(_ *world, s *server) {},
		"guard": func(w *world, s *server) {
			must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
			s.on(testRepo).log(wal.Entry{Delete: &wal.Delete{}})
			must(0, s.Forks.Guard(w.Context(), child))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				root := w.start()
				root.pointToLFS("model")
				root.pointToLFS("kept")
				root.uploadLFS("kept")
				key := root.uploadIntoTable("model")
				good := w.backUp()
				s := root.fork(child)
				s.loseLFS(append(s.state().LFS.TableKeys(), key)...)
				replaceTable(w, s)
				for range 2 {
					if err := s.repairWithNoCopy(); err == nil || !strings.Contains(err.Error(), oidOf("model")) {
						t.Errorf("a repair with no copy gives %v", err)
					}
					s.wantLostLFS("model")
				}
				if done := s.repair(good); len(done.Lost) > 0 {
					t.Errorf("a repair from a good copy gives %+v", done)
				}
				s.wantLostLFS("")
			})
		})
	}
}

func TestLostTableAloneMakesNoLossOfAnObjectThatWasNeverUploaded(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("elsewhere")
		s.uploadIntoTable("model")
		s.uploadLFS("recent")
		s.loseLFS(s.state().LFS.TableKeys()...)
		must(0, s.repairWithNoCopy())
		s.wantLostLFS("")
	})
}

func TestVerifyChecksTheLFSObjectsOfEarlierDeletions(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(w *world, key string){
		"lost":    func(w *world, key string) { must(0, w.bucket.Delete(w.Context(), key)) },
		"damaged": func(w *world, key string) { must(bucket.Write(w.Context(), w.bucket, key, []byte("other"))) },
	} {
		t.Run(name, func(t *testing.T) {
			withEachUpload(t, func(w *world, upload func(*server, string) string) {
				s := w.start()
				s.pointToLFS("model")
				key := upload(s, "model")
				s.deleteAndReuse()
				s.deleteAndReuse()
				good := w.backUp()
				spoil(w, key)
				if _, err := s.Verify(w.Context(), testRepo, nil); !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), oidOf("model")) {
					w.Errorf("verify gives %v", err)
				}
				s.repair(good)
				s.wantLostLFS("")
			})
		})
	}
}

func TestVerifyAndRepairCoverThePastOfAFreshUndelete(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 10)))
		must(0, s.undelete(s.deleteAndReuse(), child))
		back := s.on(child)
		key := back.state().KeptPast()[0].Key
		must(back.Verify(w.Context(), child, nil)) // The server now has it in its cache.
		good := w.backUp()
		must(0, w.bucket.Delete(w.Context(), key))
		if _, err := back.Verify(w.Context(), child, nil); !errors.Is(err, jobs.ErrDamaged) {
			t.Errorf("verify gives %v", err)
		}
		if done := back.repair(good); !slices.Contains(done.PutBack, key) {
			t.Errorf("a repair gives %+v; want it to put back %s", done, key)
		}
	})
}
