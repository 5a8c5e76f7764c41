package maintain

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// getBusy pushes until pushes are carried, and returns the branches.
func (s *server) getBusy() map[string]git.ID {
	tips := map[string]git.ID{}
	for i := range 8 {
		name := fmt.Sprint("branch", i)
		tips[name] = s.push(name, git.ID{}, adding(blob(i, 100)))
	}
	return tips
}

// carried returns the record that the stored index carries, or the zero one.
func (w *world) carried() wal.RecordRef {
	record, _ := must(commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})).Index.Carried()
	return record
}

// leaveCarried has a busy server swap a push into the log and never write its record. It returns the branches.
func (w *world) leaveCarried() map[string]git.ID {
	s := w.start()
	tips := s.getBusy()
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put && strings.HasSuffix(call.Key, string(wal.KindRecord)) {
			return bucket.ErrUnavailable
		}
		return apply()
	})
	last := adding(blob(8, 100))
	if err := s.tryPush("last", git.ID{}, last.id, last.objects...); !errors.Is(err, replica.ErrUnknown) {
		w.Fatalf("a push whose record was not written got %v, want an unknown outcome", err)
	}
	s.replicas.Close()
	tips["last"] = last.id
	return tips
}

func TestRecordThatOnlyTheIndexHasIsNotLost(t *testing.T) {
	inWorld(t, func(w *world) {
		tips := w.leaveCarried()
		s := w.start()
		s.with(func(r *propose.Proposer, snap *replica.Snapshot) {
			record, _ := snap.Head.Index.Carried()
			for _, link := range []bucket.Link{record.Link(testRepo), snap.Packs[len(snap.Packs)-1].Link} {
				if _, err := r.ReadFile(w.Context(), link); !errors.Is(err, bucket.ErrNotFound) || loss.Is(err) {
					w.Errorf("reading %s gives %v, want a plain 404", link.Name(), err)
				}
			}
		})
		w.check(tips["last"])
		if saved, incomplete := w.rescued(); incomplete || !maps.Equal(saved, tips) {
			w.Errorf("%d of %d branches were rescued; incomplete: %v", len(saved), len(tips), incomplete)
		}
		if done := s.repair(backup{}); len(done.Lost) > 0 {
			w.Errorf("the repair gave %+v, want nothing lost", done)
		}
	})
}

func TestRecordThatOnlyTheIndexHasOutlastsUpkeep(t *testing.T) {
	inWorld(t, func(w *world) {
		tips := w.leaveCarried()
		w.start().gc()
		w.outliveRetention()
		w.start().gc()
		w.check(tips["last"])
	})
}

func TestAnswerFromACarriedRecordIsVouchedForOnlyOnceThatIsDurable(t *testing.T) {
	inWorld(t, func(w *world) {
		w.leaveCarried()
		w.start().with(func(p *propose.Proposer, snap *replica.Snapshot) {
			must(0, p.Vouch(w.Context(), snap.State, &wal.Receipt{Verdict: wal.Verdict{Position: snap.Position}}))
		})
		if _, err := bucket.Read(w.Context(), w.bucket, w.carried().Link(testRepo)); err != nil {
			w.Errorf("want the record written before its answer is given: %v", err)
		}
	})
}

func TestRepairPutsBackTheCarriedRecordFromTheIndex(t *testing.T) {
	for name, lose := range map[string]func(w *world, link bucket.Link){
		"missing": func(w *world, link bucket.Link) { must(0, w.bucket.Delete(w.Context(), link.Key)) },
		"damaged": func(w *world, link bucket.Link) {
			must(bucket.Write(w.Context(), w.bucket, link.Key, make([]byte, link.Size)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				warm := w.start()
				tips := warm.getBusy()
				link := w.carried().Link(testRepo)
				lose(w, link)
				if _, err := warm.Verify(w.Context(), testRepo, func(string) {}); loss.Is(err) != (name == "damaged") {
					w.Fatalf("verify gave %v, want a loss only of a damaged record", err)
				}
				if done := w.start().repair(backup{}); len(done.Lost) > 0 || !slices.Equal(done.PutBack, []string{link.Key}) {
					w.Errorf("the repair gave %+v, want %s put back", done, link.Key)
				}
				warm.push("after", git.ID{}, adding(blob(8, 100)))
				w.check(slices.Collect(maps.Values(tips))...)
			})
		})
	}
}

