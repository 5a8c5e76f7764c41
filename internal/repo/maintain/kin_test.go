package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	forks "kedge.dev/kedge/internal/repo/fork"
)

const renamed wal.Repo = "acme/new"

// rename deletes the repository, and undeletes it under a name, which may be its own.
func (s *server) rename(to wal.Repo) *server {
	s.deleteRepository()
	must(0, s.undelete(s.state().Log.Deleted, to))
	return s.on(to)
}

// undeleteAsFormat6 leaves the earlier selves out of the lineage.
func (s *server) undeleteAsFormat6() {
	s.deleteRepository()
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	must(0, j.Checkpoint(s.Context()))
	head, state := j.Replica.Latest()
	d, _ := state.Log.FindDeleted(state.Log.Deleted)
	d.Fork.Tables = must(head.Index.Checkpoint.Manifest(s.Context(), j.Replica.ReadFile)).TablesOf(d.Position)
	d.Fork.Ancestors = append(d.Fork.Ancestors[:1:1], slices.DeleteFunc(slices.Clone(d.Fork.Ancestors), func(a wal.Ancestor) bool { return a.Undeleted })...)
	s.log(wal.Entry{Fork: &d.Fork})
}

// checkForks wants a doubtful one with a question mark after its name.
func (s *server) checkForks(want ...wal.Repo) {
	s.Helper()
	page, _, err := s.Forks.List(s.Context(), s.state(), []string{"*"}, "", 100)
	is := func(l forks.Listed, name wal.Repo) bool {
		return (l.Doubtful && l.Name+"?" == name) || (!l.Doubtful && l.Name == name)
	}
	if !slices.EqualFunc(page, want, is) {
		s.Errorf("%s has the forks %v, %v; want %v", s.repo, page, err, want)
	}
}

func TestPurgeKeepsForTheWindowAllThatReachesNoBan(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		before, later := adding(blob(3, 100), l.main), blob(4, 100)
		bad := naming(l.secret, before.id)
		s.push("topic", git.ID{}, before)
		s.push("topic", before.id, bad)
		s.delete("topic", s.push("topic", bad.id, adding(later, bad.id)))
		s.purgeWholly(l.request())
		s.gc()
		s.checkPurged(l, testRepo)
		w.check(before.id, later.id())
		w.outliveRetention()
		if held := s.gc().HeldBack; s.stores(before.id) || s.stores(later.id()) || len(held) > 0 {
			t.Errorf("after the window they are still stored: %q", held)
		}
	})
}

func TestCollectionSaysThatAPurgeHoldsItBack(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.delete("old", s.push("old", git.ID{}, adding(blob(7, 100))))
		w.outliveRetention()
		s.purgeWholly(s.leakAndRewrite(100).request())
		if held := s.gc().HeldBack; !slices.Equal(held, []string{heldByPurge}) {
			t.Errorf("the collection was held back by %q", held)
		}
	})
}

func TestPurgeLeavesTheForksOfAnEarlierRepositoryOfTheName(t *testing.T) {
	t.Parallel()
	for _, erased := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("first", git.ID{}, adding(blob(9, 100)))
			l := s.fork(child).leakAndRewrite(100)
			s.fork(grandchild).leakAndRewrite(100)
			s.deleteRepository()
			if erased {
				w.outliveDeletion()
				s.gc()
			}
			s.on(grandchild).deleteRepository()
			s.leakAndRewrite(100)
			request, before := l.request(), s.on(child).state().Position
			request.ForgetDeleted = true
			for range 2 {
				if report := must(s.tryPurge(w.Context(), request)); len(report.Purged) != 1 || len(report.Unreached) != 2 {
					t.Errorf("the report is %+v; want both strangers named, and not purged", report)
				}
			}
			if s.on(child).state().Position != before || len(s.on(grandchild).state().Log.Recoverable) != 1 {
				t.Error("a stranger has been changed")
			}
			if !erased && len(s.state().Log.Recoverable) != 1 {
				t.Error("a deleted repository without the secret has been erased")
			}
			s.checkForks()
		})
	}
}

