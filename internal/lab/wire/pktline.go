package wire

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

// The special packets that end a message and a section.
const (
	Flush = "0000"
	Delim = "0001"
)

// MaxPacketBytes is the longest pkt-line, its length included.
const MaxPacketBytes = 65520

// AppendPacket appends text as one pkt-line.
func AppendPacket(dst []byte, text string) []byte {
	return append(fmt.Appendf(dst, "%04x", len(text)+4), text...)
}

// ErrFlush and ErrDelim are what ReadPacket returns for the special packets.
var (
	ErrFlush = errors.New("unexpected flush packet")
	ErrDelim = errors.New("unexpected delimiter packet")
)

// ReadPacket returns the next pkt-line's payload, valid until r is read again.
// The buffer of r must hold MaxPacketBytes. Every message ends with a flush,
// so the end of the input is always unexpected.
func ReadPacket(r *bufio.Reader) ([]byte, error) {
	header, err := r.Peek(4)
	if err != nil {
		return nil, unexpected(err)
	}
	length := 0
	for _, c := range header {
		switch {
		case '0' <= c && c <= '9':
			length = length<<4 | int(c-'0')
		case 'a' <= c && c <= 'f':
			length = length<<4 | int(c-'a'+10)
		default:
			return nil, fmt.Errorf("bad packet length %q", header)
		}
	}
	packet, err := r.Peek(max(length, 4))
	if err != nil {
		return nil, unexpected(err)
	}
	_, _ = r.Discard(len(packet)) // cannot fail after Peek
	switch length {
	case 0:
		return nil, ErrFlush
	case 1:
		return nil, ErrDelim
	case 2, 3:
		return nil, fmt.Errorf("bad packet length %d", length)
	}
	return packet[4:], nil
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
