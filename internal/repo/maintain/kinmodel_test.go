package maintain

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	forks "kedge.dev/kedge/internal/repo/fork"
)

var (
	kinSeeds = flag.Uint64("kin.seeds", 24, "how many histories TestRandomHistoriesWithPurges tells")
	kinFirst = flag.Uint64("kin.first", 0, "its first seed")
)

var sagaNames = []wal.Repo{testRepo, child, grandchild, "cat/app", "dan/app"}

// A self is a repository, from its creation, fork or undelete to its erasure, as the model has it. The model knows no lineage, pin or list.
type self struct {
	name wal.Repo
	// line numbers the repository, and then those that it was forked from. Names has all that those have had.
	line  []int
	names []wal.Repo
	// born counts the selves, earlier is the one that was undeleted, and parent the one that was forked.
	born            int
	earlier, parent *self
	// deleted is zero while it lives.
	deleted   wal.Position
	deletedAt time.Time
	refs      map[string]*work
	past      []moment
	// banned is what it must refuse, and had is the secrets that it may store.
	banned, had map[git.ID]bool
	// deletedByFormat4 says that its history lasts only until its name is used again.
	deletedByFormat4 bool
	// lfs has objects that it must serve.
	lfs []string
	// remembered is the selves that it came from, but for those that an old program has forgotten.
	remembered []forebear
}

// was reports whether the repository had another self's name then, or has had it since.
func (r *self) was(other *self) bool {
	return r != nil && r.line[0] == other.line[0] && ((r.name == other.name && r.born >= other.born) || r.earlier.was(other))
}

// cameFrom reports whether another self is one that the repository was undeleted from.
func (r *self) cameFrom(other *self) bool {
	return r.earlier != nil && (r.earlier == other || r.earlier.cameFrom(other))
}

// A work is a commit of one file.
type work struct {
	change
	file   object
	parent *work
}

func (k *work) reaches(ids map[git.ID]bool) bool {
	return k != nil && (ids[k.file.id()] || k.parent.reaches(ids))
}

func (k *work) all() []object {
	if k == nil {
		return nil
	}
	return append(k.parent.all(), k.objects...)
}

// A moment is the refs that a repository had until a change.
type moment struct {
	refs  map[string]*work
	until time.Time
	// at is the last position at which it had them, or zero if the model does not know.
	at wal.Position
}

// A saga is one random history.
type saga struct {
	*server
	dice    *rand.Rand
	selves  []*self
	secrets []object
	// last has the last repository of each name, even if it has been erased.
	last map[wal.Repo]*self
	// bans is those of each name, and made counts repositories and files.
	bans  map[wal.Repo]map[git.ID]bool
	made  int
	tally map[string]int
	// wait is how much time passes in one step.
	wait time.Duration
	// ever has the erased selves too.
	ever []*self
	// backup, unless nil, is the bucket's copy. Old, unless nil, takes the steps in place of the server.
	backup *buckettest.Memory
	old    *oldProgram
}

// newSaga returns one whose server has yet to be started.
func newSaga(w *world, seed uint64) *saga {
	return &saga{
		server: &server{world: w}, dice: rand.New(rand.NewPCG(seed, 0)), secrets: []object{blob(1, 100), blob(2, 100), blob(3, 4000)},
		last: map[wal.Repo]*self{}, bans: map[wal.Repo]map[git.ID]bool{}, tally: map[string]int{}, wait: w.retain * 2 / 5,
	}
}

func pick[T any](g *saga, from []T) T { return from[g.dice.IntN(len(from))] }

func (g *saga) where(test func(*self) bool) (found []*self) {
	for _, r := range g.selves {
		if test(r) {
			found = append(found, r)
		}
	}
	return found
}

func (g *saga) living(name wal.Repo) *self {
	if found := g.where(func(r *self) bool { return r.name == name && r.deleted == 0 }); len(found) > 0 {
		return found[0]
	}
	return nil
}

