package maintain

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/trail"
)

func TestDryRunPredictsAndWritesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.litter()
		wrote := s.pauseAt(0, isWrite, func() {})
		plan := must(s.GC(w.Context(), testRepo, Options{DryRun: true}, func(string) {}))
		if wrote() || plan.GarbageObjects != 3 || plan.GarbageBytes < litterBytes {
			w.Errorf("the plan is %+v", plan)
		}
		if done := s.gc(); done.GarbageObjects != 3 || done.DeletedBytes < litterBytes {
			w.Errorf("the result is %+v", done)
		}
		w.checkFreed()
		w.check(l.main)
		if again := s.gc(); again.GarbageObjects != 0 || again.WrittenBytes > 4096 {
			w.Errorf("a second collection did %+v", again)
		}
	})
}

func TestCollectingNothingCreatesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		_, err := w.start().GC(w.Context(), testRepo, Options{}, func(string) {})
		if keys, _ := w.usage(""); !errors.Is(err, jobs.ErrNoRepository) || keys > 0 {
			w.Errorf("%v, and %d keys", err, keys)
		}
	})
}

func TestDeletedRepositoryLeavesOnlyItsIndex(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.litter()
		for i := range 150 { // Enough to spill a page.
			l.main = s.push("main", l.main, adding(blob(10+i, 10), l.main))
		}
		s.log(wal.Entry{Delete: &wal.Delete{}})
		if s.gc().Purged || !w.start().stores(l.main) {
			w.Fatal("the repository did not outlast its deletion")
		}
		w.outliveDeletion()
		for range 2 {
			purged := s.gc().Purged
			// Its audit trail has a time of its own, after which nothing of that may be left either.
			must(0, trail.SetPeriod(w.Context(), w.bucket, w.retain))
			w.outliveRetention()
			must(s.trail().Sweep(w.Context(), time.Now()))
			must(0, w.bucket.Delete(w.Context(), trail.PeriodKey, trail.SweptKey)) // Both are the cluster's.
			runs := len(w.keysUnder(testRepo.FingerprintPrefix()))
			if keys, _ := w.usage(""); !purged || keys != 4 || runs != 1 || len(w.keysUnder(testRepo.NameKey())) != 1 || len(w.keysUnder(testRepo.ErasedKey())) != 1 {
				w.Fatalf("purged is %v, and the bucket has %v", purged, must(w.bucket.List(w.Context(), "", "", 10)))
			}
		}
		w.check(w.start().push("main", git.ID{}, adding(blob(1, 10))))
	})
}

// unfinished gives a bucket multipart uploads.
type unfinished struct {
	bucket.Bucket
	uploads []bucket.Upload
}

func (u *unfinished) Uploads(context.Context, string) ([]bucket.Upload, error) {
	return slices.Clone(u.uploads), nil
}

func (u *unfinished) Abort(_ context.Context, upload bucket.Upload) error {
	u.uploads = slices.DeleteFunc(u.uploads, func(other bucket.Upload) bool { return other == upload })
	return nil
}

func newMarkerKey() string {
	return fmt.Sprintf("%s%020d-%s-%s", testRepo.MarkerPrefix(), 1, wal.NewNonce(), wal.NewNonce())
}

