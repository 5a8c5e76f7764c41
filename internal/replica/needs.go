package replica

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// maxNeeds bounds the needs that wait to be read. Each is repeated for as long as it lasts, so more can be dropped.
const maxNeeds = 256

// A Need is upkeep that would free a replica's memory. It is an [Overdue], a [Crowded] or a [Heavy].
type Need interface{ need() }

// Overdue says that a repository's primary is far behind with its folds or checkpoints.
type Overdue struct {
	Repo wal.Repo
	// Place is how many other replicas have a better claim to stand in.
	Place int
	// Refusing says that it has just cost a push.
	Refusing bool
}

// Crowded says that a checkpoint which includes a position would make room for a restore or a push that is waiting.
type Crowded struct {
	Repo     wal.Repo
	Position wal.Position
}

// Heavy says that a fold and a checkpoint which include a position would free memory that is getting short.
type Heavy struct {
	Repo     wal.Repo
	Position wal.Position
}

func (Overdue) need() {}
func (Crowded) need() {}
func (Heavy) need()   {}

// Needs yields each need about once a second, until ctx ends or the set is closed. It is for one reader.
func (s *Set) Needs(ctx context.Context) iter.Seq[Need] {
	return func(yield func(Need) bool) {
		for {
			select {
			case need := <-s.needs:
				if !yield(need) {
					return
				}
			case <-ctx.Done():
				return
			case <-s.ctx.Done():
				return
			}
		}
	}
}

func (s *Set) report(need Need) {
	select {
	case s.needs <- need:
	default:
	}
}

func (r *Replica) reportNeeds() {
	// A repository in which nothing happens is left alone, or folds that fail would keep its replica for ever.
	p := r.log.observe()
	isActive := time.Since(p.advanced) < quietTime
	if isActive && r.set.isOverdue(p.current) {
		r.reportOverdue(false)
	}
	if isActive && r.set.hasManyUnstored(p.current) && p.head.Index.Checkpoint.Position <= p.current.state.Base {
		r.set.report(Heavy{Repo: r.repo, Position: p.current.state.Base + 1})
	}
	// The restore's own request may have timed out, or been to another server.
	if unstored := r.log.unstoredRestore(); unstored > 0 && r.isCheckpointAwaited() {
		r.set.report(Crowded{Repo: r.repo, Position: unstored})
	}
}

// reportHeaviest is for replicas that stay in use, as by streams of events, and each have too little to be overdue.
// Once they have a part in unfoldedShare of the memory together, the heaviest ask, until the others have half of that.
func (s *Set) reportHeaviest() {
	allowed := s.config.MemoryBytes / unfoldedShare
	if s.memory.unfoldedBytes.Load()+s.memory.pushedBytes.Load() < allowed {
		return
	}
	type weighed struct {
		*Replica
		at    wal.Position
		bytes int64
	}
	var (
		all   []weighed
		total int64
	)
	for _, r := range s.residents.inUse() {
		v := r.log.observe().current
		if bytes := v.unfoldedBytes() + v.pushedBytes(); bytes >= fewUnfoldedBytes && !s.isOverdue(v) && v.state.Position > v.head.Index.Checkpoint.Position {
			all, total = append(all, weighed{r, v.state.Position, bytes}), total+bytes
		}
	}
	if total < allowed {
		return
	}
	slices.SortFunc(all, func(a, b weighed) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, w := range all[:min(len(all), maxNeeds/2)] {
		if total <= allowed/2 {
			break
		}
		total -= w.bytes
		if w.askedAt != w.at || time.Since(w.asked) >= quietTime { // A fold that fails is not tried each second.
			w.askedAt, w.asked = w.at, time.Now()
			s.report(Heavy{Repo: w.repo, Position: w.at})
		}
	}
}

func (r *Replica) reportOverdue(refusing bool) {
	peers := r.set.config.Peers
	place, warm := 0, peers.WarmPeers(string(r.repo))
	for _, m := range peers.Rank(string(r.repo)) {
		if m == peers.Self() {
			break
		}
		if slices.Contains(warm, m) {
			place++
		}
	}
	r.set.report(Overdue{Repo: r.repo, Place: place, Refusing: refusing})
}

// CheckRoom fails if the replica has no memory for an entry. That is so of a push once too many are waiting
// to be folded, and of a restore while another of its owner's is waiting.
func (r *Replica) CheckRoom(e *wal.Entry) error {
	if e.Push != nil && r.hasTooMuchUnfolded() {
		r.reportOverdue(true)
		return errUnfolded
	}
	if e.Push != nil && r.log.backlog.hopeless.Load() {
		return errLagging
	}
	if e.Restore != nil {
		if _, awaited := r.set.restores.isAwaited(r.repo); awaited {
			return errRestores
		}
	}
	return nil
}