func union(sets ...map[git.ID]bool) map[git.ID]bool {
	all := map[git.ID]bool{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}

func (g *saga) move(r *self, branch string, to *work) error {
	var from, id git.ID
	if old := r.refs[branch]; old != nil {
		from = old.id
	}
	if to != nil {
		id = to.id
	}
	var at wal.Position
	if g.old == nil {
		at = g.on(r.name).state().Position
	}
	if g.old != nil {
		g.old.push(r.name, branch, from, id, to.all())
	} else if err := g.on(r.name).tryPush(branch, from, id, to.all()...); err != nil {
		return err
	}
	r.past = append(slices.Clip(r.past), moment{r.refs, time.Now(), at})
	r.refs = withBranch(r.refs, branch, to)
	return nil
}

func withBranch(refs map[string]*work, branch string, to *work) map[string]*work {
	next := map[string]*work{branch: to}
	for name, k := range refs {
		if name != branch {
			next[name] = k
		}
	}
	maps.DeleteFunc(next, func(_ string, k *work) bool { return k == nil })
	return next
}

// commit pushes a clean file to main, or either that or a secret to the branch topic.
func (g *saga) commit(name wal.Repo) {
	r, isNew := g.living(name), false
	g.made++
	if r == nil {
		r, isNew = &self{name: name, born: g.made, line: []int{g.made}, names: []wal.Repo{name}, banned: union(g.bans[name]), had: union()}, true
	}
	branch, k := "main", &work{file: blob(1000+g.made, 100), parent: r.refs["main"]}
	if !isNew && g.dice.IntN(4) > 0 {
		branch = "topic"
		if r.refs[branch] != nil {
			k.parent = r.refs[branch]
		}
		if g.dice.IntN(2) == 0 {
			k.file = pick(g, g.secrets)
		}
	}
	if k.change = adding(k.file); k.parent != nil {
		k.change = adding(k.file, k.parent.id)
	}
	g.Logf("push to %s of %s: %.8s", name, branch, k.file.id())
	err := g.move(r, branch, k)
	if refused := strings.Contains(fmt.Sprint(err), "has been purged"); refused != k.reaches(r.banned) || (err != nil && !refused) {
		g.Fatalf("the push ended with %v; is it banned: %v", err, k.reaches(r.banned))
	}
	r.had[k.file.id()] = r.had[k.file.id()] || err == nil
	if isNew {
		g.selves, g.ever, g.last[name] = append(g.selves, r), append(g.ever, r), r
	}
}

// derive forks a living repository, or undeletes a deleted one.
func (g *saga) derive(from *self, name wal.Repo) {
	g.Logf("%s (deleted at %d) becomes %s", from.name, from.deleted, name)
	r := &self{name: name, line: from.line, names: append(slices.Clip(from.names), name), refs: from.refs, past: from.past, had: union(from.had)}
	r.banned = union(from.banned, g.bans[from.name], g.bans[name])
	g.made++
	r.born, r.earlier, r.parent = g.made, from, from.parent
	r.lfs, r.remembered = from.lfs, from.remember(g.old != nil)
	if from.deletedByFormat4 && g.last[from.name] != from {
		r.past = nil
	}
	if from.name != name { // Its events may get new positions.
		r.past = slices.Clone(r.past)
		for i := range r.past {
			r.past[i].at = 0
		}
	}
	if from.deleted == 0 {
		r.earlier, r.parent = nil, from
		r.line, r.past = append([]int{g.made}, from.line...), nil
	}
	if g.old != nil {
		g.old.derive(from, name)
		g.selves, g.ever, g.last[name] = append(g.selves, r), append(g.ever, r), r
		return
	}
	var err error
	if from.deleted == 0 {
		err = g.on(from.name).tryFork(g.Context(), name, g.on(from.name).state().Born)
	} else {
		err = g.on(from.name).undelete(from.deleted, name)
	}
	mayBeBanned := slices.ContainsFunc(g.secrets, func(o object) bool { return from.had[o.id()] && g.bans[name][o.id()] })
	switch {
	case errors.Is(err, forks.ErrBanned) && mayBeBanned:
		g.tally["forks refused"]++
	case errors.Is(err, forks.ErrNotRecoverable) && g.hasExpired(from):
	case err != nil:
		g.Fatal(err)
	default:
		if from.deleted != 0 && from.name != name {
			maps.DeleteFunc(r.banned, func(id git.ID, _ bool) bool { return from.had[id] && !g.bans[name][id] && g.on(name).stores(id) })
			if len(g.on(name).state().Log.Recoverable) == 0 {
				g.bans[name] = union(r.banned)
			}
			g.tally["renames"]++
		}
		g.selves, g.ever, g.last[name] = append(g.selves, r), append(g.ever, r), r
		for id := range g.bans[name] {
			if g.on(name).stores(id) {
				g.Fatalf("%s has been given %v, which it bans", name, id)
			}
		}
	}
}

// present returns the repository that a name stands for, or nil if that has been erased.
func (g *saga) present(name wal.Repo) *self {
	s := g.on(name).state()
	if found := g.where(func(r *self) bool { return r.name == name && s.Life == wal.Deleted && r.deleted == s.Log.Deleted }); len(found) > 0 {
		return found[0]
	}
	return g.living(name)
}

// hasExpired reports whether a repository has been deleted for the seven windows that it is promised.
func (g *saga) hasExpired(r *self) bool {
	return r.deleted != 0 && time.Since(r.deletedAt) >= 7*g.retain
}

// erase drops from the model what the log has forgotten. That must have expired, unless it may go.
func (g *saga) erase(may func(*self) bool) {
	g.selves = slices.DeleteFunc(g.selves, func(r *self) bool {
		if _, kept := g.on(r.name).state().Log.FindDeleted(r.deleted); kept || r.deleted == 0 {
			return false
		}
		if !g.hasExpired(r) && !may(r) {
			g.Fatalf("%s, deleted at %d, was erased early, after %v", r.name, r.deleted, time.Since(r.deletedAt))
		}
		return true
	})
}

// checkKept fails unless a repository has its refs, and for the window each earlier value, with every object under it that reaches no ban.
func (g *saga) checkKept(r *self) {
	g.on(r.name).with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		objects, given := snap.Objects(g.Context()), map[git.ID]bool{}
		for id, err := range history.Roots(g.Context(), snap.State, snap.ReadFile, history.Oldest(snap.State)) {
			given[must(id, err)] = true
		}
		for _, m := range append(slices.Clip(r.past), moment{refs: r.refs, until: time.Now()}) {
			if time.Since(m.until) >= g.retain {
				continue
			}
			for _, tip := range m.refs {
				if !given[tip.id] {
					g.Fatalf("the history of %s lacks %v", r.name, tip.id)
				}
				for k := tip; k != nil; k = k.parent {
					id := k.id
					if k.reaches(r.banned) {
						id = k.file.id()
					}
					if err := read(objects, id); err != nil && !r.banned[id] {
						g.Fatalf("%s has lost %v: %v", r.name, id, err)
					}
				}
			}
		}
		g.checkLFS(r, snap.State)
		var want, got []wal.Repo
		for _, fork := range g.where(func(f *self) bool { return f.deleted == 0 && f.parent != nil && r.was(f.parent) }) {
			want = append(want, fork.name)
		}
		page, _, err := g.Forks.List(g.Context(), snap.State, []string{"*"}, "", 100)
		for _, fork := range must(page, err) {
			got = append(got, fork.Name)
		}
		slices.Sort(want)
		if !slices.Equal(got, want) {
			g.Fatalf("%s lists the forks %v; want %v", r.name, got, want)
		}
	})
}

