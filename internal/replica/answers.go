package replica

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// An answer is marked once it has run for a markShare'th of the retention, or for maxUnmarkedTime. Its mark
	// is written anew as often, or every maxMarkGap.
	markShare       = 4
	maxUnmarkedTime = 5 * time.Second
	maxMarkGap      = time.Minute
	// unmarkTimeout bounds the removal of a mark, which a server that is stopping waits for.
	unmarkTimeout = 2 * time.Second
)

// MarkedWithin returns how long a collector must allow for an answer's first mark to reach the bucket.
// A window of a few seconds, which only tests have, is shorter than that, and gets no allowance.
func MarkedWithin(retain time.Duration) time.Duration {
	if unmarked := min(retain/markShare, maxUnmarkedTime); unmarked >= 2*tickInterval {
		return 2 * unmarked
	}
	return 0
}

// answers is the snapshots from which clients are being sent objects. An answer can outlast the retention window,
// and its blocks are read from the bucket as it goes. So while one is long, the server keeps a mark
// in the bucket that says when the oldest began, and collection counts the window back from then.
type answers struct {
	mu    sync.Mutex
	began map[*Snapshot]time.Time
	// marking says that a goroutine is keeping the mark.
	marking bool
}

// KeepObjects keeps collection from what the snapshot retains, until it is released.
func (s *Snapshot) KeepObjects() {
	a := &s.replica.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.began == nil {
		a.began = map[*Snapshot]time.Time{}
	}
	a.began[s] = time.Now()
	s.keepsObjects.Store(true)
}

// goOnIn takes over the present snapshot, and returns the one in which an answer from s goes on. If the repository
// has been deleted, that has the packs which the log keeps for undeleting it, whatever has become of its name.
func (s *Snapshot) goOnIn(present *Snapshot) *Snapshot {
	i := slices.IndexFunc(present.Recoverable, func(d wal.DeletedRepo) bool { return d.Fork.Ancestors[0].Born == s.Born })
	if i < 0 {
		present.keepsObjects.Store(true) // For its own successor. The time is that of s.
		return present
	}
	defer present.Release()
	var list packList
	var files []*pack.File
	for _, listed := range present.Recoverable[i].Fork.Packs {
		p := list.add(listed, s.replica.newPack(listed, nil))
		defer p.release()
		p.stored.unlisted.Store(true) // It is no loss if the log has given it up by the time that it is read.
		files = append(files, p.file)
	}
	list.all = pack.NewSet(s.replica.set.objects, files...)
	v := &readState{packs: list, pin: pin(list.stored, nil)}
	return &Snapshot{State: s.State, Head: s.Head, replica: s.replica, current: v, pins: []*holding{v.pin}, isFinal: true}
}

func (a *answers) end(s *Snapshot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.began, s)
	if len(a.began) == 0 {
		a.began = nil // A map never shrinks by itself.
	}
}

// LongestAnswer returns for how long the oldest snapshot that keeps its objects has done so.
func (r *Replica) LongestAnswer() (age time.Duration) {
	a := &r.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, began := range a.began {
		age = max(age, time.Since(began))
	}
	return age
}

// setMarking reports whether that was a change.
func (a *answers) setMarking(marking bool) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	changed = a.marking != marking
	a.marking = marking
	return changed
}

func (r *Replica) hasLongAnswer() bool {
	return r.LongestAnswer() >= max(tickInterval/2, min(r.set.config.Retain/markShare, maxUnmarkedTime))
}

// markIfDue is called at each tick.
func (r *Replica) markIfDue() {
	if r.hasLongAnswer() && r.answers.setMarking(true) {
		r.set.work.Go(r.keepMark)
	}
}

// keepMark returns once no answer is long. A write that fails is tried again, and the mark before it lasts for the retention.
func (r *Replica) keepMark() {
	defer r.answers.setMarking(false)
	config, ctx := r.set.config, r.set.ctx
	var marks []string
	var written time.Time
	unmark := func(keep int) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unmarkTimeout)
		defer cancel()
		if len(marks) > keep {
			_ = config.Bucket.Delete(ctx, marks[:len(marks)-keep]...) // A collection deletes those that have lapsed.
			marks = marks[len(marks)-keep:]
		}
	}
	defer unmark(0)
	for more := true; more && r.hasLongAnswer(); more = clock.Sleep(ctx, tickInterval/4) {
		if time.Since(written) < max(tickInterval, min(config.Retain/markShare, maxMarkGap)) {
			continue
		}
		key := r.repo.NewAnswerMark(r.LongestAnswer())
		if err := config.Bucket.Put(ctx, key, strings.NewReader(""), 0); err != nil {
			config.Log.Debug("cannot mark a long answer", "repo", r.repo, "error", err)
			clock.Sleep(ctx, tickInterval)
			continue
		}
		marks, written = append(marks, key), time.Now()
		unmark(1)
	}
}
