package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	// maxPendingHints bounds the repositories that wait to be hinted at.
	maxPendingHints = 1024

	// The pause after a round of hints grows with the packets sent, so that a
	// server sends at most a thousand a second however many replicas there are. A replica heeds a hint
	// only after a second with no other news, so more rounds would only cost each of them a wake-up and a buffer of 64 KiB.
	minHintPause       = 250 * time.Millisecond
	hintPausePerPacket = time.Millisecond

	// The last round is sent again if no other follows within hintRepeatPause,
	// since nothing else would tell a replica that missed it.
	hintRepeatPause = 2 * time.Second
)

type hint struct {
	Repo     string `cbor:"1,keyasint"`
	Position uint64 `cbor:"2,keyasint"`
	// Silent, in place of those, is a zone that does not answer the sender.
	Silent string `cbor:"4,keyasint,omitempty"`
}

// hints holds the latest position to be told for each repository.
type hints struct {
	onHint   func(repo string, position uint64)
	onSilent func(zone string)
	added    signal

	mu      sync.Mutex
	pending map[string]uint64
}

func newHints(onHint func(string, uint64), onSilent func(string)) *hints {
	return &hints{onHint: onHint, onSilent: onSilent, added: newSignal(), pending: make(map[string]uint64)}
}

// Hint tells the repository's other warm peers that its log has reached a
// position, so that they can catch up before anyone asks. It never blocks, and
// of many hints in quick succession only the latest is sent.
func (c *Cluster) Hint(repo string, position uint64) {
	h := c.hints
	h.mu.Lock()
	defer h.mu.Unlock()
	if before, ok := h.pending[repo]; ok || len(h.pending) < maxPendingHints {
		h.pending[repo] = max(before, position)
		h.added.raise()
	}
}

func (h *hints) take() map[string]uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	pending := h.pending
	h.pending = make(map[string]uint64)
	return pending
}

func (h *hints) receive(message []byte) {
	var got hint
	switch err := cbor.Unmarshal(message, &got); {
	case err != nil:
	case got.Silent != "":
		h.onSilent(got.Silent)
	case h.onHint != nil:
		h.onHint(got.Repo, got.Position)
	}
}

func (h *hints) send(ctx context.Context, g *gossip) {
	var (
		last   map[string]uint64
		repeat <-chan time.Time
	)
	for ctx.Err() == nil {
		if await(ctx, h.added, repeat) {
			g.sendRound(ctx, last)
			last, repeat = nil, nil
		} else if round := h.take(); g.sendRound(ctx, round) {
			last, repeat = round, time.After(hintRepeatPause)
		}
	}
}

// sendRound sends hints and pauses. It reports whether anyone was to be told.
func (g *gossip) sendRound(ctx context.Context, round map[string]uint64) bool {
	var pause time.Duration
	for repo, position := range round {
		message := encode(hint{Repo: repo, Position: position})
		for _, member := range g.roster.ranking().order(repo).warm {
			if peer, _ := g.roster.lookup(member.Name); peer.Name != "" {
				g.send(peer, message)
				pause += hintPausePerPacket
			}
		}
	}
	clock.Sleep(ctx, max(pause, minHintPause))
	return pause > 0
}
