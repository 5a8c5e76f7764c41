package revocation

import "slices"

// fold returns fewer entries, which revoke all that the given ones do and perhaps
// more. There must be two or more, in order of name, whose lines are all longer than
// depth and agree up to there.
//
// Minting stores nothing, so there is no end to the tokens that can ask to be revoked.
// A list that is bounded and refuses none must in the end revoke tokens by the range.
// Fold picks the token that is responsible, and covers the older half of its entries.
func fold(entries []entry, depth int) []entry {
	// The token answers for what it has revoked, and for one entry under each child,
	// since only it can make children. A child answers for more than that.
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
	cover := entry{line: own[len(own)/2].line[:depth+1], isRange: true}
	for len(entries) > 0 && entries[0].line[depth] <= cover.line[depth] {
		cover.until, entries = max(cover.until, entries[0].until), entries[1:]
	}
	return slices.Concat([]entry{cover}, entries)
}

func underSameChild(a, b entry, depth int) bool {
	return len(a.line) > depth+1 && len(b.line) > depth+1 && a.line[depth] == b.line[depth]
}
