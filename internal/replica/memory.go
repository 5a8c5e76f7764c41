package replica

import (
	"fmt"
	"path"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// Until a fold and a checkpoint, a replica keeps each small pack, and about entryBytes for each entry.
	entryBytes = 1 << 10
	// A primary that lets overdueBytes of that pile up may be unable to fold, as when its disk is full.
	overdueBytes = 64 << 20
	// A receipt takes about receiptGrowth times its stored bytes in memory.
	receiptGrowth = 3
)

var (
	errUnfolded = fmt.Errorf("too many pushes are waiting to be folded: %w", cost.ErrBusy)
	errReceipts = fmt.Errorf("the repositories in use here have too many idempotency keys: %w", cost.ErrBusy)
)

func (f *Files) countHeap(bytes int64) {
	f.heapBytes.Add(bytes)
	f.set.heapBytes.Add(bytes)
}

// evictCostly bounds the replicas that no flood of others pushes out, since anyone can make one by pushing a few
// times. Those that have been idle longest go first, and one that is between two requests stays.
func (s *Set) evictCostly() {
	s.evict(&s.idleCostly, func(*resident) bool { return s.idleCostly.Len() > s.maxReplicas() })
	s.mu.Lock()
	var evicted []*resident
	roomBytes := s.config.MemoryBytes / 8
	for e := s.idleCostly.Back(); e != nil; e = e.Prev() {
		r := e.Value.(*resident)
		bytes := r.heapBytes.Load()
		if time.Since(r.idleSince) >= tickInterval && bytes > roomBytes {
			evicted = append(evicted, r)
		} else {
			roomBytes = max(0, roomBytes-bytes)
		}
	}
	for _, r := range evicted {
		s.idleCostly.Remove(r.idleElement)
		delete(s.byRepo, r.repo)
	}
	s.mu.Unlock()
	for _, r := range evicted {
		r.drop()
	}
}

// DropIfHeavy drops a replica that nobody has open, if its state takes more memory than the rest of it.
func (s *Set) DropIfHeavy(repo wal.Repo) {
	s.mu.Lock()
	r := s.byRepo[repo]
	if r == nil || r.users > 0 || r.log.stateBytes.Load() <= replicaBytes {
		s.mu.Unlock()
		return
	}
	s.idle.MoveToFront(r.idleElement)
	s.mu.Unlock()
	s.evict(&s.idle, func(oldest *resident) bool { return oldest == r })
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
	if s.receiptBytes.Load()+bytes-f.receiptBytes.Load() <= limitBytes {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	owner := path.Dir(string(f.repo))
	byOwner, total, most := map[string]int64{owner: bytes}, bytes, bytes
	for _, r := range s.byRepo {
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
	f.set.receiptBytes.Add(bytes - f.receiptBytes.Swap(bytes))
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
	return v.packs.unfoldedBytes + entryBytes*v.state.EntriesAfter(v.head.Index.Checkpoint.Position)
}
