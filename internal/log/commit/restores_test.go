package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// An operator backs the bucket up after every write, and puts backups back between any two calls.
// Calls are also late, fail, or lose their answers, so a server may as well have died at any of them.
//
// The last restore of a story is not left to chance. Each swap is tried on the first backup that has
// the version that it replaces. Later ones have all its files, so that is the worst that could be put back.
type operator struct {
	w *world

	mu   sync.Mutex
	dice *rand.Rand
	// left is the restores that are still to come, and made those that have been.
	left, made int
	// history is the backups from which the bucket descends, and first the earliest with each version of the index.
	history []*buckettest.Memory
	first   map[bucket.Version]*buckettest.Memory
	// heads is all that have been current. A replica may still have any of them.
	heads  []Head
	broken error
	// tagged says that the store keeps tags, and that backups do.
	tagged bool
	// trace is nil unless restores may go to and fro, among the latest backups of any history.
	trace *trace
}

// watched is one server's way to the bucket. It sends no twins.
type watched struct {
	bucket.Bucket
	o *operator
}

func (b watched) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	b.o.try(old, body)
	return b.Bucket.Swap(ctx, key, old, body, opts...)
}

func (o *operator) client() bucket.Bucket {
	store := o.w.bucket.Client()
	store.Intercept(o.call)
	return watched{store, o}
}

func (o *operator) roll(n int) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.dice.IntN(n)
}

func (o *operator) upTo(d time.Duration) time.Duration { return time.Duration(o.roll(int(d))) }

func (o *operator) call(_ context.Context, call buckettest.Call, apply func() error) error {
	time.Sleep(o.upTo(writeTime))
	defer time.Sleep(o.upTo(readTime))
	mishap := o.roll(50)
	switch mishap {
	case 0:
		return errStore
	case 1, 2, 3:
		time.Sleep(o.upTo(8 * writeTime))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.left > 0 && o.dice.IntN(12) == 0 {
		o.left, o.made = o.left-1, o.made+1
		kept := max(1, len(o.history)-1-o.dice.IntN(1+o.dice.IntN(5)))
		backup := o.history[kept-1]
		if o.trace == nil {
			o.history = o.history[:kept]
		} else {
			o.trace.restore(o.w, backup)
		}
		if o.tagged {
			o.w.bucket.Become(backup)
		} else {
			o.w.become(backup)
		}
	}
	err := apply()
	if err == nil && (call.Op == buckettest.Put || call.Op == buckettest.Swap) {
		o.backUpLocked()
	}
	if err == nil && o.trace != nil {
		o.trace.call(o.w, call)
	}
	if mishap == 4 {
		return errStore
	}
	return err
}

func (o *operator) backUpLocked() {
	backup, head := o.w.bucket.Copy(), o.w.head()
	o.history = append(o.history, backup)
	if o.first[head.Version] == nil {
		o.first[head.Version], o.heads = backup, append(o.heads, head)
	}
}

// try makes a swap on a copy of the worst backup. A second restore may bring back what the first has undone. Later ones only go back.
func (o *operator) try(old bucket.Version, index []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.broken != nil || o.trace != nil || (o.made > 1 && !slices.Contains(o.history, o.first[old])) {
		return
	}
	after := &world{T: o.w.T, bucket: o.first[old].Copy()}
	must(after.bucket.Swap(o.w.Context(), testRepo.IndexKey(), old, index))
	if err := after.checkReadable(); err != nil {
		o.broken = fmt.Errorf("after restore %d: %w", o.made+1, err)
	}
}

// become makes the bucket exactly what a backup is.
func (w *world) become(backup *buckettest.Memory) {
	ctx := w.Context()
	for _, o := range must(w.bucket.List(ctx, "", "", 1<<20)) {
		must(0, w.bucket.Delete(ctx, o.Key))
	}
	for _, o := range must(backup.List(ctx, "", "", 1<<20)) {
		data, _, _ := backup.Get(ctx, o.Key, bucket.Absent)
		must(bucket.Write(ctx, w.bucket, o.Key, data))
	}
}

func (o *operator) recentHead() Head {
	back := o.roll(4)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.heads[max(0, len(o.heads)-1-back)]
}

// act does one thing that a server might.
func (o *operator) act(ctx context.Context, s *server) {
	store, head := s.bucket.now(), o.recentHead()
	switch o.roll(12) {
	case 0, 1:
		s.Submit(ctx, testRepo, newPush(100, new(wal.Key)), head)
	case 2:
		if pack, err := bucket.Write(ctx, store, testRepo.NewKey(0, wal.KindPack), []byte("pack")); err == nil {
			s.Submit(ctx, testRepo, proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: pack}}}), head)
		}
	case 3:
		if manifest, err := bucket.Write(ctx, store, testRepo.NewKey(0, wal.KindManifest), []byte("manifest")); err == nil {
			s.Install(ctx, testRepo, wal.Checkpoint{Position: head.Index.Position, Follows: head.Index.Checkpoint.Position, Link: manifest}, head, manifest.Key)
		}
	case 4, 5: // A repair.
		for _, record := range head.Index.Tail {
			if key := record.Link(testRepo).Key; record.Carried != nil && errors.Is(bucket.Look(ctx, store, key), bucket.ErrNotFound) {
				bucket.Write(ctx, store, key, wal.WithNewWriteNonce(record.Carried))
			}
		}
	default:
		s.Submit(ctx, testRepo, newPush(100, nil), head)
	}
}

