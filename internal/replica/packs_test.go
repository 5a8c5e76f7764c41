package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func TestRefsAreServedWithNoPack(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(1, largeBytes))
		downloads := reader.count(packReads)
		snap := reader.confirm()
		defer snap.Release()
		synctest.Wait()
		if snap.RefStats.Count != 1 || downloads.Load() > 0 {
			t.Fatalf("%d refs cost %d downloads", snap.RefStats.Count, downloads.Load())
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

func TestColdReplicaReadsNothingOfHugePacksButTheirTails(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		small := writer.push(newBlob(1, 100))
		for seed := range byte(5) {
			writer.push(newBlob(seed, 2*bucket.ChunkBytes))
		}
		writer.gc()
		reader.serves(small)
		time.Sleep(time.Minute)
		if read := reader.metric("kedge_replica_range_read_bytes_total"); read > 0 {
			t.Errorf("%d bytes of blocks were read", read)
		}
	})
}

func TestColdReplicaTakesSmallPacksAFewAtATime(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		var blobs []blob
		for seed := range byte(100) {
			blobs = append(blobs, writer.push(newBlob(seed, wal.MaxInlinePackBytes)))
		}
		var begun atomic.Int64
		held := make(chan struct{})
		reader.when(packReads, func(_ context.Context, apply func() error) error {
			begun.Add(1)
			<-held
			return apply()
		})
		_, release := reader.hold()
		defer release()
		synctest.Wait()
		if begun.Load() == 0 || begun.Load() > 32 {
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
	data := b.pack()
	output := &wal.Pack{Link: must(bucket.Write(s.t.Context(), s.store, testRepo.NewKey(snap.Generation, wal.KindPack), data)), Repacked: true}
	e := wal.Entry{Repack: &wal.Repack{Inputs: []string{snap.Packs[0].Link.Name()}, Outputs: []*wal.Pack{output}}}
	must(0, e.AttachTail(output, must(pack.Open(data)), bytes.NewReader(data)))
	s.log(e)
}

func TestRepackMovesNoBytesUntilTheyAreNeeded(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		reader.serves(b)
		reads := reader.count(packReads)
		writer.rewrite(b)
		reader.serves()
		time.Sleep(time.Minute)
		if reads.Load() > 0 {
			t.Errorf("a repack cost %d reads", reads.Load())
		}
		reader.serves(b)
		writer.log(wal.Entry{Condemn: &wal.Condemn{}}) // The successor outlives the generation.
		reader.serves(b)
		if reads.Load() != 1 || len(reader.files()) != 1 {
			t.Fatalf("after %d reads, the disk holds %v", reads.Load(), reader.files())
		}
	})
}

func TestFoldedObjectsAreServedFromMemory(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		base := writer.push(newBlob(1, 1000))
		blobs := []blob{base, writer.push(base.edited())}
		reader.serves(blobs...)
		writer.foldAll()
		// The new pack's tail is read in the background, but nothing may wait for that.
		time.AfterFunc(time.Second, reader.holdBack(packReads))
		begun := time.Now()
		reader.serves(blobs...)
		if waited := time.Since(begun); waited > 0 {
			t.Errorf("after a fold, objects that were here took %v", waited)
		}

		snap := reader.confirm()
		defer snap.Release()
		complete := must(snap.Objects(t.Context()).Complete())
		if o := must(complete.Oldest(base.id())); !slices.Contains(complete.Files(), o.File) {
			t.Error("a complete set has answered from a pack that is not listed")
		}
	})
}

func TestCollectedObjectIsNotServedFromAFoldedPack(t *testing.T) {
	for name, meanwhile := range map[string]func(writer, reader *server){
		"idle throughout": func(*server, *server) {},
		"saw the fold": func(writer, reader *server) {
			writer.foldAll()
			reader.confirm().Release()
		},
		"saw it condemned": func(writer, reader *server) {
			snap := writer.confirm()
			defer snap.Release()
			writer.log(wal.Entry{Condemn: &wal.Condemn{Packs: []string{snap.Packs[0].Link.Name()}}})
			reader.confirm().Release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, writer, reader *server) {
				secret := writer.push(newBlob(1, 1000))
				reader.serves(secret)
				writer.expire(secret)
				meanwhile(writer, reader)
				writer.gc()
				writer.gc()
				snap := reader.confirm()
				defer snap.Release()
				for _, set := range []*pack.Set{snap.Live(t.Context()), snap.Objects(t.Context())} {
					if err := read(set, secret); !errors.Is(err, pack.ErrMissing) {
						t.Errorf("got %v, want a missing object", err)
					}
				}
			})
		})
	}
}

func TestNewRepositoryHasNoFoldedObjectsOfTheDeletedOne(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		secret := writer.push(newBlob(1, 1000))
		writer.log(wal.Entry{Delete: &wal.Delete{}})
		reader.confirm().Release()
		writer.push(newBlob(2, 1000))
		snap := reader.confirm()
		defer snap.Release()
		if err := read(snap.Objects(t.Context()), secret); !errors.Is(err, pack.ErrMissing) {
			t.Errorf("got %v, want a missing object", err)
		}
	})
}

