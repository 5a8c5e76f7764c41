package wal

import (
	"errors"
	"regexp"
	"slices"
	"strings"
)

// The refs of candidates and of waiting landings mean something only in the log that made them. So no client writes in
// their folders, and no mirror, export, import or restore carries them.

// ErrReserved is the refusal of a name for which [IsReserved].
var ErrReserved = errors.New("only the servers write refs/queue and refs/waits; use another name")

// IsReserved reports whether a name is one of those folders, or is in one.
func IsReserved(name string) bool {
	isIn := func(folder string) bool { return strings.HasPrefix(name, folder) || name == folder[:len(folder)-1] }
	return isIn(CandidatePrefix) || isIn(KeptPrefix)
}

var endsInID = regexp.MustCompile(`/([0-9a-f]{40}|[0-9a-f]{64})(-[0-9a-f]+)?$`)

// IsServersRef reports whether a name is a [CandidateRef] or a [KeptRef]. Another reserved name is someone's own,
// from another host or an earlier release, and must not be left behind without a word.
func IsServersRef(name string) bool { return IsReserved(name) && endsInID.MatchString(name) }

// FirstReserved returns the first of a client's updates that only a server may make, or -1.
// Anyone but a mirror may delete such a ref, since one may be left over, or be in the way.
func FirstReserved(updates []Update, options []string) int {
	isMirrors := claimsMirror(options)
	return slices.IndexFunc(updates, func(u Update) bool {
		return IsReserved(u.Name) && (!u.New.IsZero() || (isMirrors && IsServersRef(u.Name)))
	})
}

// MirrorsQueue returns a pattern that has a queue, and some of whose branches these settings give to a mirror, as the earlier ones did not.
// It is empty if there is none. No queue binds a mirror, and nothing lands on a mirror's branch.
func (s Settings) MirrorsQueue(earlier Settings) string {
	for _, name := range slices.Concat(s.sampleNames(), earlier.sampleNames()) {
		if !s.Mirror.reserves(name) || (earlier.HasQueue(name) && earlier.Mirror.reserves(name)) {
			continue
		}
		for _, p := range s.Protections {
			if p.Queue && Matches(p.Pattern, name) {
				return p.Pattern
			}
		}
	}
	return ""
}

// sampleNames returns a name for each pattern of the queues and the mirror. Every ref matches the same patterns as one of them does, or none.
func (s Settings) sampleNames() (names []string) {
	for _, p := range s.Protections {
		if p.Queue {
			names = append(names, p.Pattern)
		}
	}
	if s.Mirror != nil {
		names = slices.Concat(names, s.Mirror.Only, s.Mirror.Except)
	}
	return names // No ref has a * in its name, so a pattern stands for those under it that no longer one matches.
}