// play has the servers act for a while, and waits until all is quiet.
func (o *operator) play() {
	o.backUpLocked()
	ctx, cancel := context.WithTimeout(o.w.Context(), 50*writeTime)
	defer cancel()
	var load sync.WaitGroup
	for i, s := range o.w.servers {
		s.peerless.Store(true)
		s.bucket.use(o.client())
		load.Go(func() {
			for clock.Sleep(ctx, o.upTo(time.Duration(2+4*i)*writeTime)) {
				load.Go(func() { o.act(ctx, s) })
			}
		})
	}
	load.Wait()
	time.Sleep(time.Minute)
}

func TestLogOutlastsAnyNumberOfRestores(t *testing.T) {
	const stories = 30
	for _, restores := range []int{1, 2, 4, 20} {
		t.Run(fmt.Sprint(restores+1, " restores"), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(0); seed < stories && !t.Failed(); seed++ {
				inWorld(t, 2, func(w *world) {
					w.servers[0].warmUp()
					o := &operator{w: w, dice: rand.New(rand.NewPCG(seed, uint64(restores))), left: restores, first: map[bucket.Version]*buckettest.Memory{}}
					o.play()
					o.mu.Lock()
					defer o.mu.Unlock()
					if err := cmp.Or(o.broken, w.checkReadable()); err != nil {
						w.Errorf("seed %d: the log cannot be read %v", seed, err)
					}
				})
			}
		})
	}
}

// The second restore undoes the first, and brings back a version that a replica has never stopped believing in.
func TestHintFromAnUndoneHistoryDoesNotCountAsALaterVersion(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.peerless.Store(true)
		a.submit(newProposal())
		back := w.backUp()
		a.warmUp()
		undone, forth := w.head(), w.backUp()
		back()

		swaps := 0
		b.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				switch swaps++; swaps {
				case 1:
					b.committerOf(testRepo).handle(arrival{known: undone})
				case 2:
					forth()
				}
			}
			return apply()
		}
		b.send(newApart())
		if err := w.checkReadable(); err != nil {
			w.Error(err)
		}
	})
}

// An index that a restore has undone may have had the record's bytes, so others may write it too.
func TestUnlinkedRecordThatAnotherHasWrittenAgainIsNotLinked(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.submit(newProposal())
		restore, key, swaps := w.backUp(), "", 0
		awaitListing()
		a.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if isRecordWrite(call) {
				key = call.Key
			}
			if call.Op != buckettest.Swap || swaps == 2 {
				return apply()
			}
			swaps++
			object, _, _ := w.bucket.Get(ctx, key, bucket.Absent)
			restore()
			err := apply()
			if swaps == 1 {
				restore = w.backUp()
				must(bucket.Write(ctx, w.bucket, key, wal.WithNewWriteNonce(object)))
			}
			return err
		}
		a.send(newApart())
		if err := w.checkReadable(); err != nil {
			w.Error(err)
		}
	})
}

// The first look is late, and sees a write that is newer than the rival's version too.
func TestSecondSightOfAMarkCountsOnlyAfterALaterVersion(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		record, data := wal.NewRecord(0, []wal.Proposal{newPush(100, nil)})
		index, key := new(wal.Index).Next(), record.Link(testRepo).Key
		index.Keep(record, data)
		version := must(w.bucket.Swap(w.Context(), testRepo.IndexKey(), bucket.Absent, index.Encode()))
		var restore func()
		a, swaps := w.servers[0], 0
		a.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			switch {
			case call.Key == key && restore == nil:
				must(w.bucket.Swap(ctx, testRepo.IndexKey(), version, index.Next().Encode()))
				restore = w.backUp()
				must(bucket.Write(ctx, w.bucket, key, wal.WithNewWriteNonce(data)))
			case call.Op == buckettest.Swap:
				swaps++
				if swaps == 2 {
					restore()
				}
			}
			return apply()
		}
		a.send(newApart())
		if err := w.checkReadable(); err != nil {
			w.Error(err)
		}
	})
}

