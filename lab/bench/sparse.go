package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

// sparses are the checkouts that jobs draw from, by Zipf.
type sparses struct {
	all  []gen.Sparse
	zipf gen.Zipf
	// token only reads, as a CI job's does.
	token string
}

// setUpSparses makes each checkout once, so that the checks know its bytes before the clock starts.
func (w *workspace) setUpSparses(ctx context.Context) error {
	if w.load.Sparse == 0 {
		return nil
	}
	token, err := w.Cluster.ReadToken(ctx, w.load.Active)
	if err != nil {
		return err
	}
	all := w.Model.Sparses(w.load.SparseShare)
	w.sparses = sparses{all, gen.NewZipf(len(all)), token}
	w.Progress(fmt.Sprintf("%d kinds of sparse checkout; the commonest has %d files, in %q", len(all), all[0].Files, all[0].Folders))
	b, servers := w.branches.all[0], len(w.Cluster.Servers)
	return w.onEveryServer(func(server int) error {
		for i := server; i < len(all); i += servers {
			q := w.newQuery(newRandom(), report.Sparse, b)
			q.Filter = all[i].Filter()
			if err := w.generator.read(ctx, w.remoteFor(server, q), q).err; err != nil {
				return err
			}
		}
		return nil
	})
}

// checkOutSparsely is a CI job's clone of some folders of an agent's branch.
func (r *run) checkOutSparsely(ctx context.Context, due time.Time, random *rand.Rand) {
	if r.load.Rate == nil {
		r.withBranch(report.Sparse, r.askAny)(ctx, due, random)
		return
	}
	b := r.branches.takeInTurn()
	if b.tip == nil { // Its agent is new, or has left a branch whose push got no verdict.
		q := r.newQuery(random, report.Sparse, &branch{view: b.view, tip: r.acknowledged.Load()})
		r.branches.giveBack(b)
		r.timeRead(ctx, due, random, q, func() {}, r.askAny) // With no ref, it is by id.
		return
	}
	r.timeRead(ctx, due, random, r.newQuery(random, report.Sparse, b), func() { r.branches.giveBack(b) }, r.askAny)
}
