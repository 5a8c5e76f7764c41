package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sort"
)

const (
	indexSignature = "\xfftOc\x00\x00\x00\x02"
	// indexIDsAt is the end of the table of 256 counts that follows the signature.
	indexIDsAt = len(indexSignature) + 256*4
)

// A PackReader reads objects from a pack and an index that git pack-objects has
// written with --delta-base-offset. It trusts them. It may be used concurrently.
type PackReader struct {
	pack                   []byte
	ids, offsets, overflow []byte
	chains                 Chains
}

// NewPackReader takes the content of the two files.
func NewPackReader(pack, index []byte) (*PackReader, error) {
	if len(index) < indexIDsAt || !bytes.HasPrefix(index, []byte(indexSignature)) {
		return nil, errors.New("not a pack index of version 2")
	}
	count := int(binary.BigEndian.Uint32(index[indexIDsAt-4:]))
	idsEnd := indexIDsAt + count*len(ID{}) // Checksums and offsets follow, of 4 bytes each.
	return &PackReader{
		pack: pack, ids: index[indexIDsAt:idsEnd], offsets: index[idsEnd+4*count:], overflow: index[idsEnd+8*count:],
		chains: Chains{KeepBases: true},
	}, nil
}

// Read returns an object, whose body must not be changed.
func (p *PackReader) Read(id ID) (Type, []byte, error) {
	i, found := sort.Find(len(p.ids)/len(id), func(i int) int { return bytes.Compare(id[:], p.ids[i*len(id):][:len(id)]) })
	if !found {
		return 0, nil, fmt.Errorf("no object %s", id)
	}
	offset := int64(binary.BigEndian.Uint32(p.offsets[4*i:]))
	if offset >= 1<<31 {
		offset = int64(binary.BigEndian.Uint64(p.overflow[8*(offset-1<<31):]))
	}
	s, err := p.chains.Resolve(offset, p.readEntry)
	return s.Type, s.Data, err
}

func (p *PackReader) readEntry(offset int64) (Stored, error) {
	t, size, n := readTypeAndSize(p.pack[offset:])
	if n == 0 || t == refDelta {
		return Stored{}, errBadEntry
	}
	s, rest := Stored{Type: t, Data: make([]byte, size)}, p.pack[offset+int64(n):]
	if t == ofsDelta {
		distance, n := readDistance(rest)
		s.Type, s.Base, rest = 0, offset-int64(distance), rest[n:]
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	_, err := w.inflate(s.Data, rest)
	runtime.KeepAlive(p) // The pack may be mapped for only as long as p lives.
	return s, err
}
