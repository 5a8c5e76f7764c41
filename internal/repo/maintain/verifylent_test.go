package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/rescue"
)

func TestVerifyOfAParentReadsWhatOnlyItsForksNeed(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, litterBytes)))
		s.fork(grandchild)
		lfs := s.uploadLFS("model")
		s.push("side", git.ID{}, adding(blob(2, 100)))
		fork := s.fork(child)
		packs := fork.state().Packs
		fork.pointToLFS("model")
		fork.push("own", git.ID{}, adding(blob(3, litterBytes)))
		own := fork.state().Packs[len(fork.state().Packs)-1].Link.Key
		s.destroy()
		good := w.backUp()
		damage := func(key string) { must(bucket.Write(w.Context(), w.bucket, key, good.damaged()[key])) }
		lose := func(key string) { must(0, w.bucket.Delete(w.Context(), key)) }
		for _, key := range []string{packs[0].Link.Key, packs[len(packs)-1].Link.Key, lfs, own} {
			for _, harm := range []func(string){damage, lose} {
				harm(key)
				_, err := w.start().Verify(w.Context(), testRepo, nil)
				if errors.Is(err, jobs.ErrDamaged) != (key != own) || (err != nil && (key == own || strings.Contains(err.Error(), string(child)))) {
					t.Errorf("without %s, verify gives %v; want a failure only for the parent's own file, and no fork named", key, err)
				}
				must(bucket.Write(w.Context(), w.bucket, key, good[key]))
			}
		}
	})
}

func TestVerifyAndRepairAgreeOnARepositoryThatWasUndeletedElsewhere(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		must(0, w.bucket.Delete(w.Context(), s.uploadLFS("model")))
		must(0, s.undelete(s.deleteAndReuse(), child))
		for _, isMended := range []bool{false, true} {
			if isMended {
				s.on(child).uploadLFS("model")
			}
			_, err := s.Verify(w.Context(), testRepo, nil)
			if errRepair := s.repairWithNoCopy(); (err == nil) != isMended || (errRepair == nil) != isMended {
				t.Errorf("mended: %v; verify gives %v, and repair %v", isMended, err, errRepair)
			}
		}
	})
}

func TestVerifyReadsTheTablesThatAReplayOfAnErasedForkOpens(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.round()
		fork := s.fork(child)
		table := fork.state().Tables[0].Key
		j := fork.newJob(child, 1, nil)
		defer j.Close()
		fork.log(wal.Entry{Delete: &wal.Delete{}})
		_, _ = j.Submit(w.Context(), fork.state(), wal.Entry{Purge: &wal.Purge{Deleted: fork.state().Changed}}) // It forgets its own verdict.
		must(0, j.Confirmed(w.Context(), func(ctx context.Context, snap *replica.Snapshot) error {
			if !slices.ContainsFunc(must(j.Needs(ctx, snap)).Required(), func(l bucket.Link) bool { return l.Key == table }) {
				t.Error("the state does not name the table among its needs")
			}
			return nil
		}))
		good := w.backUp()
		must(0, w.bucket.Delete(w.Context(), table))
		fork.findLoss()
		fork.repair(good)
		must(w.start().Verify(w.Context(), child, nil))
	})
}

// addUncounted leaves the key of an upload that format 4 never counted, with the stamp of another.
func (s *server) addUncounted(like, content string, withNote bool) {
	key, _ := s.repo.ParseLFSKey(like)
	key.OID = oidOf(content)
	must(bucket.Write(s.Context(), s.bucket, key.String(), []byte(content)))
	if withNote {
		key.Note = true
		must(bucket.Write(s.Context(), s.bucket, key.String(), nil))
	}
}

func TestUncountedLFSKeyOfFormat4HidesNoLoss(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*server){
		"uploaded again": func(s *server) { s.uploadLFS("model") },
		"never uploaded": (*server).gcWaivingPointers,
	} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.pointToLFS("model")
			key := s.uploadAsFormat4("model")
			s.addUncounted(key, "cut off", false)
			s.wantLostLFS("")
			s.loseLFS(key, strings.Replace(key, "/lfs/", "/uploaded/", 1))
			s.wantLostLFS("model")
			s.gc()
			s.wantLostLFS("model")
			end(s)
			s.wantLostLFS("")
			s.gc()
			if s.state().LFS.Partial {
				t.Errorf("%s: the catalog is still partial", name)
			}
		})
	}
}

