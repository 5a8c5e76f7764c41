package replica

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/base/tasks"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A Replica is one repository on this server. It has no lock: each of its parts has its own.
type Replica struct {
	*Files
	log *follower
	// served caches work that fetches can share.
	served  upload.Cache
	answers *answers
	warmer  *warmer
	keeper  *keeper
	// asked is when the set's ticks last reported it as one of the heaviest, and askedAt its position then.
	asked   time.Time
	askedAt wal.Position
}

func newReplica(s *Set, repo wal.Repo) *Replica {
	files := &Files{set: s, repo: repo, tasks: tasks.New(s.ctx, &s.work)}
	log := newFollower(files)
	w := &warmer{Files: files, log: log}
	return &Replica{Files: files, log: log, answers: &answers{repo: repo, marks: s.marks}, warmer: w, keeper: &keeper{Files: files, log: log}}
}

// Context ends when the replica is dropped.
func (r *Replica) Context() context.Context { return r.tasks.Context() }

// Repo returns the name of the repository.
func (f *Files) Repo() wal.Repo { return f.repo }

// TempDir returns a folder for scratch files.
func (f *Files) TempDir() string { return f.set.config.Cache.TempDir() }

// Await returns a snapshot whose state satisfies ready, as soon as the replica has
// one. It does not confirm that the snapshot is fresh. Ready must be quick.
func (r *Replica) Await(ctx context.Context, ready func(*wal.State) bool) (*Snapshot, error) {
	return r.await(ctx, func(p progress) bool { return ready(p.current.state) })
}

func (r *Replica) await(ctx context.Context, ready func(progress) bool) (*Snapshot, error) {
	v, err := r.log.await(ctx, ready)
	if err != nil {
		return nil, err
	}
	return r.snapshotOf(v), nil
}

// Watch returns once done has been true of a state, and the index that it was computed from. Done must be quick.
// Unlike Await, it polls the index, and outlasts failures to follow the log.
func (r *Replica) Watch(ctx context.Context, done func(*wal.State, *wal.Index) bool) error {
	return r.log.watch(ctx, done)
}

// Latest returns the latest head that the replica knows of, and the state that it has reached, which is
// nil if it has none. Neither is confirmed, and the state's files may be closed.
func (r *Replica) Latest() (commit.Head, *wal.State) {
	p := r.log.observe()
	if p.current == nil {
		return p.head, nil
	}
	return p.head, p.current.state
}

// LastMoved returns when the replica last learnt of a later head, or got nearer to one.
func (r *Replica) LastMoved() time.Time {
	p := r.log.observe()
	if p.advanced.After(p.lastActivity) {
		return p.advanced
	}
	return p.lastActivity
}

// DatedHead returns the latest head that the store has given a time, if any.
func (r *Replica) DatedHead() commit.Head { return r.log.index.Dated() }

// Learn takes in a head, which may be late, from the server that wrote it. That may be asked for its records.
func (r *Replica) Learn(head commit.Head, from cluster.Member) {
	if from != r.set.config.Peers.Self() && r.noteCommitter(from) {
		r.log.feed.chooseParent() // The tree has another root.
	}
	r.log.learn(head)
}

// Repair reports whether err means that local bytes are damaged, and could not be repaired
// under their reader. If so, a new snapshot will have them afresh.
func (r *Replica) Repair(err error) bool { return r.log.forgetDamaged(err) }

// tick does the replica's periodic work, and reports whether there may be more though nobody uses it.
func (r *Replica) tick() (more bool) {
	r.answers.markIfDue()
	r.log.tick()
	r.warmer.warmIfDue()
	r.keeper.startIfDue()
	r.reportNeeds()
	return r.log.hasPeriodicWork() || r.answers.longest() > 0 || r.warmer.isWarming()
}

// drop frees all that the replica holds. Snapshots keep their own files.
func (r *Replica) drop() {
	r.tasks.Stop()
	r.log.drop()
}
