package smarthttp

import (
	"cmp"
	"slices"
	"strings"
)

// endOfName makes a prefix match one whole name. No ref has a space in it, and a
// space sorts before every character that a ref can have.
const endOfName = " "

// A prefixSet is sorted prefixes, none of which starts with another. It contains the
// names that, with endOfName added, start with one of them.
type prefixSet []string

func newPrefixSet(prefixes []string) (c prefixSet) {
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(c) == 0 || !strings.HasPrefix(prefix, c[len(c)-1]) {
			c = append(c, prefix)
		}
	}
	return c
}

func (c prefixSet) has(name string) bool {
	i, found := slices.BinarySearch(c, name)
	switch {
	case found, i > 0 && strings.HasPrefix(name, c[i-1]):
		return true
	case i < len(c):
		whole, exact := strings.CutSuffix(c[i], endOfName)
		return exact && whole == name
	}
	return false
}

// from drops the prefixes whose names all sort before first.
func (c prefixSet) from(first string) prefixSet {
	i, _ := slices.BinarySearch(c, first)
	if i > 0 && strings.HasPrefix(first, c[i-1]) {
		i--
	}
	return c[i:]
}

// coveringPrefixes returns at most limit prefixes that cover the names, and few others.
func coveringPrefixes(names []string, limit int) prefixSet {
	ended := make([]string, len(names))
	for i, name := range names {
		ended[i] = name + endOfName
	}
	return newPrefixSet(appendPrefixes(nil, newPrefixSet(ended), limit))
}

// appendPrefixes splits the names where they first differ, and divides the limit
// among the groups. Small groups go first, and leave the rest of their share to larger ones.
func appendPrefixes(dst []string, names prefixSet, limit int) []string {
	if len(names) <= limit {
		return append(dst, names...)
	}
	first, last, shared := names[0], names[len(names)-1], 0
	for first[shared] == last[shared] {
		shared++
	}
	var groups []prefixSet
	start := 0
	for i := 1; i <= len(names); i++ {
		if i == len(names) || names[i][shared] != names[start][shared] {
			groups, start = append(groups, names[start:i]), i
		}
	}
	if len(groups) > limit {
		return append(dst, first[:shared])
	}
	slices.SortStableFunc(groups, func(a, b prefixSet) int { return cmp.Compare(len(a), len(b)) })
	end := len(dst) + limit
	for i, group := range groups {
		dst = appendPrefixes(dst, group, (end-len(dst))/(len(groups)-i))
	}
	return dst
}
