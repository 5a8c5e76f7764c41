package record

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	// A project begins with enough commits for every kind of derived file.
	projectCommits = 1500
	// A detour changes enough for the derived files to be made again.
	trunkCommits, detourCommits = 40, 200
	// farCommits is more than a server walks without the commit graph.
	farCommits     = 300
	projectReaders = 6
	projectReadGap = 100 * time.Millisecond
	// A slow reader stops for up to maxStall when its pack begins, so that its files are replaced under it.
	maxStall = 5 * time.Second
	// The drill gives up on collections once so many have failed with no server impaired.
	maxFailedCollections = 3
	// It damages the derived files at least so often.
	leastDamages = 4
)

// A projectFetch is a client that has some of a project, and asks for more.
type projectFetch struct {
	// have is nil for a clone. A depth of 0 is no limit.
	have                 *node
	haveDepth, wantDepth int
	blobless             bool
	// beforePack, unless nil, takes the place of a random stall.
	beforePack func()
}

var projectReads = map[string]func(s *script, tip *node) func(route) error{
	"project-depth-1":  func(s *script, tip *node) func(route) error { return s.fetchOf(tip, projectFetch{wantDepth: 1}) },
	"project-blobless": func(s *script, tip *node) func(route) error { return s.fetchOf(tip, projectFetch{blobless: true}) },
	"project-blobless-depth-1": func(s *script, tip *node) func(route) error {
		return s.fetchOf(tip, projectFetch{wantDepth: 1, blobless: true})
	},
	"project-full": func(s *script, tip *node) func(route) error { return s.fetchOf(tip, projectFetch{}) },
	"project-deep": func(s *script, tip *node) func(route) error {
		return s.fetchOf(tip, projectFetch{wantDepth: 2 + s.random.IntN(farCommits)})
	},
	"project-deepen": func(s *script, tip *node) func(route) error {
		from := 1 + s.random.IntN(2)*s.random.IntN(20)
		return s.fetchOf(tip, projectFetch{have: tip, haveDepth: from, wantDepth: from + 1 + s.random.IntN(farCommits)})
	},
	"project-far-fetch": func(s *script, tip *node) func(route) error {
		return s.fetchOf(tip, projectFetch{have: s.farBehind(tip), blobless: s.chance(0.2)})
	},
	"project-far-shallow-fetch": func(s *script, tip *node) func(route) error {
		return s.fetchOf(tip, projectFetch{have: s.farBehind(tip), haveDepth: 1, wantDepth: s.random.IntN(2)})
	},
	"project-file-history": (*script).fileHistoryOf,
}

// DerivedReads returns the names of the reads that DerivedFiles makes.
func DerivedReads() []string { return slices.Sorted(maps.Keys(projectReads)) }

// DerivedFiles reads a project in every way that derived files serve, while they are replaced,
// collected and damaged. Each answer is checked object by object. Faults may keep the servers
// down for most of d, so all of it goes on until it has shown what it must, or has had a fair chance to.
func (r *Recorder) DerivedFiles(ctx context.Context, cluster Cluster, d time.Duration) error {
	s := r.newScript(ctx, "project")
	// trunk is the last commit that main has reached, and will never leave behind.
	var trunk atomic.Pointer[node]
	trunk.Store(s.develop(s.firstCommit(), projectCommits))
	s.moveMainTo(trunk.Load(), nil)
	for cluster.Collect(ctx, s.repo) != nil && rest(ctx, time.Second) {
	}

	during, stop := context.WithCancel(ctx)
	defer stop()
	var (
		all                sync.WaitGroup
		collections        int
		failures           []error
		errUses, errDamage error
		settled, used      atomic.Bool
		damagedEnough      atomic.Bool
		answered           sync.Map
	)
	all.Go(func() {
		defer stop()
		unanswered := func(how string) bool { _, ok := answered.Load(how); return !ok }
		isSettled := func() bool { return settled.Load() && (damagedEnough.Load() || !used.Load()) }
		awaitEnd(during, cluster, d, isSettled, func() bool { return used.Load() && !slices.ContainsFunc(DerivedReads(), unanswered) })
	})
	all.Go(func() {
		errUses = cluster.WatchDerivedUses(during)
		used.Store(true)
	})
	all.Go(func() {
		for rest(during, time.Second) {
			impaired := cluster.WatchImpairments()
			if err := cluster.Collect(ctx, s.repo); err == nil {
				collections++
			} else if !impaired() {
				failures = append(failures, err)
			}
			settled.Store(collections > 0 || len(failures) >= maxFailedCollections)
		}
	})
	all.Go(func() {
		defer damagedEnough.Store(true)
		// A file that is destroyed before its first use may not be made again within the run.
		for !used.Load() && rest(during, projectReadGap) {
		}
		for n := uint64(0); errDamage == nil && rest(during, d/(leastDamages+1)); n++ {
			errDamage = cluster.DamageDerived(ctx, s.repo, r.Seed<<32+n)
			damagedEnough.Store(n+1 >= leastDamages)
		}
	})
	for i := range projectReaders {
		all.Go(func() {
			reader, reads := s.helper(i), DerivedReads()
			for n := i; rest(during, projectReadGap); n++ {
				how := reads[n%len(reads)]
				e := reader.ask(reader.anyServer(), how, history.Exact, projectReads[how](reader, trunk.Load().back(reader.random.IntN(2)*reader.random.IntN(farCommits))))
				if e.Outcome == history.OK {
					answered.Store(how, true)
				}
			}
		})
	}
	// Main takes detours and gives them up, so derived files hold what no reader may get, and what is then collected.
	for rest(during, time.Second) {
		from := trunk.Load()
		s.moveMainTo(s.develop(from, detourCommits), from)
		rest(during, 3*time.Second)
		if next := s.develop(from, trunkCommits); s.moveMainTo(next, from) {
			trunk.Store(next)
		}
	}
	all.Wait()
	if collections == 0 {
		return errors.Join(errUses, errDamage, errors.New("no collection finished while the project was being read"), errors.Join(failures...))
	}
	return errors.Join(errUses, errDamage)
}

