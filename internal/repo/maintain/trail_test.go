package maintain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/repo/trail"
)

// records reads the trail one record at a time, each from the position of the last.
func (s *server) records() (all []string) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		for q, count := (trail.Query{}), -1; len(all) > count; {
			count = len(all)
			must(0, trail.Read(s.Context(), s.bucket, snap, q, func(e wal.Event) (bool, error) {
				q.After = e.Position
				all = append(all, fmt.Sprint(e.Kind, e.Position, " ", e.Actor, len(e.Updates), e.Updates[:min(1, len(e.Updates))]))
				return false, nil
			}))
		}
	})
	return all
}

func (s *server) checkRecords(want []string) {
	s.Helper()
	if got := s.records(); len(want) == 0 || !slices.Equal(got, want) {
		s.Fatalf("the trail has\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func (w *world) trailFiles() []bucket.Info {
	return must(bucket.ListAll(w.Context(), w.bucket, trail.Prefix))
}

// storedState begins at the last checkpoint, onto which a running server moves only later.
func (w *world) storedState() *wal.State {
	s := w.start()
	defer s.shutDown()
	return s.state()
}

func TestTrailOutlastsACollectorThatIsKilled(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*server){
		"expiry": func(s *server) { s.outliveRetention() },
		"erasure": func(s *server) {
			s.deleteRepository()
			s.outlive(deletedWindows * s.retain)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				s := w.start()
				s.delete("old", s.push("old", git.ID{}, adding(blob(2, 10), s.push("main", git.ID{}, adding(blob(1, 10))))))
				story(s)
				want, victim := s.records(), w.start()
				_, killed := victim.GC(victim.killAt(n), testRepo, Options{}, func(string) {})
				s.checkRecords(want)
				s.gc()
				s.checkRecords(want)
				if notes := w.keysUnder(trail.NotePrefix); len(notes) != 1 {
					t.Fatalf("the trail has the notes %q", notes)
				}
				if state := w.storedState(); len(state.Events())+len(state.History) > 0 || len(w.trailFiles()) != 1 {
					t.Fatalf("the log has kept its events, or the trail has the files %v", w.trailFiles())
				}
				return killed != nil
			})
		})
	}
}

func TestTrailIsInOrderAcrossTheRepositoriesOfAName(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		for seed := range 3 {
			s.push("main", git.ID{}, adding(blob(seed, 10)))
			s.deleteRepository()
		}
		middle := s.state().Log.Recoverable[1].Position
		must(0, s.undelete(s.state().Log.Deleted, testRepo))
		s.push("other", git.ID{}, adding(blob(5, 10)))
		want := s.records()
		j := s.newJob(testRepo, jobs.RequestedAttempts, nil)
		defer j.Close()
		must(0, remover{collector: collector{job: j}}.giveUpDeleted(w.Context(), middle))
		for _, wait := range []time.Duration{0, w.retain, deletedWindows * w.retain} {
			w.outlive(wait)
			s.gc()
			s.checkRecords(want)
		}
		if segments := len(w.storedState().History); len(want) != 8 || segments > 0 {
			t.Errorf("the trail has %d records, and the log %d segments", len(want), segments)
		}
	})
}

func TestTrailHasTheDeletionThatAnUndeleteReplaces(t *testing.T) {
	inWorld(t, func(w *world) {
		fork, _ := w.forkWithPin(true)
		fork.deleteRepository()
		want, s := fork.records(), w.start().on(child)
		must(0, s.undelete(fork.state().Log.Deleted, child))
		s.outliveAndCollect()
		if got := s.records(); len(got) <= len(want) || !slices.Equal(got[:len(want)], want) {
			t.Errorf("the trail has %q; want it to begin with %q", got, want)
		}
	})
}

