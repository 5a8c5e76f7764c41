package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/diff"
)

// Others add, remove and edit lines at random, one in each commit.
func TestTraceKnowsWhetherACorrectionIsStillThere(t *testing.T) {
	for seed := range uint64(2000) {
		dice, lines := rand.New(rand.NewPCG(seed, 0)), []string{"a\n", "\n", "b\n"}
		var history []string
		commit := func(next []string) {
			lines = next
			history = append(history, strings.TrimSuffix(strings.Join(lines, ""), "\n"[:seed%2]))
		}
		commit(lines)
		commit(slices.Insert(lines, dice.IntN(4), "mine\n"))
		for step := range 6 {
			switch i := dice.IntN(len(lines)); {
			case lines[i] == "\n" || dice.IntN(3) == 0:
				commit(slices.Insert(lines, i, fmt.Sprintln("new", step)))
			case dice.IntN(3) == 0:
				commit(slices.Delete(lines, i, i+1))
			default:
				commit(slices.Replace(lines, i, i+1, "edited "+lines[i]))
			}
		}
		traced := &trace{Differ: diff.New(t.Context()), removed: map[string]bool{}}
		got, err := traced.repeats(func(yield func([]byte, error) bool) {
			for _, text := range history {
				if !yield([]byte(text), nil) {
					return
				}
			}
		})
		traced.Close()
		if want := strings.Contains(history[len(history)-1], "edited mine"); err != nil || got != want {
			t.Errorf("%q: got %v, %v; want %v", history, got, err, want)
		}
	}
}
