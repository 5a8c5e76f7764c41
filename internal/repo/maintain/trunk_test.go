package maintain

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A trunked repository has a short default branch, and so much else that it gets a trunk.
type trunked struct {
	*server
	main checkout
	// client has nothing, and scratch is for what it is sent.
	client  *gittest.Repo
	scratch string
}

func withTrunk(t *testing.T, story func(*world, *trunked)) {
	defer func(was int) { derive.MinTrunkObjects = was }(derive.MinTrunkObjects)
	derive.MinTrunkObjects = 1000
	r := &trunked{client: gittest.New(t), scratch: filepath.Join(t.TempDir(), "objects")}
	inWorld(t, func(w *world) {
		r.server = w.start()
		for folder := range r.main.folders {
			for file := range r.main.folders[folder] {
				r.main.set(folder, file, blob(folder*100+file, 400))
			}
		}
		r.main.commit()
		r.push("main", git.ID{}, r.main.send())
		r.push("other", git.ID{}, chain(git.ID{}, 400, 8<<10))
		r.derive()
		story(w, r)
	})
}

func (r *trunked) derive() {
	r.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, true) })
}

func (r *trunked) grow(seed, commits int) {
	from := r.main.id
	r.main.grow(seed, commits)
	r.push("main", from, r.main.send())
}

// clone has Git check what a new server sends, and returns how many objects that was.
func (r *trunked) clone(want git.ID) (objects int) {
	r.Helper()
	answer := must(r.start().fetch([]string{"want " + want.String()}))
	r.client.Env = nil
	if err := accept(r.client, r.scratch, answer, want); err != nil {
		r.Fatal(err)
	}
	_, header, _ := bytes.Cut(answer, []byte("PACK"))
	return int(header[6])<<8 | int(header[7])
}

// checkClone fails unless a clone has exactly what its commit reaches.
func (r *trunked) checkClone(want git.ID) {
	r.Helper()
	reached := map[git.ID]bool{}
	r.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		var visit func(git.ID) error
		visit = func(id git.ID) error {
			if reached[id] {
				return nil
			}
			reached[id] = true
			kind, body, err := snap.Objects(r.Context()).Read(id)
			return errors.Join(err, prune.Links(kind, nil, body, visit))
		}
		must(0, visit(want))
	})
	if sent := r.clone(want); sent != len(reached) {
		r.Errorf("the clone has %d objects, and its commit reaches %d", sent, len(reached))
	}
}

func TestCloneFromTheTrunkHasExactlyWhatItsCommitReaches(t *testing.T) {
	withTrunk(t, func(w *world, r *trunked) {
		first := r.main
		for round := range 3 {
			r.grow(1+3*round, 3)
			r.derive()
		}
		if files, tip := r.state().TrunkFiles(); len(files) != 2 || tip != r.main.id {
			t.Fatalf("the trunk has %d files and ends at %v; want the small ones joined, and %v", len(files), tip, r.main.id)
		}
		r.checkClone(r.main.id)
		r.main.set(1, 1, first.folders[1][1]) // The trunk has this already.
		r.grow(11, 2)
		r.checkClone(r.main.id)
		r.checkClone(first.id)
		w.check(r.main.id)

		dropped := r.main.id
		r.main = first
		r.main.grow(21, 1)
		r.push("main", dropped, r.main.send())
		r.checkClone(r.main.id)
		r.derive()
		if _, tip := r.state().TrunkFiles(); tip != r.main.id {
			t.Errorf("after a forced push the trunk ends at %v", tip)
		}
		r.checkClone(r.main.id)
		r.delete("main", r.main.id)
		r.derive()
		if files, _ := r.state().TrunkFiles(); len(files) > 0 {
			t.Error("the trunk has outlasted its branch")
		}
	})
}

func TestCloneFromTheTrunkReadsNoOldPack(t *testing.T) {
	withTrunk(t, func(w *world, r *trunked) {
		old := r.state().Packs[0].Link.Key
		r.grow(1, 1)
		r.derive()
		s := w.start()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) { must(snap.Files(w.Context(), snap.Packs)) })
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == old {
				t.Error("the clone has read from the pack of the first commit")
			}
			return apply()
		})
		must(s.fetch([]string{"want " + r.main.id.String()}))
	})
}

func TestColdCloneReadsOnlyAPartOfThePackWithWhatTheTrunkLacks(t *testing.T) {
	withTrunk(t, func(w *world, r *trunked) {
		r.fold()
		r.push("more", git.ID{}, chain(r.main.id, 600, 8<<10))
		r.grow(1, 1)
		r.runJob(func(ctx context.Context, j *job) error {
			j.fast = true
			return j.Step(ctx, jobs.TaskFold, merger{j}.fold)
		})
		packs, s := r.state().Packs, w.start()
		young := packs[len(packs)-1].Link
		var reads atomic.Int64
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == young.Key {
				reads.Add(1)
			}
			return apply()
		})
		must(s.fetch([]string{"want " + r.main.id.String()}))
		synctest.Wait()
		if reads.Load() > 3 {
			t.Errorf("%d reads of a pack of %d bytes, want its tail and at most two blocks", reads.Load(), young.Size)
		}
	})
}