func TestSweepsLeaveWhatKedgeCouldNotHaveNamed(t *testing.T) {
	inWorld(t, func(w *world) {
		s, ours, nonce := w.start(), testRepo.DataPrefix(), wal.NewNonce().String()
		foreign := []string{
			"data/invoices/2026/0/all.csv", "data/photos/2026/0/" + nonce + ".jpg", "data/models/shard/lfs/0/weights.1",
			ours + "0/notes.pack", ours + "00/" + nonce + ".pack", ours + "0/deeper/" + nonce + ".pack", ours + "0/" + nonce + ".pack.bak",
			ours + "lfs/0/readme.1", testRepo.HoldPrefix() + "readme", testRepo.MarkerPrefix() + "readme", wal.MarkerPrefix + "news.txt",
			// Other clusters, with our prefixes for theirs.
			wal.DataPrefix + wal.Repo("acme/0").NewKey(0, wal.KindRecord), wal.DataPrefix + wal.Repo("acme/0").IndexKey(),
			wal.MarkerPrefix + testRepo.IndexKey(), wal.MarkerPrefix + newMarkerKey(),
		}
		parts := &unfinished{Bucket: s.client}
		for _, key := range foreign {
			must(bucket.Write(w.Context(), w.bucket, key, []byte("x")))
			parts.uploads = append(parts.uploads, bucket.Upload{Key: key + ".new", Begun: time.Now()})
		}
		s.config.Bucket = parts
		l := s.litter()
		for range 3 {
			time.Sleep(2 * abandonedAfter)
			if report := must(s.SweepAll(w.Context(), 100, func(string) {})); report.Visited != 1 || report.Failed != 0 {
				w.Errorf("the sweep did %+v", report)
			}
		}
		for _, key := range foreign {
			if n, _ := w.usage(key); n != 1 {
				w.Errorf("%s is gone", key)
			}
		}
		if indexes, _ := w.usage(wal.IndexPrefix); indexes != 1 || len(parts.uploads) != len(foreign) || s.stores(l.garbage) {
			w.Errorf("there are %d indexes and %d uploads; the garbage is stored: %v", indexes, len(parts.uploads), s.stores(l.garbage))
		}
	})
}

func TestSweepTakesUnusedKeysAndNothingOfOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		put := func(key string) string { return must(bucket.Write(w.Context(), w.bucket, key, []byte("x"))).Key }
		gone := []string{put(testRepo.NewKey(0, wal.KindPack)), put(newMarkerKey())}
		s.litter()
		stay := []string{put((testRepo + "2").NewKey(0, wal.KindPack)), put(newMarkerKey())}
		intended := bucket.Upload{Key: testRepo.NewKey(0, wal.KindPack)}
		s.log(wal.Entry{Intend: &wal.Intend{Key: intended.Key}})
		parts := &unfinished{s.client, []bucket.Upload{intended, {Key: testRepo.NewKey(0, wal.KindPack)}}}
		s.config.Bucket = parts
		s.gc()
		for _, key := range slices.Concat(gone, stay) {
			if n, _ := w.usage(key); (n == 1) != slices.Contains(stay, key) {
				w.Errorf("%d keys are %s", n, key)
			}
		}
		if !slices.Equal(parts.uploads, []bucket.Upload{intended}) {
			w.Errorf("the uploads left are %v", parts.uploads)
		}
	})
}

// Staged packs may be deltas on earlier packs that their inputs were not.
func TestStagingIsGivenUpIfEarlierPacksAreCondemned(t *testing.T) {
	inWorld(t, func(w *world) {
		s, rival := w.start(), w.start()
		first := s.push("first", git.ID{}, adding(blob(7, 2*trivialBytes)))
		s.gc()
		l := s.litter()
		uploads := func(c buckettest.Call) bool { return strings.HasSuffix(c.Key, ".pack") && c.Op == buckettest.Put }
		s.pauseAt(1, uploads, func() { // The fold is first.
			rival.log(wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(rival.state().Packs[:1])}})
		})
		j := s.newJob(testRepo, 1, nil)
		defer j.Close()
		err := errors.Join(j.Step(w.Context(), jobs.TaskFold, merger{j}.fold),
			j.Step(w.Context(), jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
				return collector{job: j}.stage(ctx, must(collector{job: j}.survey(ctx, snap, 1, snap.Position)), []bool{false, true})
			}))
		if !errors.Is(err, errOvertaken) {
			w.Errorf("staging gave %v", err)
		}
		w.check(first, l.main)
	})
}

