package land

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// One question reads at most maxSteps commits of a branch, or maxPrivateSteps of a line that is not kept.
	maxSteps        = 1 << 19
	maxPrivateSteps = 1 << 16
	// turnSteps is how many it reads before it lets others ask theirs.
	turnSteps = 64
	// A server keeps up to maxLines lines, with maxKeptCommits in all, each until it has not been used for lineLife.
	maxLines       = 64
	maxKeptCommits = 1 << 20
	lineLife       = time.Minute
	// commitBytes is the memory of one that is kept.
	commitBytes = 64
)

var errTooFar = unlandable("the source left the branch too long ago to be landed by the server; rebase it")

func rank(objects *pack.Set, id git.ID) (walk.Ranked, error) {
	o, err := objects.Get(id)
	return walk.Ranked{ID: id, Level: o.Level}, err
}

// A readCommit is what a line needs of one.
type readCommit struct {
	id                git.ID
	parents           []walk.Ranked
	likenesses, marks []likeness
}

func read(objects *pack.Set, id git.ID) (readCommit, error) {
	_, body, err := objects.Read(id)
	if err != nil {
		return readCommit{}, err
	}
	c, err := git.ParseCommit(body)
	if err != nil {
		return readCommit{}, fmt.Errorf("commit %v: %w", id, err)
	}
	parents := make([]walk.Ranked, len(c.Parents))
	for i := 0; i < len(parents) && err == nil; i++ {
		parents[i], err = rank(objects, c.Parents[i])
	}
	var marks []likeness
	if len(parents) == 1 {
		marks = marksIn(body)
	}
	if len(marks) > 0 { // They say whose copy it is.
		return readCommit{id: id, parents: parents, marks: marks}, err
	}
	return readCommit{id: id, parents: parents, likenesses: likenessesOf(c)}, err
}

func parentsOf(objects *pack.Set, id git.ID) ([]walk.Ranked, error) {
	c, err := read(objects, id)
	return c.parents, err
}

// A line remembers the history of a branch, as far back as anyone has asked. A branch may gain 400 commits
// a second, so without it each landing would read tens of thousands to find where its source left.
//
// The line's values are its head and that one's first parents. Each commit is labelled with the level of the oldest
// value that has it in its history. So one line serves requests whose snapshots show different values, and labels
// stay true as the head moves on. All of that follows from the commits' ids, so it is true of any repository.
type line struct {
	maxSteps int

	// commits is the number of labels and copies.
	commits atomic.Int64

	mu     sync.Mutex
	head   walk.Ranked
	labels map[git.ID]uint32
	// unread has the labelled commits whose parents have yet to be labelled.
	unread walk.Queue
	// readers has the turn of whoever is reading one of those.
	readers map[git.ID]chan struct{}
	// copies has the commits that a squash or a rebase may have made. See copies.go.
	copies map[likeness][]git.ID
	ledger ledger
}

func newLine(head walk.Ranked, maxSteps int) *line {
	l := &line{maxSteps: maxSteps, head: head, labels: map[git.ID]uint32{}, readers: map[git.ID]chan struct{}{}, copies: map[likeness][]git.ID{}}
	l.labelLocked(head, head.Level)
	return l
}

func (l *line) labelLocked(c walk.Ranked, label uint32) {
	if before, known := l.labels[c.ID]; known {
		label = min(label, before)
	} else {
		l.unread.Push(c)
		l.commits.Add(1)
	}
	l.labels[c.ID] = label
}

// wasValue reports whether a commit is known to be one of the line's values.
func (l *line) wasValue(c walk.Ranked) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.labels[c.ID] == c.Level
}

// alike returns the commits that have been read, and have one of some likenesses.
func (l *line) alike(likenesses ...likeness) (ids []git.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, like := range likenesses {
		for _, id := range l.copies[like] {
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// has reports whether a commit is in the history of one of the line's values.
func (l *line) has(ctx context.Context, objects *pack.Set, value, c walk.Ranked) (bool, error) {
	objects = objects.Metered(cost.Free{}) // Nobody waits for a processor while others wait for its turn.
	q := &question{value: value, commit: c}
	for steps := 0; steps < l.maxSteps; {
		reads, err := l.turn(objects, q)
		if q.isAnswered || err != nil {
			return q.has, err
		}
		if q.rival != nil {
			cost.Of(ctx).Pause()
			select {
			case <-q.rival:
			case <-ctx.Done():
				return false, context.Cause(ctx)
			}
		}
		steps += reads
		if err := cmp.Or(cost.Of(ctx).Reserve(linePurpose, int64((steps+q.marks)*commitBytes)), cost.Check(ctx)); err != nil {
			return false, err
		}
	}
	return false, errTooFar
}

// A question is whether a value has a commit in its history.
type question struct {
	value, commit   walk.Ranked
	isAnswered, has bool
	// It is otherwise to read the commit next, unless a rival does. That channel is closed when the rival's turn is over.
	next  git.ID
	rival chan struct{}
	// marks counts those of the commits that it has read.
	marks int
}

// turn reads some of the commits that are higher than a question's, the highest first. No lock is held across a read,
// so a slow one holds up only those who need the same commit.
func (l *line) turn(objects *pack.Set, q *question) (reads int, err error) {
	over := make(chan struct{})
	defer close(over)
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.readers[q.next] == over {
			delete(l.readers, q.next)
		}
	}()
	var last readCommit
	for ; err == nil && l.step(q, last, over) && reads < turnSteps; reads++ {
		last, err = read(objects, q.next)
		q.marks += len(last.marks)
	}
	return reads, err
}

// step labels the parents of a commit that a question has read, and reports whether it is to read another.
// A commit's label is final once all those above it are read.
func (l *line) step(q *question, last readCommit, turn chan struct{}) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.readers, last.id)
	// Commits that came after the value say nothing of it, and may not be among the objects.
	var later []walk.Ranked
	defer func() {
		for _, c := range later {
			l.unread.Push(c)
		}
	}()
	for len(l.unread) > 0 && l.unread[0].Level > q.commit.Level {
		next := l.unread[0]
		switch label := l.labels[next.ID]; {
		case label > q.value.Level:
			later = append(later, l.unread.Pop())
		case next.ID == last.id:
			l.unread.Pop()
			l.noteLocked(last, label, label == next.Level)
		default:
			q.next, q.rival = next.ID, l.readers[next.ID]
			if q.rival == nil {
				l.readers[next.ID] = turn
			}
			return q.rival == nil
		}
	}
	label, labelled := l.labels[q.commit.ID]
	q.isAnswered, q.has = true, labelled && label <= q.value.Level
	return false
}