func TestCloneDoesWithoutATrunkThatLacksAFile(t *testing.T) {
	withTrunk(t, func(w *world, r *trunked) {
		r.grow(1, 3)
		r.derive()
		files, _ := r.state().TrunkFiles()
		must(0, w.bucket.Delete(w.Context(), files[0].Link.Key))
		r.checkClone(r.main.id)
		r.runJob(func(ctx context.Context, j *job) error { return derive.DropBad(ctx, j.Job, derive.SeemsSound) })
		r.checkClone(r.main.id)
		r.derive()
		if files, tip := r.state().TrunkFiles(); len(files) != 1 || tip != r.main.id {
			t.Errorf("the trunk has %d files and ends at %v; want it made anew", len(files), tip)
		}
	})
}

func TestReadsGoOnInThePacksIfTheTrunkIsLostMeanwhile(t *testing.T) {
	withTrunk(t, func(w *world, r *trunked) {
		files, _ := r.state().TrunkFiles()
		s, reads := w.start(), atomic.Int64{}
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == files[0].Link.Key && reads.Add(1) > 1 {
				return bucket.ErrNotFound
			}
			return apply()
		})
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) { must(0, read(snap.Objects(w.Context()), r.main.id)) })
		if reads.Load() < 2 {
			t.Error("the trunk was not read beyond its tail")
		}
	})
}

func TestVerifyFindsATrunkThatIsWrong(t *testing.T) {
	withTrunk(t, func(w *world, r *trunked) {
		files, _ := r.state().TrunkFiles()
		content := must(bucket.Read(w.Context(), w.bucket, files[0].Link))
		r.grow(1, 1)
		r.runJob(func(ctx context.Context, j *job) error {
			note := files[0].TrunkNote()
			note.Tip = r.main.id
			behind := wal.Derived{Kind: wal.KindTrunk, Note: note.Encode()}
			return derive.Publish(ctx, j.Job, r.state(), files, behind, scratch.SpoolOf(content))
		})
		if _, err := r.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) {
			t.Errorf("verify gave %v, want it to report the trunk", err)
		}
	})
}

func TestALargeDefaultBranchGetsNoTrunk(t *testing.T) {
	withTrunk(t, func(_ *world, r *trunked) {
		large := r.push("main", r.main.id, adding(blob(1, 2<<20), r.main.id))
		r.derive()
		files, tip := r.state().TrunkFiles()
		r.push("main", large, adding(blob(2, 10), large))
		r.derive()
		if again, _ := r.state().TrunkFiles(); !tip.IsZero() || !slices.Equal(wal.DerivedKeys(again), wal.DerivedKeys(files)) {
			t.Errorf("the trunk ends at %v, or has been tried again at once", tip)
		}
	})
}

func TestTheDefaultBranchIsReadFromTheTrunk(t *testing.T) {
	withTrunk(t, func(w *world, r *trunked) {
		s := w.start()
		isFromTrunk := func(id git.ID) (is bool) {
			s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				o := must(snap.Live(w.Context()).Get(id))
				packs := must(snap.Files(w.Context(), snap.Packs))
				is = !slices.Contains(packs, o.File)
				if !slices.Contains(packs, must(snap.Live(w.Context()).Oldest(id)).File) {
					t.Error("a push would take the depth of its deltas from the trunk")
				}
			})
			return is
		}
		first := r.main.id
		r.grow(1, 2)
		if !isFromTrunk(first) {
			t.Error("the commit came from the repository's packs")
		}
		r.push("main", r.main.id, adding(blob(1, 10)))
		if isFromTrunk(first) {
			t.Error("the trunk vouches for a commit that the default branch no longer reaches")
		}
	})
}

func TestCloneDoesWithoutADamagedTrunk(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"middle":    func(d []byte) []byte { d[len(d)/2] ^= 1; return d },
		"tail":      func(d []byte) []byte { d[len(d)-30] ^= 1; return d },
		"cut short": func(d []byte) []byte { return d[:len(d)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			withTrunk(t, func(w *world, r *trunked) {
				r.grow(1, 3)
				r.derive()
				files, _ := r.state().TrunkFiles()
				key := files[0].Link.Key
				must(bucket.Write(w.Context(), w.bucket, key, spoil(bytes.Clone(must(bucket.Read(w.Context(), w.bucket, files[0].Link))))))
				r.server = w.start()
				r.grow(4, 2)
				r.checkClone(r.main.id)
				r.server = w.start()
				r.gc()
				w.check(r.main.id)
			})
		})
	}
}

func TestTrunkKeepsNothingThatWasCollected(t *testing.T) {
	for _, forced := range []bool{true, false} {
		withTrunk(t, func(w *world, r *trunked) {
			clean, secret := r.main, blob(77777, 100)
			r.main.set(2, 2, secret)
			r.grow(1, 1)
			r.derive()
			if forced {
				leaked := r.main.id
				r.main = clean
				r.push("main", leaked, change{id: clean.id})
			} else {
				r.log(wal.Entry{Delete: &wal.Delete{}})
				r.push("main", git.ID{}, adding(blob(5, 10)))
			}
			w.outliveRetention()
			r.gc()
			if keys := w.keysWith(secret); len(keys) > 0 {
				t.Errorf("what was collected is still in %v", keys)
			}
		})
	}
}
