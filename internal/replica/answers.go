package replica

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
// It also lists the files that they read, which sweeps then spare.
type answers struct {
	repo  wal.Repo
	marks *markWriter

	mu    sync.Mutex
	began map[*Snapshot]time.Time
	// These say that a goroutine is keeping the mark, and the marks of files.
	marking, markingFiles atomic.Bool
}

// KeepObjects keeps collection from what the snapshot retains, until it is released.
func (s *Snapshot) KeepObjects() {
	a := s.replica.answers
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
	i := slices.IndexFunc(present.Log.Recoverable, func(d wal.DeletedRepo) bool { return d.Fork.Ancestors[0].Born == s.Born })
	if i < 0 {
		present.KeepObjects() // For its own files and its own successor.
		return present
	}
	defer present.Release()
	return s.withPacksOf(present.Log.Recoverable[i])
}

func (s *Snapshot) withPacksOf(d wal.DeletedRepo) *Snapshot {
	var list packList
	var files []*pack.File
	for _, listed := range d.Fork.Packs {
		p := list.add(listed, s.replica.newPack(listed, logged{}))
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
func (r *Replica) LongestAnswer() time.Duration { return r.answers.longest() }

func (a *answers) longest() (age time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, began := range a.began {
		age = max(age, time.Since(began))
	}
	return age
}

// filesInUse returns, by owner, the keys of the files that answers read by way of the disk.
func (a *answers) filesInUse() map[wal.Repo][]string {
	a.mu.Lock()
	snapshots := slices.Collect(maps.Keys(a.began))
	a.mu.Unlock()
	keys := map[string]bool{}
	for _, s := range snapshots {
		links := slices.Clone(s.Tables)
		for _, p := range s.PacksWithWithheld() {
			links = append(links, p.Link)
		}
		for _, d := range s.Derived {
			links = append(links, d.Link)
		}
		for _, link := range links {
			if IsReadFromDisk(link.Size) {
				keys[link.Key] = true
			}
		}
	}
	owned := map[wal.Repo][]string{}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		owned[wal.OwnerOf(key)] = append(owned[wal.OwnerOf(key)], key)
	}
	return owned
}

// IsReadFromDisk reports whether an answer may have to read a file of that size again, because the disk has damaged it.
func IsReadFromDisk(size int64) bool { return size > smallFileBytes }

func (a *answers) hasLongAnswer() bool {
	return a.longest() >= max(tickInterval/2, a.marks.unmarkedTime())
}

// markIfDue is called at each tick.
func (a *answers) markIfDue() {
	if !a.hasLongAnswer() {
		return
	}
	if !a.marking.Swap(true) {
		a.marks.work.Go(a.keepMark)
	}
	if !a.markingFiles.Swap(true) {
		a.marks.work.Go(a.keepFileMarks)
	}
}

// keepMark returns once no answer is long. A write that fails is tried again, and the mark before it lasts for the retention.
func (a *answers) keepMark() {
	defer a.marking.Store(false)
	ctx := a.marks.ctx
	var mark string
	var written time.Time
	defer func() { a.marks.unmark(mark) }()
	for more := true; more && a.hasLongAnswer(); more = clock.Sleep(ctx, tickInterval/4) {
		if time.Since(written) < a.marks.markGap() {
			continue
		}
		now := a.marks.config.Clock.Now()
		key := a.repo.NewAnswerMark(now.Add(-a.longest()).Floor(), a.marks.tick())
		if !a.marks.mark(key, "") {
			clock.Sleep(ctx, tickInterval)
			continue
		}
		written = time.Now()
		a.marks.unmark(mark)
		mark = key
	}
}

// keepFileMarks returns once no answer is long. A file is listed under its owner, whose sweep is the one that deletes it.
// Each list keeps its key, so a sweep that finds the key gone knows that those answers have ended.
func (a *answers) keepFileMarks() {
	defer a.markingFiles.Store(false)
	type fileMark struct {
		key, list string
		written   time.Time
	}
	ctx, marks := a.marks.ctx, map[wal.Repo]*fileMark{}
	defer func() {
		for _, m := range marks {
			a.marks.unmark(m.key)
		}
	}()
	var due time.Time
	var round int64
	for more := true; more && a.hasLongAnswer(); more = clock.Sleep(ctx, tickInterval/4) {
		if time.Now().Before(due) {
			continue
		}
		round++
		due = time.Now().Add(max(tickInterval, a.marks.unmarkedTime())) // So an answer is listed by the time that it is long.
		inUse := a.filesInUse()
		for owner := range inUse {
			if marks[owner] == nil {
				marks[owner] = &fileMark{key: owner.NewFileMark()}
			}
		}
		for owner, m := range marks {
			list := strings.Join(inUse[owner], "\n")
			switch {
			case list == m.list && time.Since(m.written) < a.marks.markGap():
			case a.marks.mark(m.key, wal.FileList(round, a.marks.tick(), list)):
				m.list, m.written = list, time.Now()
			default:
				m.written, due = time.Time{}, time.Now().Add(tickInterval)
			}
		}
	}
}