func TestPurgeFollowsRenames(t *testing.T) {
	t.Parallel()
	for _, from := range []wal.Repo{testRepo, renamed} {
		for _, listed := range []bool{true, false} {
			inWorld(t, func(w *world) {
				s := w.start()
				l := s.leakAndRewrite(100)
				// Each gets a pack of its own with the secret, so no pin leads to it.
				for _, each := range []*server{s.fork(child).fork(grandchild), s.rename("acme/between").rename(renamed)} {
					each.push("kept", git.ID{}, change{id: l.bad.id})
					each.push("more", git.ID{}, adding(blob(5, 100), l.main))
				}
				s.on(child).deleteRepository()
				for range 2 {
					w.outliveDeletion()
					for _, name := range []wal.Repo{grandchild, renamed, child, "acme/between", testRepo} {
						s.on(name).gc()
					}
				}
				for _, o := range must(bucket.ListAll(w.Context(), w.bucket, forks.ListPrefix)) {
					if !listed { // As an older build has left them.
						must(0, w.bucket.Delete(w.Context(), o.Key))
					}
				}
				if _, err := s.on(from).tryPurge(w.Context(), l.request()); strings.Count(fmt.Sprint(err), "reached from") != 2 {
					t.Fatalf("the purge of %s ended with %v; want both repositories named", from, err)
				}
				s.on(grandchild).delete("kept", l.bad.id)
				s.on(renamed).delete("kept", l.bad.id)
				s.on(from).purgeWholly(l.request())
				s.checkPurged(l, renamed, grandchild)
			})
		}
	}
}

func TestPurgeRepeatsWhatItHasNotReached(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.fork(grandchild)
		s.fork(child)
		s.destroy()
		narrow := l.request()
		narrow.Repos = []string{string(child)}
		for range 2 {
			if report := must(s.on(child).tryPurge(w.Context(), narrow)); report.Hidden != 1 {
				t.Errorf("with a narrow token the report is %+v", report)
			}
			if report := must(s.on(child).tryPurge(w.Context(), l.request())); !strings.Contains(fmt.Sprint(report.Unreached), "for bob/app; purge that") {
				t.Errorf("the report is %+v; want it to name the other fork", report)
			}
		}
	})
}

func TestForkThatHasFailedHoldsBackNoPurge(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		s, victim := w.start(), w.start()
		l := s.leakAndRewrite(100)
		ctx := victim.killAt(n)
		_ = victim.tryFork(ctx, child, s.state().Born)
		s.purgeWholly(l.request())
		s.checkPurged(l, testRepo)
		return ctx.Err() != nil
	})
}

func TestPurgeNarrowsAHoldOnTheRepositorysOwnFiles(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		state := s.state()
		s.log(wal.Entry{Hold: &wal.Hold{Holder: wal.Holder{Repo: testRepo}, Keys: wal.SharedKeys(state.Packs, nil, state.Lineage())}}) // As format 4's undelete did.
		s.purgeWholly(l.request())
		s.checkPurged(l, testRepo)
	})
}

func TestNameThatBansAnObjectIsGivenNoRepositoryWithIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.on(child).leakAndRewrite(100)
		s.on(child).purgeWholly(l.request())
		s.on(child).deleteRepository()
		errFork := s.tryFork(w.Context(), child, s.state().Born)
		s.deleteRepository()
		if errUndelete := s.undelete(s.state().Log.Deleted, child); !errors.Is(errFork, forks.ErrBanned) || !errors.Is(errUndelete, forks.ErrBanned) {
			t.Errorf("a fork ended with %v, and an undelete with %v", errFork, errUndelete)
		}
	})
}

func TestBansThatAForkInheritsEndWithIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.purgeWholly(l.request())
		fork := s.fork(child).rename(child)
		s.checkBanned(l, child)
		fork.deleteRepository()
		deleted := fork.state().Log.Deleted
		fork.leakAndRewrite(100)
		must(0, fork.undelete(deleted, grandchild))
		s.checkBanned(l, grandchild)
	})
}

