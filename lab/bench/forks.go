package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

// fetchedShare of the forks are fetched from.
const fetchedShare = 0.1

// fork forks the repository. The default branch of a fork must be no older than was acknowledged when it was asked for.
func (r *run) fork(ctx context.Context, due time.Time, random *rand.Rand) {
	through, other := r.servers.drawPair(random)
	name, oldest := fmt.Sprintf("agent%x/fork", random.Uint64()), r.acknowledged.Load()
	forked := ended(r.Cluster.Fork(ctx, through, r.Repository, name))
	r.record(due, forked, report.Fork)
	r.blame(report.Fork, forked.err)
	if forked.err != nil || random.Float64() >= fetchedShare {
		return
	}
	q := query{kind: report.Fetch, view: r.main.view, ref: gen.Main, Fetch: gen.Fetch{Want: oldest, Have: oldest.Parent}}
	q.moved = func(listed wire.ID) (*gen.Commit, error) { return r.mainAt(listed, oldest) }
	fetched := r.generator.read(ctx, r.Cluster.Remote(other, name).View(q.view), q)
	r.record(forked.at, fetched, report.ForkFetch)
	r.blame(report.ForkFetch, fetched.err)
}
