package replica_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func TestRefsAreServedWithNoPack(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(1, largeBytes))
		downloads := reader.count(packReads)
		snap := reader.confirm()
		defer snap.Release()
		synctest.Wait()
		if snap.RefCount != 1 || downloads.Load() > 0 {
			t.Fatalf("%d refs cost %d downloads", snap.RefCount, downloads.Load())
		}
	})
}

func TestOnlyARequestThatNeedsAPackWaitsForIt(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		large, small := writer.push(newBlob(1, largeBytes)), writer.push(newBlob(2, 100))
		letGo := reader.holdBack(packReads)
		reader.serves(small)
		time.AfterFunc(time.Minute, letGo)
		reader.serves(large)
	})
}

func TestColdReplicaTakesHugePacksAFewAtATime(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		const packs, chunks = 20, 32
		small := writer.push(newBlob(1, 100))
		for range packs {
			key := writer.Repo().NewKey(0, wal.KindPack)
			link := bucket.Link{Key: key, Size: chunks * bucket.ChunkBytes, Sums: make([]bucket.Sum, chunks)}
			writer.log(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: link}}})
		}
		reader.when(packReads, func(ctx context.Context, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		reader.serves(small)
		synctest.Wait()
		if begun := reader.metric("kedge_cache_bytes") / (chunks * bucket.ChunkBytes); begun == 0 || begun > packs/2 {
			t.Errorf("%d downloads have begun", begun)
		}
		if missing := reader.metric("kedge_replica_missing_bytes"); missing != packs*chunks*bucket.ChunkBytes {
			t.Errorf("%d bytes are said to be missing", missing)
		}
	})
}

func TestColdReplicaTakesSmallPacksAFewAtATime(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		var blobs []blob
		for seed := range byte(30) {
			blobs = append(blobs, writer.push(newBlob(seed, wal.MaxInlinePackBytes)))
		}
		var begun atomic.Int64
		held := make(chan struct{})
		reader.when(packReads, func(_ context.Context, apply func() error) error {
			begun.Add(1)
			<-held
			return apply()
		})
		reader.confirm().Release()
		reader.Preload()
		synctest.Wait()
		if begun.Load() == 0 || begun.Load() > 8 {
			t.Errorf("%d downloads at once", begun.Load())
		}
		close(held)
		reader.serves(blobs...)
	})
}

func TestReplicaThatFellBehindASweepStartsFromTheCheckpoint(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		first := writer.push(newBlob(1, 100))
		reader.serves(first)
		second := writer.push(newBlob(2, 100))
		writer.gc()
		reader.serves(first, second)
		if n := reader.metric("kedge_replica_restores_total"); n != 2 {
			t.Fatalf("the replica was built %d times", n)
		}
	})
}

// rewrite replaces the repository's only pack, which holds the blob, with another.
func (s *server) rewrite(b blob) {
	snap := s.confirm()
	defer snap.Release()
	link := must(bucket.Write(s.t.Context(), s.store, testRepo.NewKey(snap.Generation, wal.KindPack), b.pack()))
	s.log(wal.Entry{Repack: &wal.Repack{Inputs: []string{snap.Packs[0].Link.Name()}, Outputs: []*wal.Pack{{Link: link, Repacked: true}}}})
}

func TestReplacedPacksAreServedUntilTheirSuccessorArrives(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		reader.serves(b)
		letGo := reader.holdBack(packReads)
		writer.rewrite(b)
		reader.serves(b)
		writer.log(wal.Entry{Condemn: &wal.Condemn{}}) // The successor outlives the generation.
		reader.serves(b)
		letGo()
		synctest.Wait()
		if len(reader.files()) != 1 {
			t.Fatalf("the disk holds %v", reader.files())
		}
	})
}