func TestCarriedRecordThatIsPurgedDuringItsRepairDoesNotReturn(t *testing.T) {
	inWorld(t, func(w *world) {
		w.leaveCarried()
		repairer := w.start()
		reached := repairer.pauseAt(0, isWrite, w.start().destroy)
		if done := repairer.repair(backup{}); !reached() || len(done.PutBack) > 0 {
			w.Errorf("the repair gave %+v, want nothing put back", done)
		}
		w.checkNoData()
	})
}

func TestRecordThatOnlyTheIndexHasIsForkedAndUndeleted(t *testing.T) {
	for name, copyTo := range map[string]func(*server, wal.Repo){
		"fork":     func(s *server, name wal.Repo) { s.fork(name) },
		"undelete": func(s *server, name wal.Repo) { must(0, s.undelete(s.deleteAndReuse(), name)) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				tips := w.leaveCarried()
				copyTo(w.start(), "ann/app")
				w.start().destroy()
				s := w.start().on("ann/app")
				must(s.Verify(w.Context(), s.repo, func(string) {}))
				if !s.stores(tips["last"]) {
					w.Error("the copy lacks the last push")
				}
			})
		})
	}
}

// The restore comes between the fork's snapshot and its pin, and leaves an index that carries the last record.
func TestForkSharesNoRecordThatOnlyARestoredIndexHas(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(20, 100)))
		var (
			turn     = make(chan struct{}, 1) // The fake clock would not pass while someone waits for a mutex.
			restored bool
		)
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			turn <- struct{}{}
			defer func() { <-turn }()
			if !restored && writesPin(call) {
				w.leaveCarried()
				restored = true
			}
			return apply()
		})
		s.fork(child)
		w.checkFork(child, main)
		if !restored {
			w.Fatal("the bucket was not restored")
		}
	})
}

func TestVerifyFindsDamageToARecordThatTheIndexKeeps(t *testing.T) {
	inWorld(t, func(w *world) {
		slow := w.start()
		slow.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		first := slow.push("main", git.ID{}, adding(blob(1, 100)))
		slow.log(wal.Entry{Touch: &wal.Touch{}})
		second := slow.push("topic", git.ID{}, adding(blob(2, 100)))
		slow.replicas.Close()
		must(w.start().Verify(w.Context(), testRepo, func(string) {}))
		link := w.carried().Link(testRepo)
		data, _, err := w.bucket.Get(w.Context(), link.Key, bucket.Absent)
		must(0, err)
		data = slices.Clone(data)
		data[link.Size/2]++
		must(bucket.Write(w.Context(), w.bucket, link.Key, data))

		if _, err := w.start().Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) {
			w.Errorf("verify gave %v, want damage", err)
		} else if done := w.start().repair(backup{}); !slices.Equal(done.PutBack, []string{link.Key}) {
			w.Errorf("the repair gave %+v, want %s put back", done, link.Key)
		}
		s := w.start()
		w.check(first, second, s.push("third", git.ID{}, adding(blob(3, 100))), s.push("fourth", git.ID{}, adding(blob(4, 100))))
	})
}

func TestPushesMendARecordBeforeTheIndexLetsItGo(t *testing.T) {
	for name, harm := range map[string]func(data []byte) []byte{
		"changed":   func(data []byte) []byte { data[len(data)/2]++; return data },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				slow := w.start()
				slow.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
					time.Sleep(time.Second)
					return apply()
				})
				first := slow.push("main", git.ID{}, adding(blob(1, 100)))
				slow.log(wal.Entry{Touch: &wal.Touch{}})
				second := slow.push("topic", git.ID{}, adding(blob(2, 100)))
				slow.replicas.Close()
				link := w.carried().Link(testRepo)
				data, _, err := w.bucket.Get(w.Context(), link.Key, bucket.Absent)
				must(0, err)
				must(bucket.Write(w.Context(), w.bucket, link.Key, harm(slices.Clone(data))))

				s := w.start()
				third, fourth := s.push("third", git.ID{}, adding(blob(3, 100))), s.push("fourth", git.ID{}, adding(blob(4, 100)))
				fifth := s.push("fifth", git.ID{}, adding(blob(5, 100)))
				if _, err := bucket.Read(w.Context(), w.bucket, link); err != nil {
					w.Fatal(err)
				}
				w.check(first, second, third, fourth, fifth)
			})
		})
	}
}
