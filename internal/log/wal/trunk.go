package wal

import (
	"encoding/binary"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
)

// A TrunkNote is the Note of a file of [KindTrunk]. The file is a stored pack of exactly what Tip reaches and Since does not.
type TrunkNote struct {
	// Tip is zero for an empty file, which says that the default branch was too large when the repository had TriedMiB.
	Tip      git.ID
	TriedMiB uint32
	Since    git.ID
	// TailBytes is zero for a pack that is read whole.
	TailBytes uint32
	TailSum   bucket.Sum
}

const trunkNoteBytes = 2*git.IDBytes + 8 + len(bucket.Sum{})

// Encode returns the Note.
func (n TrunkNote) Encode() []byte { return must(binary.Append(nil, binary.LittleEndian, n)) }

// TrunkNote returns a zero note for a malformed one. It is called for most requests, so it does without reflection.
func (d Derived) TrunkNote() TrunkNote {
	if len(d.Note) != trunkNoteBytes {
		return TrunkNote{}
	}
	const half = git.IDBytes + 4
	first, second := d.Note[:half], d.Note[half:]
	return TrunkNote{
		Tip: git.ID(first), TriedMiB: binary.LittleEndian.Uint32(first[git.IDBytes:]),
		Since: git.ID(second), TailBytes: binary.LittleEndian.Uint32(second[git.IDBytes:]), TailSum: bucket.Sum(second[half:]),
	}
}

// TrunkPack describes a file of the trunk as the log does a pack.
func (d Derived) TrunkPack() *Pack {
	p, note := &Pack{Link: d.Link, Repacked: true}, d.TrunkNote()
	if size := int64(note.TailBytes); size > 0 {
		p.Tail = bucket.Link{Key: d.Link.Key, Offset: d.Link.Size - size, Size: size, Sums: []bucket.Sum{note.TailSum}}
	}
	return p
}

// TrunkFiles returns those of the trunk, and the commit whose objects they have. That is zero if there are none, or one has been dropped.
func (l *PackList) TrunkFiles() (files []Derived, tip git.ID) {
	whole := true
	for _, d := range l.Derived {
		if d.Kind == KindTrunk {
			note := d.TrunkNote()
			whole = whole && note.Since == tip
			files, tip = append(files, d), note.Tip
		}
	}
	if !whole {
		return files, git.ID{}
	}
	return files, tip
}
