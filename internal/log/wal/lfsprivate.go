package wal

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// A batch of LFS uploads cannot say which repository it is for, so one that was meant for a deleted repository can reach
// the next of its name. A push can say. So from format 9, an upload to a name that has had a deletion is private: only its
// uploader sees it, until the repository stores a pointer to it, which only an accepted change can bring.
//
// Anyone who knows an object's id can write its pointer. So from format 10 the uploader must also confirm that the upload was
// meant for this repository, by a change that points to it. That names the key again, without Unconfirmed.
//
// Nothing is logged when a pointer is stored. The object's key has its size, which gives the id of its pointer, and a reader
// looks for that blob. So the rule holds for every way in which a pointer arrives, before or after the upload, and in forks.
// A pointer of another form is found by reading. Collection keeps every pointer, so that an object never becomes private again.

// PrivateLFS is what the key of a private object adds.
type PrivateLFS struct {
	Uploader Uploader
	Size     int64
	// Unconfirmed says that no pointer shows the object yet. Only the catalog has this, and not the key's text.
	Unconfirmed bool
}

// Confirmed returns the key as its text has it.
func (k LFSKey) Confirmed() LFSKey {
	k.Private.Unconfirmed, k.Withheld = false, LFSMark{}
	return k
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

// MayHavePrivateLFS reports whether the catalog that takes uploads has a private key, or may have got one since this state.
func (f *Facts) MayHavePrivateLFS() bool { return f.Log.Deleted > 0 || f.openCatalog().HasPrivate }
