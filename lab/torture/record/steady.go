package record

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// RunSteady pushes new branches to the first repository until the context
// ends. Arrivals are Poisson and wait for nobody, and each push is timed from
// when it was due, its listing included, so a stall shows at its full length.
func (r *Recorder) RunSteady(ctx context.Context, perSecond float64) {
	repo, arrivals := r.Repos[0], r.newActor("arrivals").random
	r.createMain(ctx, repo)
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for n, next := 0, history.Now(); rest(ctx, next.Sub(history.Now())); n++ {
		a, due := r.newActor(fmt.Sprintf("agent-%07d", n)), next
		f := newFamily(repo, "refs/heads/"+a.name+"/work")
		pushes.Go(func() { a.advance(route{a.anyServer(), repo, f.view()}, f, due) })
		next = next.Add(time.Duration(arrivals.ExpFloat64() / perSecond * float64(time.Second)))
	}
}
