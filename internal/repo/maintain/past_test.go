package maintain

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// checkPast fails unless a cold server finds main's value at each position, with its objects, and no other branch.
func (w *world) checkPast(repo wal.Repo, values map[wal.Position]git.ID) {
	w.Helper()
	s := w.start().on(repo)
	must(s.Verify(w.Context(), repo, func(string) {}))
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		for at, want := range values {
			undone, err := history.Undo(w.Context(), snap.State, snap.ReadFile, at)
			var got []git.ID
			for ref := range history.Refs(snap.State, undone) {
				got = append(got, ref.ID)
			}
			err = errors.Join(err, history.CheckReadable(snap.State, at), read(snap.Objects(w.Context()), want))
			if err != nil || !slices.Equal(got, []git.ID{want}) {
				w.Fatalf("at %d, %s has %v; want %v: %v", at, repo, got, want, err)
			}
		}
	})
}

func TestUndeletedRepositoryKeepsItsPastForTheWindow(t *testing.T) {
	long(t)
	for seed := range uint64(12) {
		inWorld(t, func(w *world) {
			dice, s := rand.New(rand.NewPCG(seed, 0)), w.start()
			maybeCollect := func() {
				if dice.IntN(2) == 0 {
					s.gc()
				}
			}
			var main git.ID
			values, names := map[wal.Position]git.ID{}, []wal.Repo{s.repo}
			for round := range 4 {
				for i := range 2 {
					main = s.push("main", main, adding(blob(10*round+i+10, 100)))
					values[s.state().Changed] = main
					maybeCollect()
				}
				s.log(wal.Entry{Delete: &wal.Delete{}})
				deleted := s.state().Log.Deleted
				maybeCollect()
				if dice.IntN(2) == 0 {
					s.push("newcomer", git.ID{}, adding(blob(round, 100)))
					maybeCollect()
					s.log(wal.Entry{Delete: &wal.Delete{}})
				}
				name := s.repo
				if dice.IntN(2) == 0 {
					name = wal.Repo(fmt.Sprint("acme/again", round))
					names = append(names, name)
				}
				must(0, s.undelete(deleted, name))
				maybeCollect()
				s = s.on(name)
				maybeCollect()
				w.checkPast(name, values)
			}

			// The past ends with the window, and so does its hold on the deleted repositories' events.
			s.gc()
			w.outliveRetention()
			collectAll := func() {
				for range 2 {
					for _, name := range slices.Backward(names) {
						s.on(name).gc()
					}
				}
			}
			collectAll()
			w.checkFork(s.repo, main)
			s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				for at, id := range values {
					if history.CheckReadable(snap.State, at) == nil || (id != main && read(snap.Objects(w.Context()), id) == nil) {
						t.Errorf("seed %d: position %d has outlasted the window", seed, at)
					}
				}
			})
			// Those repositories need their own events for as long as they can be undeleted.
			w.outliveDeletion()
			collectAll()
			for _, o := range must(bucket.ListAll(w.Context(), w.bucket, wal.DataPrefix)) {
				if wal.KindOf(o.Key) == wal.KindHistory {
					t.Errorf("seed %d: %s is still stored", seed, o.Key)
				}
			}
		})
	}
}

func TestPastOutlivesTheLogThatItCameFrom(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.with(func(p *propose.Proposer, snap *replica.Snapshot) {
			_, _ = p.Propose(w.Context(), snap.State, wal.Entry{Skip: &wal.Skip{By: 1 << 40}}) // As an import does. It forgets its own verdict.
		})
		j := s.newJob(testRepo, 1, nil)
		must(0, j.Checkpoint(w.Context()))
		j.Close()
		s.on(child).log(wal.Entry{Condemn: &wal.Condemn{}}) // A name can have a log, though it never had a repository.
		first := s.push("main", git.ID{}, adding(blob(1, 100)))
		at := s.state().Changed
		s.push("main", first, adding(blob(2, 100)))
		s.log(wal.Entry{Delete: &wal.Delete{}})
		s.gc()
		w.outliveDeletion()
		must(0, s.undelete(s.state().Log.Deleted, child))
		s.on(child).push("next", git.ID{}, adding(blob(3, 100)))
		s.on(child).gc()
		if !s.gc().Purged {
			t.Fatal("the deleted repository was not purged")
		}
		s.gc()
		w.checkPast(child, map[wal.Position]git.ID{at: first})
	})
}
