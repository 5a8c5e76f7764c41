package maintain

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/repo/verify"
)

// A backup is a [Source].
type backup map[string][]byte

func (b backup) Copies(_ context.Context, key string) iter.Seq2[io.Reader, error] {
	return func(yield func(io.Reader, error) bool) {
		if data, ok := b[key]; ok {
			yield(bytes.NewReader(data), nil)
		}
	}
}

func (b backup) Keys(_ context.Context, prefix string) ([]string, error) {
	return slices.DeleteFunc(slices.Collect(maps.Keys(b)), func(key string) bool { return !strings.HasPrefix(key, prefix) }), nil
}

func (w *world) backUp() backup {
	awaitReadBacks()
	b := backup{}
	for _, o := range must(bucket.ListAll(w.Context(), w.bucket, wal.DataPrefix)) {
		b[o.Key] = must(io.ReadAll(bucket.Stream(w.Context(), w.bucket, o)))
	}
	return b
}

func (b backup) damaged() backup {
	other := backup{}
	for key, data := range b {
		other[key] = bytes.Repeat([]byte{1}, len(data))
	}
	return other
}

func (s *server) repair(from verify.Source) verify.Repaired {
	return must(s.Repair(s.Context(), s.repo, from, s.TempDir(), func(string) {}))
}

// awaitReadBacks comes before any harm to a record. A committer reads its last
// ones back after it has answered, and would mend them before the test has looked.
func awaitReadBacks() { synctest.Wait() }

func (s *server) linkedKeys() (keys []string) {
	awaitReadBacks()
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		for _, link := range must(j.Needs(s.Context(), snap)).Required() {
			keys = append(keys, link.Key)
		}
	})
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// fill makes a repository with each common kind of file, and returns its branches.
func (s *server) fill() map[string]git.ID {
	tips := map[string]git.ID{}
	for i := range 200 {
		name := fmt.Sprint("branch", i)
		tips[name] = s.push(name, git.ID{}, adding(blob(i, 100+i%100/99*litterBytes)))
		if i == 80 {
			s.gc()
		}
	}
	return tips
}

func TestEachKindOfLostFile(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		warm := w.start()
		tips := warm.fill()
		good, byKind := w.backUp(), map[string]string{}
		for _, key := range warm.linkedKeys() {
			if key != w.carried().Link(testRepo).Key { // The index has that one too, and it has tests of its own.
				byKind[path.Ext(key)[1:]] = key
			}
		}
		// atLeast is how many of the branches do not depend on a file.
		for kind, atLeast := range map[wal.Kind]int{
			wal.KindRecord: 199, wal.KindPage: 110, wal.KindPack: 119, wal.KindTable: 119, wal.KindMemory: 200, wal.KindHistory: 200,
		} {
			key := byKind[string(kind)]
			for _, lose := range []func(){
				func() { must(0, w.bucket.Delete(w.Context(), key)) },
				func() { must(bucket.Write(w.Context(), w.bucket, key, good.damaged()[key])) },
			} {
				lose()
				s := w.start()
				if _, err := s.Verify(w.Context(), testRepo, func(string) {}); !loss.Is(err) || !strings.Contains(replica.Explain(err), key) {
					w.Fatalf("without %s (%s), verify gave %v", key, kind, err)
				}
				saved, incomplete := w.rescued()
				if len(saved) < atLeast || (len(saved) < len(tips) && !incomplete) {
					w.Errorf("without %s, %d branches were rescued, want %d and a report of the rest", key, len(saved), atLeast)
				}
				if err := s.tryPush("absent", tips["branch0"], git.ID{}); loss.Is(err) == (kind == wal.KindHistory) {
					w.Errorf("without %s, a push got %v", key, err)
				}
				if done := w.start().repair(good.damaged()); len(done.PutBack) > 0 || !slices.Equal(done.Lost, []string{key}) {
					w.Fatalf("without %s, a repair from bad copies gave %+v", key, done)
				}
				if done := w.start().repair(good); len(done.Lost) > 0 || !slices.Equal(done.PutBack, []string{key}) {
					w.Fatalf("without %s, a repair gave %+v", key, done)
				}
				if err := s.tryPush("absent", tips["branch0"], git.ID{}); loss.Is(err) {
					w.Errorf("with %s back, a push got %v", key, err)
				}
			}
		}
		w.check(slices.Collect(maps.Values(tips))...)
	})
}

