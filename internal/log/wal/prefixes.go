package wal

import (
	"slices"
	"strings"
	"time"
)

const (
	// MaxTouchedPrefixes bounds the prefixes of one [Touch], and maxPrefixBytes each.
	MaxTouchedPrefixes = 256
	maxPrefixBytes     = 256
	// One actor can take the room of at most a sixteenth of all.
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

// addPrefixes adds prefixes for the entry's actor.
func (r *Recent) addPrefixes(e *Entry, prefixes []string) {
	if len(prefixes) == 0 {
		return
	}
	var next []listedPrefix
	for _, prefix := range prefixes[:min(len(prefixes), MaxTouchedPrefixes)] {
		next = append(next, listedPrefix{Actor: e.Actor, Prefix: prefix[:min(len(prefix), maxPrefixBytes)], UnixMillis: e.UnixMillis})
	}
	for _, w := range r.listed {
		renewed := w.Actor == e.Actor && slices.Contains(prefixes, w.Prefix)
		if !renewed && !w.expired(e.UnixMillis) {
			next = append(next, w)
		}
	}
	r.listed = mergedToFit(next)
}

// mergedToFit bounds prefixes, which are newest first. Those for which there is no room are
// covered by shortening their actor's oldest, since each stands for a push that was told to try again.
func mergedToFit(all []listedPrefix) (kept []listedPrefix) {
	type share struct{ count, oldest int }
	shares := make(map[string]share)
	for _, w := range all {
		shares[w.Actor] = share{}
	}
	spare := maxListedPrefixes - len(shares) // Each actor has one place before any has more.
	for _, w := range all {
		switch own := shares[w.Actor]; {
		case own.count == 0 && len(kept) == maxListedPrefixes:
		case own.count == 0, own.count < maxActorPrefixes && spare > 0:
			spare -= min(own.count, 1)
			shares[w.Actor] = share{own.count + 1, len(kept)}
			kept = append(kept, w)
		default:
			oldest := &kept[own.oldest]
			for !strings.HasPrefix(w.Prefix, oldest.Prefix) {
				oldest.Prefix = oldest.Prefix[:len(oldest.Prefix)-1]
			}
		}
	}
	return kept
}
