package sim

import (
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
)

// askColdHashes makes a name again and again, with either hash or none, and collects it now and then.
// After each step a server that has only read the index is asked for the hash, as by the second request of a clone.
func (w *world) askColdHashes(store bucket.Bucket, replicas *propose.Set) {
	const steps = 12
	const repo wal.Repo = "acme/again"
	ctx, d := w.t.Context(), w.dice("hashes")
	upkeep := maintain.New(maintain.Config{Bucket: store, Replicas: replicas, Retain: time.Hour})
	defer upkeep.Close()
	writer := replicas.Open(repo)
	defer writer.Close()
	log := func(e wal.Entry) {
		s := must(writer.Confirm(ctx))
		defer s.Release()
		must(writer.Propose(ctx, s.State, e))
	}
	var (
		alive bool
		fixed *git.Hash
	)
	for range steps {
		switch {
		case !alive:
			alive, fixed = true, pick(d, new(git.SHA1), new(git.SHA256), nil)
			log(wal.Entry{Create: &wal.Create{Hash: fixed}})
		case d.IntN(2) == 0:
			must(upkeep.GC(ctx, repo, maintain.Options{}, func(string) {}))
		default:
			alive, fixed = false, nil
			log(wal.Entry{Delete: &wal.Delete{}})
		}
		want := "none"
		if fixed != nil {
			want = fixed.String()
		}
		if got := w.coldHash(ctx, store, repo); got != want {
			w.violation("a cold server names the hash %s, and not %s", got, want)
		}
	}
}

func (w *world) coldHash(ctx context.Context, store bucket.Bucket, repo wal.Repo) string {
	disk := must(cache.Open(w.t.TempDir(), 0))
	defer disk.Close()
	replicas := propose.New(replica.Config{Bucket: store, Cache: disk}, propose.Config{Serving: true})
	defer replicas.Close()
	r := replicas.Open(repo)
	defer r.Close()
	must(r.ConfirmHead(ctx))
	if h, known := r.KnownHash(ctx); known {
		return fmt.Sprint(h)
	}
	return "none"
}
