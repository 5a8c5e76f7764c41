package api

import (
	"slices"
	"unicode/utf8"
)

// Git's names and text need not be UTF-8, and JSON's must. So a field that can hold them
// has a twin, whose name ends in _base64. An answer has the twin only if the field is not exact.

// Shown returns a name as answers give it, with U+FFFD for each byte that is not UTF-8.
func Shown(name string) string { return string([]rune(name)) }

// exactList is the twin of a list: all its names, if any of them needs that.
func exactList(names []string) (exact [][]byte) {
	if !slices.ContainsFunc(names, func(name string) bool { return !utf8.ValidString(name) }) {
		return nil
	}
	for _, name := range names {
		exact = append(exact, []byte(name))
	}
	return exact
}

// takeExact puts a request's twin, if it has one, in place of the field. Both may be given, as an answer gives them.
func takeExact(name string, field *string, twin []byte) error {
	switch {
	case twin == nil:
		return nil
	case *field != "" && *field != Shown(string(twin)):
		return invalid("%s and %[1]s_base64 differ: give one of them", name)
	}
	*field = string(twin)
	return nil
}
