package bench

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestArrivalsKeepTheMeanRate(t *testing.T) {
	const perSecond, cycles = 1000, 20
	for bursts, rates := range map[bool]struct{ calm, burst float64 }{true: {7.0 / 9, 3}, false: {1, 1}} {
		var bySecond [int(cycleSeconds)]float64
		for at := range poisson(rand.New(rand.NewPCG(1, 2)), perSecond, bursts) {
			if at >= cycles*cycleSeconds*time.Second {
				break
			}
			bySecond[int(at.Seconds())%len(bySecond)] += 1.0 / cycles / perSecond
		}
		for second, got := range bySecond {
			want := rates.calm
			if second == burstStartSeconds {
				want = rates.burst
			}
			if math.Abs(got/want-1) > 0.03 {
				t.Errorf("second %d runs at %.2f times the mean, want %.2f", second, got, want)
			}
		}
	}
}
