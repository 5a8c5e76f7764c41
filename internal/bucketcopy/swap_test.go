package bucketcopy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestSwapOutlastsABriefOutage(t *testing.T) {
	for busy, wantErr := range map[time.Duration]bool{5 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			b, until, swaps := buckettest.NewMemory(), time.Now().Add(busy), 0
			b.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Swap && time.Now().Before(until) {
					swaps++
					return bucket.ErrTransient
				}
				return apply()
			})
			err := update(t.Context(), b, "key", func([]byte) ([]byte, error) { return []byte("new"), nil })
			if (err != nil) != wantErr || swaps > 30 {
				t.Errorf("a store that is busy for %v refuses %d swaps, and the last gives %v", busy, swaps, err)
			}
		})
	}
}