func TestUploadThatARollbackUndidInFormat4HidesNoLoss(t *testing.T) {
	t.Parallel()
	var err error
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		key := s.uploadAsFormat4("model")
		s.addUncounted(key, "rolled back", true)
		s.loseLFS(key, strings.Replace(key, "/lfs/", "/uploaded/", 1))
		s.gc() // That must not end the doubt.
		_, err = s.Verify(w.Context(), testRepo, nil)
	})
	if !errors.Is(err, jobs.ErrDamaged) {
		t.Errorf("verify gives %v; want the pointer with no object reported", err)
	}
}

func TestRescueNamesEachDoubtfulRefAndKeepsItsValues(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s, refused := w.start(), adding(blob(4, 100))
		right := s.push("main", git.ID{}, adding(blob(1, 100)))
		s.push("side", git.ID{}, adding(blob(2, 100)))
		s.loseLastRecord()
		_ = s.tryPush("main", adding(blob(3, 100)).id, refused.id, refused.objects...)
		s.push("confirmed", s.push("confirmed", git.ID{}, adding(blob(5, 100))), adding(blob(6, 100)))
		space := scratch.NewSpace(w.TempDir(), 1<<30)
		defer space.Close()
		remains := must(rescue.Read(w.Context(), w.bucket, testRepo, space))
		values, keepers := remains.Doubtful(w.Context(), remains.Position)
		if want := (map[string][]git.ID{"refs/heads/main": {right, refused.id}}); fmt.Sprint(values) != fmt.Sprint(want) || len(keepers) != 2 {
			t.Errorf("the rescue doubts %v and keeps %v; want both of %v", values, keepers, want)
		}
	})
}

func TestRescueGivesNoRefTheValueOfARefusedPush(t *testing.T) {
	t.Parallel()
	refused := adding(blob(4, 100))
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		quiet, side := s.push("quiet", git.ID{}, adding(blob(5, 100))), s.push("side", git.ID{}, adding(blob(2, 100)))
		s.push("side", side, adding(blob(6, 100)))
		s.loseLastRecord()
		for branch, old := range map[string]git.ID{"main": adding(blob(3, 100)).id, "side": side} {
			if s.tryPush(branch, old, refused.id, refused.objects...) == nil {
				w.Fatal("a push with a wrong old value was accepted")
			}
		}
		if sorted, _ := w.sortRescued(testRepo); len(sorted.Whole) != 1 || sorted.Whole[0].ID != quiet || len(sorted.Guessed) != 2 {
			t.Errorf("the rescue has %+v; want only quiet, and the other two as guesses", sorted)
		}
	})
}

func TestCacheKeepsTheOnlyCopyOfALostFile(t *testing.T) {
	t.Parallel()
	const fileBytes = 1 << 20
	var err error
	inWorld(t, func(w *world) {
		disk := must(cache.Open(w.TempDir(), 4*fileBytes))
		disk.Share(2*bucket.BlockBytes, func() int64 { return 0 })
		w.Cleanup(func() { _ = disk.Close() })
		writer, s := w.start(), w.startWith(func(_ *server, c *replica.Config) { c.Cache = disk })
		readAll := func(s *server) error {
			j := s.newJob(s.repo, 1, nil)
			defer j.Close()
			return j.Confirmed(w.Context(), func(ctx context.Context, snap *replica.Snapshot) error {
				files, err := snap.Files(ctx, snap.Packs)
				for i := 0; i < len(files) && err == nil; i++ {
					objects := j.NewSource(files)
					for o, errRow := range files[i].All() {
						if err = cmp.Or(err, errRow); err == nil {
							_, err = objects.Body(o)
						}
					}
				}
				return err
			})
		}
		writer.push("main", git.ID{}, adding(blob(1, fileBytes)))
		must(0, readAll(s))
		must(0, w.bucket.Delete(w.Context(), s.state().Packs[0].Link.Key))
		s.findLoss()
		must(0, readAll(s))
		for i := range 16 {
			writer.on(child).push(fmt.Sprint(i), git.ID{}, adding(blob(2+i, fileBytes)))
			must(0, readAll(s.on(child)))
			time.Sleep(10 * time.Second)
			disk.Tick()
		}
		err = readAll(s)
	})
	if err != nil {
		t.Errorf("after other reads have filled the cache: %v", err)
	}
}