func TestRepairPutsBackAllThatIsNamedAndNoMore(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.litter()
		lfs := s.lfsKey(fmt.Sprintf("%x", sha256.Sum256([]byte("asset"))))
		must(bucket.Write(w.Context(), w.bucket, lfs, []byte("asset")))
		all := w.backUp()
		s.gc()
		maps.Copy(all, w.backUp())
		want := append(s.linkedKeys(), lfs)
		must(0, w.bucket.Delete(w.Context(), slices.Collect(maps.Keys(all))...))

		w.start().repair(all)
		if got := slices.Sorted(maps.Keys(w.backUp())); !slices.Equal(got, want) {
			w.Errorf("the bucket has %v, want %v", got, want)
		}
		w.check(l.main)
	})
}

func TestFileThatIsPurgedDuringItsRepairDoesNotReturn(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.litter()
		good := w.backUp()
		must(0, w.bucket.Delete(w.Context(), s.state().Packs[0].Link.Key))
		repairer := w.start()
		reached := repairer.pauseAt(0, isWrite, s.destroy)
		if done := repairer.repair(good); !reached() || len(done.PutBack) > 0 {
			w.Errorf("the repair gave %+v, want nothing put back", done)
		}
		w.checkNoData()
	})
}

func TestRepairOfWhatOnlyAForkHolds(t *testing.T) {
	for _, through := range []wal.Repo{testRepo, "ann/app"} {
		inWorld(t, func(w *world) {
			s := w.start()
			main := s.litter().main
			s.fork("ann/app")
			s.destroy()
			good := w.backUp()
			for key := range good {
				if _, isParents := testRepo.GenerationOf(key); isParents {
					must(0, w.bucket.Delete(w.Context(), key))
				}
			}
			w.start().on(through).repair(good)
			w.checkFork("ann/app", main)
		})
	}
}

func TestCollectionOnAWarmServerReplacesLostFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		main = s.push("main", main, adding(blob(2, 100), main))
		s.settle()
		must(0, w.bucket.Delete(w.Context(), s.state().Packs[0].Link.Key))
		if _, err := s.Verify(w.Context(), testRepo, func(string) {}); !loss.Is(err) {
			w.Fatalf("verify gave %v, want a loss", err)
		}
		s.gc()
		w.check(s.push("main", main, adding(blob(3, 100), main)))
	})
}

// A replay reads a restore's tables until a checkpoint has passed it.
func TestLostTableOfARestore(t *testing.T) {
	inWorld(t, func(w *world) {
		warm := w.start()
		main := warm.push("main", git.ID{}, adding(blob(1, 100)))
		warm.push("later", git.ID{}, adding(blob(2, 100)))
		bundle := fmt.Sprintf("%s%v refs/heads/main\n\n", push.BundleSignature(hashtest.Hash), main)
		restore := func(s *server) (err error) {
			c := s.replicas.Open(s.repo)
			defer c.Close()
			_, err = push.Restore(w.Context(), c, push.RestoreRequest{Bundle: strings.NewReader(bundle)})
			return err
		}
		must(0, restore(warm))
		if saved, incomplete := w.rescued(); len(saved) != 1 || incomplete {
			w.Fatalf("a rescue gives %v; want main alone", saved)
		}
		good, key := w.backUp(), warm.state().TablesToReplay(0)[0].Key
		must(0, w.bucket.Delete(w.Context(), key))
		for _, s := range []*server{w.start(), warm} {
			if _, err := s.Verify(w.Context(), testRepo, func(string) {}); !loss.Is(err) || !strings.Contains(replica.Explain(err), key) {
				w.Fatalf("without %s, verify gave %v", key, err)
			}
		}
		if err := restore(warm); !loss.Is(err) {
			w.Errorf("with a file lost, a restore got %v", err)
		}
		synctest.Wait() // It withdraws its files in the background, and a repair would put back that entry's record while it is being written.
		if saved, incomplete := w.rescued(); saved["main"] != main || !incomplete {
			w.Errorf("a rescue gives %v; want main, and a report of the gap", saved)
		}
		if done := w.start().repair(good); !slices.Equal(done.PutBack, []string{key}) {
			w.Fatalf("a repair gave %+v", done)
		}
		w.check(main)
	})
}

func (s *server) findLoss() {
	s.Helper()
	if _, err := s.Verify(s.Context(), s.repo, func(string) {}); !loss.Is(err) {
		s.Fatalf("verify of %s gave %v, want a loss", s.repo, err)
	}
}

