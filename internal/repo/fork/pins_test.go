package fork

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// A pin may have been closed since an earlier read took effect, and a joiner who missed that would not reopen it.
func TestSharedReadIsNoOlderThanItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		write := func(value string) {
			if _, err := bucket.Write(t.Context(), store, "pin", []byte(value)); err != nil {
				t.Fatal(err)
			}
		}
		slow, answered := store.Client(), make(chan struct{})
		slow.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			defer func() { <-answered }()
			return apply()
		})
		reads := sharedReads{byKey: map[string]*sharedRead{}}
		for _, want := range []string{"live", "closing"} {
			write(want)
			go func() {
				if got, _, err := reads.get(t.Context(), slow, "pin"); err != nil || string(got) != want {
					t.Errorf("it read %q, %v; want %q", got, err, want)
				}
			}()
			synctest.Wait()
		}
		close(answered)
		synctest.Wait()
	})
}

func TestSharedReadsFailTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		store.Intercept(func(context.Context, buckettest.Call, func() error) error {
			time.Sleep(bucket.GiveUpAfter)
			return bucket.ErrUnavailable
		})
		reads := sharedReads{byKey: map[string]*sharedRead{}}
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				begun := time.Now()
				if _, _, err := reads.get(t.Context(), store, "pin"); !errors.Is(err, bucket.ErrUnavailable) || time.Since(begun) > bucket.GiveUpAfter {
					t.Errorf("got %v after %v; want the failure of the read that was under way", err, time.Since(begun))
				}
			})
			time.Sleep(time.Second)
		}
		readers.Wait()
	})
}
