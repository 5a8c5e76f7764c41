package wire

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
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
	length := PacketLength(header)
	if length < 0 {
		return nil, fmt.Errorf("bad packet length %q", header)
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

// digits holds the value of each hexadecimal digit, and -1 for other bytes.
var digits = func() (values [256]int8) {
	for c := range values {
		values[c] = int8(strings.IndexByte("0123456789abcdef", byte(c)))
	}
	return values
}()

// PacketLength reads the first four bytes of a packet. It is negative if they
// are not a length.
func PacketLength(b []byte) int {
	return int(digits[b[3]]) | int(digits[b[2]])<<4 | int(digits[b[1]])<<8 | int(digits[b[0]])<<12
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