// Replicas that are open or costly are not evicted, however much they hold.
func TestFoldedObjectsOfAllRepositoriesShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes, repositories = 16 << 20, 12
		disk, metrics := must(cache.Open(t.TempDir(), 0)), prometheus.NewRegistry()
		defer disk.Close()
		set := propose.New(replica.Config{Bucket: buckettest.NewMemory(), Cache: disk, MemoryBytes: memoryBytes, Metrics: metrics}, propose.Config{})
		defer set.Close()
		var s *server
		for i := range repositories {
			s = &server{t: t, Proposer: set.Open(wal.Repo(fmt.Sprint("acme/app", i))), metrics: metrics}
			defer s.Close()
			for seed := range byte(3) {
				s.push(newBlob(seed, 100<<10))
			}
			s.foldAll()
		}
		if held := s.metric("kedge_replica_heap_bytes"); held == 0 || held > memoryBytes/16 {
			t.Errorf("the replicas hold %d bytes of folded packs, want some and at most %d", held, memoryBytes/16)
		}
		time.Sleep(time.Minute)
		if held := s.metric("kedge_replica_heap_bytes"); held > 0 {
			t.Errorf("quiet replicas keep %d bytes from the busy ones", held)
		}
	})
}

// foldAll replaces all packs with one, and closes no generation.
func (s *server) foldAll() {
	snap := s.confirm()
	defer snap.Release()
	objects, repack := snap.Objects(s.t.Context()), new(wal.Repack)
	var out bytes.Buffer
	w := must(pack.NewWriter(&out, objects.Len(), nil))
	for i, file := range objects.Files() {
		repack.Inputs = append(repack.Inputs, snap.Packs[i].Link.Name())
		must(0, w.Keep(must(file.At(0)), objects))
	}
	must(0, w.Close())
	link := bucket.NewLink(s.Repo().NewKey(snap.Generation, wal.KindPack), out.Bytes())
	must(0, s.Store(s.t.Context(), link, scratch.SpoolOf(out.Bytes())))
	repack.Outputs = []*wal.Pack{{Link: link, Repacked: true}}
	s.log(wal.Entry{Repack: repack})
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
		large := writer.push(newBlob(1, largeBytes))
		writer.push(newBlob(2, wal.MaxInlinePackBytes))
		snap := reader.confirm()
		defer snap.Release()
		writer.gc()
		// Only the first one's tail came in the log.
		if err := read(pack.NewSet(nil, must(snap.Files(t.Context(), snap.Packs[:1]))...), large); !errors.Is(err, pack.ErrGone) {
			t.Errorf("reading gave %v", err)
		}
		if _, err := snap.Files(t.Context(), snap.Packs); !errors.Is(err, pack.ErrGone) {
			t.Errorf("opening gave %v", err)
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

func TestPackThatIsSweptOnItsWayIsGivenUp(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		reader.serves(writer.push(newBlob(1, 100)))
		letGo := reader.holdBack(packReads)
		garbage := writer.push(newBlob(2, wal.MaxInlinePackBytes))
		writer.log(wal.Entry{Condemn: &wal.Condemn{}})
		_, release := reader.hold()
		release()
		writer.expire(garbage)
		writer.gc()
		reader.confirm().Release()
		letGo()
		time.Sleep(time.Second)
		reads := reader.count(packReads)
		time.Sleep(time.Minute)
		if reads.Load() > 0 || reader.metric("kedge_lost_files") > 0 {
			t.Fatal("the replica is still looking for a pack")
		}
	})
}

func TestPreviewedPackIsHereWhenItsEntryComes(t *testing.T) {
	for _, honest := range []bool{true, false} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			var blobs []blob
			for i := range 8 {
				blobs = append(blobs, writer.push(newBlob(byte(i), largeBytes/4)))
			}
			reader.serves(blobs...)
			writer.gc()
			repacked := writer.confirm()
			defer repacked.Release()
			previewed := *repacked.Packs[0]
			if !honest {
				previewed.Tail = previewed.Link
				previewed.Tail.Sums = []bucket.Sum{{}}
			}
			reader.Preview(t.Context(), previewed, previewed.Link.Size)

			reads := reader.count(packReads)
			reader.serves(blobs...)
			if honest != (reads.Load() == 0) {
				t.Errorf("%d reads after a preview that was honest: %t", reads.Load(), honest)
			}
		})
	}
}

// Packs are read side by side, so one that is not found ends the others' contexts with that cause.
func TestPackIsNotTakenForSweptBecauseAnotherWas(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		letGo := reader.holdBack(packReads)
		snap := reader.confirm()
		defer snap.Release()
		source := snap.Objects(t.Context()).Files()[0].Source()
		writer.rewrite(b)
		reader.confirm().Release()

		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(bucket.ErrNotFound)
		if err := source.Prepare(ctx, 0, 1); err == nil || errors.Is(err, pack.ErrGone) {
			t.Errorf("the read that is cut off gives %v", err)
		}
		letGo()
		if err := source.Prepare(t.Context(), 0, 1); err != nil {
			t.Errorf("the pack is still in the bucket, but: %v", err)
		}
	})
}
