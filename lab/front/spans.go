package front

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
)

// Beyond maxKeptBytes, the spans that were used longest ago are forgotten. Each counts as spanBytes more than it has.
const maxKeptBytes, spanBytes = 512 << 20, 1 << 10

// A span is a range of a file. Its body is set when done is closed, unless that read failed.
type span struct {
	path       string
	start, end int64
	done       chan struct{}
	body       []byte
	// use is its place in byUse, once it has been read.
	use *list.Element
}

func (s *span) cost() int64 { return s.end - s.start + spanBytes }

// spans has those that have been read, or are on their way.
type spans struct {
	mu sync.Mutex
	// byPath has each file's in the order of their starts. They may overlap.
	byPath    map[string][]*span
	byUse     list.List
	keptBytes int64
}

// cover returns spans that have all of a range, in order. Own, unless nil, is among them. The caller must read and finish it.
func (ss *spans) cover(path string, start, end int64) (parts []*span, own *span) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	at := start
	lacks := func(stop int64) {
		if at < stop {
			own = cmp.Or(own, &span{path: path, start: at, done: make(chan struct{})})
			own.end = stop
		}
	}
	for _, s := range ss.byPath[path] {
		if s.end > at && max(s.start, at) < end {
			lacks(s.start)
			parts, at = append(parts, s), s.end
			if s.use != nil {
				ss.byUse.MoveToBack(s.use)
			}
		}
	}
	lacks(end)
	if own == nil {
		return parts, nil
	}
	if ss.byPath == nil {
		ss.byPath = map[string][]*span{}
	}
	ss.byPath[path] = with(ss.byPath[path], own)
	parts = slices.DeleteFunc(parts, func(s *span) bool { return own.start <= s.start && s.end <= own.end })
	return with(parts, own), own
}

func with(sorted []*span, s *span) []*span {
	i, _ := slices.BinarySearchFunc(sorted, s, func(a, b *span) int { return cmp.Compare(a.start, b.start) })
	return slices.Insert(sorted, i, s)
}

func (ss *spans) finish(s *span) {
	defer close(s.done)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s.body == nil {
		ss.forgetLocked(s)
		return
	}
	s.use = ss.byUse.PushBack(s)
	for ss.keptBytes += s.cost(); ss.keptBytes > maxKeptBytes; {
		oldest := ss.byUse.Remove(ss.byUse.Front()).(*span)
		ss.keptBytes -= oldest.cost()
		ss.forgetLocked(oldest)
	}
}

func (ss *spans) forgetLocked(s *span) {
	ss.byPath[s.path] = slices.DeleteFunc(ss.byPath[s.path], func(other *span) bool { return other == s })
	if len(ss.byPath[s.path]) == 0 {
		delete(ss.byPath, s.path)
	}
}
