package wal

import (
	"slices"
	"time"
)

const (
	// MaxTouchedPrefixes bounds the prefixes of one [Touch], and maxPrefixBytes each.
	MaxTouchedPrefixes = 256
	maxPrefixBytes     = 256
	// One actor keeps the prefixes of at least its last two touches, and can take
	// the room of at most a sixteenth of all.
	maxActorPrefixes  = 2 * MaxTouchedPrefixes
	maxListedPrefixes = 16 * maxActorPrefixes
	// prefixLifetime is how long after a refusal the push may be tried again.
	prefixLifetime = time.Hour
)

// A listedPrefix adds the refs with a prefix to the push listings of one actor.
type listedPrefix struct {
	_             struct{} `cbor:",toarray"`
	Actor, Prefix string
	// UnixMillis is by its proposer's clock. It decides only how much is listed.
	UnixMillis int64
}

func (w listedPrefix) expired(unixMillis int64) bool {
	return unixMillis-w.UnixMillis > prefixLifetime.Milliseconds()
}

// Prefixes returns those that the actor's recent touches have asked to have listed.
func (r Recent) Prefixes(actor string, now time.Time) (prefixes []string) {
	for _, w := range r.listed {
		if w.Actor == actor && !w.expired(now.UnixMilli()) {
			prefixes = append(prefixes, w.Prefix)
		}
	}
	return prefixes
}

// addPrefixes adds prefixes for the entry's actor. Its own oldest make room first.
func (r *Recent) addPrefixes(e *Entry, prefixes []string) {
	if len(prefixes) == 0 {
		return
	}
	var next []listedPrefix
	for _, prefix := range prefixes[:min(len(prefixes), MaxTouchedPrefixes)] {
		next = append(next, listedPrefix{Actor: e.Actor, Prefix: prefix[:min(len(prefix), maxPrefixBytes)], UnixMillis: e.UnixMillis})
	}
	own := len(next)
	for _, w := range r.listed {
		if w.expired(e.UnixMillis) || len(next) == maxListedPrefixes {
			continue
		}
		if w.Actor == e.Actor {
			if own == maxActorPrefixes || slices.Contains(prefixes, w.Prefix) {
				continue
			}
			own++
		}
		next = append(next, w)
	}
	r.listed = next
}
