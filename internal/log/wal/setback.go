package wal

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// A setback is an event after which an earlier request for a waiting landing may no longer be meant: its target has been
// rewritten or deleted, or has had its commit landed, or its source's landing has ended. None of those leaves a trace in a row.
// The request's receiver looks for them in the events. For the time from then until its entry lands, the state
// remembers them by name, as it does deletions. A target that only moves forward thus holds up no landing.

func rewriteOf(branch string) string                { return "r" + branch }
func endOfWait(source string) string                { return "w" + source }
func landingOf(commit git.ID, branch string) string { return "l" + string(commit.Bytes()) + branch }

// Rewrites reports whether an update takes commits out of its ref's history.
func (u Update) Rewrites() bool { return u.Old != u.New && (u.Forced || u.New.IsZero()) }

func (s *State) noteSetbacks(event *Event) {
	var hashes []uint64
	for _, u := range event.Updates {
		if u.Rewrites() {
			hashes = append(hashes, hashName(rewriteOf(u.Name)))
		}
	}
	for _, l := range event.Landed {
		if !l.Source.IsZero() {
			for _, name := range l.names(event.Updates[0].Name) {
				hashes = append(hashes, hashName(landingOf(name, event.Updates[0].Name)))
			}
		}
	}
	for _, w := range event.Waits {
		if w.Position != s.Position || w.Reason != "" {
			hashes = append(hashes, hashName(endOfWait(w.Source)))
		}
	}
	slices.Sort(hashes)
	s.setbacks.add(deletion{Position: s.Position, Hashes: hashes})
}

// mayHaveSetback reports whether a landing may have had one after a position.
func (s *State) mayHaveSetback(w Wait, since Position) bool {
	names := []Update{{Name: rewriteOf(w.Branch)}, {Name: endOfWait(w.Source)}}
	for _, name := range w.names() {
		names = append(names, Update{Name: landingOf(name, w.Branch)})
	}
	return s.Gate.ForgottenSetback > since || len(s.setbacks.after(since, names)) > 0
}

// MayHaveRewritten is false only if no entry of format 7 or later has taken commits out of a ref's history after a position.
func (s *State) MayHaveRewritten(ref string, since Position) bool {
	return s.Gate.ForgottenSetback > since || len(s.setbacks.after(since, []Update{{Name: rewriteOf(ref)}})) > 0
}

// MayHaveDeleted is false only if a ref has not been deleted after a position.
func (s *State) MayHaveDeleted(ref string, since Position) bool {
	return s.RefStats.ForgottenDeletion > since || len(s.deletions.after(since, []Update{{Name: ref}})) > 0
}
