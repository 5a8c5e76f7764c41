package land

import (
	"errors"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func TestNoAnswerComesFromALogThatTheBucketLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repo wal.Repo = "acme/app"
		store := buckettest.NewMemory()
		start := func() (*propose.Set, *propose.Proposer) {
			disk := must(cache.Open(t.TempDir(), 0))
			set := propose.New(replica.Config{Bucket: store, Cache: disk}, propose.Config{})
			r := set.Open(repo)
			t.Cleanup(func() {
				r.Close()
				set.Close()
				disk.Close()
			})
			return set, r
		}
		_, writer := start()
		empty := must(writer.Confirm(t.Context()))
		defer empty.Release()
		must(writer.Propose(t.Context(), empty.State, wal.Entry{Create: new(wal.Create)}))
		set, receiver := start()
		must(receiver.Confirm(t.Context())).Release()
		l := New(Config{Replicas: set})
		defer l.Close()

		// The replica has an answer to a landing from before the repository was made. No stacker takes this one.
		o := &order{Repo: repo, Pack: []byte("no pack")}
		if _, err := l.send(t.Context(), o); err != nil {
			t.Fatal(err)
		}
		must(0, store.Delete(t.Context(), repo.IndexKey()))
		if receipt, err := l.send(t.Context(), o); !errors.Is(err, replica.ErrUnknown) {
			t.Errorf("got %+v, %v", receipt, err)
		}
	})
}
