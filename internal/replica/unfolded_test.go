package replica_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Nothing folds here. A listed pack takes a thousand bytes besides its own, and a checkpoint frees none of them.
func TestPushesAreRefusedBeforeUnfoldedPacksFillTheMemory(t *testing.T) {
	const memoryBytes, leastPushBytes = 8 << 20, 2000
	for _, repos := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			s, set := startWithMemory(t, buckettest.NewMemory(), memoryBytes)
			push, pushes := &wal.Entry{Push: new(wal.Push)}, 0
			for i := range repos {
				s.Proposer = set.Open(wal.Repo(fmt.Sprint("other/app", i)))
				defer s.Close()
				for ; s.CheckRoom(push) == nil; pushes++ {
					s.push(blob{body: fmt.Append(nil, pushes)})
				}
				if err := s.CheckRoom(push); !errors.Is(err, cost.ErrBusy) {
					t.Errorf("a push gets %v; want to be told that the server is busy", err)
				}
			}
			if most := map[int]int{1: memoryBytes / 4, 8: memoryBytes * 3 / 4}[repos] / leastPushBytes; pushes > most || pushes < most/2 {
				t.Errorf("%d repositories took %d pushes; want at most %d, and half as many at least", repos, pushes, most)
			}
			s.foldAll()
			if err := s.CheckRoom(push); err != nil {
				t.Errorf("after a fold, a push gets %v", err)
			}
		})
	}
}

// Each replica stays open, as for a stream of events, and has too little to ask for a fold by itself.
func TestFoldsAreAskedForBeforeTheSumRefusesAPush(t *testing.T) {
	const memoryBytes, repos, pushes = 8 << 20, 12, 200
	asked, push := 0, &wal.Entry{Push: new(wal.Push)}
	synctest.Test(t, func(t *testing.T) {
		s, set := startWithMemory(t, buckettest.NewMemory(), memoryBytes)
		for i := range repos {
			s.Proposer = set.Open(wal.Repo(fmt.Sprint("other/app", i)))
			defer s.Close()
			for n := 0; n < pushes && s.CheckRoom(push) == nil; n++ {
				s.push(blob{body: fmt.Append(nil, n)})
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		for need := range set.Needs(ctx) {
			if _, ok := need.(replica.Heavy); ok {
				asked++
			}
		}
		if err := s.CheckRoom(push); !errors.Is(err, cost.ErrBusy) {
			t.Fatalf("a push gets %v; want the sum to be over its bound", err)
		}
	})
	if asked < repos/2 {
		t.Errorf("a push is refused, and only %d of %d repositories have asked for a fold", asked, repos)
	}
}
