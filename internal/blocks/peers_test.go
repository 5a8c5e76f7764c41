package blocks

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// readsWithin fails unless a file that has owners is read in time, by the fake clock.
func (s *server) readsWithin(t *testing.T, limit time.Duration, f stored) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if data, err := s.Read(ctx, f.link, Route{Shared: true}); err != nil || !bytes.Equal(data, f.data) || s.calls.Load() == 0 {
		t.Errorf("after %d calls to peers, the right bytes did not come within %v: %v", s.calls.Load(), limit, err)
	}
}

func TestBytesComeFromTheBucketIfTheOwnerFails(t *testing.T) {
	for name, answer := range map[string]func(context.Context, io.Writer) error{
		"it lies": func(_ context.Context, w io.Writer) error {
			_, err := w.Write(make([]byte, bucket.ChunkBytes))
			return err
		},
		"it goes in mid-answer": func(_ context.Context, w io.Writer) error { _, err := w.Write([]byte("x")); return err },
		"it is gone":            func(context.Context, io.Writer) error { return cluster.ErrUnreachable },
		"it is stuck":           stuck,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
				s.answer = answer
				s.spendAllowance()
				s.readsWithin(t, 6*time.Second, s.putForPeer(bucket.ChunkBytes+1))
			})
		})
	}
}

func TestHolderThatLacksAFileDoesNotReadIt(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world, s *server) {
		holder, lacked, held := w.server(1), w.put(100, blockBytes), w.put(100, blockBytes)
		holder.Remember(held.link.Key, held.data)
		must(s.Read(t.Context(), lacked.link, Route{Holder: holder.self}))
		must(s.Read(t.Context(), held.link, Route{Holder: holder.self}))
		if holder.reads.Load() > 0 || s.reads.Load() != 1 {
			t.Errorf("the holder read %d files and its caller %d, want 0 and 1", holder.reads.Load(), s.reads.Load())
		}
	})
}

func TestRequestWaitsForAStuckPeerOnlyOnceEvenAmongManyServers(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, _ *world, s *server) {
		s.view, s.answer = named(400), stuck
		s.before = func(ctx context.Context) error {
			clock.Sleep(ctx, backOffTime+time.Millisecond)
			return nil
		}
		s.readsWithin(t, 9*time.Second, s.putForPeer(3*bucket.ChunkBytes))
	})
}

func TestRequestDoesNotWaitForAPeerThatIsCutOff(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
		s.cutOff, s.answer = true, stuck
		s.spendAllowance()
		s.readsWithin(t, ownerPatience/2, s.putForPeer(2*bucket.ChunkBytes))
	})
}

func TestColdServerWaitsForAStuckPeerOnlyOnce(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
		s.answer = stuck
		s.spendAllowance()
		for _, f := range []stored{s.putForPeer(10), s.putForPeer(10), s.putForPeer(bucket.ChunkBytes + 1)} {
			s.readsWithin(t, time.Minute, f)
			if s.calls.Load() != 1 {
				t.Fatalf("peers were asked %d times", s.calls.Load())
			}
			time.Sleep(2 * time.Second)
		}
	})
}

// The owner answers pings, but has lost the store. All pings have been late, as on a crowded machine.
func TestLogDoesNotWaitLongForAStuckOwnerThoughAllPeersAreSlow(t *testing.T) {
	var took time.Duration
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s.view, s.answer, s.pingTime = named(18), stuck, 700*time.Millisecond
		s.spendAllowance()
		for _, peer := range s.view[1:5] {
			s.config.Watchdog.Alive(peer)
			time.Sleep(time.Second)
		}
		if got := s.config.Watchdog.Stretch(ownerPatience); got < 12*time.Second {
			t.Fatalf("the late pings have stretched the patience only to %v", got)
		}
		f := stored{data: []byte("entries")}
		for owner := s.self; owner == s.self; owner, _ = s.nextOwner(call{Piece: f.link}, forLog) {
			f.link = must(bucket.Write(t.Context(), w.store, wal.Repo("acme/app").NewKey(1, wal.KindRecord), f.data))
		}
		begun := time.Now()
		s.readsWithin(t, time.Minute, f)
		took = time.Since(begun)
	})
	if took > 3*time.Second {
		t.Errorf("a record was awaited for %v", took)
	}
}