func TestLongTrailIsWrittenInFilesWithNoOptions(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		tip := s.push("main", git.ID{}, adding(blob(1, 10)))
		s.with(func(c *propose.Proposer, _ *replica.Snapshot) {
			for n := range 5 {
				r := push.Request{Actor: "ann", Options: []string{"a secret"}}
				for i := range 5000 {
					r.Updates = append(r.Updates, wal.Update{Name: fmt.Sprintf("refs/tags/%d/%0200d", n, i), New: tip})
				}
				must(push.Do(phase.WithRequestID(w.Context(), "a-secret-id"), c, r))
			}
		})
		want := s.records()
		s.gc() // It dates the pushes.
		w.outliveRetention()
		s.gc()
		s.checkRecords(want)
		if files := w.trailFiles(); len(files) != 2 {
			t.Errorf("the trail has %d files, want two", len(files))
		}
		for _, o := range w.trailFiles() {
			if data, _, _ := w.bucket.Get(w.Context(), o.Key, bucket.Absent); strings.Contains(string(data), "secret") {
				t.Errorf("%s has the option or the request's id", o.Key)
			}
		}
	})
}

func TestTrailSaysWhatTheBucketHasLost(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		tip := s.push("main", git.ID{}, adding(blob(1, 10)))
		s.runJob(func(ctx context.Context, j *job) error { return j.Checkpoint(ctx) })
		s.delete("main", tip)
		want := s.records()
		must(0, w.bucket.Delete(w.Context(), w.storedState().History[0].Link.Key))
		w.outliveRetention()
		s = w.start()
		s.gc()
		lost := fmt.Sprint(wal.EventLost, " ")
		if got := s.records(); len(got) != 2 || !strings.HasPrefix(got[0], lost) || got[1] != want[1] {
			t.Errorf("after the loss of a segment, the trail has %q", got)
		}
		w.check()
		must(bucket.Write(w.Context(), w.bucket, w.trailFiles()[0].Key, []byte("damaged")))
		if got := s.records(); len(got) != 1 || !strings.HasPrefix(got[0], lost) {
			t.Errorf("after damage to its file, the trail has %q", got)
		}
		s.checkVerifyNames(w.trailFiles()[0].Key)
	})
}

// checkVerifyNames wants a file of the trail to be all that is wrong.
func (s *server) checkVerifyNames(key string) {
	s.Helper()
	if _, err := s.Verify(s.Context(), s.repo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), key+"; all else is sound") {
		s.Errorf("verify gives %v; want it to name %s", err, key)
	}
}

// fillTrail leaves a file for each of three pushes.
func (s *server) fillTrail() (records []string, files []bucket.Info) {
	for n := range 3 {
		s.push(fmt.Sprint("b", n), git.ID{}, adding(blob(n, 10)))
		s.gc() // It dates the push.
		s.outliveRetention()
		s.gc()
	}
	if records, files = s.records(), s.trailFiles(); len(records) != 3 || len(files) != 3 {
		s.Fatalf("the trail has %q, in %v", records, files)
	}
	return records, files
}

func TestEachLostFileOfTheTrailIsShownAndPutBack(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		want, files := s.fillTrail()
		for i, o := range files {
			data := must(io.ReadAll(bucket.Stream(w.Context(), w.bucket, o)))
			must(0, w.bucket.Delete(w.Context(), o.Key))
			got := s.records()
			if len(got) != 3 || !strings.HasPrefix(got[i], fmt.Sprint(wal.EventLost, " ")) || got[(i+1)%3] != want[(i+1)%3] || got[(i+2)%3] != want[(i+2)%3] {
				t.Errorf("without file %d, the trail has %q", i, got)
			}
			s.checkVerifyNames(o.Key)
			if done := s.repair(backup{o.Key: data[1:]}); !slices.Equal(done.Lost, []string{o.Key}) {
				t.Errorf("a repair from a damaged copy gives %+v", done)
			}
			s.repair(backup{o.Key: data})
			s.checkRecords(want)
			w.check()
		}
	})
}

func TestTrailWithNoNotesIsWholeAndGetsThem(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		want, files := s.fillTrail()
		must(0, w.bucket.Delete(w.Context(), w.keysUnder(trail.NotePrefix)...))
		s.checkRecords(want)
		w.check()
		s.sweepAll()
		must(0, w.bucket.Delete(w.Context(), files[1].Key))
		s.checkVerifyNames(files[1].Key)

		must(0, trail.SetPeriod(w.Context(), w.bucket, w.retain))
		w.outlive(2 * w.retain)
		s.sweepAll()
		must(0, w.bucket.Delete(w.Context(), trail.PeriodKey))
		if got, notes := s.records(), must(bucket.ListAll(w.Context(), w.bucket, trail.NotePrefix)); len(got)+len(notes) > 0 {
			t.Errorf("after its time, and with a longer period, the trail has %q, and the notes %v", got, notes)
		}
		w.check()
	})
}

