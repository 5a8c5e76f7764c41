package bucketcopy_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// goFar logs more entries than a state remembers, and collects the records. If nothing is retained, the events go too.
func (s *site) goFar(repo wal.Repo) {
	s.commit(string(repo), "far")
	log := s.Open(repo)
	defer log.Close()
	for i := range 110 {
		snap := must(log.Confirm(s.Context()))
		_, _ = log.Propose(s.Context(), snap.State, wal.Entry{Skip: &wal.Skip{By: wal.Window / 64, ForPast: true}})
		snap.Release()
		if i%50 == 0 {
			s.collect(string(repo))
		}
	}
	last := s.commit(string(repo), "farther")
	s.commit(string(repo), "farthest")
	s.collect(string(repo))
	for tries := 0; read(s.bucket, "maintain/retention") == "1ms"; tries++ {
		if status, _ := s.try("GET", fmt.Sprint(repo, "/refs?at=", last), ""); status == http.StatusGone {
			return
		} else if tries == 300 {
			s.Fatal("the events do not expire")
		}
		time.Sleep(100 * time.Millisecond) // The store's clock counts seconds.
		s.collect(string(repo))
	}
}

func TestRollbackIsNoticedHoweverFarTheLogHasGoneOn(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		retention             string
		rolledBack, seenEarly bool
	}{{"1h", false, false}, {"1ms", false, false}, {"1h", true, false}, {"1ms", true, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			source, to := newSource(t), buckettest.NewMemory()
			write(source.bucket, "maintain/retention", c.retention)
			source.commit("acme/web", "one")
			from := source.bucket.Copy()
			source.commit("acme/web", "two")
			pass(t, open(t, source.bucket, to))
			if !c.rolledBack {
				from = source.bucket.Copy()
			}
			if c.seenEarly {
				wantHeld(t, open(t, from, to), "index/acme/web")
			}
			s := serve(t, from)
			defer s.Close()
			s.goFar("acme/web")
			if c.rolledBack {
				wantHeld(t, open(t, from, to), "index/acme/web")
				wantSame(t, factsOf(t, to), source.verified())
				accept(t, from, to, "index/acme/web")
			}
			pass(t, open(t, from, to))
			wantSame(t, factsOf(t, to), s.verified())
		})
	}
}

// passAfterExpiry copies a change, and then a log that has gone on until its history has expired, with or without that change.
func passAfterExpiry(t *testing.T, change, later func(*site), rolledBack bool) error {
	source, to := newSource(t), buckettest.NewMemory()
	write(source.bucket, "maintain/retention", "1ms")
	source.commit("acme/web", "one")
	source.branch("acme/web", "quiet")
	from := source.bucket.Copy()
	change(source)
	pass(t, open(t, source.bucket, to))
	if !rolledBack {
		from = source.bucket.Copy()
	}
	s := serve(t, from)
	defer s.Close()
	later(s)
	s.goFar("acme/web")
	_, err := open(t, from, to).Pass(t.Context())
	return err
}

func (s *site) deleteQuiet() {
	var ref struct{ ID string }
	must(0, json.Unmarshal([]byte(s.do("GET", "acme/web/refs/heads/quiet", "")), &ref))
	s.do("POST", "acme/web/refs", fmt.Sprintf(`{"updates": [{"ref": "quiet", "old": %q, "delete": true}]}`, ref.ID))
}

func TestRollbackIsNoticedAfterItsHistoryHasExpired(t *testing.T) {
	t.Parallel()
	nothing := func(*site) {}
	for name, c := range map[string]struct{ change, later func(*site) }{
		"a commit":   {func(s *site) { s.commit("acme/web", "two") }, (*site).deleteQuiet},
		"a branch":   {func(s *site) { s.branch("acme/web", "new") }, nothing},
		"a deletion": {(*site).deleteQuiet, nothing},
	} {
		for _, rolledBack := range []bool{false, true} {
			t.Run(fmt.Sprint(name, rolledBack), func(t *testing.T) {
				t.Parallel()
				if err := passAfterExpiry(t, c.change, c.later, rolledBack); (err != nil) != rolledBack || (rolledBack && !strings.Contains(err.Error(), "does not continue")) {
					t.Errorf("a pass gives %v", err)
				}
			})
		}
	}
}

func TestExpiredRollbackOfANewBranchIsNoticedAmongDeletions(t *testing.T) {
	t.Parallel()
	err := passAfterExpiry(t, func(s *site) { s.branch("acme/web", "new") }, func(s *site) { s.collect("acme/web"); s.deleteQuiet() }, true)
	if err == nil || !strings.Contains(err.Error(), "does not continue") {
		t.Errorf("a pass gives %v, want it to hold the index", err)
	}
}

func TestLogThatHasLostItsFingerprintsIsHeld(t *testing.T) {
	t.Parallel()
	for format, isHeld := range map[wal.Format]bool{wal.Format7: false, wal.Format8: true, wal.NewestFormat: true} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			t.Parallel()
			from, to := buckettest.NewMemory(), buckettest.NewMemory()
			write(from, "maintain/retention", "1ms")
			s := serve(t, from)
			defer s.Close()
			s.commit("acme/web", "one")
			index := must(wal.DecodeIndex([]byte(read(from, "index/acme/web"))))
			index.Format = format
			write(from, "index/acme/web", string(index.Encode()))
			c := open(t, from, to)
			pass(t, c)
			s.goFar("acme/web")
			pass(t, open(t, from, to.Copy()))
			for key := range keysOf(from, wal.FingerprintPrefix) {
				flip(from, key, 20)
			}
			if isHeld {
				wantHeld(t, c, "index/acme/web")
				accept(t, from, to, "index/acme/web")
			}
			pass(t, open(t, from, to))
		})
	}
}

func TestCopyOfACopyFollowsALogThatHasGoneFarOn(t *testing.T) {
	t.Parallel()
	source, first, second := newSource(t), buckettest.NewMemory(), buckettest.NewMemory()
	write(source.bucket, "maintain/retention", "1ms")
	source.commit("acme/web", "one")
	s := serve(t, source.bucket.Copy())
	defer s.Close()
	pass(t, open(t, s.bucket, first))
	pass(t, open(t, first, second))
	s.goFar("acme/web")
	pass(t, open(t, s.bucket, first))
	pass(t, open(t, first, second))
	wantSame(t, factsOf(t, second), s.verified())
}