// awaitEnd returns once d has passed and settled is true. While shown is false, only time with no server impaired counts.
func awaitEnd(ctx context.Context, cluster Cluster, d time.Duration, settled, shown func() bool) {
	var unimpaired time.Duration
	for end := time.Now().Add(d); time.Now().Before(end) || !settled() || (!shown() && unimpaired < d); {
		impaired := cluster.WatchImpairments()
		if !rest(ctx, projectReadGap) {
			return
		}
		if !impaired() {
			unimpaired += projectReadGap
		}
	}
}

// moveMainTo pushes until main is at c. The server has base, which may be nil.
func (s *script) moveMainTo(c, base *node) bool {
	sent, _ := c.clone(0)
	if base != nil {
		held, _ := base.clone(0)
		maps.DeleteFunc(sent, func(id wire.ID, _ *node) bool { return held[id] != nil })
	}
	var objects []object
	for _, n := range sent {
		objects = append(objects, n.object)
	}
	data := pack(objects, nil)
	push := func(to route) error {
		session, hangUp := s.connect(to)
		defer hangUp()
		var listing history.Event
		if err := collect(&listing, session.ListForPush); err != nil || parseID(listing.Value(mainRef)) == c.id {
			return err
		}
		ctx, cancel := requestContext()
		defer cancel()
		return s.remote(to).PushOnArrival(ctx, []client.Update{{Ref: mainRef, Old: parseID(listing.Value(mainRef)), New: c.id}}, func(w io.Writer) error {
			_, err := w.Write(data)
			return err
		})
	}
	for s.ctx.Err() == nil {
		if s.ask(s.anyServer(), "project-push", "", push).Outcome == history.OK {
			return true
		}
	}
	return false
}

func (s *script) farBehind(tip *node) *node {
	return tip.back(farCommits + s.random.IntN(2*farCommits))
}

// fetchOf works out the answer beforehand, so that the request's time is the server's.
func (s *script) fetchOf(tip *node, f projectFetch) func(route) error {
	request := client.Request{Wants: []wire.ID{tip.id}, Depth: f.wantDepth}
	var held nodeSet
	if f.have != nil {
		var ends []*node
		held, ends = f.have.clone(f.haveDepth)
		request.Haves = []wire.ID{s.newFile().id, f.have.id}
		for _, end := range ends {
			request.Shallows = append(request.Shallows, end.id)
		}
	}
	allowed, _ := tip.clone(f.wantDepth)
	needed := allowed
	if f.haveDepth == 1 && f.wantDepth == 0 {
		needed = tip.cutAt(f.have)
	}
	if f.blobless {
		request.Filter = "blob:none"
		for _, set := range []nodeSet{held, allowed} {
			maps.DeleteFunc(set, func(_ wire.ID, n *node) bool { return n.kind == wire.Blob })
		}
	}
	var stall time.Duration
	if s.chance(0.05) {
		stall = time.Duration(s.random.Int64N(int64(maxStall)))
	}
	return func(to route) error {
		session, hangUp := s.connect(to)
		defer hangUp()
		session.BeforePack = func() { time.Sleep(stall) }
		if f.beforePack != nil {
			session.BeforePack = f.beforePack
		}
		if err := session.Handshake(); err != nil {
			return err
		}
		answer, err := session.Ask(nil, request)
		if err != nil {
			return err
		}
		return checkExactly(answer.Pack, held, needed, allowed)
	}
}

// checkExactly verifies that a pack completes what is needed, rests only on what is held, and has nothing but what is allowed.
func checkExactly(pack []byte, held, needed, allowed nodeSet) error {
	ids, err := wire.IndexPack(pack, func(id wire.ID) (wire.Type, []byte, bool) {
		if n := held[id]; n != nil {
			return n.kind, n.small, true
		}
		return 0, nil, false
	}, nil)
	if err != nil {
		return wrong("%v", err)
	}
	sent := map[wire.ID]bool{}
	for _, id := range ids {
		switch {
		case sent[id]:
			return wrong("the pack has %v twice", id)
		case allowed[id] == nil:
			return wrong("the pack has %v, which was not asked for", id)
		}
		sent[id] = true
	}
	for id := range needed {
		if !sent[id] && held[id] == nil {
			return wrong("the pack lacks %v", id)
		}
	}
	return nil
}

func (s *script) fileHistoryOf(tip *node) func(route) error {
	file := s.anyFile()
	want := tip.changesTo(file)
	query := fmt.Sprintf("/commits?ref=%v&path=%03d/%03d&limit=%d", tip.id, file/filesPerFolder, file%filesPerFolder, len(want)+1)
	return func(to route) error {
		var page struct{ Commits []struct{ ID string } }
		if err := s.api(to, http.MethodGet, query, nil, &page); err != nil {
			return err
		}
		var got []string
		for _, c := range page.Commits {
			got = append(got, c.ID)
		}
		slices.Sort(got)
		if !slices.Equal(got, want) {
			return wrong("%s lists %v, and not %v", query, got, want)
		}
		return nil
	}
}
