// Package phase tells where a request's time went. It cuts that time in two ways, each of which
// adds up to the whole: by what the request was doing, and by what it was waiting for.
//
// Code marks a stretch with [Begin]. Stretches may nest, and overlap on several goroutines.
// Each moment then counts for the one that comes first in the list below.
package phase

import (
	"context"
	"log/slog"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// A Phase is one of the constants, or the union of some that begin and end together.
type Phase uint32

// What a request is doing.
const (
	Admission Phase = 1 << iota
	Committing
	Uploading
	Opening
	CatchingUp
	Confirming
	Receiving
	Sending
	Checking
	Planning
	Listing
	other

	// What it is waiting for.

	OnProcessor
	OnMemory
	OnLink
	OnPeersFile
	OnBucketsFile
	// OnFile is a wait for room to read a stored file, or for a read that is under way.
	OnFile
	OnBucket
	OnLog
	// OnOthers is a wait for work that requests share.
	OnOthers
	OnClient
	onNothing

	// The parts of Committing, which are reported with [Timeline.Add].

	Forwarding
	Queued
	Swapping
	Applying
	otherPart
)

var names = [...]string{
	"admission", "committing", "uploading", "opening", "catching_up", "confirming", "receiving", "sending", "checking", "planning", "listing", "other",
	"processor", "memory", "link", "file_from_peer", "file_from_bucket", "file_pending", "bucket", "log", "others", "client", "none",
	"forwarding", "queued", "swapping", "applying", "other",
}

const (
	doings = other<<1 - Admission
	waits  = onNothing<<1 - OnProcessor
	parts  = otherPart<<1 - Forwarding
)

// first returns the place in the list of the first of p.
func (p Phase) first() int { return bits.TrailingZeros32(uint32(p)) }

// A Timeline is one request's. It is safe for concurrent use, and nil records nothing.
type Timeline struct {
	begun time.Time

	mu sync.Mutex
	// open counts the stretches of each phase that have not ended. Active has those with any.
	open   [len(names)]int32
	active Phase
	// spent adds up to counted.
	spent   [len(names)]time.Duration
	counted time.Duration
	notes   []slog.Attr
	// spans is nil unless the request is sampled.
	spans *spans
}

type key struct{}

// Start returns the context of a request that has already waited for a processor for some time.
// If ctx has a span that is recorded, the phases go under it.
func Start(ctx context.Context, queued time.Duration) (context.Context, *Timeline) {
	t := &Timeline{begun: time.Now().Add(-queued), counted: queued, spans: spansOf(ctx)}
	t.spent[Admission.first()], t.spent[OnProcessor.first()] = queued, queued
	return context.WithValue(ctx, key{}, t), t
}

// Of returns the timeline of a context, or nil.
func Of(ctx context.Context) *Timeline {
	t, _ := ctx.Value(key{}).(*Timeline)
	return t
}

// Aside returns a context for work that the request does not wait for.
func Aside(ctx context.Context) context.Context {
	if Of(ctx) == nil {
		return ctx
	}
	return context.WithValue(ctx, key{}, (*Timeline)(nil))
}

// A Stretch is some time in a phase.
type Stretch struct {
	timeline *Timeline
	phase    Phase
}

// Begin is [Timeline.Begin] for the request of a context.
func Begin(ctx context.Context, p Phase) Stretch { return Of(ctx).Begin(p) }

// Begin starts a stretch, which the caller must End once.
func (t *Timeline) Begin(p Phase) Stretch {
	t.change(p, 1)
	return Stretch{t, p}
}

// End does nothing to the zero Stretch.
func (s Stretch) End() { s.timeline.change(s.phase, -1) }

func (t *Timeline) change(p Phase, by int32) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.countLocked()
	t.traceLocked(p)
	for ; p != 0; p &= p - 1 {
		i := p.first()
		t.open[i] += by
		t.active &^= 1 << i
		if t.open[i] > 0 {
			t.active |= 1 << i
		}
	}
}

func (t *Timeline) countLocked() {
	now := time.Since(t.begun)
	t.spent[(t.active&doings | other).first()] += now - t.counted
	t.spent[(t.active&waits | onNothing).first()] += now - t.counted
	t.counted = now
}

// Add reports a part of Committing.
func (t *Timeline) Add(part Phase, took time.Duration) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.spent[part.first()] += max(0, took)
}

// Note adds a fact to the request's line, in place of any with that key.
func (t *Timeline) Note(fact slog.Attr) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.notes = append(slices.DeleteFunc(t.notes, func(a slog.Attr) bool { return a.Key == fact.Key }), fact)
}

// Report appends the seconds so far, the notes, and the groups "phases", "waits" and "commit".
func (t *Timeline) Report(line []slog.Attr) []slog.Attr {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.countLocked()
	spent := t.spent
	// The committer's answer can come after the verdict. What has passed since then is no part of the request's wait.
	left := spent[Committing.first()]
	for _, part := range []Phase{Swapping, Queued, Forwarding, Applying} {
		spent[part.first()] = min(spent[part.first()], left)
		left -= spent[part.first()]
	}
	spent[otherPart.first()] = left
	group := func(name string, members Phase) slog.Attr {
		attrs := make([]slog.Attr, 0, 6)
		for ; members != 0; members &= members - 1 {
			if i := members.first(); spent[i] >= time.Microsecond {
				attrs = append(attrs, seconds(names[i], spent[i]))
			}
		}
		return slog.GroupAttrs(name, attrs...)
	}
	line = append(append(line, seconds("seconds", t.counted)), t.notes...)
	return append(line, group("phases", doings), group("waits", waits), group("commit", parts))
}

func seconds(name string, d time.Duration) slog.Attr {
	return slog.Float64(name, float64(d.Microseconds())/1e6)
}
