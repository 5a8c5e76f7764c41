package replica

import (
	"fmt"
	"path"
	"strings"
	"sync/atomic"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// Until a fold and a checkpoint, a replica keeps each small pack with about listedBytes more, and about entryBytes for each entry.
	listedBytes = 1000
	entryBytes  = 1 << 10
	// A repository with less than fewUnfoldedBytes of that is not refused for the sake of others.
	fewUnfoldedBytes = 256 << 10
	// A primary that lets overdueBytes of that pile up may be unable to fold, as when its disk is full.
	overdueBytes = 64 << 20
	// A receipt takes about receiptGrowth times its stored bytes in memory.
	receiptGrowth = 3
)

var (
	errUnfolded = fmt.Errorf("too many pushes are waiting to be folded: %w", cost.ErrBusy)
	errReceipts = fmt.Errorf("the repositories in use here have too many idempotency keys: %w", cost.ErrBusy)
)

// memoryUse is what all the replicas of a server keep in memory.
type memoryUse struct {
	// heapBytes is the size of the files that replicas keep in memory, and headBytes that of their indexes.
	heapBytes, headBytes atomic.Int64
	// foldedBytes is the part of that which is in [packList.folded].
	foldedBytes atomic.Int64
	// stateBytes, receiptBytes, unfoldedBytes and pushedBytes are the sums of theirs.
	stateBytes, receiptBytes, unfoldedBytes, pushedBytes atomic.Int64
}

func (f *Files) countHeap(bytes int64) {
	f.heapBytes.Add(bytes)
	f.set.memory.heapBytes.Add(bytes)
}

// DropIfHeavy drops a replica that nobody has open, if its state takes more memory than the rest of it.
func (s *Set) DropIfHeavy(repo wal.Repo) { s.residents.evictIfHeavy(repo) }

// HasRoomForKey reports whether this server should take a new idempotency key for the repository.
// The receipts of one owner's replicas may have an eighth of its memory. New keys are also refused well
// before [Files.claimReceipts] would refuse the whole repository, whose log cannot be followed without them.
func (s *Snapshot) HasRoomForKey() bool {
	set := s.replica.set
	freeBytes := set.config.MemoryBytes / 8
	if set.memory.receiptBytes.Load() <= freeBytes || s.hasOverdueKey() {
		return true
	}
	owner, _, _ := strings.Cut(string(s.replica.repo), "/")
	prefix := owner + "/"
	for _, r := range set.residents.all() {
		if strings.HasPrefix(string(r.repo), prefix) {
			freeBytes -= r.receiptBytes.Load()
		}
	}
	return freeBytes >= 0 && !s.replica.crowdsOutReceipts(s.replica.receiptBytes.Load(), set.config.MemoryBytes/5, func(int64) {})
}

// hasOverdueKey reports whether another entry would forget a key, or at last give it a date. Only
// a log that grows does either, so refusing every key would keep the old ones for ever.
func (s *Snapshot) hasOverdueKey() bool {
	const overdue = wal.KeyLifetime + wal.KeyLifetime/6 // A busy log's oldest key is always just due.
	config := &s.replica.set.config
	if s.HasKeyThrough(s.Dates.Last()) {
		return s.HasKeyThrough(config.Clock.Now().Add(-overdue).Reached(s.Dates))
	}
	return s.HasKeyThrough(s.Timeline.Reached(config.Now().Add(-overdue)))
}

// KeyRoomMiB is this server's [wal.Key.RoomMiB]. A token's quarter of it takes most of what [Snapshot.HasRoomForKey] leaves its owner.
func (f *Files) KeyRoomMiB() uint32 { return uint32(f.set.config.MemoryBytes / 4 >> 20) }

// claimReceipts counts the receipts that a replica is about to have, or refuses them. Keys are taken by
// other servers too, and a replica that a stream holds open is never evicted, so nothing else bounds their sum.
//
// Beside the open replica that has most, the others may have a quarter of the memory. Beyond that, only
// an owner that has less than the average may have more.
func (f *Files) claimReceipts(bytes int64) error {
	if bytes > f.receiptBytes.Load() && f.crowdsOutReceipts(bytes, f.set.config.MemoryBytes/4, f.countReceipts) {
		return errReceipts
	}
	f.countReceipts(bytes)
	return nil
}

// crowdsOutReceipts reports whether the replica, with so many bytes of receipts, would have more than its share
// of limitBytes. If not it calls take, before any other replica can ask.
func (f *Files) crowdsOutReceipts(bytes, limitBytes int64, take func(bytes int64)) bool {
	s := f.set
	if s.memory.receiptBytes.Load()+bytes-f.receiptBytes.Load() <= limitBytes {
		return false
	}
	s.residents.mu.Lock()
	defer s.residents.mu.Unlock()
	owner := path.Dir(string(f.repo))
	byOwner, total, most := map[string]int64{owner: bytes}, bytes, bytes
	for _, r := range s.residents.byRepo {
		if has := r.receiptBytes.Load(); has > 0 && r.users > 0 && r.Files != f {
			byOwner[path.Dir(string(r.repo))] += has
			total, most = total+has, max(most, has)
		}
	}
	if total-most > limitBytes && byOwner[owner] >= limitBytes/int64(len(byOwner)) {
		return true
	}
	take(bytes)
	return false
}

func (f *Files) countReceipts(bytes int64) {
	f.set.memory.receiptBytes.Add(bytes - f.receiptBytes.Swap(bytes))
}

// recountReceiptsLocked ends any claim that the read state has not made good.
func (f *follower) recountReceiptsLocked() {
	var bytes int64
	if f.current != nil {
		bytes = f.current.state.ReceiptBytes()
	}
	f.countReceipts(bytes)
}

// unfoldedBytes is the memory that a fold and a checkpoint would free.
func (v *readState) unfoldedBytes() int64 {
	if v == nil || v.state.Life != wal.Alive {
		return 0
	}
	return v.packs.unfoldedBytes + listedBytes*v.packs.unfolded + entryBytes*v.state.EntriesAfter(v.head.Index.Checkpoint.Position)
}

// pushedBytes is the memory that the move to a newer checkpoint would free.
func (v *readState) pushedBytes() int64 {
	if v == nil || v.state.Life != wal.Alive {
		return 0
	}
	return v.state.Pushed().Bytes
}

// pacedBytes is the part of that which lowers the credit. No credit binds a bulk push, so counting its refs would refuse
// only the small pushes beside it. [Replica.AwaitPace] holds back the next bulk push instead.
func (v *readState) pacedBytes() int64 {
	if v.state.Life != wal.Alive {
		return 0
	}
	return v.state.Pushed().Bytes - v.state.Pushed().BulkBytes
}

func (s *Set) hasManyUnstored(v *readState) bool {
	return v.pushedBytes() >= s.config.MemoryBytes/askingShare
}

func (s *Set) isOverdue(v *readState) bool {
	return v.unfoldedBytes() >= min(overdueBytes, s.config.MemoryBytes/8)
}

// hasTooMuchUnfolded is true once that is a quarter of the memory in one replica, or half in all.
func (r *Replica) hasTooMuchUnfolded() bool {
	own, memoryBytes := r.log.observe().current.unfoldedBytes(), r.set.config.MemoryBytes
	return own >= memoryBytes/4 || (own >= fewUnfoldedBytes && r.set.memory.unfoldedBytes.Load() >= memoryBytes/2)
}
