package wal

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// A batch of LFS uploads cannot say which repository it is for, so one that was meant for a deleted repository can reach
// the next of its name. A push can say. So from format 9, an upload to a name that has had a deletion is private: only its
// uploader sees it, until the repository stores a pointer to it, which only an accepted change can bring.
//
// Nothing is logged when that happens. The object's key has its size, which gives the id of its pointer, and a reader
// looks for that blob. So the rule holds for every way in which a pointer arrives, before or after the upload, and in forks.

// PrivateLFS is what the key of a private object adds.
type PrivateLFS struct {
	Uploader Uploader
	Size     int64
}

// IsPrivate reports whether the object needs a pointer to be seen by others than its uploader.
func (k LFSKey) IsPrivate() bool { return k.Private != PrivateLFS{} }

func (p PrivateLFS) suffix() string {
	if p == (PrivateLFS{}) {
		return ""
	}
	return fmt.Sprintf("-%x-%d", p.Uploader, p.Size)
}

// cutPrivateLFS undoes the suffix. A malformed one gives a key of another spelling, which its caller refuses.
func cutPrivateLFS(text string) (before string, p PrivateLFS) {
	before, rest, _ := strings.Cut(text, "-")
	digits, size, _ := strings.Cut(rest, "-")
	uploader, _ := hex.DecodeString(digits)
	copy(p.Uploader[:], uploader)
	p.Size, _ = strconv.ParseInt(size, 10, 64)
	return before, p
}

// UploadsArePrivate reports whether they are, for a writer of some format.
func (f *Facts) UploadsArePrivate(format Format) bool { return format >= Format9 && f.Log.Deleted > 0 }

// MaxOddPointers bounds [Catalog.OddPointers].
const MaxOddPointers = 1024

// An OddPointer is a pointer that Git LFS takes, and whose id cannot be worked out from its object: one with an extension, say, or with CRLF.
type OddPointer = LFSPointer

// PointersTo returns the blobs that would make a private object everyone's.
func (c Catalog) PointersTo(key LFSKey) []git.ID {
	blobs := []git.ID{git.LFSPointerID(key.OID, key.Private.Size)}
	for _, p := range c.OddPointers {
		if p.OID == key.OID {
			blobs = append(blobs, p.Blob)
		}
	}
	return blobs
}

// NoteLFSPointers precedes a change that brings odd pointers. It shows nothing unless that change is accepted.
type NoteLFSPointers struct {
	Pointers []OddPointer `cbor:"1,keyasint"`
}

func (n *NoteLFSPointers) apply(s *State, _ *Entry) (Verdict, error) {
	c := s.openCatalog()
	all := slices.Clip(c.OddPointers)
	for _, p := range n.Pointers {
		if !slices.Contains(all, p) {
			all = append(all, p)
		}
		if len(all) > MaxOddPointers {
			return verdict(Full)
		}
	}
	c.OddPointers = all
	return verdict(Accepted)
}
