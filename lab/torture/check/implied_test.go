package check

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
)

// flipping returns a legal history of one ref that flips between two values.
func flipping(random *rand.Rand) events {
	all := events{push(-9, -8, ok, "f/a:>A")}
	value, other := "A", "B"
	lastStart := -9.0 // An unknown push does not apply after one that began after its answer.
	for now := range 30 {
		start, end := float64(now)-3*random.Float64(), float64(now)+3*random.Float64()
		switch random.IntN(12) {
		case 0, 1:
			all = append(all, push(start, end, ok, "f/a:"+value+">"+other))
			value, other, lastStart = other, value, max(lastStart, start)
		case 2:
			all = append(all, push(start-5, max(start-4, lastStart), unknown, "f/a:"+value+">"+other))
			value, other, lastStart = other, value, max(lastStart, start-5)
		case 3:
			all = append(all, push(start, end, conflict, "f/a:"+other+">"+value))
		default:
			all = append(all, list(start, end, "f/a="+value))
		}
	}
	return all
}

func TestDroppingImpliedListingsChangesNoVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var illegal, dropped int
	for range 3000 {
		all := flipping(random)
		if report := Run(all, Options{SafetyOnly: true}); report.Err() != nil {
			t.Fatalf("a legal history failed:\n%v", report)
		}
		if e := all[random.IntN(len(all))]; len(e.Refs) > 0 {
			e.Refs[0].Value = map[string]string{"A": "B", "B": "A"}[e.Refs[0].Value]
		}
		_, pushes, listings := splitFamilies(all)[0].encode()
		kept := dropImplied(listings, pushes)
		want, _ := search(1, slices.Concat(pushes, listings))
		if got, _ := search(1, slices.Concat(pushes, kept)); got != want {
			t.Fatalf("verdict is %v, but %v with every listing: %v", got, want, all)
		}
		dropped += len(listings) - len(kept)
		if want == porcupine.Illegal {
			illegal++
		}
	}
	if illegal == 0 || dropped == 0 {
		t.Errorf("%d histories were illegal and %d listings dropped: nothing was tested", illegal, dropped)
	}
}
