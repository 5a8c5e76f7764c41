package maintain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

func TestForcePushLeavesSegmentsBehindToBeCollected(t *testing.T) {
	for name, rewrite := range map[string]func(r *sealedRepo, abandoned git.ID){
		"force-push": func(r *sealedRepo, abandoned git.ID) { r.push("main", abandoned, r.main.send()) },
		"another default branch": func(r *sealedRepo, abandoned git.ID) {
			r.push("next", git.ID{}, r.main.send())
			r.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Revision: r.state().Settings.Revision, DefaultBranch: "refs/heads/next"}}})
			r.delete("main", abandoned)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSegments(t, func(w *world, r *sealedRepo) {
				values := r.withLongHistory()
				abandoned, first := r.main, r.state().Packs[0]
				r.main = values[2]
				r.main.grow(600, 20)
				rewrite(r, abandoned.id)
				r.checkClone(r.main.id)
				r.seal()
				r.wantSealedAt(r.main.id)
				r.checkClone(r.main.id)
				r.checkClone(abandoned.id)
				w.outliveRetention()
				r.gc()
				r.wantSealedAt(r.main.id)
				if keys := w.keysWithPartOf(abandoned.folders[3][4]); len(keys) > 0 || r.state().Packs[0].Link.Key != first.Link.Key {
					t.Errorf("what was abandoned is still in %v, or the first segment has been written again", keys)
				}
				r.checkClone(r.main.id)
				w.check(r.main.id)
			})
		})
	}
}

func TestPurgeTakesASecretOutOfTheSegmentsOfAForkToo(t *testing.T) {
	for _, secretBytes := range []int{100, 300 << 10} {
		withSegments(t, func(w *world, r *sealedRepo) {
			r.growSealed(1, 20)
			clean, secret := r.main, blob(77777, secretBytes)
			r.main.set(2, 2, secret)
			r.withLongHistory()
			leaked := r.main.id
			fork := r.fork(child)
			r.main = clean
			r.main.grow(600, 20)
			rewritten := r.main.send()
			r.push("main", leaked, rewritten)
			fork.push("main", leaked, rewritten)
			r.purgeWholly(PurgeRequest{Objects: []git.ID{secret.id()}, Repos: []string{"*"}})
			if keys := w.keysWithPartOf(secret); len(keys) > 0 {
				t.Errorf("the secret is still in %v", keys)
			}
			r.seal()
			r.wantSealedAt(r.main.id)
			r.checkClone(r.main.id)
			w.checkFork(child, r.main.id)
			w.check(r.main.id)
		})
	}
}

func TestSlowSealBringsNothingBack(t *testing.T) {
	stock := gittest.New(t)
	for name, remove := range map[string]func(*sealedRepo, object){
		"purge": func(r *sealedRepo, secret object) {
			must(r.tryPurge(r.Context(), PurgeRequest{Objects: []git.ID{secret.id()}, Repos: []string{"*"}}))
		},
		"collection": func(r *sealedRepo, _ object) {
			r.log(wal.Entry{Condemn: &wal.Condemn{Expire: r.state().Position}})
			r.gc()
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, func(w *world, n int) bool {
				r := w.newSealedRepo(stock)
				r.config.SegmentBytes = wal.FullSegmentBytes // It only collects.
				clean, secret := r.main, blob(77777, 100)
				r.main.set(2, 2, secret)
				r.grow(1, 20)
				r.fold()
				slow := w.startSealing()
				reached := slow.pauseAt(n, isWrite, func() {
					r.push("main", r.main.id, change{id: clean.id})
					remove(r, secret)
				})
				j := slow.newJob(testRepo, 1, nil)
				defer j.Close()
				_ = j.seal(w.Context()) // It may be overtaken.
				if !reached() {
					return false
				}
				if r.stores(secret.id()) {
					w.Errorf("the secret is back, after a pause at write %d", n)
				}
				w.check(clean.id)
				return true
			})
		})
	}
}

func TestSealIsKilledAtEveryWrite(t *testing.T) {
	stock := gittest.New(t)
	atEveryStep(t, func(w *world, n int) bool {
		r := w.newSealedRepo(stock)
		r.growSealed(1, 16)
		side := r.push("side", git.ID{}, chain(r.main.id, 10, 4<<10))
		r.main.set(3, 3, blob(1, 300<<10))
		r.grow(17, 16)
		r.fold()
		doomed := w.startSealing()
		j := doomed.newJob(testRepo, 1, nil)
		defer j.Close()
		killed := j.seal(doomed.killAt(n)) != nil
		w.check(r.main.id, side)
		r.seal()
		r.wantSealedAt(r.main.id)
		r.checkClone(r.main.id, side)
		return killed
	})
}

func TestCloneHasSealingFinishedThatWasCutOff(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.growSealed(1, 16)
		r.grow(17, 300)
		r.fold()
		s := w.startTending()
		s.config.SegmentBytes = testSegmentBytes
		must(s.fetch(wanting(r.main.id)))
		time.Sleep(5 * time.Minute)
		r.wantSealedAt(r.main.id)
	})
}

func TestForkAndUndeleteKeepTheSegments(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.withLongHistory()
		parent, original := *r, r.state()
		r.server = r.fork(child)
		r.growSealed(300, 20)
		if got := r.state().Packs[:original.SealedPacks()]; !slices.Equal(wal.PackNames(got), wal.PackNames(original.Packs[:original.SealedPacks()])) {
			t.Error("the fork has copied a segment of its parent")
		}
		deleted := parent.deleteAndReuse()
		must(0, parent.undelete(deleted, grandchild))
		w.outliveDeletion()
		parent.gc()
		r.checkClone(r.main.id)
		w.checkFork(child, r.main.id)
		parent.server = parent.on(grandchild)
		parent.wantSealedAt(wal.LastSealed(original.Segments()).Tip)
		parent.checkClone(parent.main.id)
	})
}

func TestForkDoesNotSealTheHistoryThatItBorrows(t *testing.T) {
	withSegments(t, func(_ *world, r *sealedRepo) {
		r.grow(1, 20)
		r.fold()
		r.server = r.fork(child)
		r.grow(21, 20)
		r.seal()
		r.wantSealedAt(git.ID{})
	})
}

func TestLostSegmentFailsACloneUntilItIsRepaired(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"damaged":   func(d []byte) []byte { d[len(d)/2] ^= 1; return d },
		"cut short": func(d []byte) []byte { return d[:len(d)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			withSegments(t, func(w *world, r *sealedRepo) {
				r.withLongHistory()
				state, from := r.state(), w.backUp()
				link := state.Packs[state.Segments()[0].End-1].Link
				must(bucket.Write(w.Context(), w.bucket, link.Key, spoil(bytes.Clone(must(bucket.Read(w.Context(), w.bucket, link))))))
				if _, err := w.start().fetch(wanting(r.main.id)); err == nil {
					t.Error("a clone has succeeded")
				}
				w.start().repair(from)
				r.checkClone(r.main.id)
				w.check(r.main.id)
			})
		})
	}
}

func TestCloneBeginsAgainIfItsSegmentsAreSweptBeforeItsFirstByte(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.growSealed(1, 16)
		want, s := r.main.id, w.start()
		var swept atomic.Bool
		reached := s.pauseAt(0, func(c buckettest.Call) bool { return wal.KindOf(c.Key) == wal.KindPack }, func() {
			was := r.state().Packs[0].Link
			for file := range 40 {
				r.main.set(4, file, blob(6000+file, 10<<10))
			}
			r.growSealed(17, 16)
			swept.Store(r.state().Packs[0].Link.Key != was.Key)
			must(0, w.bucket.Delete(w.Context(), was.Key))
		})
		answer := must(s.fetch(wanting(want)))
		if err := accept(r.stock, r.scratch, answer, want); err != nil || !reached() || !swept.Load() {
			t.Errorf("the clone gave %v, or the segment was not replaced under it", err)
		}
	})
}