func TestRenamedRepositoryThatLostItsPinKeepsItsPast(t *testing.T) {
	for _, isOwnerDone := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			moved := s.rename(renamed)
			if isOwnerDone {
				s.collectAway(testRepo)
			}
			must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
			must(0, w.start().Forks.Guard(w.Context(), renamed))
			s.collectAway(testRepo)
			if _, err := w.start().Verify(w.Context(), renamed, nil); err != nil || len(moved.state().Past) == 0 {
				t.Errorf("with the past %v, verify gives %v", moved.state().Past, err)
			}
		})
	}
}

func TestOnlyCopyOfADamagedFileOutlastsRestartsUntilTheRepair(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		dir, stop := w.TempDir(), func() {}
		restart := func() *server {
			stop()
			disk := must(cache.Open(dir, 0))
			s := w.startWith(func(_ *server, c *replica.Config) { c.Cache = disk })
			stop = func() {
				_ = disk.Close()
				s.replicas.Close()
			}
			return s
		}
		defer func() { stop() }()
		s := restart()
		s.push("main", git.ID{}, adding(blob(1, 1<<20)))
		key, good := s.state().Packs[0].Link.Key, w.backUp()
		must(s.Verify(w.Context(), testRepo, func(string) {}))
		must(bucket.Write(w.Context(), w.bucket, key, good.damaged()[key]))
		s.findLoss()
		for i := range 2 {
			restart()
			time.Sleep(30 * time.Minute)
			if len(cache.Find(dir, key)) == 0 {
				w.Fatalf("after restart %d the only good copy is gone", i)
			}
		}
		must(bucket.Write(w.Context(), w.bucket, key, good[key]))
		time.Sleep(30 * time.Minute)
		if len(cache.Find(dir, key)) > 0 {
			w.Error("the copy is kept after the repair")
		}
	})
}

func TestCachedCopyOfALostPackIsServedAfterARestart(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		dir := w.TempDir()
		run := func(work func(*server)) {
			disk := must(cache.Open(dir, 0))
			s := w.startWith(func(_ *server, c *replica.Config) { c.Cache = disk })
			defer s.replicas.Close()
			defer disk.Close()
			work(s)
		}
		var main git.ID
		run(func(s *server) {
			main = s.push("main", git.ID{}, adding(blob(1, 1<<20)))
			s.gc() // The log then no longer has the pack's tail.
			must(s.Verify(w.Context(), testRepo, func(string) {}))
			must(0, w.bucket.Delete(w.Context(), s.state().Packs[0].Link.Key))
			s.findLoss()
		})
		for i := range 2 {
			run(func(s *server) {
				s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
					if err := w.sends(snap, main); err != nil {
						w.Errorf("after restart %d a clone got %v; want the cache's copy", i, err)
					}
				})
			})
		}
	})
}

func TestCachedPartOfALostPackIsServedAfterARestart(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		const size = 896<<10 - 170
		writer, dir := w.start(), w.TempDir()
		var main git.ID
		for i := range 40 { // Any read of a smaller pack brings all of it.
			main = writer.push("main", main, adding(blob(i, size), slices.DeleteFunc([]git.ID{main}, git.ID.IsZero)...))
		}
		writer.gc()
		lost := writer.state().Packs[0]
		if lost.Tail.Offset/pack.BlockBytes == lost.Link.Size/pack.BlockBytes {
			w.Fatalf("the tail, from %d to %d, must begin in an earlier block", lost.Tail.Offset, lost.Link.Size)
		}
		readOne := func() {
			disk := must(cache.Open(dir, 0))
			s := w.startWith(func(_ *server, c *replica.Config) { c.Cache = disk })
			defer s.replicas.Close()
			defer disk.Close()
			s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				set := pack.NewSet(nil, must(snap.Files(w.Context(), snap.Packs))...)
				o, _, err := set.Find(blob(20, size).id())
				must(set.Body(must(o, err)))
			})
		}
		readOne()
		must(0, w.bucket.Delete(w.Context(), lost.Link.Key))
		readOne()
	})
}
