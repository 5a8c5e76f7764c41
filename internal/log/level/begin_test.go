package level

import (
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestOnlyANewBucketBeginsAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	for key, want := range map[string]wal.Format{"probe/a": wal.NewestFormat, "index/a/b": wal.Format5, "keys/data": wal.Format5, "copy/marker": wal.Format5} {
		b := buckettest.NewMemory()
		write := func(key string) {
			if _, err := b.Swap(t.Context(), key, bucket.Absent, []byte("x")); err != nil {
				t.Fatal(err)
			}
		}
		first, err := Open(t.Context(), b)
		if err != nil {
			t.Fatal(err)
		}
		write(key) // An older build can come between the two.
		if err := first.Begin(t.Context()); err != nil {
			t.Fatal(err)
		}
		write("index/c/d")
		if later, err := Open(t.Context(), b); err != nil || first.Stored() != want || later.Stored() != want {
			t.Errorf("with %s the level is %d, and then %d, %v; want %d", key, first.Stored(), later.Stored(), err, want)
		}
	}
}

func TestLevelIsChosenOnceAndThenOnlyRises(t *testing.T) {
	t.Parallel()
	l, _ := Open(t.Context(), buckettest.NewMemory())
	for _, step := range []struct {
		to, want wal.Format
		fails    bool
	}{{7, wal.NewestFormat, true}, {8, 8, false}, {8, 8, false}, {9, 9, false}, {8, 9, false}, {5, 9, true}, {wal.NewestFormat + 1, 9, true}} {
		if err := l.Raise(t.Context(), step.to); (err != nil) != step.fails || l.Format() != step.want {
			t.Errorf("a raise to %d left %d, %v; want %d", step.to, l.Format(), err, step.want)
		}
	}
}

func TestOutdatedBucketIsRaisedBeforeAWriteOnceItsServersHaveStopped(t *testing.T) {
	t.Parallel()
	errRuns := errors.New("one runs")
	for stored, want := range map[string]wal.Format{"5": wal.NewestFormat, "6": wal.NewestFormat, "7": wal.NewestFormat, "8": wal.Format8} {
		b := buckettest.NewMemory()
		if _, err := b.Swap(t.Context(), Key, bucket.Absent, []byte(stored)); err != nil {
			t.Fatal(err)
		}
		check := func(when string, want wal.Format) {
			if l, err := Open(t.Context(), b); err != nil || l.Stored() != want {
				t.Errorf("%s, level %s has become %d, %v; want %d", when, stored, l.Stored(), err, want)
			}
		}
		l, _ := Open(t.Context(), b)
		l.CheckNoneOlder = func(context.Context) error { return errRuns }
		if err := l.BeforeWrite(t.Context()); errors.Is(err, errRuns) != (want != wal.Format8) {
			t.Errorf("at level %s, beside an older server, a write gets %v", stored, err)
		}
		check("beside an older server", Parse([]byte(stored)))
		l.CheckNoneOlder = func(context.Context) error { return nil }
		if err := l.BeforeWrite(t.Context()); err != nil || l.Format() != want {
			t.Errorf("at level %s a write has format %d, %v; want %d", stored, l.Format(), err, want)
		}
		check("after a write", want)
	}
}
