package maintain

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
)

// CopyBucket makes one pass of a copier. It is set in kincopier_test.go.
var CopyBucket func(t *testing.T, from, to bucket.Bucket, keep time.Duration, thenClaim bool) error

// An operator does what happens between a saga's steps.
type operator struct {
	*saga
	// pending has the ends of what has begun: the uploads that the log has named, and the work of paused servers.
	pending []func()
}

func (o *operator) step() {
	switch roll := o.dice.IntN(100); {
	case roll < 12:
		o.copyBucket(false)
	case roll < 15:
		o.move()
	case roll < 23:
		o.beginUpload(pick(o.saga, sagaNames))
	case roll < 31:
		o.pause(pick(o.saga, sagaNames))
	case roll < 50 && len(o.pending) > 0:
		o.endNext()
	}
	o.erase(func(*self) bool { return false })
}

func (o *operator) endNext() {
	o.pending[0]()
	o.pending = o.pending[1:]
}

func (o *operator) endAll() {
	for len(o.pending) > 0 {
		o.endNext()
	}
}

func (g *saga) copyBucket(thenClaim bool) {
	must(bucket.Write(g.Context(), g.bucket, cluster.IDKey, []byte("a cluster")))
	if err := CopyBucket(g.T, g.bucket, g.backup, g.retain, thenClaim); err != nil {
		g.Fatalf("a pass of the copier gives %v", err)
	}
}

func (o *operator) move() {
	o.Log("move to the copy")
	o.endAll()
	o.Close()
	o.copyBucket(true)
	w := &world{T: o.T, bucket: o.backup, retain: o.retain, level: must(level.Open(o.Context(), o.backup))}
	o.server, o.backup = w.start(), buckettest.NewMemory()
}

func (o *operator) beginUpload(name wal.Repo) {
	o.Logf("begin an upload to %s", name)
	o.made++
	content, r := fmt.Sprint(o.made), o.living(name)
	key := o.on(name).lfsKey(oidOf(content))
	o.pending = append(o.pending, func() {
		must(bucket.Write(o.Context(), o.bucket, key, []byte(content)))
		if r != nil && r.deleted == 0 {
			r.lfs = append(slices.Clip(r.lfs), oidOf(content))
		}
	})
}

func (g *saga) checkLFS(r *self, s *wal.State) {
	keys := must(catalog.Find(g.Context(), g.bucket, s.Lineage(), r.lfs))
	for _, oid := range r.lfs {
		if err := bucket.Look(g.Context(), g.bucket, keys[oid].String()); err != nil {
			g.Fatalf("%s has lost the LFS object %s: %v", r.name, oid, err)
		}
	}
}

// failFork leaves what a fork does whose server dies before it is logged.
func (g *saga) failFork(from *self, name wal.Repo) {
	g.Logf("a fork of %s as %s fails", from.name, name)
	victim := g.start().on(from.name)
	ctx, kill := context.WithCancel(g.Context())
	defer kill()
	victim.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if isWrite(call) && (call.Key == name.IndexKey() || ctx.Err() != nil) {
			kill()
			return errors.New("killed")
		}
		return apply()
	})
	_ = victim.tryFork(ctx, name, victim.state().Born)
	victim.Close()
	victim.replicas.Close()
}

// purgeAmidFaults returns the report of the first run that ends with one. If that is the run without faults, it calls beforeLast first.
func (g *saga) purgeAmidFaults(name wal.Repo, request PurgeRequest, beforeLast func()) (PurgeReport, error) {
	if g.dice.IntN(3) == 0 {
		victim := g.start().on(name)
		_, _ = victim.tryPurge(victim.killAt(g.dice.IntN(60)), request)
		victim.Close()
		victim.replicas.Close()
	}
	if g.dice.IntN(3) == 0 {
		victim, dice := g.start().on(name), rand.New(rand.NewPCG(g.dice.Uint64(), 0))
		var mu sync.Mutex
		victim.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			mu.Lock()
			fault := dice.IntN(150)
			mu.Unlock()
			switch {
			case call.Key == age.Key || fault > 2:
				return apply()
			case fault == 0:
				time.Sleep(time.Second)
				return apply()
			case fault == 1:
				_ = apply()
			}
			return errors.New("the store has failed")
		})
		report, err := victim.tryPurge(g.Context(), request)
		victim.client.Intercept(nil)
		if err == nil && len(report.Unreached) == 0 {
			return report, nil
		}
	}
	beforeLast()
	return g.on(name).tryPurge(g.Context(), request)
}

// pause stops a server amid a collection, for several steps.
func (o *operator) pause(name wal.Repo) {
	o.Logf("pause a collection of %s", name)
	victim, at := o.start(), 1+o.dice.Int64N(50)
	paused, resumed, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var calls atomic.Int64
	victim.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		n := calls.Add(1)
		if n == at {
			close(paused)
		}
		if n >= at {
			<-resumed
		}
		return apply()
	})
	go func() {
		defer close(done)
		_, _ = victim.GC(victim.Context(), name, Options{}, func(string) {}) // It may be overtaken.
	}()
	select {
	case <-paused:
	case <-done:
	}
	o.pending = append(o.pending, func() {
		o.Logf("the collection of %s goes on", name)
		close(resumed)
		<-done
		victim.Close()
		victim.replicas.Close()
	})
}

// checkCopy fails if the copy has the secret under a name where only the purged repository's kin have had it.
func (g *saga) checkCopy(secret object, isKin func(*self) bool) {
	g.copyBucket(false)
	for _, key := range (&world{T: g.T, bucket: g.backup}).keysWithPartOf(secret) {
		isStrangers := func(r *self) bool {
			return !isKin(r) && r.had[secret.id()] && slices.Contains(r.names, wal.OwnerOf(key))
		}
		if !slices.ContainsFunc(g.ever, isStrangers) {
			g.Fatalf("the secret is still in the copy's %s; in the source, that gives %v", key, bucket.Look(g.Context(), g.bucket, key))
		}
	}
}

// Of each three histories, one begins on the program of format 4, and one on that of format 5.
func TestRandomHistoriesWithCopiesAndPauses(t *testing.T) {
	long(t)
	for seed := *kinFirst; seed < *kinFirst+*kinSeeds/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				g := newSaga(w, seed)
				if seed%3 > 0 {
					g.beginOnOld(3+seed%3, seed/3%oldBeginnings)
				}
				w.level = must(level.Open(w.Context(), w.bucket))
				must(0, w.level.Raise(w.Context(), wal.NewestFormat))
				g.server, g.backup = w.start(), buckettest.NewMemory()
				g.copyBucket(false)
				must(0, g.Forks.Relist(w.Context(), func(string) {})) // A server does so once the level has been raised.
				o := &operator{saga: g}
				defer o.endAll()
				for range 60 {
					g.step()
					o.step()
				}
				o.move()
				for _, r := range g.selves {
					must(g.Verify(w.Context(), r.name, func(string) {}))
				}
			})
		})
	}
}