func TestLossStopsEveryRepositoryThatSharesTheFile(t *testing.T) {
	for _, size := range []int{100, litterBytes} {
		for _, finder := range []wal.Repo{testRepo, child} {
			inWorld(t, func(w *world) {
				s := w.start()
				main := s.push("main", git.ID{}, adding(blob(1, size)))
				s.round()
				family := []*server{s, s.fork(child), s.fork(grandchild)}
				for _, member := range family {
					member.push("warm", git.ID{}, adding(blob(2, 100), main))
				}
				good, key := w.backUp(), s.state().Packs[0].Link.Key
				must(0, w.bucket.Delete(w.Context(), key))
				s.on(finder).findLoss()
				for _, member := range family {
					if err := member.tryPush("next", git.ID{}, main); !loss.Is(err) {
						w.Errorf("%s has lost %s, and a push to %s got %v", finder, key, member.repo, err)
					}
				}
				w.start().repair(good)
				for _, member := range family {
					member.push("last", git.ID{}, change{id: main})
				}
			})
		}
	}
}

func TestWarmVerifyOfANewForkReadsItsTable(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.round()
		fork := s.fork(child)
		must(0, w.bucket.Delete(w.Context(), fork.state().Tables[0].Key))
		fork.findLoss()
	})
}

func TestLostTableOfADeletedRepositoryStopsNoPushToTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.gc()
		s.log(wal.Entry{Delete: &wal.Delete{}})
		main := s.push("main", git.ID{}, adding(blob(2, 100)))
		s.gc()
		synctest.Wait()
		must(0, w.bucket.Delete(w.Context(), s.state().DeletedRefs[0].Tables[0].Key))
		s.findLoss()
		s.push("main", main, adding(blob(3, 100), main))
	})
}

func TestRepairGivesAnUnpinnedForkItsLFSObjects(t *testing.T) {
	inWorld(t, func(w *world) {
		line, main := w.unpinnedForkOfFork()
		good := w.backUp()
		line[1].destroy()
		line[0].destroy()
		w.start().on(grandchild).repair(good)
		w.start().on(grandchild).gc()
		w.checkForkWithLFS(grandchild, main, 2)
	})
}

// A server's cache has no LFS objects, and its operator tries other copies only until a repair succeeds.
func TestRepairFailsWhileAnLFSObjectIsStillLost(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("elsewhere") // It was never uploaded.
		s.pointToLFS("model")
		key := s.uploadLFS("model")
		good := w.backUp()
		must(0, w.bucket.Delete(w.Context(), key))
		_, err := s.Repair(w.Context(), testRepo, backup{}, w.TempDir(), func(string) {})
		if !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), oidOf("model")) {
			t.Errorf("a repair from a copy that lacks the object gives %v", err)
		}
		if done := s.repair(good); !slices.Equal(done.PutBack, []string{key}) {
			t.Errorf("a repair from a good copy gives %+v", done)
		}
	})
}

// The parent has been purged, so only holds name its files and its LFS objects. The second fork has more of both.
func TestRepairOfAParentReadsWhatOnlyItsForksHold(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, litterBytes)))
		s.uploadLFS("first")
		s.fork(grandchild)
		s.pointToLFS("model")
		lfs := s.uploadLFS("model")
		packs := s.fork(child).state().Packs
		s.destroy()
		good := w.backUp()
		damage := func(key string) { must(bucket.Write(w.Context(), w.bucket, key, good.damaged()[key])) }
		lose := func(key string) { must(0, w.bucket.Delete(w.Context(), key)) }
		for _, key := range []string{packs[0].Link.Key, packs[len(packs)-1].Link.Key, lfs} {
			for _, harm := range []func(string){damage, lose} {
				harm(key)
				if done, err := w.start().Repair(w.Context(), testRepo, backup{}, w.TempDir(), func(string) {}); err == nil && len(done.Lost) == 0 {
					t.Errorf("a repair with no copy of %s has succeeded", key)
				}
				if done := w.start().repair(good); !slices.Equal(done.PutBack, []string{key}) || len(done.Lost) > 0 {
					t.Errorf("without %s, a repair gives %+v", key, done)
				}
			}
		}
		must(w.start().Verify(w.Context(), child, nil))
	})
}