func TestKeptRecordsOfAnEarlierBuildAreLetGo(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		index := new(wal.Index).Next()
		for range 2 {
			record, data := wal.NewRecord(0, []wal.Proposal{newPush(100, nil)})
			must(bucket.Write(w.Context(), w.bucket, record.Link(testRepo).Key, data)) // It has no mark.
			index.Keep(record, data)
		}
		must(w.bucket.Swap(w.Context(), testRepo.IndexKey(), bucket.Absent, index.Encode()))
		w.servers[0].submit(newApart())
		if head := w.head(); head.Index.Settled() != 3 || len(w.logOf(head)) != 3 {
			w.Errorf("the index still keeps %d records", len(head.Index.Kept()))
		}
	})
}

// The first attempt at a swap is held up, so its twin lands. It lands too, after a restore.
func TestSwapThatLosesToItsTwinDoesNotBringItsVersionBack(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.warmUp()
		var (
			restore = w.backUp()
			swaps   atomic.Int64
			held    func() error
		)
		a.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				switch swaps.Add(1) {
				case 1:
					held = apply
					<-ctx.Done()
					return ctx.Err()
				case 3:
					restore()
					must(0, held())
				}
			}
			return apply()
		}
		a.send(newApart())
		if err := w.checkReadable(); err != nil || swaps.Load() < 3 {
			w.Errorf("after %d swaps: %v", swaps.Load(), err)
		}
	})
}

// Something between the server and the store repeats a request, tag and all. The copy lands between two restores.
func TestWriteThatLandsAgainBetweenTwoRestoresLosesNoFile(t *testing.T) {
	var wrong error
	inWorld(t, 1, func(w *world) {
		w.bucket.KeepTags(true)
		a := w.servers[0]
		a.submit(newProposal())
		var (
			restore = w.backUp()
			again   func() error
			swaps   int
		)
		awaitListing()
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isRecordWrite(call) {
				again = apply
			}
			if call.Op != buckettest.Swap || swaps == 2 {
				return apply()
			}
			swaps++
			restore()
			err := apply()
			if swaps == 1 {
				restore = w.backUp()
				must(0, again())
			}
			return err
		}
		a.send(newApart())
		wrong = w.checkReadable()
	})
	knownbug.ShowsAs(t, "write-that-lands-twice", wrong, bucket.ErrNotFound.Error())
}

// forgetful is a store with two gateways, of which one passes no metadata on.
type forgetful struct {
	bucket.Bucket
	// forgets chooses the gateway for a read.
	forgets func(key string) bool
}

func (f forgetful) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	if !f.forgets(key) {
		return f.Bucket.ReadAt(ctx, key, dst, offset, opts...)
	}
	return f.Bucket.ReadAt(ctx, key, dst, offset, append(opts, bucket.TagInto(new(bucket.Tag)))...)
}

// forgetEveryOther has the first read of each file lack its metadata, and every other one after that.
func (s *server) forgetEveryOther() {
	var (
		mu    sync.Mutex
		reads = map[string]int{}
	)
	s.w.bucket.KeepTags(true)
	s.bucket.use(forgetful{s.bucket.now(), func(key string) bool {
		mu.Lock()
		defer mu.Unlock()
		reads[key]++
		return reads[key]%2 == 1
	}})
}

// pushPackInTime gives a push with a pack as long as its receiver would.
func (s *server) pushPackInTime() error {
	ctx, cancel := context.WithTimeout(s.w.Context(), 12*time.Second)
	defer cancel()
	_, _, err := s.Submit(ctx, testRepo, proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: s.write(wal.KindPack)}}}), Head{})
	return err
}

func TestPushLandsThoughSomeReadsLackMetadata(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.servers[0].forgetEveryOther()
		if err := w.servers[0].pushPackInTime(); err != nil {
			w.Error(err)
		}
	})
}

func TestCheckpointIsInstalledThoughSomeReadsLackMetadata(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.forgetEveryOther()
		a.submit(newProposal())
		head, manifest := w.head(), a.write(wal.KindManifest)
		must(a.Install(w.Context(), testRepo, wal.Checkpoint{Position: head.Index.Position, Link: manifest}, head, manifest.Key))
		if at := w.head().Index.Checkpoint.Position; at != head.Index.Position {
			w.Errorf("the checkpoint is at %d, want %d", at, head.Index.Position)
		}
	})
}

// Pushes share records, and one file with a new tag has its whole record written again.
func TestManyPushesLandThoughHalfOfAllReadsLackMetadata(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		var (
			a      = w.servers[0]
			failed atomic.Int64
			pushes sync.WaitGroup
		)
		w.bucket.KeepTags(true)
		a.bucket.use(forgetful{a.bucket.now(), func(string) bool { return rand.IntN(2) == 0 }})
		for range 300 {
			pushes.Go(func() {
				if a.pushPackInTime() != nil {
					failed.Add(1)
				}
			})
			time.Sleep(writeTime / 10)
		}
		pushes.Wait()
		if err := w.checkReadable(); err != nil || failed.Load() > 0 {
			w.Errorf("%d pushes failed; the log: %v", failed.Load(), err)
		}
	})
}