func TestPurgeOfADeletedForkLeavesTheStrangerThatHasItsName(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		w.outliveRetention()
		s.gc()
		fork := s.fork(child)
		deleted := fork.deleteAndReuse()
		s.purgeWholly(l.request())
		fork.leakAndRewrite(100)
		must(0, fork.undelete(deleted, grandchild))
		s.checkBanned(l, grandchild)
	})
}

func TestForksAreListedThroughAnyUndeletes(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.fork(child)
		for range 5 {
			s = s.rename(testRepo).rename(renamed)
		}
		s.fork(grandchild)
		s.rename(renamed).checkForks(child, grandchild)
		if line := s.state().Line(); line.Gapped() || len(line.Repos[0]) > 5 {
			t.Errorf("the line is %+v; want it whole and short", line)
		}
	})
}

func TestKinAreToldApartThoughAnOlderBuildHasShortenedTheLine(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(9, 100)))
		s.fork(grandchild)
		s.destroy()
		l := s.leakAndRewrite(100)
		s.fork(child)
		s.undeleteAsFormat6()
		s.undeleteAsFormat6()
		s.checkForks(child, grandchild+"?") // It is a destroyed namesake's, but that could be a forgotten self.
		request := l.request()
		request.ForgetDeleted = true
		if report := s.purgeWholly(request); !slices.Equal(report.Purged, []wal.Repo{testRepo, child}) {
			t.Errorf("the report is %+v", report)
		}
	})
}

func TestPastIsNotAgedByTheDatesOfItsNewName(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		for i := range 10 {
			s.on(renamed).uploadLFS(fmt.Sprint(i))
		}
		w.outliveRetention()
		first := s.push("main", git.ID{}, adding(blob(1, 100)))
		at := s.state().Changed
		s.push("main", first, adding(blob(2, 100)))
		s.rename(renamed).gc()
		w.checkPast(renamed, map[wal.Position]git.ID{at: first})
	})
}

func TestPastComesAlongToANameThatHasBeenUsed(t *testing.T) {
	t.Parallel()
	for _, pushes := range []int{2, 400} { // The second makes a segment with an index.
		inWorld(t, func(w *world) {
			s := w.start()
			s.on(renamed).pushMany(git.ID{}, 900, 3)
			strangers := s.on(renamed).state().Changed
			s.on(renamed).deleteRepository()
			s.on(renamed).with(func(p *propose.Proposer, snap *replica.Snapshot) {
				_, _ = p.Propose(w.Context(), snap.State, wal.Entry{Skip: &wal.Skip{By: 100}}) // As in a copy. It forgets its own verdict.
			})
			values := map[wal.Position]git.ID{}
			var main git.ID
			for i := range pushes {
				if main = s.push("main", main, adding(blob(i, 100))); i%199 < 2 {
					values[s.state().Changed] = main
				}
			}
			s = s.rename(renamed)
			s.gc()
			state, shifted := s.state(), map[wal.Position]git.ID{}
			for at, id := range values {
				shifted[at+state.Past[0].Shift] = id
			}
			w.checkPast(renamed, shifted)
			if history.CheckReadable(state, strangers) == nil {
				t.Error("a stranger's position can be read")
			}
			query := history.Query{After: history.Oldest(state), Through: state.Born, Refs: history.NamesIn(history.Exactly("refs/heads/main"))}
			events := 0
			for e, err := range history.Select(w.Context(), state, readFrom(w.bucket), query) {
				events += len(must(e, err).Updates)
			}
			if events != pushes {
				t.Errorf("main has %d events; want %d", events, pushes)
			}
			s.rename(grandchild).rename(renamed).gc() // It comes back to positions that are its own.
			w.checkPast(renamed, shifted)
		})
	}
}

func readFrom(b *buckettest.Memory) wal.ReadFile {
	return func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, b, link) }
}
