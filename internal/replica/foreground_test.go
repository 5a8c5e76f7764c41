package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestForegroundReadsKeepToTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a foregroundBudget
		spent := 0
		for range 600 {
			if a.spend(foregroundBytesPerSecond) {
				spent++
			}
			time.Sleep(100 * time.Millisecond)
		}
		if want := int((time.Minute + foregroundBurst).Seconds()); spent < want-1 || spent > want+1 {
			t.Fatalf("%d seconds' worth in a minute", spent)
		}
	})
}