func TestLargeRepackIsUploadedOnceThoughGenerationsClose(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s, rival := w.start(), w.start()
		var main git.ID
		for i := range intentBytes/(wal.StandaloneBytes/2) + 1 {
			main = s.push(fmt.Sprint(i), git.ID{}, adding(blob(i, wal.StandaloneBytes/2)))
		}
		var uploads atomic.Int64
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			err := apply()
			if call.Op == buckettest.Put && strings.HasSuffix(call.Key, ".pack") {
				uploads.Add(1)
				rival.closeAndSweep()
			}
			return err
		})
		// One pack is of the large blobs, and one of the rest.
		if report := s.gc(); uploads.Load() != 2 || report.Packs != 2 {
			w.Errorf("%d uploads made %d packs", uploads.Load(), report.Packs)
		}
		w.check(main)
	})
}

func TestCorruptDraftIsNotPublished(t *testing.T) {
	inWorld(t, func(w *world) {
		j := w.start().newJob(testRepo, 1, nil)
		defer j.Close()
		dir := t.TempDir()
		space := scratch.NewSpace(dir, 1<<40)
		defer space.Close()
		draft := space.Spool()
		must(draft.Write(make([]byte, 2*scratch.HeapBytes)))
		must(draft.Finish())
		scratchtest.Flip(t, dir, 3)
		if _, err := j.Upload(w.Context(), testRepo.NewKey(0, wal.KindPack), draft); !errors.Is(err, scratch.ErrDamaged) {
			w.Errorf("upload gave %v", err)
		}
	})
}

func TestVerifyFindsDamage(t *testing.T) {
	lastPack := func(s *server) *wal.Pack { return s.state().Packs[len(s.state().Packs)-1] }
	drop := func(s *server, packs ...*wal.Pack) {
		s.log(wal.Entry{Repack: &wal.Repack{Inputs: wal.PackNames(packs)}})
	}
	for name, damage := range map[string]func(*server){
		"missing file": func(s *server) { _ = s.bucket.Delete(s.Context(), lastPack(s).Link.Key) },
		"changed file": func(s *server) {
			link := lastPack(s).Link
			must(bucket.Write(s.Context(), s.bucket, link.Key, bytes.Repeat([]byte{1}, int(link.Size))))
		},
		"changed LFS object": func(s *server) {
			key, content := s.lfsKey, bytes.Repeat([]byte{1}, bucket.ChunkBytes+1)
			oid := fmt.Sprintf("%x", sha256.Sum256(content))
			must(bucket.Write(s.Context(), s.bucket, key(oid), content))
			if v := must(s.Verify(s.Context(), testRepo, func(string) {})); v.LFSObjects != 1 {
				s.Errorf("%d LFS objects were checked", v.LFSObjects)
			}
			content[len(content)-1]++
			must(bucket.Write(s.Context(), s.bucket, key(oid), content))
		},
		"missing ref value":  func(s *server) { drop(s, lastPack(s)) },
		"missing delta base": func(s *server) { drop(s, s.state().Packs[0]) },
		"missing parent":     func(s *server) { drop(s, s.state().Packs[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s, base := w.start(), blob(1, 1000)
				first := s.push("main", git.ID{}, adding(base))
				second := s.push("main", first, adding(base.edited("more")))
				third := s.push("main", second, adding(blob(2, litterBytes), second))
				s.log(wal.Entry{Condemn: &wal.Condemn{Expire: s.state().Position}})
				w.check(third)
				damage(s)
				if _, err := s.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) {
					w.Errorf("Verify gave %v", err)
				}
			})
		})
	}
}

