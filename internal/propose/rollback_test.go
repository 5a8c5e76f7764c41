package propose

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// These tests know nothing of how a record is committed. They judge by what a server with an empty disk can read.

func pushOfATag() wal.Entry {
	return wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/tags/" + wal.NewNonce().String(), New: git.ID{1}}}}}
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

// A rolledBack store is backed up after every write, and goes back a few backups at random. Its calls are late, or fail.
type rolledBack struct {
	bucket.Bucket
	objects *buckettest.Memory

	mu      sync.Mutex
	dice    *rand.Rand
	backups []*buckettest.Memory
	// worst has what each swap would have left, had the oldest backup with the version that it replaces been put back just before.
	worst []*buckettest.Memory
}

func newRolledBack(objects *buckettest.Memory, seed uint64) *rolledBack {
	client := objects.Client()
	r := &rolledBack{Bucket: client, objects: objects, dice: rand.New(rand.NewPCG(seed, 0)), backups: []*buckettest.Memory{objects.Copy()}}
	client.Intercept(r.call)
	return r
}

func (r *rolledBack) pause(longest time.Duration) {
	r.mu.Lock()
	d := time.Duration(r.dice.Int64N(int64(longest)))
	r.mu.Unlock()
	time.Sleep(d)
}

func (r *rolledBack) call(_ context.Context, call buckettest.Call, apply func() error) error {
	r.pause(30 * time.Millisecond)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.dice.IntN(36) {
	case 0:
		return bucket.ErrUnavailable
	case 1, 2, 3:
		r.backups = r.backups[:max(1, len(r.backups)-1-r.dice.IntN(3))]
		r.objects.Become(r.backups[len(r.backups)-1])
	}
	err := apply()
	if err == nil && (call.Op == buckettest.Put || call.Op == buckettest.Swap) {
		r.backups = append(r.backups, r.objects.Copy())
	}
	return err
}

func (r *rolledBack) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	r.mu.Lock()
	for _, backup := range r.backups {
		after := backup.Copy()
		if _, err := after.Swap(ctx, key, old, body); err == nil {
			r.worst = append(r.worst, after)
			break
		}
	}
	r.mu.Unlock()
	return r.Bucket.Swap(ctx, key, old, body, opts...)
}

func TestNoRollbackOfTheBucketLeavesALogThatCannotBeRead(t *testing.T) {
	t.Parallel()
	const stories, servers, pushes = 16, 2, 12
	for seed := range uint64(stories) {
		synctest.Test(t, func(t *testing.T) {
			objects := newCluster(t, "ours")
			objects.KeepTags(seed%2 == 0)
			store := newRolledBack(objects, seed)
			var running sync.WaitGroup
			for range servers {
				running.Go(func() {
					withServer(t, store, func(p *Proposer) {
						var clients sync.WaitGroup
						for range pushes {
							store.pause(150 * time.Millisecond)
							clients.Go(func() { _, _ = propose(t, p, pushOfATag()) }) // A rollback may fail it.
						}
						clients.Wait()
					})
				})
			}
			running.Wait()
			time.Sleep(time.Minute)
			if len(store.worst) == 0 {
				t.Errorf("seed %d: no swap was made", seed)
			}
			for _, after := range append(store.worst, objects) {
				if err := readCold(t, after); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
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
