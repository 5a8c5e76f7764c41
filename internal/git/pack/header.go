package pack

import (
	"encoding/binary"
	"errors"

	"kedge.dev/kedge/internal/git"
)

// The start of a Git pack. Its trailer has as many bytes as an id.
const (
	// Signature starts a version 2 pack. The object count follows it.
	Signature   = "PACK\x00\x00\x00\x02"
	HeaderBytes = 12
)

// AppendPackHeader appends the start of a pack of count objects.
func AppendPackHeader(dst []byte, count int) []byte {
	return binary.BigEndian.AppendUint32(append(dst, Signature...), uint32(count))
}

// A Kind says what an entry holds: a whole object of that git.Type, or a delta.
type Kind uint8

// The two ways in which a delta names its base.
const (
	KindOffsetDelta Kind = 6
	KindRefDelta    Kind = 7
)

// A Header precedes the zlib stream of an entry.
type Header struct {
	Kind Kind
	// Size is the length of the stream once inflated.
	Size int64
	// BaseDistance is how far before this entry an offset delta's base starts.
	BaseDistance int64
	// BaseID is the base of a ref delta.
	BaseID git.ID
}

// IsDelta reports whether the entry needs a base.
func (h Header) IsDelta() bool { return h.Kind >= KindOffsetDelta }

// maxNumberBytes keeps the numbers in a header from overflowing.
const maxNumberBytes = 8

var errHeader = errors.New("malformed entry header")

// ParseHeader reads the header at the start of b, and returns its length.
func ParseHeader(hash git.Hash, b []byte) (h Header, n int, err error) {
	if len(b) == 0 {
		return Header{}, 0, errHeader
	}
	h.Kind, h.Size = Kind(b[0]>>4&7), int64(b[0]&15)
	for n = 1; b[n-1] >= 0x80; n++ {
		if n == len(b) || n == maxNumberBytes {
			return Header{}, 0, errHeader
		}
		h.Size |= int64(b[n]&0x7f) << (7*n - 3)
	}
	switch {
	case Kind(git.TypeCommit) <= h.Kind && h.Kind <= Kind(git.TypeTag):
		return h, n, nil
	case h.Kind == KindRefDelta && len(b) >= n+hash.Size():
		h.BaseID = hash.ID(b[n:])
		return h, n + hash.Size(), nil
	case h.Kind == KindOffsetDelta:
		h.BaseDistance = -1
		for i, c := range b[n:min(len(b), n+maxNumberBytes)] {
			h.BaseDistance = (h.BaseDistance+1)<<7 | int64(c&0x7f)
			if c < 0x80 {
				return h, n + i + 1, nil
			}
		}
	}
	return Header{}, 0, errHeader
}

// Append is the inverse of ParseHeader.
func (h Header) Append(dst []byte) []byte {
	first := byte(h.Kind)<<4 | byte(h.Size&15)
	if h.Size < 16 {
		dst = append(dst, first)
	} else {
		dst = binary.AppendUvarint(append(dst, first|0x80), uint64(h.Size>>4))
	}
	switch h.Kind {
	case KindRefDelta:
		return append(dst, h.BaseID.Bytes()...)
	case KindOffsetDelta:
		return appendDistance(dst, h.BaseDistance, 0)
	}
	return dst
}

func appendDistance(dst []byte, distance int64, more byte) []byte {
	if distance >= 0x80 {
		dst = appendDistance(dst, distance>>7-1, 0x80)
	}
	return append(dst, byte(distance&0x7f)|more)
}