// The reader has the object's pack, and lacks the pack of what the collection kept.
func TestCollectedObjectIsNotServedFromAReplacedPack(t *testing.T) {
	for name, meanwhile := range map[string]func(writer, reader *server, secret blob){
		"idle throughout": func(*server, *server, blob) {},
		"saw it repacked": func(writer, reader *server, secret blob) {
			writer.rewrite(secret)
			reader.confirm().Release()
		},
		"saw it condemned": func(writer, reader *server, _ blob) {
			snap := writer.confirm()
			defer snap.Release()
			writer.log(wal.Entry{Condemn: &wal.Condemn{Packs: []string{snap.Packs[0].Link.Name()}}})
			reader.confirm().Release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, writer, reader *server) {
				secret := writer.push(newBlob(1, largeBytes))
				reader.serves(secret)
				letGo := reader.holdBack(packReads)
				writer.expire(secret)
				meanwhile(writer, reader, secret)
				kept := writer.push(newBlob(2, largeBytes))
				writer.gc()
				writer.gc()

				snap := reader.confirm()
				defer snap.Release()
				time.AfterFunc(time.Second, letGo)
				ctx := t.Context()
				for _, set := range []*pack.Set{snap.Live(ctx).Or(snap.Copyable(ctx)), snap.Objects(ctx)} {
					if err := read(set, secret); !errors.Is(err, pack.ErrMissing) {
						t.Errorf("got %v", err)
					}
				}
				reader.serves(kept)
			})
		})
	}
}

func TestSnapshotKeepsItsFilesThroughACollection(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, _ *server) {
		b := writer.push(newBlob(1, largeBytes))
		writer.serves(b)
		snap := writer.confirm()
		writer.expire(b)
		writer.gc()
		time.Sleep(time.Minute)
		if err := read(snap.Objects(t.Context()), b); err != nil {
			t.Fatal(err)
		}
		snap.Release()
		if len(writer.files()) > 0 {
			t.Fatalf("the disk holds %v", writer.files())
		}
	})
}

func TestDeltaIsServedThoughItsBaseIsCollectedBeforeItArrives(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		base := writer.push(newBlob(1, largeBytes))
		delta := writer.push(base.edited())
		writer.expire(base)
		letGo := reader.holdBack(packReads)
		time.AfterFunc(time.Second, func() {
			writer.gc()
			letGo()
		})
		reader.serves(delta)
	})
}

func TestPushMayCopyFromAPackThatIsCondemnedBeforeItArrives(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		snap := reader.confirm()
		defer snap.Release()
		writer.log(wal.Entry{Condemn: &wal.Condemn{Packs: []string{snap.Packs[0].Link.Name()}}})
		reader.confirm().Release()
		if err := read(snap.Live(t.Context()).Or(snap.Copyable(t.Context())), b); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFilesSaysWhenAPackIsGoneForGood(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(1, largeBytes))
		snap := reader.confirm()
		defer snap.Release()
		writer.gc()
		if _, err := snap.Files(t.Context(), snap.Packs); !errors.Is(err, replica.ErrSuperseded) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestRequestFailsOnlyWhileItsDownloadKeepsFailing(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		var failing atomic.Bool
		failing.Store(true)
		reader.when(packReads, func(_ context.Context, apply func() error) error {
			if failing.Load() {
				return errStore
			}
			time.Sleep(time.Minute)
			return apply()
		})
		snap := reader.confirm()
		defer snap.Release()
		if err := read(snap.Objects(t.Context()), b); !errors.Is(err, errStore) {
			t.Fatalf("got %v", err)
		}

		// The download is now long but healthy, and the log moves meanwhile.
		failing.Store(false)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, reader.tick)
		reader.serves(b)
	})
}

func TestSuccessorOfADeletedRepositoryServesNothingOfIt(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		secret := writer.push(newBlob(1, 100))
		reader.serves(secret)
		writer.log(wal.Entry{Delete: &wal.Delete{}})
		writer.push(newBlob(2, largeBytes))
		defer reader.holdBack(packReads)()
		snap := reader.confirm()
		defer snap.Release()
		if _, found, _ := snap.Objects(t.Context()).Find(secret.id()); found {
			t.Fatal("the old repository's object is served")
		}
	})
}

// A pushed pack that is still on its way when it is replaced stays wanted, since
// it should come sooner than its replacement. Here it is swept instead.
func TestPackThatIsSweptOnItsWayIsGivenUp(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		reader.serves(writer.push(newBlob(1, 100)))
		reader.Preload()
		time.Sleep(2 * time.Second) // The replica is warm.
		letGo := reader.holdBack(packReads)
		garbage := writer.push(newBlob(2, largeBytes))
		writer.log(wal.Entry{Condemn: &wal.Condemn{}})
		reader.confirm().Release()
		writer.expire(garbage)
		writer.gc()
		reader.confirm().Release()
		letGo()
		time.Sleep(time.Minute)
		snap := reader.confirm()
		defer snap.Release()
		if !snap.Complete() {
			t.Fatal("the replica is still waiting for a pack")
		}
	})
}
