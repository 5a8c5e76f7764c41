package commit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// backUp returns a function that makes the bucket exactly what it is now.
func (w *world) backUp() (restore func()) {
	ctx, objects := w.Context(), map[string][]byte{}
	for _, o := range must(w.bucket.List(ctx, "", "", 1<<20)) {
		objects[o.Key], _, _ = w.bucket.Get(ctx, o.Key, bucket.Absent)
	}
	return func() {
		for _, o := range must(w.bucket.List(ctx, "", "", 1<<20)) {
			must(0, w.bucket.Delete(ctx, o.Key))
		}
		for key, data := range objects {
			must(bucket.Write(ctx, w.bucket, key, data))
		}
	}
}

// checkReadable fails unless a server that starts now finds all that the index leads to.
func (w *world) checkReadable() error {
	ctx, index := w.Context(), w.head().Index
	fetch := func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, w.bucket, link) }
	records, _, err := index.RecordsAfter(ctx, wal.Fingerprint{}, fetch)
	if err != nil {
		return err
	}
	links := []bucket.Link{index.Checkpoint.Link}
	at := wal.Position(0)
	for _, record := range records {
		at += wal.Position(record.Entries)
		if at <= index.Checkpoint.Position {
			record.Carried = nil // The packs in it are read from its key.
		}
		entries, err := record.Read(ctx, testRepo, fetch)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Push != nil && e.Push.Pack != nil && len(e.Inline) == 0 {
				links = append(links, e.Push.Pack.Link)
			}
		}
	}
	for _, link := range slices.DeleteFunc(links, bucket.Link.IsZero) {
		if _, err := fetch(ctx, link); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) write(kind wal.Kind) bucket.Link {
	return must(bucket.Write(s.w.Context(), s.config.Bucket, testRepo.NewKey(0, kind), []byte(kind)))
}

// send returns once a proposal has been logged, though a restore may have undone that.
func (s *server) send(p wal.Proposal) {
	ctx, cancel := context.WithTimeout(s.w.Context(), time.Minute)
	defer cancel()
	if _, _, err := s.Submit(ctx, testRepo, p, Head{}); err != nil {
		s.w.Errorf("the proposal was not committed: %v", err)
	}
}

// The log is checked after every call, so it does not matter when the server dies.
func TestBucketThatIsPutBackAtAnyCallLeavesTheLogReadable(t *testing.T) {
	pushes := func(s *server) {
		for range 3 {
			s.send(newPush(100, nil))
		}
	}
	for name, c := range map[string]struct{ before, during func(*server) }{
		"the first record": {func(*server) {}, func(s *server) { s.send(newPush(100, nil)) }},
		"a quiet log":      {func(s *server) { s.submit(newProposal()) }, func(s *server) { s.send(newPush(100, nil)) }},
		"a quiet log with new committers": {func(s *server) { s.submit(newProposal()) }, func(s *server) {
			for range 3 {
				time.Sleep(2 * linger)
				s.send(newPush(100, nil))
			}
		}},
		"a record that is not carried": {func(s *server) { s.submit(newProposal()) }, func(s *server) { s.send(newApart()) }},
		"carried records":              {(*server).warmUp, pushes},
		"kept records": {(*server).warmUp, func(s *server) {
			s.send(newPush(100, new(wal.Key)))
			pushes(s)
		}},
		"a pack": {(*server).warmUp, func(s *server) {
			s.send(proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: s.write(wal.KindPack)}}}))
		}},
		"a page": {func(s *server) {
			for s.submit(newProposal()); s.w.head().Index.Overflow() == nil; {
				s.submit(newProposal())
			}
		}, pushes},
		"a checkpoint": {(*server).warmUp, func(s *server) {
			s.send(newPush(100, nil))
			head, manifest := s.w.head(), s.write(wal.KindManifest)
			must(s.Install(s.w.Context(), testRepo, wal.Checkpoint{Position: head.Index.Position, Link: manifest}, head, manifest.Key))
		}},
		"a checkpoint with no files": {(*server).warmUp, func(s *server) {
			s.send(newPush(100, nil))
			head := s.w.head()
			must(s.Install(s.w.Context(), testRepo, wal.Checkpoint{Position: head.Index.Position}, head))
		}},
		"overdue looks": {(*server).warmUp, func(s *server) {
			next := s.fault
			s.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
				err := next(ctx, call, apply)
				if call.Op == buckettest.ReadAt {
					time.Sleep(2 * stalledWrites * writeTime)
				}
				return err
			}
			var large sync.WaitGroup
			large.Go(func() { s.send(proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: s.write(wal.KindPack)}}})) })
			pushes(s)
			pushes(s)
			large.Wait()
		}},
		"rivals": {func(s *server) { s.submit(newProposal()) }, func(s *server) {
			var both sync.WaitGroup
			for _, rival := range s.w.servers {
				rival.peerless.Store(true)
				both.Go(func() { rival.send(newPush(100, nil)) })
			}
			both.Wait()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for restoreAt, reached := 1, true; reached && !t.Failed(); restoreAt++ {
				for backUpAt := range restoreAt {
					inWorld(t, 2, func(w *world) {
						c.before(w.servers[0])
						reached = w.restoreDuring(backUpAt, restoreAt, func() { c.during(w.servers[0]) })
					})
				}
			}
		})
	}
}

