package wal

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"regexp"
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
var repoName = regexp.MustCompile(`^\w[\w.-]{0,99}/(\w[\w.-]{0,99}|\.\w[\w.-]{0,98})$`)

// ParseRepo checks that name is safe in a URL, in a key and as a path.
func ParseRepo(name string) (Repo, error) {
	if !repoName.MatchString(name) || strings.Contains(name, "..") || strings.HasSuffix(strings.ToLower(name), "/.git") ||
		strings.HasSuffix(name, ".git") {
		return "", fmt.Errorf("%.220q is not a repository name: use OWNER/NAME, each of up to 100 letters, digits, "+
			"'_', '-' and single dots; neither may start with '-', nor OWNER with '.', nor NAME end in '.git'", name)
	}
	return Repo(name), nil
}

// ReservedOwner owns the logs that Kedge keeps for itself.
const ReservedOwner = "_kedge"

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
	// The kinds of [Derived] file.
	KindSnapshot Kind = "snapshot"
	KindPaths    Kind = "paths"
	KindGraph    Kind = "graph"
)

// NewKey returns a key that has never been used.
func (r Repo) NewKey(g Generation, kind Kind) string { return r.key(g, NewNonce(), kind) }

func (r Repo) key(g Generation, n Nonce, kind Kind) string {
	return r.DataPrefix() + strconv.FormatUint(uint64(g), 10) + "/" + n.String() + "." + string(kind)
}

// GenerationOf returns the generation in a key made by [Repo.NewKey]. It
// reports false for any other key, another repository's included.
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

// A Nonce is a random value, long enough never to recur.
type Nonce [12]byte

// NewNonce draws a nonce.
func NewNonce() (n Nonce) {
	rand.Read(n[:])
	return n
}

func (n Nonce) String() string { return hex.EncodeToString(n[:]) }
