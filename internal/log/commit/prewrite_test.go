package commit

import (
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func pushTo(branch string) wal.Entry {
	return wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/heads/" + branch, New: git.ID{1}}}}}
}

// timeSubmit returns the longest that any of many pushes took from its submission.
func timeSubmit(s *server, before func(wal.Proposal)) (longest time.Duration) {
	for i := range 20 {
		time.Sleep(writeTime * time.Duration(i) / 7)
		p := proposalOf(pushTo("x"))
		before(p)
		begun := time.Now()
		if _, _, err := s.Submit(s.w.Context(), testRepo, p, Head{}); err != nil {
			s.w.Fatal(err)
		}
		longest = max(longest, time.Since(begun))
		if n := len(slices.DeleteFunc(s.w.logOf(s.w.head()), func(id wal.EntryID) bool { return id != p.ID })); n != 1 {
			s.w.Errorf("the push is in the log %d times", n)
		}
	}
	return longest
}

func TestPrewrittenPushHasItsRecordWrittenWhileItWaits(t *testing.T) {
	for _, wait := range []time.Duration{writeTime / 3, writeTime, 2 * writeTime, 10 * writeTime} {
		inWorld(t, 2, func(w *world) {
			a, b := w.servers[0], w.servers[1]
			defer a.keepBusy()()
			plain := timeSubmit(b, func(wal.Proposal) { time.Sleep(wait) })
			prewritten := timeSubmit(b, func(p wal.Proposal) {
				b.Prewrite(testRepo, p)
				time.Sleep(wait)
			})
			saved := min(wait, writeTime)
			if wait > maxPrewriteRecords*writeTime {
				saved = 0
			}
			if prewritten > plain-saved+writeTime/5 {
				w.Errorf("prewritten by %v, a push took %v against %v", wait, prewritten, plain)
			}
		})
	}
}

func TestPushThatIsOnlyPrewrittenIsNeverLogged(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		stop := a.keepBusy()
		prewritten, other := proposalOf(pushTo("x")), pushTo("y")
		other.ID = prewritten.ID
		b.Prewrite(testRepo, prewritten)
		b.submit(must(wal.Propose(&other)))
		for range 2 * maxPrewritten {
			b.Prewrite(testRepo, proposalOf(pushTo("x")))
		}
		time.Sleep(time.Second)
		stop()
		for _, e := range w.entriesOf(w.head()) {
			if e.Push != nil && e.Push.Updates[0].Name == "refs/heads/x" {
				w.Fatal("a push was logged that nobody submitted")
			}
		}
		time.Sleep(2 * linger)
		if a.peek(testRepo) != nil {
			w.Error("the committer still waits for it")
		}
	})
}
