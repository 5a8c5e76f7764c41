package commit

import (
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// handoverBytes is what one takes beside its index.
const handoverBytes = 1 << 10

// A handover is what a committer that retires leaves to the next on its server. If nobody else has swapped meanwhile,
// a quiet push then reads neither the whole index nor the record that it carries, and its one read-back runs beside its swap.
//
// It says only what the old committer would still believe, had it stayed. No rule of settling depends on time.
type handover struct {
	version bucket.Version
	index   []byte
	settler *settler
}

// handOver returns the zero handover if the next committer could not swap at once, or would gain nothing.
func (m *machine) handOver() handover {
	if m.stale || !m.head.Known() || m.head.Index.Abridged || len(m.head.Index.Unsettled) == 0 || !m.settler.durable(m.head) {
		return handover{}
	}
	return handover{m.head.Version, m.head.encoded, m.settler}
}

// takeOver has a new committer go on where the last one ended, if its first hint is of that version.
func (m *machine) takeOver(hint Head) bool {
	last := m.inherited
	m.inherited = handover{}
	if last.index == nil || hint.Version != last.version {
		return false
	}
	index, err := wal.DecodeIndex(last.index)
	if err != nil {
		return false
	}
	m.setHead(Head{Index: index, Version: last.version, encoded: last.index}, true)
	m.settler = last.settler
	return true
}

// handovers keeps the latest, within a size and an age. The older half goes whenever the newer
// has had its share of either. It has no timer while it is empty.
type handovers struct {
	maxBytes int64
	maxAge   time.Duration

	mu           sync.Mutex
	newer, older map[wal.Repo]handover
	newerBytes   int64
	timer        *time.Timer
}

func (h *handovers) put(repo wal.Repo, last handover) {
	bytes := int64(handoverBytes + cap(last.index))
	if last.index == nil || bytes > h.maxBytes/2 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.newerBytes+bytes > h.maxBytes/2 {
		h.dropOlderLocked()
	}
	if h.newer == nil {
		h.newer = map[wal.Repo]handover{}
	}
	h.newer[repo] = last
	h.newerBytes += bytes
	if h.timer == nil {
		h.timer = time.AfterFunc(h.maxAge/2, h.age)
	}
}

// take removes a repository's, and returns it or the zero handover.
func (h *handovers) take(repo wal.Repo) handover {
	h.mu.Lock()
	defer h.mu.Unlock()
	last, found := h.newer[repo]
	if found {
		h.newerBytes -= int64(handoverBytes + cap(last.index))
	} else {
		last = h.older[repo]
	}
	delete(h.newer, repo)
	delete(h.older, repo)
	return last
}

func (h *handovers) dropOlderLocked() {
	h.older = h.newer
	h.newer = nil
	h.newerBytes = 0
}

func (h *handovers) age() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dropOlderLocked()
	if h.older == nil {
		h.timer = nil
	} else {
		h.timer.Reset(h.maxAge / 2)
	}
}
