package smarthttp

import (
	"cmp"
	"slices"
	"strings"
)

// endOfName follows a whole name in a cover. No ref has a space in it, and a space
// sorts before all that a ref can have.
const endOfName = " "

// A cover is sorted prefixes, none of which starts with another. It stands for the
// names that, with endOfName added, start with one of them.
type cover []string

func newCover(prefixes []string) (c cover) {
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(c) == 0 || !strings.HasPrefix(prefix, c[len(c)-1]) {
			c = append(c, prefix)
		}
	}
	return c
}

func (c cover) has(name string) bool {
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

// coverOf returns at most limit prefixes that cover the names, and few others.
func coverOf(names []string, limit int) cover {
	ended := make([]string, len(names))
	for i, name := range names {
		ended[i] = name + endOfName
	}
	return newCover(appendPrefixes(nil, newCover(ended), limit))
}

// appendPrefixes splits the names where they first differ, and shares the limit out
// among the groups. Small groups go first, and leave what they do not need.
func appendPrefixes(dst []string, names cover, limit int) []string {
	if len(names) <= limit {
		return append(dst, names...)
	}
	first, last, shared := names[0], names[len(names)-1], 0
	for first[shared] == last[shared] {
		shared++
	}
	var groups []cover
	start := 0
	for i := 1; i <= len(names); i++ {
		if i == len(names) || names[i][shared] != names[start][shared] {
			groups, start = append(groups, names[start:i]), i
		}
	}
	if len(groups) > limit {
		return append(dst, first[:shared])
	}
	slices.SortStableFunc(groups, func(a, b cover) int { return cmp.Compare(len(a), len(b)) })
	end := len(dst) + limit
	for i, group := range groups {
		dst = appendPrefixes(dst, group, (end-len(dst))/(len(groups)-i))
	}
	return dst
}
