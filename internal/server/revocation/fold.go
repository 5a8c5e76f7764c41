package revocation

import "slices"

// fold returns fewer entries, which revoke all that the given ones do and perhaps
// more. There must be two or more, in order of name, whose lineages are all longer
// than depth and agree up to there.
//
// Minting stores nothing, so the number of tokens that can be revoked is unbounded.
// A bounded list that refuses no revocation must therefore revoke ranges of tokens.
// Fold finds the token that caused most entries, and replaces the older half of them
// with one range.
func fold(entries []entry, depth int) []entry {
	// The token at this depth is charged with what it has revoked, and with a lone entry
	// under a child, since only it can make children. A child with more is charged itself.
	var (
		own                    []entry
		heaviestAt, heaviestTo int
	)
	for from := 0; from < len(entries); {
		to := from + 1
		for to < len(entries) && underSameChild(entries[from], entries[to], depth) {
			to++
		}
		if to-from == 1 {
			own = append(own, entries[from])
		} else if to-from > heaviestTo-heaviestAt {
			heaviestAt, heaviestTo = from, to
		}
		from = to
	}
	if 2*len(own) < len(entries) {
		return slices.Concat(entries[:heaviestAt], fold(entries[heaviestAt:heaviestTo], depth+1), entries[heaviestTo:])
	}
	cover := entry{lineage: own[len(own)/2].lineage[:depth+1], isRange: true}
	for len(entries) > 0 && entries[0].lineage[depth] <= cover.lineage[depth] {
		cover.until, entries = max(cover.until, entries[0].until), entries[1:]
	}
	return slices.Concat([]entry{cover}, entries)
}

func underSameChild(a, b entry, depth int) bool {
	return len(a.lineage) > depth+1 && len(b.lineage) > depth+1 && a.lineage[depth] == b.lineage[depth]
}
