package prune

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
)

func TestTracerAgreesWithAWalkFromEachObject(t *testing.T) {
	for seed := range uint64(40) {
		u := &universe{r: rand.New(rand.NewPCG(seed, 0))}
		for range 4 {
			u.addPack(40)
		}
		set := pack.NewSet(pack.NewCache(1<<20), u.files...)
		targets := []git.ID{u.stored[u.r.IntN(len(u.stored))].ID, u.stored[u.r.IntN(len(u.stored))].ID, hashtest.ID(1)}
		tracer := must(NewTracer(set, targets))
		for _, i := range u.r.Perm(len(u.stored)) {
			id, seen := u.stored[i].ID, map[git.ID]error{}
			check(reach(set, id, seen))
			want := slices.ContainsFunc(targets, func(target git.ID) bool {
				_, reached := seen[target]
				return reached
			})
			if got := must(tracer.Reaches(t.Context(), id)); got != want {
				t.Fatalf("seed %d: %v reaches a target: %v, want %v", seed, id, got, want)
			}
		}
	}
}
