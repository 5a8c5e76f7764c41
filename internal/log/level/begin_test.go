package level

import (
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
		if later, err := Open(t.Context(), b); err != nil || first.Format() != want || later.Format() != want {
			t.Errorf("with %s the level is %d, and then %d, %v; want %d", key, first.Format(), later.Format(), err, want)
		}
	}
}

func TestLevelIsChosenOnceAndThenOnlyRises(t *testing.T) {
	t.Parallel()
	l, _ := Open(t.Context(), buckettest.NewMemory())
	for _, step := range []struct {
		to, want wal.Format
		fails    bool
	}{{5, 5, false}, {5, 5, false}, {7, 7, false}, {6, 7, false}, {5, 7, true}, {wal.NewestFormat + 1, 7, true}} {
		if err := l.Raise(t.Context(), step.to); (err != nil) != step.fails || l.Format() != step.want {
			t.Errorf("a raise to %d left %d, %v; want %d", step.to, l.Format(), err, step.want)
		}
	}
}
