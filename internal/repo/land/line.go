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

func parentsOf(objects *pack.Set, id git.ID) (parents []walk.Ranked, err error) {
	_, body, err := objects.Read(id)
	if err != nil {
		return nil, err
	}
	c, err := git.ParseCommit(body)
	if err != nil {
		return nil, fmt.Errorf("commit %v: %w", id, err)
	}
	parents = make([]walk.Ranked, len(c.Parents))
	for i := 0; i < len(parents) && err == nil; i++ {
		parents[i], err = rank(objects, c.Parents[i])
	}
	return parents, err
}

// A line remembers the history of a branch, as far back as anyone has asked. A branch may gain 400 commits
// a second, so without it each landing would read tens of thousands to find where its source left.
//
// The line's values are its head and that one's first parents. Each commit is labelled with the level of the oldest
// value that has it in its history. So one line serves requests whose snapshots show different values, and labels
// stay true as the head moves on. All of that follows from the commits' ids, so it is true of any repository.
type line struct {
	maxSteps int

	// commits is the number of labels.
	commits atomic.Int64
	// locked has an item while the rest is in use, which can be for turnSteps reads.
	locked chan struct{}
	head   walk.Ranked
	labels map[git.ID]uint32
	// unread has the labelled commits whose parents have yet to be labelled.
	unread walk.Queue
	ledger ledger
}

func newLine(head walk.Ranked, maxSteps int) *line {
	l := &line{maxSteps: maxSteps, locked: make(chan struct{}, 1), head: head, labels: make(map[git.ID]uint32)}
	l.labelLocked(head, head.Level)
	return l
}

// lock gives the processor back if it has to wait, since the holder may be waiting for the bucket.
func (l *line) lock(ctx context.Context) {
	select {
	case l.locked <- struct{}{}:
	default:
		cost.Of(ctx).Pause()
		l.locked <- struct{}{}
	}
}

func (l *line) unlock() { <-l.locked }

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
func (l *line) wasValue(ctx context.Context, c walk.Ranked) bool {
	l.lock(ctx)
	defer l.unlock()
	return l.labels[c.ID] == c.Level
}

// has reports whether a commit is in the history of one of the line's values.
func (l *line) has(ctx context.Context, objects *pack.Set, value, c walk.Ranked) (bool, error) {
	objects = objects.Metered(cost.Free{}) // Nobody waits for a processor with the lock.
	for steps := 0; steps < l.maxSteps; steps += turnSteps {
		if has, known, err := l.turn(ctx, objects, value, c); known || err != nil {
			return has, err
		}
		if err := cmp.Or(cost.Of(ctx).Reserve(linePurpose, int64(steps*commitBytes)), cost.Check(ctx)); err != nil {
			return false, err
		}
	}
	return false, errTooFar
}

// turn reads some of the commits that are higher than c, the highest first. A commit's label is final once all those above it are read.
func (l *line) turn(ctx context.Context, objects *pack.Set, value, c walk.Ranked) (has, known bool, _ error) {
	l.lock(ctx)
	defer l.unlock()
	// Commits that came after the value say nothing of it, and may not be among the objects.
	var later []walk.Ranked
	defer func() {
		for _, c := range later {
			l.unread.Push(c)
		}
	}()
	for steps := 0; len(l.unread) > 0 && l.unread[0].Level > c.Level; {
		next := l.unread[0]
		label := l.labels[next.ID]
		if label > value.Level {
			later = append(later, l.unread.Pop())
			continue
		}
		steps++
		if steps > turnSteps {
			return false, false, nil
		}
		parents, err := parentsOf(objects, next.ID)
		if err != nil {
			return false, false, err
		}
		l.unread.Pop()
		for i, parent := range parents {
			if i == 0 && label == next.Level {
				l.labelLocked(parent, parent.Level)
			} else {
				l.labelLocked(parent, label)
			}
		}
	}
	label, labelled := l.labels[c.ID]
	return labelled && label <= value.Level, true, nil
}

// follow reports whether a commit is one of the line's values, or has now become its head.
func (l *line) follow(ctx context.Context, objects *pack.Set, tip walk.Ranked) (bool, error) {
	l.lock(ctx)
	head := l.head
	l.unlock()
	path := []walk.Ranked{tip}
	for last := tip; last.Level > head.Level; last = path[len(path)-1] {
		parents, err := parentsOf(objects, last.ID)
		if err := cmp.Or(err, cost.Check(ctx)); err != nil || len(parents) == 0 || len(path) == maxPrivateSteps {
			return false, err
		}
		path = append(path, parents[0])
	}
	l.lock(ctx)
	defer l.unlock()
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