// forksOfOneRecord leaves two forks of a purged parent. The child uses the pack before the second, and the grandchild the second.
// Those are in one record, and each fork has merged the other away.
func (w *world) forksOfOneRecord() ([]*wal.Pack, int) {
	s := w.start()
	s.push("main", git.ID{}, adding(blob(0, 100)))
	// While the first writes are under way, the other pushes gather in one record.
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put || call.Op == buckettest.Swap {
			time.Sleep(20 * time.Millisecond)
		}
		return apply()
	})
	var pushes sync.WaitGroup
	for i := 1; i <= 12; i++ {
		pushes.Go(func() { s.push(fmt.Sprint("branch", i), git.ID{}, adding(blob(i, 100))) })
	}
	pushes.Wait()
	s.runJob(func(ctx context.Context, j *job) error { return j.Checkpoint(ctx) }) // So the forks come before a fold.
	packs, second := s.state().Packs, 1
	for packs[second].Link.Key != packs[second-1].Link.Key {
		second++
	}
	for name, run := range map[wal.Repo][2]int{child: {second, len(packs)}, grandchild: {0, second}} {
		fork := s.fork(name)
		j := fork.newJob(name, 1, nil)
		must(0, j.Step(w.Context(), jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
			return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs[run[0]:run[1]]})
		}))
		j.Close()
	}
	s.destroy()
	return packs, second
}

func TestRepairReadsEachForksPackInOneRecord(t *testing.T) {
	inWorld(t, func(w *world) {
		packs, second := w.forksOfOneRecord()
		good, key := w.backUp(), packs[second].Link.Key
		damagedAt := func(p *wal.Pack) []byte {
			data := slices.Clone(good[key])
			data[p.Link.Offset+p.Link.Size/2]++
			return data
		}
		for i, p := range packs[second-1 : second+1] {
			must(bucket.Write(w.Context(), w.bucket, key, damagedAt(p)))
			if done := w.start().repair(backup{}); !slices.Equal(done.Lost, []string{key}) {
				t.Errorf("with pack %d damaged and no copy, a repair gives %+v", i, done)
			}
			if done := w.start().repair(backup{key: damagedAt(packs[second-i])}); len(done.PutBack) > 0 || len(done.Lost) != 1 {
				t.Errorf("with pack %d damaged, and the other in the copy, a repair gives %+v", i, done)
			}
			if done := w.start().repair(good); !slices.Equal(done.PutBack, []string{key}) || len(done.Lost) > 0 {
				t.Errorf("with pack %d damaged, a repair gives %+v", i, done)
			}
		}
	})
}

// A copy is checked only for the packs that the repair knows of. Others use the rest of the record.
func TestRepairOfAForkKeepsTheRestOfABorrowedRecord(t *testing.T) {
	inWorld(t, func(w *world) {
		packs, second := w.forksOfOneRecord()
		own, other := packs[second-1].Link, packs[second].Link
		good := w.backUp()[own.Key]
		damagedAt := func(link bucket.Link) []byte {
			data := slices.Clone(good)
			data[link.Offset+link.Size/2]++
			return data
		}
		for name, c := range map[string]struct{ stored, copied []byte }{
			"the copy is damaged elsewhere":  {damagedAt(own), damagedAt(other)},
			"the copy is cut short":          {damagedAt(own), good[:own.Offset+own.Size]},
			"the stored record is cut short": {good[:own.Offset+1], good},
		} {
			must(bucket.Write(w.Context(), w.bucket, own.Key, c.stored))
			done, err := w.start().Repair(w.Context(), child, backup{own.Key: c.copied}, w.TempDir(), func(string) {})
			if err != nil || !slices.Equal(done.PutBack, []string{own.Key}) || len(done.Lost) > 0 {
				t.Errorf("%s: a repair gives %+v, %v", name, done, err)
			}
			for _, fork := range []wal.Repo{child, grandchild} {
				if _, err := w.start().Verify(w.Context(), fork, nil); err != nil {
					t.Errorf("%s: %s: %v", name, fork, err)
				}
			}
		}
	})
}

// Both forks see the same objects, and only the second points to one.
func TestRepairOfAParentFailsWhileAForksLFSObjectIsLost(t *testing.T) {
	for _, purged := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			key := s.uploadLFS("model")
			s.fork(child)
			s.fork(grandchild).pointToLFS("model")
			if purged {
				s.destroy()
			}
			good := w.backUp()
			must(0, w.bucket.Delete(w.Context(), key))
			_, err := w.start().Repair(w.Context(), testRepo, backup{}, w.TempDir(), func(string) {})
			if !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), oidOf("model")) {
				t.Errorf("purged: %t; a repair from a copy that lacks the object gives %v", purged, err)
			}
			if done := w.start().repair(good); !slices.Equal(done.PutBack, []string{key}) {
				t.Errorf("purged: %t; a repair from a good copy gives %+v", purged, done)
			}
		})
	}
}
