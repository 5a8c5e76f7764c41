package wal

import (
	"slices"
	"time"
)

const (
	// MaxTouchedPrefixes bounds the prefixes of one [Notice], and maxPrefixBytes each.
	MaxTouchedPrefixes = 256
	maxPrefixBytes     = 256
	// One actor keeps the prefixes of at least its last two notices, and can take
	// the room of at most a sixteenth of all.
	maxActorWidenings = 2 * MaxTouchedPrefixes
	maxWidenings      = 16 * maxActorWidenings
	// wideningTime is how long after a refusal the push may be tried again.
	wideningTime = time.Hour
)

// A widening adds the refs with a prefix to the push listings of one actor.
type widening struct {
	_             struct{} `cbor:",toarray"`
	Actor, Prefix string
	// UnixMillis is by its proposer's clock. It decides only how much is listed.
	UnixMillis int64
}

func (w widening) expired(unixMillis int64) bool {
	return unixMillis-w.UnixMillis > wideningTime.Milliseconds()
}

// Prefixes returns those that the actor's notices have lately asked to have listed.
func (r Recent) Prefixes(actor string, now time.Time) (prefixes []string) {
	for _, w := range r.widenings {
		if w.Actor == actor && !w.expired(now.UnixMilli()) {
			prefixes = append(prefixes, w.Prefix)
		}
	}
	return prefixes
}

// widen adds prefixes for the entry's actor. Its own oldest make room first.
func (r *Recent) widen(e *Entry, prefixes []string) {
	if len(prefixes) == 0 {
		return
	}
	var next []widening
	for _, prefix := range prefixes[:min(len(prefixes), MaxTouchedPrefixes)] {
		next = append(next, widening{Actor: e.Actor, Prefix: prefix[:min(len(prefix), maxPrefixBytes)], UnixMillis: e.UnixMillis})
	}
	own := len(next)
	for _, w := range r.widenings {
		if w.expired(e.UnixMillis) || len(next) == maxWidenings {
			continue
		}
		if w.Actor == e.Actor {
			if own == maxActorWidenings || slices.Contains(prefixes, w.Prefix) {
				continue
			}
			own++
		}
		next = append(next, w)
	}
	r.widenings = next
}
