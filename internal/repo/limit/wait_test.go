package limit

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
)

func TestFewRequestsWaitForARate(t *testing.T) {
	for owners, want := range map[int]int64{1: maxWaitingOfAccount, 100: maxWaiting} {
		withFleet(t, 1, func(f *fleet) {
			k := f.servers[0]
			for range 2 { // The first have given up their places.
				var all sync.WaitGroup
				var waited atomic.Int64
				for i := range 1000 {
					repo := wal.Repo(fmt.Sprintf("owner%d/web", i%owners))
					refusal := &Exceeded{ownerOf(repo), Requests, 1, time.Second}
					all.Go(func() {
						begun := time.Now()
						err := k.AwaitRequest(f.Context(), agent, repo, refusal)
						if took := time.Since(begun); err == nil && took == waitGap {
							waited.Add(1)
						} else if !errors.Is(err, refusal) || took != 0 {
							f.Errorf("after %v: %v", took, err)
						}
					})
				}
				synctest.Wait()
				all.Wait()
				if waited.Load() != want {
					f.Errorf("of %d owners' requests %d waited; want %d", owners, waited.Load(), want)
				}
			}
		})
	}
}

func TestStrangersTakeNoPlaceOfTheOwners(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		const repo wal.Repo = "acme/web"
		k, refusal := f.servers[0], &Exceeded{ownerOf(repo), Requests, 1, time.Second}
		var strangers sync.WaitGroup
		for range maxWaitingOfAccount {
			strangers.Go(func() { _ = k.AwaitRequest(f.Context(), nil, repo, refusal) })
		}
		synctest.Wait()
		if err := k.AwaitRequest(f.Context(), &auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Write}, repo, refusal); err != nil {
			f.Error(err)
		}
		strangers.Wait()
	})
}
