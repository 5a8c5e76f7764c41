package propose

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// These tests know nothing of how a record is committed. They judge by what a server with an empty disk can read.

func pushOfATag() wal.Entry {
	return wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/tags/" + wal.NewNonce().String(), New: hashtest.ID(1)}}}}
}

// withServer starts a server with an empty disk, and stops it again.
func withServer(t *testing.T, store bucket.Bucket, use func(*Proposer)) {
	set := newSet(t, store, nil)
	defer set.Close()
	p := set.Open(peerRepo)
	defer p.Close()
	use(p)
}

func readCold(t *testing.T, store bucket.Bucket) (failure error) {
	withServer(t, store, func(p *Proposer) {
		snapshot, err := p.Confirm(t.Context())
		if failure = err; err == nil {
			snapshot.Release()
		}
	})
	return failure
}

// Damage that a cold server can do without must stay so, or be mended. On a slow store, the index has the bytes of the last records.
func TestPushesNeverTurnHarmlessDamageIntoALoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		pushThrice := func(p *Proposer) {
			for range 3 {
				if _, err := propose(t, p, pushOfATag()); err != nil {
					t.Error(err)
				}
			}
		}
		sound := newCluster(t, "ours")
		slow := sound.Client()
		slow.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		withServer(t, slow, pushThrice)

		files, err := bucket.ListAll(t.Context(), sound, peerRepo.DataPrefix())
		harmless := 0
		for _, file := range files {
			data, _, _ := sound.Get(t.Context(), file.Key, bucket.Absent)
			changed := slices.Clone(data)
			changed[len(data)/2]++
			for _, damaged := range [][]byte{changed, data[:len(data)/2]} {
				store := sound.Copy()
				if _, err := bucket.Write(t.Context(), store, file.Key, damaged); err != nil || readCold(t, store.Copy()) != nil {
					continue
				}
				harmless++
				withServer(t, store, pushThrice)
				if err := readCold(t, store); err != nil {
					t.Errorf("the log could be read before the pushes, and now gives %v", err)
				}
			}
		}
		if harmless == 0 {
			t.Errorf("no damage was harmless, so nothing was tried (%v)", err)
		}
	})
}
