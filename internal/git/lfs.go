package git

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// LFSPointerBytes is how much of a blob Git LFS reads to tell whether it is a pointer.
const LFSPointerBytes = 1024

// lfsPointer takes all that Git LFS does: its older versions, CRLF, and blank lines and extensions anywhere.
// It also takes keys that Git LFS does not know, as the specification and other clients do.
var lfsPointer = regexp.MustCompile(`^(?:(?:ext-.*|\r)?\n)*version (?:https://(?:git-lfs|hawser)\.github\.com/spec/v1|http://git-media\.io/v/2)\r?\n` +
	`(?:.*\n)*?oid sha256:([0-9a-f]{64})\r?\n(?:.*\n)*?size \+?([0-9]+)(?:\r?\n|$)`)

// ParseLFSPointer returns the LFS object that a blob points to. An empty one does not count, since nobody uploads
// or asks for it. Of a long blob, it needs only a byte more than [LFSPointerBytes].
func ParseLFSPointer(blob []byte) (oid string, size int64, ok bool) {
	start := bytes.TrimSpace(blob[:min(len(blob), LFSPointerBytes)])
	if !bytes.Contains(start, []byte("\noid sha256:")) { // Each small file of each push comes here.
		return "", 0, false
	}
	match := lfsPointer.FindSubmatch(start)
	// A checkout takes a pointer that is padded with space, but not a text that only begins with one.
	if match == nil || (len(blob) > LFSPointerBytes && len(match[0]) < len(start)) {
		return "", 0, false
	}
	size, err := strconv.ParseInt(string(match[2]), 10, 64)
	return string(match[1]), size, err == nil && size > 0
}

// LFSPointerID returns the id of the pointer that Git LFS writes for an object, unless it has extensions.
func LFSPointerID(h Hash, oid string, size int64) ID {
	return h.Sum(TypeBlob, usualLFSPointer(oid, size))
}

// LFSPointerIDs returns the ids, in every hash, of the pointers that follow from an object alone: the usual one, and that with CRLF.
func LFSPointerIDs(oid string, size int64) (ids []ID) {
	usual := usualLFSPointer(oid, size)
	for _, h := range Hashes {
		ids = append(ids, h.Sum(TypeBlob, usual), h.Sum(TypeBlob, bytes.ReplaceAll(usual, []byte("\n"), []byte("\r\n"))))
	}
	return ids
}

func usualLFSPointer(oid string, size int64) []byte {
	return fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, size)
}

// MayBeLFSPointer reports whether [ParseLFSPointer] may take a blob that starts so.
func MayBeLFSPointer(start []byte) bool {
	start = bytes.TrimSpace(start)
	agrees := func(word string) bool { return bytes.HasPrefix([]byte(word), start[:min(len(start), len(word))]) }
	return agrees("version ") || agrees("ext-") || !utf8.FullRune(start) // That may be a space.
}

// NamesLFSServer reports whether a .lfsconfig tells Git LFS where the objects are.
func NamesLFSServer(config []byte) (names bool) {
	_ = scanConfig(config, func(s setting) error { // What comes before a fault counts.
		isURL := (s.prefix == "lfs." && s.key == "url") || (strings.HasPrefix(s.prefix, "remote.") && s.key == "lfsurl")
		names = names || (isURL && s.value != "")
		return nil
	})
	return names
}

// MayTrackLFS reports whether a .gitattributes can give a path to Git LFS.
func MayTrackLFS(rules []byte) bool { return bytes.Contains(rules, []byte("filter=lfs")) }