func TestSweepAllIsResumableAndLeavesCleanRepositoriesAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.hasty.Add(1)
		s := w.start()
		for i := range 5 {
			s.on(wal.Repo(fmt.Sprint("small/", i))).push("main", git.ID{}, adding(blob(i, 10)))
		}
		deleted := s.on("was/here")
		deleted.push("main", git.ID{}, adding(blob(1, 10)))
		deleted.log(wal.Entry{Delete: &wal.Delete{}})
		time.Sleep((deletedWindows - 1) * w.retain)
		must(bucket.Write(w.Context(), w.bucket, wal.Repo("never/born").NewKey(0, wal.KindRecord), []byte("x")))
		l := s.litter()

		ctx, interrupt := context.WithCancel(w.Context())
		defer interrupt()
		first, err := s.SweepAll(ctx, 0.1, func(string) { interrupt() }) // The first collection ends before the next visit.
		if err == nil || first.Visited != 1 || first.Collected != 1 {
			w.Fatalf("the first part did %+v: %v", first, err)
		}
		begun := time.Now()
		rest := must(w.start().SweepAll(w.Context(), 0.1, func(string) {}))
		if rest.Visited != 7 || rest.Collected != 2 || time.Since(begun) < time.Minute {
			w.Fatalf("the rest did %+v in %v", rest, time.Since(begun))
		}
		for _, repo := range []wal.Repo{"was/here", "never/born"} {
			if keys, _ := w.usage(repo.DataPrefix()); keys > 0 {
				w.Errorf("%s has %d keys", repo, keys)
			}
		}
		w.check(l.main)
		if s.stores(l.garbage) {
			w.Error("the garbage is still there")
		}

		w.outliveRetention()
		if again := must(s.SweepAll(w.Context(), 10, func(string) {})); again != (SweepReport{Visited: 6}) {
			w.Errorf("the next SweepAll did %+v", again)
		}
	})
}

func TestReportsNameAnOldestPositionThatCanBeRead(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		if v, report := must(s.Verify(w.Context(), testRepo, func(string) {})), s.gc(); v.Oldest != 1 || v.Events != 1 || report.Oldest != 1 {
			t.Errorf("%+v, and %+v", v, report)
		}
	})
}

func TestKeyOutlastsThePurgeOfItsRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, litterBytes)))
		refuse := func(key byte) {
			s.log(wal.Entry{Request: wal.Request{ID: wal.RequestID{key}, Key: new(wal.Key)}, Refuse: &wal.Refuse{}})
		}
		refuse(1)
		s.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		refuse(2)
		for range 5 {
			time.Sleep(wal.KeyLifetime / 6)
			s.gc()
			if _, size := w.usage(wal.DataPrefix); size >= litterBytes {
				w.Fatalf("a key keeps %d bytes of a deleted repository", size)
			}
			if _, remembered := w.start().state().Receipt(wal.RequestID{2}); !remembered {
				w.Fatal("a young key is forgotten")
			}
		}
		time.Sleep(wal.KeyLifetime / 2)
		s.gc()
		w.checkNoData()
	})
}

func TestSweepAbortsNoUploadForItsAge(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.litter()
		old := []bucket.Upload{
			{Key: testRepo.NewKey(s.state().Generation+9, wal.KindPack), Begun: time.Now().AddDate(-1, 0, 0)},
			{Key: s.state().NewLFSKey(strings.Repeat("a", 64)).String(), Begun: time.Now().AddDate(-1, 0, 0)},
		}
		parts := &unfinished{s.client, slices.Clone(old)}
		s.config.Bucket = parts
		must(s.SweepAll(w.Context(), 100, func(string) {}))
		if !slices.Equal(parts.uploads, old) {
			w.Errorf("want both uploads left, since the log may yet name them, got %v", parts.uploads)
		}
	})
}

func TestVerifyFindsNoRepositoryInALogOfRefusals(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		if code := s.log(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: git.DefaultBranch, Old: hashtest.ID(1)}}}}); code != wal.Moved {
			w.Fatal(code)
		}
		if found, err := s.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrNoRepository) {
			w.Errorf("got %+v, %v; want no repository", found, err)
		}
	})
}

// A cold start reads every segment.
func TestSmallCheckpointsLeaveOneSegment(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		var tip git.ID
		for i := range 5 {
			tip = s.pushMany(tip, 10*i, 5-i)
			s.runJob(func(ctx context.Context, j *job) error { return j.Checkpoint(ctx) })
		}
		if segments := w.start().state().History; len(segments) != 1 {
			w.Errorf("there are %d segments of history", len(segments))
		}
	})
}
