package wal

import (
	"slices"
	"sync/atomic"
)

// A queue is a slice that states share. Copying a queue is free, and changing
// the copy leaves the original as it was.
type queue[T any] struct {
	items []T
	// unused is shared by the queues that share an array, and is how much of it is
	// unused. Only a queue that reaches the unused part may append in place.
	unused *atomic.Int64
}

func (q *queue[T]) push(item T) {
	free := int64(cap(q.items) - len(q.items))
	if free > 0 && q.unused != nil && q.unused.CompareAndSwap(free, free-1) {
		q.items = append(q.items, item)
		return
	}
	q.items, q.unused = append(slices.Grow(slices.Clip(q.items), len(q.items)), item), new(atomic.Int64)
	q.unused.Store(int64(cap(q.items) - len(q.items)))
}

// dropWhile removes items from the front, and returns the last that it removed.
func (q *queue[T]) dropWhile(old func(T) bool) (dropped T) {
	for len(q.items) > 0 && old(q.items[0]) {
		dropped, q.items = q.items[0], q.items[1:]
	}
	return dropped
}

// last returns the newest item, or the zero value.
func (q *queue[T]) last() (item T) {
	if n := len(q.items); n > 0 {
		item = q.items[n-1]
	}
	return item
}
