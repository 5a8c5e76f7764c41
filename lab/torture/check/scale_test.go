package check

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/lab/torture/history"
)

// correctService returns what teams of five clients see of a correct service
// that sometimes stalls for 20 s and sometimes loses an answer.
func correctService(operations int) events {
	const teams, clients, stepSeconds = 16, 5, 0.001
	random := rand.New(rand.NewPCG(1, 1))
	refs := map[string]string{}
	var free [teams][clients]float64
	var family, pushes [teams]int
	var all events
	for now := 0.0; len(all) < operations; now += stepSeconds {
		team, client := random.IntN(teams), random.IntN(clients)
		if free[team][client] > now {
			continue
		}
		start, end := max(free[team][client], now-0.05*random.Float64()), now+0.05*random.Float64()
		if random.IntN(2000) == 0 {
			end += 20
		}
		free[team][client] = end
		if pushes[team] >= 200 {
			family[team], pushes[team] = family[team]+1, 0
		}
		folder := fmt.Sprintf("t%d-f%d/", team, family[team])
		if random.IntN(2) == 0 {
			e := list(start, end)
			e.Prefixes = []string{"refs/heads/" + folder, "refs/heads/main"}
			for _, ref := range []string{"main", folder + "a", folder + "b"} {
				if refs[ref] != "" {
					e.Refs = append(e.Refs, history.Ref{Name: "refs/heads/" + ref, Value: refs[ref]})
				}
			}
			all = append(all, e)
			continue
		}
		ref, to := folder+[]string{"a", "b"}[random.IntN(2)], fmt.Sprint(len(all))
		if random.IntN(200) == 0 {
			ref = "main"
		} else if family[team]%3 == 0 {
			to = map[bool]string{true: "B", false: "A"}[refs[ref] == "A"]
		}
		pushes[team]++
		switch roll := random.IntN(200); {
		case roll < 50:
			all = append(all, push(start, end, conflict, ref+":stale>"+to))
		case roll == 50:
			all = append(all, push(start, end, unknown, ref+":"+refs[ref]+">"+to))
		default:
			all = append(all, push(start, end, map[bool]history.Outcome{true: unknown, false: ok}[roll == 51], ref+":"+refs[ref]+">"+to))
			refs[ref] = to
		}
	}
	return all
}

func TestOneStaleListingAmongManyIsFound(t *testing.T) {
	all := correctService(30_000)
	if report := Run(all, Options{SafetyOnly: true}); report.Err() != nil {
		t.Fatalf("a legal history failed:\n%v", report)
	}
	first := slices.IndexFunc(all, func(e *history.Event) bool { return e.Value("refs/heads/main") != "" })
	stale := *all[first]
	stale.Start, stale.End = all[len(all)/2].Start, all[len(all)/2].End
	broken := map[Rule]bool{}
	for _, v := range Run(append(all, &stale), Options{SafetyOnly: true}).Violations {
		broken[v.Rule] = true
	}
	if !broken[Linearizable] || !broken[OneOrder] {
		t.Errorf("it broke only %v", slices.Collect(maps.Keys(broken)))
	}
}

func BenchmarkMillionOperations(b *testing.B) {
	all := correctService(1_000_000)
	for b.Loop() {
		if report := Run(all, Options{SafetyOnly: true}); report.Err() != nil {
			b.Fatal(report)
		}
	}
}
