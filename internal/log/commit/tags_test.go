package commit

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// retrying makes two attempts at each write. It hands the first to hold, which may let it land at any time.
type retrying struct {
	bucket.Bucket
	hold func(key string, data []byte)
}

func (r retrying) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	r.hold(key, must(io.ReadAll(io.NewSectionReader(body, 0, size))))
	return r.Bucket.Put(ctx, key, body, size, opts...)
}

func (s *server) sendPack() {
	s.send(proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: s.write(wal.KindPack)}}}))
}

// A restore removes the retry's file, just before the swap that dates it. The first attempt lands after the next backup.
func TestAttemptThatWasGivenUpAndLandsBetweenTwoRestoresLosesNoFile(t *testing.T) {
	for kind, write := range map[wal.Kind]func(*server){
		wal.KindRecord: func(s *server) { s.send(newApart()) },
		wal.KindPack:   (*server).sendPack,
		wal.KindManifest: func(s *server) {
			head, manifest := s.w.head(), s.write(wal.KindManifest)
			must(s.Install(s.w.Context(), testRepo, wal.Checkpoint{Position: head.Index.Position, Link: manifest}, head, manifest.Key))
		},
	} {
		t.Run(string(kind), func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				w.bucket.KeepTags(true)
				var (
					a      = w.servers[0]
					held   string
					data   []byte
					backup *buckettest.Memory
					swaps  int
				)
				a.submit(newProposal())
				time.Sleep(2 * linger)
				awaitListing()
				a.bucket.use(retrying{a.bucket.now(), func(key string, body []byte) {
					if held == "" && wal.KindOf(key) == kind {
						held, data = key, body
					}
				}})
				a.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
					if call.Op != buckettest.Swap {
						return apply()
					}
					switch swaps++; swaps {
					case 1:
						must(0, w.bucket.Delete(ctx, held))
						defer func() {
							backup = w.bucket.Copy()
							must(bucket.Write(ctx, w.bucket, held, data))
						}()
					case 2:
						w.bucket.Become(backup)
					}
					return apply()
				}
				write(a)
				if err := w.checkReadable(); err != nil || backup == nil {
					w.Errorf("after %d swaps: %v", swaps, err)
				}
			})
		})
	}
}

// A proposer would have to upload again if its entry were logged as stale.
func TestLateAttemptWithNoRestoreMakesNoEntryStale(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.bucket.KeepTags(true)
		a := w.servers[0]
		pack := a.write(wal.KindPack)
		a.once(is(buckettest.Swap), func(ctx context.Context, _ buckettest.Call, apply func() error) error {
			must(bucket.Write(ctx, w.bucket, pack.Key, []byte(wal.KindPack)))
			return apply()
		})
		a.send(proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: pack}}}))
		if entries := w.entriesOf(w.head()); len(entries) != 1 || entries[0].Push == nil {
			w.Errorf("the log has %+v", entries)
		}
	})
}

// This is [TestLogOutlastsAnyNumberOfRestores], where every other write has an earlier attempt that lands late.
func TestLogOutlastsRestoresAndLateAttempts(t *testing.T) {
	withRestoresAndLateAttempts(t, (*operator).act)
}

// The committer has only the receiver's word for these writes.
func TestWritesThatTheirReceiverNamesOutlastRestoresAndLateAttempts(t *testing.T) {
	withRestoresAndLateAttempts(t, func(o *operator, ctx context.Context, s *server) {
		switch head := o.recentHead(); o.roll(3) {
		case 0:
			var tag bucket.Tag
			if pack, err := bucket.Write(ctx, s.bucket.now(), testRepo.NewKey(0, wal.KindPack), []byte("pack"), bucket.TagInto(&tag)); err == nil {
				s.Submit(ctx, testRepo, proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: pack}, PackTag: tag}}), head)
			}
		case 1:
			record, data := wal.NewRecord(0, []wal.Proposal{newPush(100, nil)})
			if write, _, err := s.storeOf(testRepo, bucket.HedgeIf(false)).putRecord(ctx, record, data); err == nil {
				s.commit(ctx, testRepo, head, &request{stored: &wal.StoredRecord{Record: record, Write: write}, origin: forwarded})
			}
		default:
			o.act(ctx, s)
		}
	})
}

func withRestoresAndLateAttempts(t *testing.T, act func(*operator, context.Context, *server)) {
	t.Parallel()
	const stories, restores = 30, 20
	for seed := uint64(0); seed < stories && !t.Failed(); seed++ {
		inWorld(t, 2, func(w *world) {
			w.bucket.KeepTags(true)
			w.servers[0].warmUp()
			o := &operator{w: w, dice: rand.New(rand.NewPCG(seed, 0)), left: restores, first: map[bucket.Version]*buckettest.Memory{}, tagged: true}
			o.backUpLocked()
			ctx, cancel := context.WithTimeout(w.Context(), 50*writeTime)
			defer cancel()
			var load sync.WaitGroup
			for i, s := range w.servers {
				store := o.client()
				s.peerless.Store(true)
				s.bucket.use(retrying{store, func(key string, data []byte) {
					if o.roll(2) == 0 {
						time.AfterFunc(o.upTo(3*writeTime), func() { store.Put(w.Context(), key, bytes.NewReader(data), int64(len(data))) })
					}
				}})
				load.Go(func() {
					for clock.Sleep(ctx, o.upTo(time.Duration(2+4*i)*writeTime)) {
						load.Go(func() { act(o, ctx, s) })
					}
				})
			}
			load.Wait()
			time.Sleep(time.Minute)
			o.mu.Lock()
			defer o.mu.Unlock()
			if err := cmp.Or(o.broken, w.checkReadable()); err != nil {
				w.Errorf("seed %d: the log cannot be read %v", seed, err)
			}
		})
	}
}

func TestLooksForTagsThatHangHoldUpNoOtherRecord(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a, answered := w.servers[0], make(chan struct{})
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.ReadAt && wal.KindOf(call.Key) == wal.KindPack {
				<-answered
			}
			return apply()
		}
		var packs sync.WaitGroup
		defer packs.Wait()
		defer close(answered)
		for range 2 * maxRecordWrites {
			packs.Go(a.sendPack)
			time.Sleep(4 * writeTime)
		}
		a.submit(newProposal())
	})
}
