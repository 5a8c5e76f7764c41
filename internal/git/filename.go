package git

import (
	"bytes"
	"unicode/utf8"
)

// macOS and Windows each give one file many spellings, so a tree can reach
// .git or .gitmodules under a name that looks like something else.

// A name can be a path, or another spelling of a dot file, only if it contains one
// of suspectBytes or starts with a dot or a byte outside ASCII.
var suspectBytes = [256]bool{'/': true, '\\': true, '~': true}

// isPlainName accepts nearly every name without the slower tests below.
func isPlainName(name []byte) bool {
	for _, c := range name {
		if suspectBytes[c] {
			return false
		}
	}
	return name[0] != '.' && name[0] < utf8.RuneSelf
}

func isDotGit(name []byte) bool {
	if isOnHFS(name, ".git") {
		return true
	}
	for part := range bytes.SplitSeq(name, []byte(`\`)) {
		if isOnNTFS(part, ".git") || isOnNTFS(part, "git~1") {
			return true
		}
	}
	return false
}

// isOnHFS reports whether HFS+, which folds case and ignores some invisible
// code points, takes name for want. Like Git it stops at bad UTF-8.
func isOnHFS(name []byte, want string) bool {
	for len(name) > 0 {
		r, n := utf8.DecodeRune(name)
		name = name[n:]
		switch {
		case r == utf8.RuneError && n == 1, r == 0xfffe, r == 0xffff:
			return want == ""
		case 0x200c <= r && r <= 0x200f, 0x202a <= r && r <= 0x202e, 0x206a <= r && r <= 0x206f, r == 0xfeff:
		case n > 1 || want == "" || lower(byte(r)) != want[0]:
			return false
		default:
			want = want[1:]
		}
	}
	return want == ""
}

// isOnNTFS reports whether NTFS takes name for want. It folds case, drops
// trailing dots and spaces, and reads a colon as the start of a stream's name.
func isOnNTFS(name []byte, want string) bool {
	return hasFoldedPrefix(name, want) && isNTFSPadding(name[len(want):])
}

func isNTFSPadding(rest []byte) bool {
	rest = bytes.TrimLeft(rest, ". ")
	return len(rest) == 0 || rest[0] == ':'
}

// isShortName reports whether name may be the eight-character alias that NTFS
// gives the dot file long: six letters and ~1 to ~4, or, once those are taken,
// a prefix of hashed, a tilde and a number.
func isShortName(name []byte, long, hashed string) bool {
	const aliasBytes = 8
	if len(name) < aliasBytes || !isNTFSPadding(name[aliasBytes:]) {
		return false
	}
	stem, number, _ := bytes.Cut(name[:aliasBytes], []byte("~"))
	if len(number) == 0 || number[0] == '0' || !isDigits(number) {
		return false
	}
	return hasFoldedPrefix(stem, hashed[:len(stem)]) || (hasFoldedPrefix(stem, long[1:7]) && number[0] <= '4')
}

func hasFoldedPrefix(name []byte, prefix string) bool {
	if len(name) < len(prefix) {
		return false
	}
	for i := range len(prefix) {
		if lower(name[i]) != prefix[i] {
			return false
		}
	}
	return true
}

func lower(c byte) byte {
	if 'A' <= c && c <= 'Z' {
		return c + 'a' - 'A'
	}
	return c
}

func isDigits(text []byte) bool { return len(bytes.TrimLeft(text, "0123456789")) == 0 }