func (g *saga) step() {
	name := pick(g, sagaNames)
	r, roll := g.living(name), g.dice.IntN(100)
	switch {
	case len(g.selves) == 0 || (r != nil && roll < 36) || roll < 12:
		g.commit(name)
	case r != nil && roll < 44:
		g.Logf("delete the topic of %s", name)
		if r.refs["topic"] != nil {
			must(0, g.move(r, "topic", nil))
		}
	case r != nil && roll < 62:
		g.Logf("delete %s", name)
		g.on(name).log(wal.Entry{Delete: &wal.Delete{}})
		r.deleted, r.deletedAt = g.on(name).state().Log.Deleted, time.Now()
	case r == nil && roll < 62:
		g.derive(pick(g, g.selves), name)
	case r == nil && roll < 67:
		if from := pick(g, g.selves); from.deleted == 0 {
			g.failFork(from, name)
		}
	case roll < 70:
		g.Logf("upload to %s", name)
		g.made++
		g.on(name).uploadLFS(fmt.Sprint(g.made))
	case roll < 78:
		g.Logf("collect %s", name)
		if g.present(name) != nil {
			g.on(name).gc()
		}
	case roll < 86:
		g.Log("time passes")
		time.Sleep(g.wait)
		if g.dice.IntN(2) == 0 {
			g.sweepAll()
		}
	default:
		g.purge(name, pick(g, g.secrets))
	}
	g.erase(func(*self) bool { return false })
	for _, r := range g.where(func(r *self) bool { return r.deleted == 0 }) {
		g.checkKept(r)
		g.checkReaders(r)
	}
}

// Run more with -kin.seeds and -kin.first. The waits are by the world's fake clock.
func TestRandomHistoriesWithPurges(t *testing.T) {
	long(t)
	var mu sync.Mutex
	tally := map[string]int{}
	t.Cleanup(func() {
		t.Log(tally)
		if *kinSeeds >= 24 && len(tally) < 6 && !t.Failed() {
			t.Error("some outcome was never met")
		}
	})
	for seed := *kinFirst; seed < *kinFirst+*kinSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				g := newSaga(w, seed)
				g.server = w.start()
				for range 70 {
					g.step()
				}
				cold := w.start()
				for _, r := range g.selves {
					must(cold.Verify(w.Context(), r.name, func(string) {}))
				}
				mu.Lock()
				defer mu.Unlock()
				for outcome, n := range g.tally {
					tally[outcome] += n
				}
			})
		})
	}
}

// The other histories seldom last until a deleted repository may be erased.
func TestRandomHistoriesWithLongWaits(t *testing.T) {
	long(t)
	for seed := *kinFirst; seed < *kinFirst+*kinSeeds/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				g := newSaga(w, seed)
				g.server, g.wait = w.start(), 3*w.retain
				for range 70 {
					g.step()
				}
				for _, r := range g.selves {
					must(g.Verify(w.Context(), r.name, func(string) {}))
				}
			})
		})
	}
}