func TestFileThatIsLostBeforeItsEventsExpireIsWrittenAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 10)))
		want := s.records()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			must(s.trail().KeepExpiring(w.Context(), snap, snap.Position))
		})
		must(0, w.bucket.Delete(w.Context(), w.trailFiles()[0].Key))
		s.checkRecords(want)
		w.outliveRetention()
		s.gc()
		s.checkRecords(want)
		w.check()
	})
}

func TestLogOfANewerFormatThanItsBucketKeepsItsTrail(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 10)))
		must(bucket.Write(w.Context(), w.bucket, level.Key, fmt.Append(nil, wal.Format8)))
		behind := propose.New(s.trail().Replicas.Set.Config(), propose.Config{Level: must(level.Open(w.Context(), w.bucket))})
		defer behind.Close()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			must(trail.Keeper{Bucket: w.bucket, Replicas: behind}.KeepExpiring(w.Context(), snap, snap.Position))
		})
		if len(w.trailFiles()) != 1 {
			t.Error("the events were not kept")
		}
	})
}

func TestHistoryOfANewerBuildIsNotCalledLost(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 10)))
		page := wal.EncodeEvents(nil)
		page[len("KHIS")] = byte(wal.NewestFormat + 1)
		link := must(bucket.Write(w.Context(), w.bucket, testRepo.NewKey(0, wal.KindHistory), page))
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			kept := snap.History
			defer func() { snap.History = kept }()
			snap.History = []wal.Segment{{Link: link, First: 1, Last: snap.Position}}
			if _, err := s.trail().KeepExpiring(w.Context(), snap, snap.Position); !errors.Is(err, wal.ErrVersion) || len(w.trailFiles()) > 0 {
				t.Errorf("it gives %v, and writes %v", err, w.trailFiles())
			}
		})
	})
}

func TestTrailLastsForItsPeriodOfCountedTime(t *testing.T) {
	const period = 3 * testRetain
	inWorld(t, func(w *world) {
		s := w.start()
		s.litter()
		s.gc()
		check := func(when string, want int) {
			t.Helper()
			s.sweepAll()
			if len(w.trailFiles()) != want {
				t.Fatalf("%s, the trail has %v", when, w.trailFiles())
			}
		}
		must(0, trail.SetPeriod(w.Context(), w.bucket, period))
		s.shutDown()
		time.Sleep(2 * period)
		s = w.start()
		check("after a time with no server", 1)
		w.outlive(period - w.retain)
		check("before its time", 1)
		w.outlive(w.retain)
		must(bucket.Write(w.Context(), w.bucket, trail.PeriodKey, []byte("1 2\n")))
		if _, err := s.SweepAll(w.Context(), 100, func(string) {}); err == nil || len(w.trailFiles()) != 1 {
			t.Errorf("with a damaged period, the sweep gives %v", err)
		}
		must(0, w.bucket.Delete(w.Context(), trail.PeriodKey))
		check("with the default period", 1)
		must(0, trail.SetPeriod(w.Context(), w.bucket, period))
		check("after its time", 0)
	})
}

func TestOnlyAnExpiryAtLevel9TouchesTheTrail(t *testing.T) {
	for _, format := range []wal.Format{wal.Format9, wal.Format8} {
		inWorldAt(t, format, func(w *world) {
			s := w.start()
			s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if strings.HasPrefix(call.Key, trail.Prefix) || strings.HasPrefix(call.Key, trail.NotePrefix) {
					t.Errorf("at level %d it calls %+v", format, call)
				}
				return apply()
			})
			s.pushMany(s.push("main", git.ID{}, adding(blob(1, 10))), 2, 20)
			if format == wal.Format8 {
				w.outliveRetention()
			}
			s.gc()
		})
	}
}
