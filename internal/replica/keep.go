package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// Each zone of a crowd has zoneKeepers. A server works out for itself that it should be one, reads what requests are likely to borrow, and
// only then tells its peers. So one that is cold, or of an earlier release, is never asked. It keeps on until those who replace it are ready.
const (
	zoneKeepers = 2
	// A zone with no more than smallZone replicas has none of its own.
	smallZone = 8
	// A keeper waits for handOverTime at most. Its successor may never be ready.
	handOverTime = 2 * time.Minute

	// All that a server keeps may hold keptEighths of its cache, which leaves room for the holds of clones. A third of that may be indexes.
	keptEighths = 3
	// It is read a step at a time, with a pause of keepGap. After keepSteps, or keepPause with nothing to read, the keeper looks at the log again.
	keepStepBytes = 2 << 20
	keepGap       = 10 * time.Millisecond
	keepSteps     = 16
	keepPause     = 250 * time.Millisecond
	// A file that could not be read or held is passed over for keepRetryPause, so that it keeps no other waiting.
	keepRetryPause = 5 * time.Second
)

// keepersOf returns the name under which a repository's keepers say that they are warm. It is no repository's.
func keepersOf(repo wal.Repo) string { return string(repo) + " keepers" }

// A keeper holds the parts of a repository that other servers borrow.
type keeper struct {
	*Files
	log       *follower
	isRunning atomic.Bool

	// The rest belongs to run.
	begun     time.Time
	held      map[keptStep]func()
	heldBytes int64
	failed    map[*blocks.File]time.Time
}

// A keptStep is a range of a file.
type keptStep struct {
	file       *blocks.File
	start, end int64
}

// candidates returns the servers that should be the keepers for this one's zone. It leaves out those whose links the log keeps busy.
func (k *keeper) candidates() []cluster.Member {
	config := &k.set.config
	warm, ranked := config.Peers.WarmPeers(string(k.repo)), config.Peers.Rank(string(k.repo))
	if !k.busy.Load() || len(warm) <= crowdReplicas || len(ranked) <= crowdReplicas || k.log.isResting() {
		return nil
	}
	isNear := map[cluster.Member]bool{}
	for _, m := range config.Neighbours() {
		isNear[m] = true
	}
	pool := slices.DeleteFunc(slices.Clone(warm), func(m cluster.Member) bool { return !isNear[m] })
	if len(pool) <= smallZone {
		pool = slices.Clone(warm)
	}
	// They are the committer, the primary, and the root of confirming reads.
	pool = slices.DeleteFunc(pool, func(m cluster.Member) bool { return m == ranked[0] || m == ranked[1] || m == ranked[len(ranked)-1] })
	type scored struct {
		cluster.Member
		score uint64
	}
	seed, best := xxhash.Sum64String(keepersOf(k.repo)), make([]scored, len(pool))
	for i, m := range pool {
		best[i] = scored{m, cluster.Score(seed, m)}
	}
	slices.SortFunc(best, func(a, b scored) int { return cmp.Compare(b.score, a.score) })
	for i := range zoneKeepers {
		pool[i] = best[i].Member
	}
	return pool[:zoneKeepers]
}

// isCandidate is false of a server that has many requests. Where all have, nobody borrows.
func (k *keeper) isCandidate() bool {
	return k.busy.Load() && k.isOneOfMany() && slices.Contains(k.candidates(), k.set.config.Peers.Self())
}

func (k *keeper) startIfDue() {
	if !k.isRunning.Load() && k.isCandidate() && !k.isRunning.Swap(true) {
		k.tasks.Go(func() {
			defer k.isRunning.Store(false)
			_ = guard.Run(func() error { k.run(k.tasks.Context()); return nil }) // Borrowers do without it.
		})
	}
}

func (k *keeper) run(ctx context.Context) {
	peers := k.set.config.Peers
	k.held, k.failed = map[keptStep]func(){}, map[*blocks.File]time.Time{}
	k.begun = time.Now()
	defer k.letGo(nil)
	isReady := false
	defer func() {
		if isReady {
			peers.SetWarm(keepersOf(k.repo), false)
			k.set.metrics.kept.Dec()
		}
	}()
	for chosen := time.Now(); ctx.Err() == nil; {
		if k.isCandidate() {
			chosen = time.Now()
		} else if !isReady || k.isReplaced() || time.Since(chosen) > handOverTime {
			return
		}
		isComplete, err := k.holdMore(ctx)
		if isComplete && !isReady {
			isReady = true
			peers.SetWarm(keepersOf(k.repo), true)
			k.set.metrics.kept.Inc()
		}
		if isComplete || err != nil {
			clock.Sleep(ctx, keepPause)
		}
	}
}