func FuzzCall(f *testing.F) {
	w := newWorld(f, 1)
	file, recent := w.put(blockBytes+10, blockBytes), w.put(13, blockBytes)
	far := bucket.Link{Key: recent.link.Key, Offset: math.MaxInt64, Size: 2, Sums: recent.link.Sums}
	for _, c := range []call{
		{Piece: recent.link}, {Piece: far}, {Piece: far, Lane: forZone},
		{Piece: file.link.Slice(1, 2), File: file.link, BlockBytes: blockBytes, Lane: forZone},
		{Piece: file.link, File: file.link, BlockBytes: bucket.ChunkBytes, Lane: forGroup},
		{Piece: bucket.Link{Key: file.link.Key, Offset: blockBytes, Size: blockBytes, Sums: recent.link.Sums}, File: bucket.Link{Key: file.link.Key, Size: math.MinInt64}, BlockBytes: blockBytes, Lane: forZone},
	} {
		f.Add(must(cbor.Marshal(c)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		s := w.server(0)
		s.Remember(recent.link.Key, recent.data)
		var answer bytes.Buffer
		_ = s.serve(t.Context(), cluster.Member{}, body, &answer)
		if !bytes.Contains(recent.data, answer.Bytes()) && !bytes.Contains(file.data, answer.Bytes()) {
			t.Fatalf("%q is served", answer.Bytes())
		}
		for range keepTime / time.Second {
			s.Tick()
		}
	})
}

// readEverywhere has all servers read a file at once, and returns the blocks that the bucket sent.
func (w *world) readEverywhere(t *testing.T, file stored) (blocks int) {
	var group sync.WaitGroup
	for _, s := range w.servers {
		s.slow()
	}
	for _, s := range w.servers {
		f := s.open(file)
		group.Go(func() { must(0, f.read(t.Context(), 0, len(file.link.Sums))) })
	}
	group.Wait()
	for _, s := range w.servers {
		blocks += s.blocksRead()
	}
	return blocks
}

func TestZoneReadsABlockOnceAndNoServerSendsItToAll(t *testing.T) {
	for _, servers := range []int{3, smallZone + 1, 107} {
		inWorld(t, servers, func(t *testing.T, w *world, _ *server) {
			if read := w.readEverywhere(t, w.put(blockBytes, blockBytes)); read != 1 {
				t.Errorf("%d servers read a block %d times", servers, read)
			}
			for _, s := range w.servers {
				if float64(s.served.Load()) > 2*math.Sqrt(float64(servers)) {
					t.Errorf("of %d servers, one sent it %d times", servers, s.served.Load())
				}
			}
		})
	}
}

// Owners are drawn by lot, so one server may own several stripes of a file. The less each costs it, the less that matters.
func TestZonesOwnerDoesNotServeItsGroupToo(t *testing.T) {
	const groups = 5
	inWorld(t, groups*groups, func(t *testing.T, w *world, _ *server) {
		w.readEverywhere(t, w.put(blockBytes, blockBytes))
		for _, s := range w.servers {
			if sent := s.served.Load(); sent > groups {
				t.Errorf("%s sent a block %d times, want at most %d", s.self.Name, sent, groups)
			}
		}
	})
}

// With room for one call in each lane, a circle of waits would end only by a timeout.
func TestServersThatDisagreeOnTheZoneNeverWaitInACircle(t *testing.T) {
	for seed := range uint64(3) {
		inWorld(t, 30, func(t *testing.T, w *world, _ *server) {
			random := rand.New(rand.NewPCG(seed, 1))
			for _, m := range w.members {
				s := w.servers[m]
				s.view = slices.Clone(w.members)
				random.Shuffle(len(s.view), func(i, j int) { s.view[i], s.view[j] = s.view[j], s.view[i] })
				s.view = s.view[:len(s.view)-random.IntN(4)] // It may even lack itself.
				s.laneBytes = stripeBytes
				for l := range s.limits {
					s.limits[l] = semaphore.NewWeighted(stripeBytes)
				}
			}
			if read := w.readEverywhere(t, w.put(3*stripeBytes, blockBytes)); read > 3*12 {
				t.Errorf("12 blocks cost %d", read)
			}
			for _, s := range w.servers {
				if s.ownersResume.Load() > 0 {
					t.Errorf("%s gave up on an owner", s.self.Name)
				}
			}
		})
	}
}

func TestOwnerKeepsABlockForAWhileAndMendsIt(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world, s *server) {
		owner, file := w.server(1), w.put(100, blockBytes)
		for !s.asksPeer(file) {
			file = w.put(100, blockBytes)
		}
		for i, before := range []func(){func() {}, func() { owner.Tick() }, func() { owner.damage(file, 0) }} {
			before()
			f := reader{must(s.Open(file.link, nil, func() bool { return true })), file}
			must(0, f.read(t.Context(), 0, 1))
			f.Release()
			if want := int64(1 + i/2); owner.reads.Load() != want || s.reads.Load() > 0 {
				t.Fatalf("step %d: the owner has read %d times and its caller %d; want %d and 0", i, owner.reads.Load(), s.reads.Load(), want)
			}
		}
		for range keepTime / time.Second {
			owner.Tick()
		}
		if owner.disk.Usage() > 0 {
			t.Error("the owner still holds the block")
		}
	})
}

