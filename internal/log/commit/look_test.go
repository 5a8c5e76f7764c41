package commit

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// fenced returns a server that can hold a repository, and has won a swap.
func (w *world) fenced() *server {
	s := w.servers[0]
	s.config.Bucket = fence.New(fence.Config{Bucket: s.config.Bucket})
	s.submit(newProposal())
	time.Sleep(time.Second)
	synctest.Wait() // Its look has read the server's fault, which the caller may now set.
	return s
}

func (w *world) isHeld() bool {
	_, err := ReadHead(w.Context(), w.bucket, testRepo, Head{})
	return errors.Is(err, wal.ErrHeld)
}

// checkHeldWhole returns the log that an administrator would resume.
func (w *world) checkHeldWhole() []wal.EntryID {
	time.Sleep(time.Second)
	if !w.isHeld() {
		w.Error("the repository is not held")
	}
	head := must(ReadHead(w.Context(), fence.PastHolds{Bucket: w.bucket}, testRepo, Head{}))
	return w.logOf(head.stored()) // So each record is read from its file.
}

var spoilers = map[string]func(w *world, key string){
	"dropped": func(w *world, key string) { must(0, w.bucket.Delete(w.Context(), key)) },
	"damaged": func(w *world, key string) {
		data, _, _ := w.bucket.Get(w.Context(), key, bucket.Absent)
		data = bytes.Clone(data)
		data[len(data)-1] ^= 1
		must(bucket.Write(w.Context(), w.bucket, key, data))
	},
}

// spoilAtSwap spoils the next file of a kind as the next swap lands, after its write. That swap is answered with answer.
func (s *server) spoilAtSwap(kind wal.Kind, spoil func(*world, string), answer error) {
	var (
		mu      sync.Mutex
		key     string
		spoiled bool
	)
	s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Swap {
			time.Sleep(time.Millisecond)
		}
		mu.Lock()
		defer mu.Unlock()
		err := apply()
		if call.Op == buckettest.Put && wal.KindOf(call.Key) == kind && key == "" {
			key = call.Key
		} else if call.Op == buckettest.Swap && key != "" && !spoiled {
			spoiled = true
			spoil(s.w, key)
			return answer
		}
		return err
	}
}

func (s *server) try(p wal.Proposal) error {
	ctx, cancel := context.WithTimeout(s.w.Context(), time.Second)
	defer cancel()
	_, _, err := s.Submit(ctx, testRepo, p, Head{})
	return err
}

func newStored() wal.Proposal {
	p := newPush(wal.MinStoredBytes, nil)
	p.Lead = fastLead
	return p
}

func TestRecordThatTheStoreSpoilsIsWrittenAgainAndHoldsTheRepository(t *testing.T) {
	for kind, next := range map[string]func() wal.Proposal{"carried": newProposal, "apart": newApart, "stored": newStored} {
		for fault, spoil := range spoilers {
			for how, answer := range map[string]error{"answered": nil, "unanswered": errStore} {
				t.Run(kind+" "+fault+" "+how, func(t *testing.T) {
					inWorld(t, 1, func(w *world) {
						s, p := w.fenced(), next()
						s.spoilAtSwap(wal.KindRecord, spoil, answer)
						_ = s.try(p)
						// Only a committer knows of its own miss in time.
						if err := s.try(newProposal()); err == nil && kind != "stored" {
							w.Error("a later proposal was answered")
						}
						if log := w.checkHeldWhole(); len(log) < 2 || log[1] != p.ID {
							w.Errorf("the log has %v, and not %v", log, p.ID)
						}
					})
				})
			}
		}
	}
}

func TestRecordThatIsDroppedAfterItsLookIsMissedAsTheIndexLetsGoOfIt(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.fenced()
		record, _ := w.head().Index.Carried()
		spoilers["dropped"](w, record.Link(testRepo).Key)
		if s.try(newProposal()) == nil {
			w.Error("a later proposal was answered")
		}
		w.checkHeldWhole()
	})
}

func TestPageThatTheStoreDropsIsWrittenAgainAndHoldsTheRepository(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.fenced()
		var page string
		s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			err := apply()
			if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindPage && page == "" {
				page = call.Key
				spoilers["dropped"](w, page)
			}
			return err
		}
		answered := 1
		for ; answered < 200 && s.try(newProposal()) == nil; answered++ {
		}
		if log := w.checkHeldWhole(); len(log) < answered {
			w.Errorf("the log has %d entries, and %d were answered", len(log), answered)
		}
	})
}

func TestNoProposalWaitsForALook(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.fenced()
		s.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.ReadAt {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		}
		for range 10 {
			begun := time.Now()
			s.submit(newProposal())
			if took := time.Since(begun); took != writeTime {
				w.Errorf("while looks hang, a proposal takes %v, want %v", took, writeTime)
			}
		}
		time.Sleep(2 * lookTimeout)
		if w.isHeld() {
			w.Error("a look that failed has held the repository")
		}
	})
}

func TestOneWrongAnswerToALookHoldsNothing(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.fenced()
		s.once(is(buckettest.ReadAt), func(context.Context, buckettest.Call, func() error) error { return bucket.ErrNotFound })
		for range 3 {
			s.submit(newProposal())
		}
		time.Sleep(time.Second)
		if w.isHeld() {
			w.Error("the repository is held")
		}
	})
}

func TestRecordThatIsSweptBeforeItsLookHoldsNothingAndStaysSwept(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s, other := w.fenced(), w.servers[1]
		other.peerless.Store(true)
		resume, key := make(chan struct{}), make(chan string, 1)
		s.submit(newApart())
		time.Sleep(time.Second)
		s.once(is(buckettest.ReadAt), func(_ context.Context, call buckettest.Call, apply func() error) error {
			key <- call.Key
			<-resume
			return apply()
		})
		s.submit(newApart())
		swept, head := <-key, w.head()
		checkpoint := wal.Checkpoint{Position: head.Index.Position, Sum: head.Index.Sum}
		must(other.Install(w.Context(), testRepo, checkpoint, head))
		spoilers["dropped"](w, swept)
		close(resume)
		time.Sleep(time.Second)
		if err := bucket.Look(w.Context(), w.bucket, swept); w.isHeld() || !errors.Is(err, bucket.ErrNotFound) {
			w.Errorf("the repository is held: %v, and the swept record gives %v", w.isHeld(), err)
		}
	})
}

func TestBusyLogReadsEachRecordBackOnce(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.fenced()
		var (
			mu    sync.Mutex
			calls = map[buckettest.Op]int{}
		)
		s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			mu.Lock()
			defer mu.Unlock()
			if wal.KindOf(call.Key) == wal.KindRecord {
				calls[call.Op]++
			}
			return apply()
		}
		s.keepBusy()()
		time.Sleep(time.Second)
		mu.Lock()
		defer mu.Unlock()
		// The first swap lets go of an earlier record.
		if reads, writes := calls[buckettest.ReadAt], calls[buckettest.Put]; writes < 30 || reads != writes+1 {
			w.Errorf("%d records were written, with %d reads", writes, reads)
		}
	})
}
