package client

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"kedge.dev/kedge/lab/wire"
)

// The channels of a side-band stream.
const (
	bandData     = 1
	bandProgress = 2
	bandError    = 3
)

// readLine returns the next packet without its newline.
func readLine(r *bufio.Reader) ([]byte, error) {
	line, err := wire.ReadPacket(r)
	line = bytes.TrimSuffix(line, []byte("\n"))
	if message, ok := bytes.CutPrefix(line, []byte("ERR ")); ok {
		return nil, &RefusedError{Message: string(message)}
	}
	return line, err
}

// readLines calls visit for each line up to the next flush.
func readLines(r *bufio.Reader, visit func(line []byte) error) error {
	for {
		line, err := readLine(r)
		if err == nil {
			err = visit(line)
		}
		if errors.Is(err, wire.ErrFlush) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// readAdvertisement is readLines for the answer to discovery, which may start
// with a section that names the service.
func readAdvertisement(r *bufio.Reader, visit func(line []byte) error) error {
	if start, _ := r.Peek(5); bytes.HasSuffix(start, []byte("#")) {
		if err := readLines(r, func([]byte) error { return nil }); err != nil {
			return err
		}
	}
	return readLines(r, visit)
}

// readBands appends the data of a side-band stream to dst, or else writes it to sink. It calls onPiece as data arrives, and not for a keep-alive. Both may be nil.
func readBands(r *bufio.Reader, dst []byte, sink io.Writer, onPiece func()) ([]byte, error) {
	var said []byte // Git shows it, and it may explain a broken answer.
	for {
		packet, err := wire.ReadPacket(r)
		if onPiece != nil && len(packet) > 1 && packet[0] == bandData {
			onPiece()
		}
		switch {
		case errors.Is(err, wire.ErrFlush):
			return dst, nil
		case err != nil && len(said) > 0:
			return dst, fmt.Errorf("%w, after %q", err, said)
		case err != nil:
			return dst, err
		case len(packet) == 0:
		case packet[0] == bandProgress:
			said = append(said[:0], packet[1:]...)
		case packet[0] == bandError || bytes.HasPrefix(packet, []byte("ERR ")):
			return dst, &RefusedError{Message: string(bytes.Trim(packet, "\x03\n"))}
		case packet[0] != bandData:
			return dst, fmt.Errorf("unknown side band %d", packet[0])
		case sink != nil:
			if _, err := sink.Write(packet[1:]); err != nil {
				return dst, err
			}
		case len(dst)+len(packet) > MaxAnswerBytes:
			return dst, errors.New("the answer is too large to check")
		default:
			dst = append(dst, packet[1:]...)
		}
	}
}

// A Visitor is shown each ref of a listing. The bytes are valid during the
// call. The id is left in hexadecimal, since most of a long listing is skipped.
type Visitor func(name, hexID []byte)

// Find returns a Visitor that stores the named ref's value in id.
func Find(ref string, id *wire.ID) Visitor {
	return func(name, hexID []byte) {
		if string(name) == ref {
			*id, _ = wire.ParseID(hexID) // a malformed id stays wrong
		}
	}
}

// readListing shows visit each ref in the answer to ls-refs.
func readListing(r *bufio.Reader, visit Visitor) error {
	for {
		buffered, _ := r.Peek(r.Buffered()) // Neither call can fail.
		_, _ = r.Discard(visitPlainRefs(buffered, visit))
		line, err := readLine(r)
		if err == nil && !bytes.HasPrefix(line, []byte("unborn ")) {
			err = visitRef(line, ' ', visit)
		}
		if errors.Is(err, wire.ErrFlush) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// visitPlainRefs is a short cut through the 40 million lines a second that plain
// URLs bring. It stops at a packet that is incomplete or could be anything but a
// ref, and returns how many bytes came before it.
func visitPlainRefs(packets []byte, visit Visitor) int {
	rest := packets
	for len(rest) > 4+idEnd {
		length := wire.PacketLength(rest)
		if length <= 4+idEnd+1 || length > len(rest) ||
			rest[4] == 'E' || rest[4] == 'u' || rest[4+idEnd] != ' ' || rest[length-1] != '\n' {
			break
		}
		name := rest[4+idEnd+1 : length-1]
		if i := bytes.IndexByte(name, ' '); i >= 0 {
			name = name[:i]
		}
		visit(name, rest[4:4+idEnd])
		rest = rest[length:]
	}
	return len(packets) - len(rest)
}

// idEnd is the length of an id in hexadecimal.
const idEnd = 2 * len(wire.ID{})

// visitRef splits "id name", which end follows if anything does.
func visitRef(line []byte, end byte, visit Visitor) error {
	if len(line) <= idEnd || line[idEnd] != ' ' {
		return fmt.Errorf("malformed ref line %q", line)
	}
	name := line[idEnd+1:]
	if i := bytes.IndexByte(name, end); i >= 0 {
		name = name[:i]
	}
	visit(name, line[:idEnd])
	return nil
}
