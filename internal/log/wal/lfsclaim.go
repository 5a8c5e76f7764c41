package wal

import "crypto/sha256"

// Git LFS uploads before the first push, so nothing says which repository an upload to a free name is for. From format 7
// the name's next repository shows it only to its uploader, until that subject makes an event there, such as its creation or a push.
// The catalog names it meanwhile, so that it is kept, copied and checked as any other. Its key's stamp tells whose it is.

// maxUnclaimed bounds the subjects that upload to a name while it is free.
const maxUnclaimed = 1024

// An Uploader stands for a subject. The zero value is nobody.
type Uploader [16]byte

// UploaderOf returns that of a subject, which may be empty.
func UploaderOf(subject string) (u Uploader) {
	sum := sha256.Sum256([]byte(subject))
	copy(u[:], sum[:])
	return u
}

// Unclaimed is the keys with one stamp in one folder, which one subject uploaded to a free name.
type Unclaimed struct {
	_      struct{} `cbor:",toarray"`
	By     Uploader
	Folder Incarnation
	Stamp  Position
}

// Hides reports whether a key is only its uploader's.
func (c Catalog) Hides(key LFSKey) bool { return c.OnlyReaderOf(key) != Uploader{} }

// OnlyReaderOf returns the uploader of a key that is hidden, and otherwise nobody.
func (c Catalog) OnlyReaderOf(key LFSKey) Uploader {
	for _, u := range c.Unclaimed {
		if u.Stamp == key.Stamp && u.Folder == key.Incarnation {
			return u.By
		}
	}
	return Uploader{}
}

// ClaimedBy returns the catalog as one uploader sees it.
func (c Catalog) ClaimedBy(by Uploader) Catalog {
	all := c.Unclaimed
	c.Unclaimed = nil
	for _, u := range all {
		if u.By != by {
			c.Unclaimed = append(c.Unclaimed, u)
		}
	}
	return c
}

// LFSKeyFor is [State.NewLFSKey] for a client's upload. Under a free name, each uploader keeps to a stamp of its own.
func (s *State) LFSKeyFor(by Uploader, oid string) LFSKey {
	key := s.NewLFSKey(oid)
	if s.Life == Alive {
		return key
	}
	key.Stamp++ // Every stamp that is taken is earlier, and zero is that of copied objects.
	for _, u := range s.Log.PendingLFS.Unclaimed {
		if u.By == by {
			key.Stamp = u.Stamp
		}
	}
	return key
}

// Suits reports whether the entry's key is still one that an uploader may name.
func (a *AddLFS) Suits(s *State, by Uploader) bool {
	return a.Folder == s.LFSFolder() && !s.openCatalog().ClaimedBy(by).Hides(a.Key)
}

// claimLFS gives the repository what the subjects of an event have uploaded to its name.
func (s *State) claimLFS(event Event) {
	if len(s.LFS.Unclaimed) == 0 {
		return
	}
	if len(event.Landed) == 0 {
		s.LFS = s.LFS.ClaimedBy(UploaderOf(event.Actor))
	}
	for _, l := range event.Landed {
		s.LFS = s.LFS.ClaimedBy(UploaderOf(l.Actor))
	}
}
