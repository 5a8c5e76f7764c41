package fleet

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// A bill counts the requests of a span of time.
type bill struct {
	mu       sync.Mutex
	from, to time.Time
	// requests is by the kind of key.
	requests  map[buckettest.Call]int
	readBytes map[string]int
	// quotas has each prefix's limit on reads.
	quotas  map[string]*rate.Limiter
	setting setting
	// slowDowns is by the kind of key.
	slowDowns map[string]int
	perSecond map[prefixSecond]int
	// peers is by the purpose of the connection.
	peers map[string]*peerUse
	// committer made the last swap.
	committer *host
	// remoteSwaps counts those that distant servers have won.
	remoteSwaps int
}

type peerUse struct {
	calls int
	// megabytes has each second's.
	megabytes []float64
}

func (b *bill) countPeers(name string, calls, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.openLocked() {
		return
	}
	if b.peers[name] == nil {
		b.peers[name] = &peerUse{megabytes: make([]float64, b.to.Sub(b.from)/time.Second+1)}
	}
	b.peers[name].calls += calls
	b.peers[name].megabytes[time.Since(b.from)/time.Second] += float64(bytes) / 1e6
}

type prefixSecond struct {
	prefix string
	reads  bool
	second time.Duration
}

func (b *bill) openLocked() bool { return time.Now().After(b.from) && time.Now().Before(b.to) }

func (b *bill) count(call buckettest.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.openLocked() {
		return
	}
	b.perSecond[prefixSecond{prefixOf(call.Key), isRead(call.Op) || call.Op == buckettest.List, time.Since(b.from).Truncate(time.Second)}]++
	b.requests[buckettest.Call{Op: call.Op, Key: kindOf(call.Key)}]++
}

func prefixOf(key string) string {
	if strings.HasPrefix(key, "cluster/members/") {
		return "cluster/members"
	}
	parts := strings.SplitN(key, "/", 4)
	return strings.Join(parts[:min(len(parts), 3)], "/")
}

func kindOf(key string) string {
	top, _, _ := strings.Cut(key, "/")
	if !strings.HasSuffix(prefixOf(key), string(repo)) {
		return top + " (others)"
	}
	return top + path.Ext(key)
}

// admit reports whether a read is within its prefix's limit.
func (b *bill) admit(key string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	prefix, limit := prefixOf(key), float64(b.setting.prefixReads)/b.setting.weight()
	if parts := b.setting.quotas; strings.HasPrefix(key, wal.DataPrefix) {
		prefix, limit = fmt.Sprint(prefix, xxhash.Sum64String(key)%uint64(parts)), limit/float64(parts)
	}
	if b.quotas[prefix] == nil {
		b.quotas[prefix] = rate.NewLimiter(rate.Limit(limit), int(limit))
	}
	admitted := b.quotas[prefix].Allow()
	if !admitted && b.openLocked() {
		b.slowDowns[kindOf(key)]++
	}
	return admitted
}

func newBill(s setting) *bill {
	return &bill{
		setting: s, slowDowns: map[string]int{}, requests: map[buckettest.Call]int{}, readBytes: map[string]int{}, quotas: map[string]*rate.Limiter{},
		perSecond: map[prefixSecond]int{}, peers: map[string]*peerUse{},
	}
}

func (b *bill) read(key string, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.openLocked() {
		b.readBytes[kindOf(key)] += bytes
	}
}

func (b *bill) String() (text string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	seconds, dollars := b.to.Sub(b.from).Seconds()/b.setting.weight(), 0.0
	for _, call := range slices.SortedFunc(maps.Keys(b.requests), func(x, y buckettest.Call) int { return b.requests[y] - b.requests[x] }) {
		perSecond := float64(b.requests[call]) / seconds
		text += fmt.Sprintf("%8.1f a second: %s %s\n", perSecond, call.Op, call.Key)
		if isRead(call.Op) {
			dollars += perSecond * 3.6 * 0.0004
		} else if call.Op != buckettest.Delete {
			dollars += perSecond * 3.6 * 0.005
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(b.readBytes)) {
		text += fmt.Sprintf("%8.1f MB read a second: %s\n", float64(b.readBytes[kind])/1e6/seconds, kind)
	}
	for _, kind := range slices.Sorted(maps.Keys(b.slowDowns)) {
		text += fmt.Sprintf("%8.1f SlowDowns a second: %s\n", float64(b.slowDowns[kind])/seconds, kind)
	}
	for _, name := range slices.Sorted(maps.Keys(b.peers)) {
		text += fmt.Sprintf("%8.1f a second: writes for %s, with so many MB: %.0f\n", float64(b.peers[name].calls)/seconds, name, b.peers[name].megabytes)
	}
	peaks := map[bool]prefixSecond{}
	for at, count := range b.perSecond {
		if count > b.perSecond[peaks[at.reads]] {
			peaks[at.reads] = at
		}
	}
	reads, writes := peaks[true], peaks[false]
	return text + fmt.Sprintf("$%.2f an hour; at most %.0f reads in a second (%s at %v) and %.0f writes (%s at %v)",
		dollars, float64(b.perSecond[reads])*b.setting.weight(), reads.prefix, reads.second, float64(b.perSecond[writes])*b.setting.weight(), writes.prefix, writes.second)
}