// isReplaced reports whether all the candidates are others, and are ready.
func (k *keeper) isReplaced() bool {
	peers := k.set.config.Peers
	ready := peers.WarmPeers(keepersOf(k.repo))
	return !slices.ContainsFunc(k.candidates(), func(m cluster.Member) bool { return m == peers.Self() || !slices.Contains(ready, m) })
}

// holdMore lets go of what is no longer wanted, and reads some of the rest.
func (k *keeper) holdMore(ctx context.Context) (isComplete bool, err error) {
	v := k.log.present()
	if v == nil {
		return false, errNotKept
	}
	defer v.release()
	_ = openAll(ctx, v.packs.stored) // One that cannot be read is left out.
	plan := keepPlan{roomBytes: k.set.config.Cache.Room()*keptEighths/8 - (k.set.keptBytes.Load() - k.heldBytes)}
	for _, d := range slices.Backward(v.state.DerivedOf(wal.KindSnapshot)) {
		if layer, err := k.log.derived.load(ctx, k.Files, d.Link, (*Files).openLayer); err == nil {
			defer layer.release()
			plan.add(layer.blocks, layer.holding, 0, d.Link.Size, plan.roomBytes/2)
		}
	}
	plan.addPacks(v.packs.stored, k.isUnsettled)
	k.letGo(plan.owners)
	maps.DeleteFunc(k.failed, func(_ *blocks.File, at time.Time) bool { return time.Since(at) > keepRetryPause })
	steps := 0
	for _, s := range plan.steps {
		if k.held[s] != nil || !k.failed[s.file].IsZero() {
			continue
		}
		if steps == keepSteps {
			return false, err
		}
		isMissing := !s.file.Has(s.start) || !s.file.Has(s.end-1)
		release, errStep := s.file.Hold(ctx, s.start, s.end)
		if release == nil { // There is no room, or the bucket has failed.
			k.failed[s.file], err = time.Now(), cmp.Or(err, errStep)
			continue
		}
		owner := plan.owners[s].retain()
		k.held[s] = func() { release(); owner.release() }
		k.countHeld(s.end - s.start)
		if isMissing {
			steps++
			clock.Sleep(ctx, keepGap)
		}
	}
	return err == nil, err
}

// isUnsettled is true of a small pack that a repack has just made. The next is likely to replace it, so its entries are read only as loans need them.
func (k *keeper) isUnsettled(p *storedPack) bool {
	return p.Repacked && p.Link.Size <= youngPackBytes && p.since.After(k.begun) && time.Since(p.since) < settleTime
}

func (k *keeper) letGo(but map[keptStep]*holding) {
	for s, release := range k.held {
		if but[s] == nil {
			release()
			delete(k.held, s)
			k.countHeld(s.start - s.end)
		}
	}
}

func (k *keeper) countHeld(bytes int64) {
	k.heldBytes += bytes
	k.set.keptBytes.Add(bytes)
}

// A keepPlan is what a keeper should hold, with the most useful first.
type keepPlan struct {
	roomBytes int64
	steps     []keptStep
	// owners has what keeps each step's file open.
	owners map[keptStep]*holding
}

// add takes up to limitBytes from the start of a range, and returns how much. File may be nil.
func (p *keepPlan) add(file *blocks.File, owner *holding, start, end, limitBytes int64) (bytes int64) {
	if file == nil {
		return 0
	}
	if p.owners == nil {
		p.owners = map[keptStep]*holding{}
	}
	for end = min(end, file.Size()); start < end; start += keepStepBytes {
		s := keptStep{file, start, min(end, start+keepStepBytes)}
		if s.end-s.start > min(limitBytes-bytes, p.roomBytes) {
			break
		}
		p.steps, p.owners[s] = append(p.steps, s), owner
		bytes += s.end - s.start
		p.roomBytes -= s.end - s.start
	}
	return bytes
}

// addPacks takes the rows and hash tables, and then the entries, of the newest first. It leaves out large blobs.
func (p *keepPlan) addPacks(stored []*localPack, isUnsettled func(*storedPack) bool) {
	packs := slices.DeleteFunc(slices.Clone(stored), func(l *localPack) bool {
		return !l.file.IsOpen() || l.stored.LargeBlobs || l.file.HasEntriesInTail()
	})
	indexBytes := p.roomBytes / 3
	for _, l := range slices.Backward(packs) {
		_, end := l.file.Buckets()
		indexBytes -= p.add(l.stored.head, l.holding, l.file.Size()-l.file.IndexBytes(), end, indexBytes)
	}
	for _, l := range slices.Backward(packs) {
		if !isUnsettled(l.stored) {
			p.add(l.stored.head, l.holding, 0, l.file.Size()-l.file.IndexBytes(), p.roomBytes)
		}
	}
}