func (s *server) asksPeer(f stored) bool {
	owner, _ := s.nextOwner(call{Piece: f.link, File: f.link}, forRequest)
	return owner != s.self
}

func TestWhatIsNotSharedIsReadFromTheBucketAndNotKept(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
		f := s.putForPeer(100)
		must(s.Read(t.Context(), f.link, Route{}))
		if _, kept := s.recent.get(f.link); kept || s.calls.Load() > 0 {
			t.Errorf("after %d calls to peers, it is kept: %v", s.calls.Load(), kept)
		}
	})
}

func TestOneSlowPeerSparesARequestTheOthers(t *testing.T) {
	for _, via := range []Route{{Shared: true}, {Holder: cluster.Member{Name: "s1"}}} {
		inWorld(t, 1, func(t *testing.T, _ *world, s *server) {
			s.view, s.answer = named(400), stuck
			s.spendAllowance()
			for want, pause := range []time.Duration{0, backOffTime} {
				time.Sleep(pause)
				for range 5 {
					must(s.Read(t.Context(), s.putForPeer(10).link, via))
				}
				if s.calls.Load() != int64(want+1) {
					t.Errorf("by %+v, %d peers were asked, want %d", via, s.calls.Load(), want+1)
				}
			}
		})
	}
}

func TestStripeHasOneOwnerAndAFileHasMany(t *testing.T) {
	inWorld(t, smallZone, func(t *testing.T, w *world, s *server) {
		f := s.open(w.put(16*stripeBytes, blockBytes))
		must(0, errors.Join(f.read(t.Context(), 2, 64), w.server(1).open(f.stored).read(t.Context(), 4, 64)))
		var reads int64
		for _, owner := range w.servers {
			reads += owner.reads.Load()
			if owner.reads.Load() > 8 {
				t.Errorf("%s owns %d stripes of 16", owner.self.Name, owner.reads.Load())
			}
		}
		if reads != 16 {
			t.Errorf("16 stripes cost %d reads", reads)
		}
	})
}

// Each step allows for the next one's patience, so that a stuck owner sends only its groups' owners to the bucket.
func TestGroupOutlastsAStuckOwner(t *testing.T) {
	const servers = 25
	inWorld(t, servers, func(t *testing.T, w *world, s *server) {
		file := w.put(100, blockBytes)
		first, _ := s.nextOwner(call{Piece: file.link, File: file.link}, forGroup)
		owner := w.servers[first]
		owner.hold()
		owner.open(file).begin(t, 0, 1)
		var group sync.WaitGroup
		var reads atomic.Int64
		for _, other := range w.servers {
			if other != owner {
				other.spendAllowance()
				f := other.slow().open(file)
				group.Go(func() {
					must(0, f.read(t.Context(), 0, 1))
					reads.Add(other.reads.Load())
				})
			}
		}
		group.Wait()
		if reads.Load() > 4+4 { // The other groups' owners, and the rest of its own group.
			t.Errorf("%d servers of %d read the bucket", reads.Load(), servers)
		}
	})
}

