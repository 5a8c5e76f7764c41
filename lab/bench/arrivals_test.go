package bench

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestBurstsKeepTheMeanRate(t *testing.T) {
	const perSecond, cycles = 1000, 20
	var bySecond [int(cycleSeconds)]float64
	for at := range poisson(rand.New(rand.NewPCG(1, 2)), perSecond) {
		if at >= cycles*cycleSeconds*time.Second {
			break
		}
		bySecond[int(at.Seconds())%len(bySecond)] += 1.0 / cycles / perSecond
	}
	for second, got := range bySecond {
		want := 7.0 / 9
		if second == burstStartSeconds {
			want = 3
		}
		if math.Abs(got/want-1) > 0.03 {
			t.Errorf("second %d runs at %.2f times the mean, want %.2f", second, got, want)
		}
	}
}