func (l *line) noteLocked(c readCommit, label uint32, isValue bool) {
	for i, parent := range c.parents {
		if i == 0 && isValue {
			l.labelLocked(parent, parent.Level)
		} else {
			l.labelLocked(parent, label)
		}
	}
	for _, like := range append(c.likenesses, c.marks...) {
		if len(l.copies[like]) < maxCopies {
			l.copies[like] = append(l.copies[like], c.id)
			l.commits.Add(1)
		}
	}
}

// follow reports whether a commit is one of the line's values, or has now become its head.
func (l *line) follow(ctx context.Context, objects *pack.Set, tip walk.Ranked) (bool, error) {
	l.mu.Lock()
	head := l.head
	l.mu.Unlock()
	path := []walk.Ranked{tip}
	for last := tip; last.Level > head.Level; last = path[len(path)-1] {
		parents, err := parentsOf(objects, last.ID)
		if err := cmp.Or(err, cost.Check(ctx)); err != nil || len(parents) == 0 || len(path) == maxPrivateSteps {
			return false, err
		}
		path = append(path, parents[0])
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(path, l.head); i >= 0 {
		for _, c := range path[:i] {
			l.labelLocked(c, c.Level)
		}
		l.head = tip
	}
	return l.labels[tip.ID] == tip.Level, nil
}

// lines is those that a server keeps. The zero value has none.
type lines struct {
	mu   sync.Mutex
	kept map[branch]*keptLine
}

type keptLine struct {
	*line
	// position is the latest at which the branch was seen on the line.
	position wal.Position
	used     time.Time
	expiry   *time.Timer
}

// of returns a line that has a branch's value at a position among its own.
func (s *lines) of(ctx context.Context, b branch, position wal.Position, objects *pack.Set, tip walk.Ranked) (*line, error) {
	s.mu.Lock()
	kept := s.kept[b]
	s.mu.Unlock()
	l := newLine(tip, maxSteps)
	if kept != nil {
		if follows, err := kept.follow(ctx, objects, tip); err != nil {
			return nil, err
		} else if follows {
			l = kept.line
		}
	}
	s.keep(b, position, l)
	return l, nil
}

// keep makes a line the branch's, unless that has one from a later position.
func (s *lines) keep(b branch, position wal.Position, l *line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil {
		s.kept = make(map[branch]*keptLine)
	}
	kept := s.kept[b]
	switch {
	case kept != nil && kept.position > position:
		return
	case kept == nil || kept.line != l:
		s.dropLocked(b)
		kept = &keptLine{line: l}
		kept.expiry = time.AfterFunc(lineLife, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.kept[b] == kept {
				s.dropLocked(b)
			}
		})
		s.kept[b] = kept
	}
	kept.position = position
	kept.used = time.Now()
	kept.expiry.Reset(lineLife)
	s.trimLocked(maxKeptCommits, func(l *keptLine) int64 { return l.commits.Load() })
	s.trimLocked(maxLines, func(*keptLine) int64 { return 1 })
}

// trimLocked drops a line if all weigh over a limit: the one that was used longest ago, of the owner whose lines weigh most.
// So no tenant can make another's landings read their branch's history again and again.
func (s *lines) trimLocked(limit int64, weigh func(*keptLine) int64) {
	var total int64
	for _, l := range s.kept {
		total += weigh(l)
	}
	if total <= limit {
		return
	}
	weights := make(map[string]int64)
	for b, l := range s.kept {
		weights[b.owner()] += weigh(l)
	}
	s.dropLocked(slices.MaxFunc(slices.Collect(maps.Keys(s.kept)), func(a, b branch) int {
		return cmp.Or(cmp.Compare(weights[a.owner()], weights[b.owner()]), s.kept[b].used.Compare(s.kept[a].used))
	}))
}

func (s *lines) dropLocked(b branch) {
	if kept := s.kept[b]; kept != nil {
		kept.expiry.Stop()
		delete(s.kept, b)
	}
}