func TestHolderHasLongerForALargerFile(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world, s *server) {
		f := w.put(bucket.ChunkBytes/2, bucket.ChunkBytes)
		s.answer = func(ctx context.Context, to io.Writer) error {
			clock.Sleep(ctx, 2*holderPatience)
			_, _ = to.Write(f.data)
			return ctx.Err()
		}
		must(s.Read(t.Context(), f.link, Route{Holder: w.members[1]}))
		must(s.Read(t.Context(), f.link, Route{}))
		if s.reads.Load() > 0 {
			t.Error("the bucket was asked")
		}
	})
}

// A holder is given up before it would be pinged.
func TestHolderThatIsCutOffLeavesTheRanking(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world, s *server) {
		s.cutOff, s.answer = true, stuck
		s.spendAllowance()
		must(s.Read(t.Context(), w.put(10, blockBytes).link, Route{Holder: w.members[1]}))
		time.Sleep(time.Second)
		if s.suspected.Load() == 0 {
			t.Error("it is not suspected")
		}
	})
}

func TestCallIsPassedOnOnlyFromAGroupToItsZone(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, _ *world, s *server) {
		s.view, s.answer = named(100), stuck
		for range 50 {
			c := call{Piece: s.putForPeer(10).link, Lane: forZone}
			first, firstLane := s.nextOwner(c, forRequest)
			owner, ownerLane := s.nextOwner(c, forGroup)
			if ownerLane != forZone || (first == owner) != (firstLane == forZone) {
				t.Fatalf("a request asks %s in lane %d, and a group %s in lane %d", first.Name, firstLane, owner.Name, ownerLane)
			}
			c.File, c.BlockBytes = c.Piece, blockBytes
			must(s.readForPeer(t.Context(), c))
		}
		if s.calls.Load() > 0 {
			t.Error("a server that was taken for the owner asked another")
		}
	})
}

// Readers leave at any moment, the bucket fails now and then, and no disk holds a whole file.
func TestEverythingAtOnceGivesRightBytesAndLeavesNothing(t *testing.T) {
	inWorld(t, smallZone+2, func(t *testing.T, w *world, _ *server) {
		files := []stored{w.put(24*blockBytes, blockBytes), w.put(5*stripeBytes, stripeBytes)}
		for i := range w.members {
			s := w.start(i, t.TempDir(), int64(i)*2*blockBytes+1, int64(i%2)*stripeBytes)
			s.before = func(ctx context.Context) error {
				if clock.Sleep(ctx, rand.N(roundTrip)) && rand.N(10) == 0 {
					return errBroken
				}
				return nil
			}
		}
		var group sync.WaitGroup
		for i := range 3 * len(w.members) {
			group.Go(func() {
				for range 10 {
					w.server(i%len(w.members)).readAtRandom(t, files[rand.N(2)])
				}
			})
		}
		group.Wait()
	})
}

func (s *server) readAtRandom(t *testing.T, file stored) {
	f := reader{must(s.Open(file.link, nil, func() bool { return true })), file}
	defer f.Release()
	ctx, cancel := context.WithTimeout(t.Context(), rand.N(3*roundTrip))
	defer cancel()
	first := rand.N(18)
	err := f.read(ctx, first, first+2)
	if err == nil && rand.N(4) == 0 {
		var view []byte
		if view, err = f.View(ctx, blockBytes-1, blockBytes+1); err == nil && !bytes.Equal(view, f.data[blockBytes-1:][:2]) {
			t.Error("a view has wrong bytes")
		}
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, errBroken) && !errors.Is(err, cache.ErrFull) {
		t.Error(err)
	}
	s.Tick()
}

func TestCommitterOwnsNoBlocksInALargeZone(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, _ *world, s *server) {
		s.view = named(2 * smallZone)
		for _, committer := range s.view {
			s.config.Spared = func(string) []cluster.Member { return []cluster.Member{committer} }
			for range 50 {
				c := call{Piece: s.putForPeer(10).link}
				if owner, _ := s.nextOwner(c, forGroup); owner == committer {
					t.Fatalf("the committer, %s, owns a block", owner.Name)
				}
			}
		}
	})
}
