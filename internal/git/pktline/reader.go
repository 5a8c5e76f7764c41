package pktline

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
)

// ErrMalformed reports bytes that are not a packet.
var ErrMalformed = errors.New("malformed pkt-line")

// A Kind tells data packets from control packets.
type Kind uint8

// The kinds of packet.
const (
	KindData Kind = iota
	KindFlush
	KindDelim
)

// A Reader splits a stream into packets. It never reads past the packet that
// it returns, so a pack that follows can be read from the same source; give it
// a buffered one.
type Reader struct {
	source io.Reader
	header [HeaderBytes]byte
	data   []byte
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader { return &Reader{source: source} }

// Next returns the next packet, whose data is valid until the next call. The
// error is io.EOF if the stream ends between packets, and io.ErrUnexpectedEOF
// if it ends inside one.
func (r *Reader) Next() (Kind, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, nil, err
	}
	var length [2]byte
	_, err := hex.Decode(length[:], r.header[:])
	n := int(length[0])<<8 | int(length[1])
	switch {
	case err == nil && n == 0:
		return KindFlush, nil, nil
	case err == nil && n == 1:
		return KindDelim, nil, nil
	case err != nil || n < HeaderBytes || n > MaxPacketBytes:
		return 0, nil, fmt.Errorf("%w: length %q", ErrMalformed, r.header[:])
	}
	n -= HeaderBytes
	r.data = slices.Grow(r.data[:0], n)[:n]
	if _, err := io.ReadFull(r.source, r.data); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return 0, nil, err
	}
	return KindData, r.data, nil
}

// Line is Next for text: it drops the newline that may end the data.
func (r *Reader) Line() (Kind, []byte, error) {
	kind, data, err := r.Next()
	return kind, bytes.TrimSuffix(data, []byte("\n")), err
}
