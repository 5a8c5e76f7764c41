package revocation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

const anyPosition = wal.Position(1 << 40)

func suspend(t *testing.T, l *List, suspended bool) wal.Position {
	t.Helper()
	result, err := l.Suspend(t.Context(), "test", "acme", suspended, anyPosition)
	if err != nil {
		t.Fatal(err)
	}
	return result.Position
}

func revokeSubject(t *testing.T, l *List, through time.Time) {
	t.Helper()
	if _, err := l.RevokeSubject(t.Context(), "test", "bot", through); err != nil {
		t.Fatal(err)
	}
}

func wantSuspended(t *testing.T, l *List, want bool) {
	t.Helper()
	err := l.Check(t.Context(), &auth.Grant{ID: "any", Owner: "acme"})
	if _, denied := errors.AsType[*access.Denial](err); denied != want || (err != nil) != want {
		t.Errorf("got %v; want suspended to be %v", err, want)
	}
}

func TestRevokedSubjectKeepsOnlyTokensThatAreDatedSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		l, then := start(t, b), time.Now()
		revokeSubject(t, l, then)
		revokeSubject(t, l, then.Add(-time.Hour)) // It takes nothing back.
		time.Sleep(3 * clockSlack)
		revoke(t, l, "another", "")
		if err := l.prune(); err != nil {
			t.Fatal(err)
		}
		now, fresh := time.Now(), start(t, b)
		for issued, want := range map[int64]error{
			0: errUndated, -1: errSubjectRevoked, then.Unix(): errSubjectRevoked, then.Unix() + 1: nil,
			now.Add(ClockMargin).Unix(): nil, now.Add(time.Minute).Unix(): errUndated, then.UnixMilli(): errUndated,
		} {
			if err := fresh.Check(t.Context(), &auth.Grant{ID: "a", Subject: "bot", Issued: issued}); !errors.Is(err, want) {
				t.Errorf("with iat %d: got %v, want %v", issued, err, want)
			}
			if err := fresh.Check(t.Context(), &auth.Grant{ID: "bot", Subject: "bot2", Issued: issued, Owner: "bot"}); err != nil {
				t.Errorf("with iat %d, another subject gets %v", issued, err)
			}
		}
	})
}

func TestStandingsOutlastAnOlderIndex(t *testing.T) {
	for _, last := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := buckettest.NewMemory()
			l := start(t, b)
			suspend(t, l, !last)
			backup, _, errGet := b.Get(t.Context(), logRepo.IndexKey(), bucket.Absent)
			for _, suspended := range []bool{last, !last, last} {
				suspend(t, l, suspended)
			}
			revokeSubject(t, l, time.Now())
			if _, errPut := bucket.Write(t.Context(), b, logRepo.IndexKey(), backup); errGet != nil || errPut != nil {
				t.Fatal(errGet, errPut)
			}
			fresh := start(t, b)
			wantSuspended(t, fresh, last)
			if err := fresh.Check(t.Context(), &auth.Grant{ID: "a", Subject: "bot", Issued: 1}); !errors.Is(err, errSubjectRevoked) {
				t.Errorf("the subject gets %v", err)
			}
			suspend(t, fresh, !last)
			wantSuspended(t, fresh, !last)
		})
	}
}

// The first server's clock is ahead, so its entry would be the greater.
func TestResumptionThatIsOvertakenOnItsWayDoesNotApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		own := b.Client()
		slow, other := start(t, own), start(t, b)
		slow.config.Now = func() time.Time { return time.Now().Add(time.Hour) }
		since := suspend(t, other, true)
		release, result := make(chan struct{}), make(chan error)
		own.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				<-release
			}
			return apply()
		})
		go func() {
			_, err := slow.Suspend(t.Context(), "test", "acme", false, since)
			result <- err
		}()
		time.Sleep(time.Second)
		suspend(t, other, true)
		close(release)
		if err := <-result; !errors.Is(err, ErrChanged) {
			t.Errorf("the resumption gives %v", err)
		}
		wantSuspended(t, start(t, b), true)
	})
}

func TestOthersPayNothingForStandings(t *testing.T) {
	b := buckettest.NewMemory()
	l := open(t, b, t.TempDir(), 0)
	suspend(t, l, true)
	revokeSubject(t, l, time.Now())
	other := &auth.Grant{Subject: "ann"}
	allocations := testing.AllocsPerRun(1000, func() {
		if err := errors.Join(l.checkSubject(t.Context(), other), l.CheckOwner(t.Context(), "ann")); err != nil {
			t.Fatal(err)
		}
	})
	if allocations > 0 {
		t.Errorf("their checks allocate %v times", allocations)
	}
}