func TestVerifyFindsASegmentThatIsNotAsRecorded(t *testing.T) {
	for name, spoil := range map[string]func(s *wal.Sealing, earlier git.ID){
		"tip":   func(s *wal.Sealing, earlier git.ID) { s.Tip, s.Level = earlier, 1 },
		"level": func(s *wal.Sealing, _ git.ID) { s.Level++ },
		"count": func(s *wal.Sealing, _ git.ID) { s.Commits.Objects++ },
		"cut":   func(s *wal.Sealing, _ git.ID) { s.Trees.Offset++ },
	} {
		withSegments(t, func(w *world, r *sealedRepo) {
			earlier := r.main.id
			r.growSealed(1, 16)
			wrong := *r.state().Packs[0]
			wrong.Sealing = new(*wrong.Sealing)
			spoil(wrong.Sealing, earlier)
			r.log(wal.Entry{Repack: &wal.Repack{Inputs: []string{wrong.Link.Name()}, Outputs: []*wal.Pack{&wrong}}})
			if _, err := r.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) {
				t.Errorf("with a wrong %s verify gave %v", name, err)
			}
		})
	}
}

func TestTrunkOfAnEarlierReleaseIsDropped(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.runJob(func(ctx context.Context, j *job) error {
			return derive.Publish(ctx, j.Job, r.state(), nil, wal.Derived{Kind: wal.KindTrunk}, scratch.SpoolOf([]byte("a trunk")))
		})
		w.check(r.main.id)
		r.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, true) })
		if left := r.state().DerivedOf(wal.KindTrunk); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	})
}

// merge makes the next commit a merge of another checkout, and takes one folder from that.
func (c *checkout) merge(other checkout, folder int) {
	first := c.id
	c.folders[folder], c.trees[folder] = other.folders[folder], other.trees[folder]
	c.commit()
	made := &c.unsent[len(c.unsent)-1]
	made.body = bytes.Replace(made.body, []byte("\nauthor"), fmt.Appendf(nil, "\nparent %v\nauthor", other.id), 1)
	if c.id = made.id(); first == other.id {
		panic("a merge of a commit with itself")
	}
}

func TestSegmentsStayExactInARandomHistory(t *testing.T) {
	long(t)
	for seed := range uint64(3) {
		withSegments(t, func(w *world, r *sealedRepo) {
			random := rand.New(rand.NewPCG(seed, 1))
			values, sides := []checkout{r.main}, []checkout{}
			for step := range 60 {
				from, fresh := r.main.id, 100*step+1
				switch choice := random.IntN(10); {
				case choice < 2:
					side := values[random.IntN(len(values))]
					side.set(3, step%48, blob(fresh, 1+random.IntN(400<<10)))
					side.grow(fresh, 1+random.IntN(5))
					r.push(fmt.Sprint("side", step), git.ID{}, side.send())
					sides = append(sides, side)
				case choice < 4 && len(sides) > 0:
					r.main.merge(sides[random.IntN(len(sides))], 3)
				case choice == 4:
					values = values[:1+random.IntN(len(values))]
					r.main = values[len(values)-1]
				case choice == 5:
					w.outliveRetention()
					r.gc()
				default:
					r.main.set(4, step%48, blob(fresh, 1+random.IntN(400<<10)))
					r.main.set(1, 1, values[random.IntN(len(values))].folders[1][1])
					r.main.grow(fresh, 1+random.IntN(30))
				}
				if r.main.id != from {
					r.push("main", from, r.main.send())
					values = append(values, r.main)
				}
				if random.IntN(2) == 0 {
					r.seal()
				}
				if step%10 == 9 {
					tips := []git.ID{r.main.id}
					for _, side := range sides {
						tips = append(tips, side.id)
					}
					r.checkClone(tips...)
					w.check(tips...)
				}
			}
			if r.state().SealedPacks() == 0 {
				t.Error("nothing was sealed")
			}
		})
	}
}
