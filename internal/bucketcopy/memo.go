package bucketcopy

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/bucket"
)

const (
	memoKey = ownPrefix + "memo"
	// saveGap is the least time between two writes of the memo, and so how much work a kill can waste.
	saveGap = time.Minute
)

// A memo remembers which version of each key in the copy was made from which in the source. It only saves work.
type memo struct {
	key string

	mu sync.Mutex
	// pairs has a hash of each key with its two versions, and whether this pass has met it.
	pairs map[uint64]bool
	// cuts are keys at which the listing can be divided, from the last pass.
	cuts    []string
	rota    rota
	changed bool
	savedAt time.Time
}

type storedMemo struct {
	Pairs []uint64 `cbor:"1,keyasint"`
	Cuts  []string `cbor:"2,keyasint"`
	// Reread is the rota's time.
	Reread int64 `cbor:"3,keyasint,omitempty"`
}

func (p pair) hash() uint64 {
	return xxhash.Sum64String(p.key + "\x00" + string(p.from.Version) + "\x00" + string(p.to.Version))
}

func loadMemo(ctx context.Context, b bucket.Bucket, key string) (*memo, error) {
	stored, err := load[storedMemo](ctx, b, key)
	m := &memo{key: key, pairs: make(map[uint64]bool, len(stored.Pairs)), cuts: stored.Cuts, rota: rota{done: stored.Reread}, savedAt: time.Now()}
	for _, hash := range stored.Pairs {
		m.pairs[hash] = false
	}
	return m, err
}

// meet reports whether a pair is remembered, and if so keeps it for another pass.
func (m *memo) meet(p pair) bool {
	hash := p.hash()
	m.mu.Lock()
	defer m.mu.Unlock()
	_, known := m.pairs[hash]
	if known {
		m.pairs[hash] = true
	}
	return known
}

func (m *memo) add(p pair) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pairs[p.hash()] = true
	m.changed = true
}

// endPass forgets the pairs that a whole listing has not met.
func (m *memo) endPass(cuts []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changed = m.changed || !slices.Equal(m.cuts, cuts) || m.rota.due > 0
	m.cuts, m.rota = cuts, rota{done: m.rota.done + m.rota.due*hourSeconds}
	for hash, met := range m.pairs {
		m.pairs[hash] = false
		if !met {
			delete(m.pairs, hash)
		}
	}
}

// save writes the memo if it has changed, and was last written at least gap ago.
func (m *memo) save(ctx context.Context, b bucket.Bucket, gap time.Duration) error {
	m.mu.Lock()
	if !m.changed || time.Since(m.savedAt) < gap {
		m.mu.Unlock()
		return nil
	}
	stored := storedMemo{Pairs: slices.Collect(maps.Keys(m.pairs)), Cuts: m.cuts, Reread: m.rota.done}
	m.changed = false
	m.savedAt = time.Now()
	m.mu.Unlock()
	return store(ctx, b, m.key, stored)
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: 1 << 30}.DecMode()

// load is for what can be done without. It returns the zero value if that is missing or damaged.
func load[T any](ctx context.Context, b bucket.Bucket, key string) (zero T, _ error) {
	var value T
	if data, _, err := readIfAny(ctx, b, key); err != nil || decoding.Unmarshal(data, &value) != nil {
		return zero, err
	}
	return value, nil
}

func store(ctx context.Context, b bucket.Bucket, key string, value any) error {
	data, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return put(ctx, b, key, data)
}
