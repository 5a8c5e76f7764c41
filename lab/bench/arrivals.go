package bench

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

// One second in every ten runs at three times the mean rate, and the other
// nine slower, so that the mean holds. All streams and shards burst together.
const (
	cycleSeconds      = 10.0
	burstStartSeconds = 4.0
	burstSeconds      = 1.0
	burstFactor       = 3.0
	calmFactor        = (cycleSeconds - burstSeconds*burstFactor) / (cycleSeconds - burstSeconds)
)

// A schedule yields when requests fall due, counted from the start.
type schedule = iter.Seq[time.Duration]

// poisson is a Poisson process of the given mean rate, with or without bursts.
func poisson(random *rand.Rand, perSecond float64, bursts bool) schedule {
	return func(yield func(time.Duration) bool) {
		for steady := 0.0; perSecond > 0; {
			steady += random.ExpFloat64() / perSecond
			at := steady
			if bursts {
				at = withBursts(steady)
			}
			if !yield(time.Duration(at * float64(time.Second))) {
				return
			}
		}
	}
}

// withBursts returns when the bursty process has offered as much as a steady
// one has after so many seconds.
func withBursts(steady float64) float64 {
	const beforeBurst, inBurst = burstStartSeconds * calmFactor, burstSeconds * burstFactor
	cycleStart := float64(int(steady/cycleSeconds)) * cycleSeconds
	offered := steady - cycleStart
	bursting := min(max(offered-beforeBurst, 0), inBurst)
	return cycleStart + (offered-bursting)/calmFactor + bursting/burstFactor
}

// nextBurst returns when the first burst begins that is no earlier than t.
func nextBurst(t time.Duration) time.Duration {
	cycles := math.Ceil((t.Seconds() - burstStartSeconds) / cycleSeconds)
	return time.Duration((burstStartSeconds + cycles*cycleSeconds) * float64(time.Second))
}

// periodic falls due at first, and then after every period, if that is not zero.
func periodic(first, period time.Duration) schedule {
	return func(yield func(time.Duration) bool) {
		for at := first; period > 0 && yield(at); at += period {
		}
	}
}

// follow yields each time of a schedule once it has come, up to end. A
// consumer that falls behind still gets every time, late.
func follow(ctx context.Context, s schedule, start, end time.Time) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for offset := range s {
			if due := start.Add(offset); !due.Before(end) || !sleepUntil(ctx, due) || !yield(due) {
				return
			}
		}
	}
}

// sleepUntil reports whether t came before ctx ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	if !time.Now().Before(t) {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(t)):
	}
	return ctx.Err() == nil
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }
