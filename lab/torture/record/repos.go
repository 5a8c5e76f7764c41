package record

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	mainPushers = 2
	// mainGap is the mean rest between one client's pushes to a default branch.
	mainGap = time.Second
	// creationGap is the time between races to create a repository, and
	// creators the clients in each.
	creationGap = time.Second
	creators    = 4
)

// createMain returns once the repository exists with main as its first branch,
// which every view is then held to show.
func (r *Recorder) createMain(ctx context.Context, repo string) *family {
	a, f := r.newActor(repo+"-founder"), newFamily(repo, mainRef)
	for ctx.Err() == nil {
		if e := a.advance(route{server: a.anyServer(), repo: repo}, f, 0); e.Outcome == history.OK {
			break
		}
	}
	return f
}

// advance pushes a new commit to a family's first ref.
func (a *actor) advance(to route, f *family, due history.Time) *history.Event {
	p := &proposal{family: f}
	return a.pushListed(to, p, due, func() { a.extend(p, f.refs[0]) })
}

func (a *actor) moveMain(ctx context.Context, f *family) {
	for rest(ctx, time.Duration(a.random.Int64N(int64(2*mainGap)))) {
		a.advance(route{server: a.anyServer(), repo: f.repo}, f, 0)
	}
}

// raceToCreate makes new repositories through several servers at once, and
// returns to older ones, which the servers have forgotten by then.
func (r *Recorder) raceToCreate(ctx context.Context) {
	var races sync.WaitGroup
	defer races.Wait()
	var made []*family
	for n := 0; rest(ctx, creationGap); n++ {
		repo := fmt.Sprintf("%s-%s-%d", r.Repos[0], r.Name, n)
		main := newFamily(repo, mainRef)
		made = append(made, main)
		for i := range creators {
			// Some want the same ref, so one must lose. The others' refs must all survive.
			a, f := r.newActor(fmt.Sprint("creator-", n, "-", i)), main
			if i >= creators/2 {
				f = newFamily(repo, fmt.Sprint("refs/heads/creator-", i))
			}
			older := made[a.random.IntN(len(made))]
			races.Go(func() {
				p := &proposal{family: f}
				a.setFresh(p, "create-repository", f.refs[0], nil, nil)
				a.pushBlind(route{server: a.anyServer(), repo: repo}, p)
				a.visit(f)
				a.visit(older)
				if a.chance(0.2) {
					a.advance(route{server: a.anyServer(), repo: older.repo}, older, 0)
				}
			})
		}
		if r.OneRace {
			races.Wait()
		}
	}
}

// visit lists a repository on one server and fetches from another.
func (a *actor) visit(f *family) {
	listing := a.list(route{server: a.anyServer(), repo: f.repo}, f)
	if c := f.commit(parseID(listing.Value(f.refs[0]))); c != nil {
		a.fetch(route{server: a.anyServer(), repo: f.repo}, "just-listed", c)
	}
}