// restoreDuring backs the bucket up before one call of a story, and puts it back before a later one. Listings do not count.
func (w *world) restoreDuring(backUpAt, restoreAt int, story func()) (reached bool) {
	var (
		mu      sync.Mutex
		calls   int
		restore func()
		broken  error
	)
	time.Sleep(listGap + 2*writeTime) // No call is on its way.
	synctest.Wait()
	for _, s := range w.servers {
		s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			mu.Lock()
			defer mu.Unlock()
			if call.Op == buckettest.List {
				return apply()
			}
			switch calls++; calls - 1 {
			case backUpAt:
				restore = w.backUp()
			case restoreAt:
				restore()
			}
			defer func() {
				if err := w.checkReadable(); err != nil && broken == nil {
					broken = fmt.Errorf("after %s %s: %w", call.Op, call.Key, err)
				}
			}()
			return apply()
		}
	}
	story()
	mu.Lock()
	reached = calls > restoreAt
	backUpAt, restoreAt = -1, -1
	mu.Unlock()
	w.servers[0].send(newProposal())
	mu.Lock()
	defer mu.Unlock()
	if broken != nil {
		w.Errorf("the log cannot be read %v", broken)
	}
	return reached
}

func TestEntryWhosePackIsGoneIsStaleAndSparesItsNeighbours(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		pack := bucket.NewLink(testRepo.NewKey(0, wal.KindPack), []byte("never stored"))
		gone, neighbour := proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: pack}}}), proposalOf(wal.Entry{Create: &wal.Create{}})
		head := must(a.commit(w.Context(), testRepo, Head{}, &request{proposal: gone}, &request{proposal: neighbour}))
		state, verdicts := wal.NewState(testRepo), map[wal.EntryID]wal.Code{}
		for _, e := range w.entriesOf(head) {
			verdicts[e.ID] = must(state.Apply(e)).Code
		}
		if len(verdicts) != 2 || verdicts[gone.ID] != wal.Stale || verdicts[neighbour.ID] != wal.Accepted {
			w.Errorf("the verdicts are %v, want one stale and one accepted", verdicts)
		}
	})
}

func TestLookThatHangsHoldsUpNoOtherEntry(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a, asked, answer := w.servers[0], make(chan struct{}), make(chan struct{})
		pack := a.write(wal.KindPack)
		a.once(func(call buckettest.Call) bool { return call.Op == buckettest.ReadAt && call.Key == pack.Key },
			func(_ context.Context, _ buckettest.Call, apply func() error) error {
				close(asked)
				<-answer
				return apply()
			})
		var client sync.WaitGroup
		held := proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: pack}}})
		client.Go(func() { a.send(held) })
		<-asked
		for range 2 * busyWins {
			a.submit(newPush(100, nil))
		}
		if w.logged(held) {
			w.Error("a pack was linked before it had been seen")
		}
		close(answer)
		client.Wait()
	})
}

func TestFileThatCannotBeReadFailsOnlyItsOwnEntry(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		pack := a.write(wal.KindPack)
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == pack.Key {
				return errStore
			}
			return apply()
		}
		unread, neighbour := proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: pack}}}), newProposal()
		_, err := a.commit(w.Context(), testRepo, Head{}, &request{proposal: unread}, &request{proposal: neighbour})
		time.Sleep(time.Second)
		if err == nil || w.logged(unread) || !w.logged(neighbour) {
			w.Errorf("the log has %v (%v), want only %v", w.logOf(w.head()), err, neighbour.ID)
		}
	})
}

// Every look is overdue, so each ends beside a swap.
func TestSlowLooksStarveNothingBesideABusyStreamOfPushes(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.ReadAt {
				time.Sleep(5 * writeTime)
			}
			return apply()
		}
		defer a.keepCarrying()()
		for range 5 {
			a.send(proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: a.write(wal.KindPack)}}}))
		}
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		defer cancel()
		head, manifest := w.head(), a.write(wal.KindManifest)
		after, err := a.Install(ctx, testRepo, wal.Checkpoint{Position: head.Index.Position, Link: manifest}, head, manifest.Key)
		if err != nil || after.Index.Checkpoint.Position != head.Index.Position {
			w.Errorf("the checkpoint was not installed: %v", err)
		}
	})
}

// A record that is written again is newer than the version that keeps it. Only its mark tells another committer so.
func TestKeptRecordThatIsWrittenAgainOutlastsASecondRestore(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		a.warmUp()
		a.send(newPush(100, new(wal.Key)))
		// This is what a restore between the record's write and its swap leaves.
		must(0, w.bucket.Delete(w.Context(), w.head().Index.Kept()[0].Link(testRepo).Key))
		restore := w.backUp()

		// One server writes the record again, and gets no further.
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				return errStore
			}
			return apply()
		}
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		_, _, _ = a.Submit(ctx, testRepo, newProposal(), Head{})

		b.peerless.Store(true)
		b.once(is(buckettest.Swap), func(_ context.Context, _ buckettest.Call, apply func() error) error {
			restore()
			return apply()
		})
		b.send(newProposal())
		if err := w.checkReadable(); err != nil {
			w.Error(err)
		}
	})
}
