package pack

import (
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
)

const (
	cacheShards = 16
	// itemOverheadBytes is the cost of an item beyond its body.
	itemOverheadBytes = 144
	// minItemsPerShard keeps one large body from flushing a shard.
	minItemsPerShard = 2
)

// A Cache keeps the bodies of recently used objects, for all repositories of a
// server. It refers to no File. It can be read only through a Set, and only for
// an object that the Set holds, so it shows no one another repository's data.
// A nil Cache keeps nothing.
type Cache struct {
	shards *[cacheShards]cacheShard
	// maxItemBytes bounds the cost of what is put in through this Cache.
	maxItemBytes int64
	// large, unless nil, has the items that cost more.
	large *largeShard
}

type largeShard struct {
	cacheShard
	// isUsed spares most misses the one lock.
	isUsed atomic.Bool
}

type cacheShard struct {
	mu        sync.Mutex
	items     map[git.ID]*cacheItem
	ring      cacheItem // ring.next is the most recently used
	usedBytes int64
	// limitBytes is constant.
	limitBytes int64
}

type cacheItem struct {
	id         git.ID
	body       []byte
	prev, next *cacheItem
}

// NewCache returns a Cache that uses about limitBytes of heap when full.
func NewCache(limitBytes int64) *Cache {
	c := &Cache{shards: new([cacheShards]cacheShard), maxItemBytes: limitBytes / cacheShards / minItemsPerShard}
	for i := range c.shards {
		c.shards[i].limitBytes = limitBytes / cacheShards
		c.shards[i].clear()
	}
	return c
}

// NewRepackCache is NewCache with as much again for the bodies that are too large for that. A repack goes through the versions of one file in turn.
func NewRepackCache(limitBytes int64) *Cache {
	c := NewCache(limitBytes)
	c.large = &largeShard{cacheShard: cacheShard{limitBytes: limitBytes}}
	c.large.clear()
	return c
}

// UpTo returns a view of the same Cache, which adds no body of more than about maxBytes.
func (c *Cache) UpTo(maxBytes int64) *Cache {
	return &Cache{shards: c.shards, maxItemBytes: min(c.maxItemBytes, maxBytes)}
}

// Put offers the body of the object id. The body must be on the heap, and must
// never change.
func (c *Cache) Put(id git.ID, body []byte) {
	if c == nil {
		return
	}
	switch item := (&cacheItem{id: id, body: body}); {
	case item.cost() <= c.maxItemBytes:
		c.shards[id.Head()[0]%cacheShards].put(item)
	case c.large != nil && item.cost() <= c.large.limitBytes/minItemsPerShard:
		c.large.isUsed.Store(true)
		c.large.put(item)
	}
}

func (s *cacheShard) put(item *cacheItem) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.items[item.id] != nil {
		return
	}
	s.items[item.id] = item
	item.linkAfter(&s.ring)
	for s.usedBytes += item.cost(); s.usedBytes > s.limitBytes; {
		oldest := s.ring.prev
		oldest.unlink()
		delete(s.items, oldest.id)
		s.usedBytes -= oldest.cost()
	}
}

// answerKey is no object's id, since what is hashed begins with no type that Git has.
func answerKey(question string) git.ID { return git.SHA256.Sum(0, []byte(question)) }

// PutAnswer offers the answer to a question whose inputs are all named in it by their hashes. So it
// is the same for any repository that has them, and only for such a one may the question be asked.
func (c *Cache) PutAnswer(question string, answer []byte) { c.Put(answerKey(question), answer) }

// Answer returns what PutAnswer was given, which must not be changed.
func (c *Cache) Answer(question string) (answer []byte, known bool) {
	return c.get(answerKey(question))
}

// PutWeight offers the weight of a tree whose row lacks it.
func (c *Cache) PutWeight(tree git.ID, w git.Weight) {
	c.PutAnswer("weight "+string(tree.Bytes()), le.AppendUint32(nil, uint32(w)))
}

// Weight returns what PutWeight was given, or zero.
func (c *Cache) Weight(tree git.ID) git.Weight {
	if body, ok := c.Answer("weight " + string(tree.Bytes())); ok {
		return git.Weight(le.Uint32(body))
	}
	return 0
}

// Bytes returns what [Cache.Clear] would free.
func (c *Cache) Bytes() (bytes int64) {
	for i := range c.shards {
		bytes += c.shards[i].bytes()
	}
	if c.large != nil {
		bytes += c.large.bytes()
	}
	return bytes
}

func (s *cacheShard) bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usedBytes
}

// Clear forgets everything, and frees the memory.
func (c *Cache) Clear() {
	for i := range c.shards {
		c.shards[i].clear()
	}
	if c.large != nil {
		c.large.clear()
	}
}

func (s *cacheShard) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items, s.usedBytes = map[git.ID]*cacheItem{}, 0
	s.ring.prev, s.ring.next = &s.ring, &s.ring
}

func (c *Cache) get(id git.ID) ([]byte, bool) {
	if c == nil {
		return nil, false
	}
	body, ok := c.shards[id.Head()[0]%cacheShards].get(id)
	if !ok && c.large != nil && c.large.isUsed.Load() {
		return c.large.get(id)
	}
	return body, ok
}

func (s *cacheShard) get(id git.ID) ([]byte, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	item := s.items[id]
	if item == nil {
		return nil, false
	}
	item.unlink()
	item.linkAfter(&s.ring)
	return item.body, true
}

func (i *cacheItem) cost() int64 { return int64(cap(i.body)) + itemOverheadBytes }

func (i *cacheItem) unlink() { i.prev.next, i.next.prev = i.next, i.prev }

func (i *cacheItem) linkAfter(prev *cacheItem) {
	i.prev, i.next = prev, prev.next
	i.prev.next, i.next.prev = i, i
}
