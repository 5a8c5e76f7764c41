package maintain

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// keepBusy logs enough entries that a round is due in each gap.
func (s *server) keepBusy(d time.Duration) {
	for begun := time.Now(); time.Since(begun) < d; time.Sleep(roundGap / (4 * dueEntries)) {
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
	}
}

// In each story a server sees no reason for a round, though the log grows all the while. Quiet
// work would close the generation, since the repository is new.
func TestQuietWorkWaitsUntilTheLogIsQuiet(t *testing.T) {
	t.Parallel()
	imported := chain(git.ID{}, derive.MinGraphObjects/3+1, 2<<10)
	for name, story := range map[string]func(primary, other *server){
		"a stand-in has handed over": func(primary, standIn *server) {
			standIn.push("main", git.ID{}, imported)
		},
		"a checkpoint came just before the gap ended": func(primary, _ *server) {
			primary.push("main", git.ID{}, imported)
			primary.keepBusy(roundGap - roundGap/20)
			primary.CheckpointSoon(testRepo, primary.state().Position)
		},
		"a read lacks derived files on a server that commits nothing": func(primary, other *server) {
			primary.start().push("main", git.ID{}, imported)
			other.OnUnprepared(testRepo)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				primary := w.startTending()
				story(primary, w.startTending())
				primary.keepBusy(2 * roundGap)
				if primary.state().Closed != 0 {
					w.Fatal("the generation was closed while the log was busy; want that left until it is quiet")
				}
				time.Sleep(3 * roundGap)
				if primary.state().Closed == 0 {
					w.Error("the generation is open; want it closed once the log is quiet")
				}
			})
		})
	}
}

func TestQuietWorkIsDoneIfThePushesStopAtACheckpoint(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.startTending()
		s.push("main", git.ID{}, adding(blob(0, duePackBytes)))
		s.keepBusy(roundGap / 2)
		s.CheckpointSoon(testRepo, s.state().Position)
		s.keepBusy(roundGap / 20)
		time.Sleep(3 * roundGap)
		if s.state().Closed == 0 {
			w.Error("the generation is open; want it closed once the log is quiet")
		}
	})
}

func TestStandInRunsNoRoundAfterHandingOver(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		primary, standIn := w.startTending(), w.startTending()
		standIn.keepBusy(roundGap * 3 / 4) // A round, and enough entries for another.
		wrote := standIn.pauseAt(0, isWrite, func() {})
		primary.keepBusy(2 * roundGap)
		if wrote() {
			w.Error("the stand-in wrote to the bucket; want the work left to the primary")
		}
	})
}

func TestStandInForOneSwapRunsNoRound(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		primary, standIn := w.startTending(), w.startTending()
		primary.keepBusy(roundGap)
		standIn.log(wal.Entry{Revoke: &wal.Revoke{}})
		for range dueEntries {
			primary.log(wal.Entry{Revoke: &wal.Revoke{}})
		}
		time.Sleep(2 * roundGap)
		if written := testutil.ToFloat64(standIn.jobs.Metrics.WrittenBytes.WithLabelValues(string(jobs.TaskCheckpoint))); written > 0 {
			w.Errorf("the stand-in wrote %.0f bytes of a checkpoint; want that left to the primary", written)
		}
	})
}
