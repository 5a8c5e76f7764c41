package maintain

import (
	"slices"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// foldBetweenPushes returns the key of a fold whose inputs are still in the bucket. It rests on an earlier repack, and later pushes on it,
// one by a delta on a file that no ref reaches any longer.
func (s *server) foldBetweenPushes() (key string, tips []git.ID) {
	file := blob(1, 5000)
	tip := s.push("main", git.ID{}, adding(file))
	s.gc()
	for _, line := range []string{"a", "b", "c"} {
		file = file.edited(line)
		tip = s.push("main", tip, adding(file, tip))
	}
	scrap := blob(2, 2*wal.MaxInlinePackBytes)
	s.delete("scrap", s.push("scrap", git.ID{}, adding(scrap)))
	s.fold()
	packs := s.state().Packs
	return packs[len(packs)-1].Link.Key, []git.ID{
		s.push("main", tip, adding(file.edited("d"), tip)), s.push("side", git.ID{}, adding(scrap.edited("e"))),
	}
}

func TestRepairGoesBackToWhatALostRepackHasReplaced(t *testing.T) {
	t.Parallel()
	for _, format := range []wal.Format{wal.Format9, wal.NewestFormat} {
		for _, way := range []string{"missing", "damaged", "missing in a collection"} {
			inWorldAt(t, format, func(w *world) {
				s := w.start()
				key, tips := s.foldBetweenPushes()
				fork := s.fork(child)
				if way == "missing in a collection" {
					s.log(wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(s.state().Packs[:1])}})
				}
				if way == "damaged" {
					must(bucket.Write(w.Context(), w.bucket, key, w.backUp().damaged()[key]))
				} else {
					must(0, w.bucket.Delete(w.Context(), key))
				}
				if done := w.start().repair(backup{}); len(done.Lost) > 0 || !slices.Equal(done.Remade, []string{key}) {
					w.Fatalf("without %s, the repair gives %+v", key, done)
				}
				s.gc()
				fork.gc()
				w.check(tips...)
				must(w.start().Verify(w.Context(), child, nil))
			})
		}
	}
}

func TestRepairLogsNothingIfTheReplacedFilesFallShort(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		key, tips := s.foldBetweenPushes()
		good, linked, before := w.backUp(), s.linkedKeys(), s.state().Position
		for other := range good {
			if other == key || (wal.KindOf(other) == wal.KindPack && !slices.Contains(linked, other)) {
				must(0, w.bucket.Delete(w.Context(), other))
			}
		}
		if done := w.start().repair(backup{}); !slices.Equal(done.Lost, []string{key}) || s.state().Position != before {
			w.Fatalf("the repair gives %+v, and moves the log from %d to %d", done, before, s.state().Position)
		}
		w.start().repair(good)
		w.check(tips...)
	})
}

func TestRepairWithholdsAgainWhatALostPackHad(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main, dropped := s.dropLFS()
		j := s.newJob(testRepo, 1, nil)
		defer j.Close()
		must(planGC(w.Context(), j))
		must(0, w.bucket.Delete(w.Context(), s.state().Withheld.Link.Key))
		cold := w.start()
		must(0, cold.repairWithNoCopy())
		cold.gc()
		w.check(main)
		cold.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if err := read(snap.OrWithheld(w.Context(), nil), dropped.id); err != nil || cold.stores(dropped.id) {
				w.Errorf("an administrator's read of the dropped value gives %v, and readers have it: %t", err, cold.stores(dropped.id))
			}
		})
	})
}

func TestLostHistoryHoldsUpCollectionOnlyForItsWindow(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		garbage := s.push("old", git.ID{}, adding(blob(2, 100), main))
		s.delete("old", garbage)
		s.gc()
		s.lose(wal.KindHistory)
		s.shutDown()
		s = w.start()
		main = s.push("main", main, adding(blob(3, 100), main))
		j := s.newJob(testRepo, 1, nil)
		defer j.Close()
		if err := j.Checkpoint(w.Context()); err != nil {
			w.Errorf("a checkpoint gives %v", err)
		}
		if _, err := s.GC(w.Context(), testRepo, Options{}, func(string) {}); !loss.Is(err) || !s.stores(garbage) {
			w.Errorf("within the window, a collection gives %v, and the old value is stored: %t", err, s.stores(garbage))
		}
		w.outliveRetention()
		s.gc()
		if s.stores(garbage) {
			w.Error("after the window, the garbage stays")
		}
		w.check(main)
	})
}

func TestSweepKeepsWhatADamagedRepackHasReplaced(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.litter()
			j := s.newJob(testRepo, 1, nil)
			defer j.Close()
			plan := must(planGC(w.Context(), j))
			key := s.state().Packs[0].Link.Key
			bad := w.backUp().damaged()[key]
			if isCut {
				bad = bad[:len(bad)/2]
			}
			must(bucket.Write(w.Context(), w.bucket, key, bad))
			if !isCut { // Only a read can tell.
				_, _ = s.Verify(w.Context(), testRepo, nil)
			}
			if err := plan.sweep(w.Context()); !loss.Is(err) || j.report.DeletedKeys > 0 {
				w.Errorf("with %s damaged, the sweep deletes %d files, and gives %v", key, j.report.DeletedKeys, err)
			}
		})
	}
}

func TestRemadePackKeepsThePointerOfAPrivateLFSObject(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 10)))
		key := s.state().NewLFSKey(oidOf("logo"))
		key.Private = wal.PrivateLFS{Uploader: wal.UploaderOf("ann"), Size: 4}
		must(bucket.Write(w.Context(), s.bucket, key.String(), []byte("logo")))
		s.log(wal.Entry{Actor: "ann", AddLFS: &wal.AddLFS{Key: key, Folder: s.state().LFSFolder()}})
		pointer := object{kind: git.TypeBlob, body: []byte("version https://git-lfs.github.com/spec/v1\noid sha256:" + key.OID + "\nsize 4\n")}
		s.delete("art", s.push("art", git.ID{}, adding(pointer)))
		w.outliveRetention()
		j := s.newJob(testRepo, 1, nil)
		defer j.Close()
		must(planGC(w.Context(), j))
		must(0, w.bucket.Delete(w.Context(), s.state().Packs[0].Link.Key))
		must(0, w.start().repairWithNoCopy())
		if !w.start().showsLogo() {
			w.Error("the object is private again")
		}
	})
}

func TestRepairMakesTheMemoryOfASmallRepositoryAgain(t *testing.T) {
	var failure error
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		s.gc()
		s.push("main", main, adding(blob(2, 10), main))
		s.shutDown()
		d := &dropper{kind: wal.KindMemory, nth: 1, late: true, dies: true}
		if err := w.collectWith(d); d.key == "" {
			w.Fatalf("no memory was written: %v", err)
		}
		failure = w.start().repairWithNoCopy()
	})
	knownbug.ShowsAs(t, "repair-cannot-remake-what-the-manual-says", failure, "lost: ")
}
