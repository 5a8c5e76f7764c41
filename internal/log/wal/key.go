package wal

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Position counts the entries in a log. The empty log is at position 0.
type Position uint64

// A Generation is an epoch of the log. Collection closes one to begin the next.
type Generation uint64

// A Repo is the name of a repository, OWNER/NAME.
type Repo string

// A name may start with a dot, as ".github" does. An owner may not, since paths
// such as /.well-known/ belong to the web.
func isRepoName(text string) bool {
	owner, name, _ := strings.Cut(text, "/")
	return len(owner) <= maxNameBytes && len(name) <= maxNameBytes && isWord(owner) && isWord(strings.TrimPrefix(name, "."))
}

const maxNameBytes = 100

// isWord matches \w[\w.-]*. Every request asks, and a regular expression takes 4 µs.
func isWord(text string) bool {
	for i, c := range []byte(text) {
		letter := 'a' <= c|' ' && c|' ' <= 'z'
		digit := '0' <= c && c <= '9'
		if mark := c == '.' || c == '-'; !letter && !digit && c != '_' && (!mark || i == 0) {
			return false
		}
	}
	return text != ""
}

// ParseRepo checks that name is safe in a URL, in a key and as a path.
func ParseRepo(name string) (Repo, error) {
	if !isRepoName(name) || strings.Contains(name, "..") || strings.HasSuffix(strings.ToLower(name), "/.git") ||
		strings.HasSuffix(name, ".git") {
		return "", fmt.Errorf("%.220q is not a repository name: use OWNER/NAME, each of up to 100 letters, digits, "+
			"'_', '-' and single dots; neither may start with '-', nor OWNER with '.', nor NAME end in '.git'", name)
	}
	// versitygw leaves whatever has this name out of its listings.
	if strings.HasSuffix(name, "/.sgwtmp") {
		return "", fmt.Errorf("%q is not a repository name: some stores keep .sgwtmp for themselves", name)
	}
	return Repo(name), nil
}

// ReservedOwner owns the logs that Kedge keeps for itself.
const ReservedOwner = "_kedge"

// Owner returns the first part of the name.
func (r Repo) Owner() string {
	owner, _, _ := strings.Cut(string(r), "/")
	return owner
}

// Reserved reports whether no client may use the repository.
func (r Repo) Reserved() bool { return strings.HasPrefix(string(r), ReservedOwner+"/") }

// The bucket's top-level prefixes. Indexes stand apart so that repositories
// can be listed without walking through their data.
const (
	IndexPrefix  = "index/"
	DataPrefix   = "data/"
	MarkerPrefix = "announce/"
)

// IndexKey is where the repository's index is.
func (r Repo) IndexKey() string { return IndexPrefix + string(r) }

// DataPrefix is what the keys of the repository's immutable objects start with.
func (r Repo) DataPrefix() string { return DataPrefix + string(r) + "/" }

// MarkerPrefix is where servers announce entries that they cannot commit.
func (r Repo) MarkerPrefix() string { return MarkerPrefix + string(r) + "/" }

// A Kind says what an immutable object holds. It ends the object's key.
type Kind string

// The kinds of immutable object.
const (
	KindRecord   Kind = "record"
	KindPage     Kind = "page"
	KindPack     Kind = "pack"
	KindManifest Kind = "manifest"
	KindMemory   Kind = "memory"
	KindTable    Kind = "refs"
	KindHistory  Kind = "history"
	KindReceipts Kind = "receipts"
	KindLFSTable Kind = "lfs"
	// KindRollup is a cache that no log names, and is the one kind that is overwritten.
	KindRollup Kind = "rollup"
	// The kinds of [Derived] file.
	KindSnapshot Kind = "snapshot"
	KindPaths    Kind = "paths"
	KindGraph    Kind = "graph"
	// KindTrunk is a copy of the default branch that formats 7 and 8 derived. It is only dropped.
	KindTrunk Kind = "trunk"
)

// Kinds is all of them. No sweep takes a key that ends otherwise.
var Kinds = []Kind{
	KindRecord, KindPage, KindPack, KindManifest, KindMemory, KindTable, KindHistory, KindReceipts, KindLFSTable, KindSnapshot, KindPaths, KindGraph, KindTrunk,
	KindRollup,
}

// NewKey returns a key that has never been used.
func (r Repo) NewKey(g Generation, kind Kind) string { return r.key(g, NewNonce(), kind) }

// RollupKey returns the key of a generation's rollup.
func (r Repo) RollupKey(g Generation) string { return r.key(g, Nonce{}, KindRollup) }

func (r Repo) key(g Generation, n Nonce, kind Kind) string {
	return r.GenerationPrefix(g) + n.String() + "." + string(kind)
}

// GenerationOf returns the generation in a key made by [Repo.NewKey]. It reports
// false for another repository's key, an LFS object's or a hold's.
func (r Repo) GenerationOf(key string) (Generation, bool) {
	rest, ours := strings.CutPrefix(key, r.DataPrefix())
	digits, _, found := strings.Cut(rest, "/")
	g, err := strconv.ParseUint(digits, 10, 64)
	return Generation(g), ours && found && err == nil
}

// OwnerOf returns the repository that a key of data belongs to, if any.
func OwnerOf(key string) Repo {
	owner, rest, _ := strings.Cut(strings.TrimPrefix(key, DataPrefix), "/")
	name, _, _ := strings.Cut(rest, "/")
	repo, _ := ParseRepo(owner + "/" + name)
	return repo
}

// The bucket may hold other things, even under Kedge's prefixes: someone's files, or a cluster whose own
// prefix is "data". So whatever deletes from a listing first asks whether Kedge could have made the name.

// IsDataKey reports whether key has the exact form of a log's file, an LFS object, a pin, a hold's copy or a [DateNote].
func IsDataKey(key string) bool {
	r := OwnerOf(key)
	if _, isLFS := r.ParseLFSKey(key); isLFS {
		return r != ""
	}
	if _, isNote := r.ParseDateKey(key); isNote {
		return r != ""
	}
	if id, isPin := strings.CutPrefix(key, r.PinPrefix()); isPin {
		return r != "" && pinID.MatchString(id)
	}
	if nonce, isHold := strings.CutPrefix(key, r.HoldPrefix()); isHold {
		return r != "" && isNonce(nonce)
	}
	g, _ := r.GenerationOf(key)
	name, inGeneration := strings.CutPrefix(key, r.GenerationPrefix(g))
	nonce, kind, _ := strings.Cut(name, ".")
	return r != "" && inGeneration && isNonce(nonce) && slices.Contains(Kinds, Kind(kind))
}

var (
	markerKey = regexp.MustCompile(`^` + MarkerPrefix + `[^/]+/[^/]+/\d{20}-[0-9a-f]{24}-[0-9a-f]{24}$`)
	hookKey   = regexp.MustCompile(`^` + HookPrefix + `[^/]+/[^/]+/\d+-[0-9a-f]{24}$`)
)

// IsMarkerKey reports whether key has the exact form of an announcement's.
func IsMarkerKey(key string) bool { return markerKey.MatchString(key) }

// IsHookKey reports whether key has the exact form of a hook's marker.
func IsHookKey(key string) bool { return hookKey.MatchString(key) }

func isNonce(text string) bool {
	return len(text) == 2*len(Nonce{}) && strings.Trim(text, "0123456789abcdef") == ""
}

// A Nonce is a random value, long enough never to recur.
type Nonce [12]byte

// NewNonce draws a nonce.
func NewNonce() (n Nonce) {
	rand.Read(n[:])
	return n
}

func (n Nonce) String() string { return hex.EncodeToString(n[:]) }
