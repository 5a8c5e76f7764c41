// Package pktline reads and writes the framing of Git's wire protocols: each
// packet starts with its own length in four hexadecimal digits, and lengths
// too small to hold those digits mark control packets.
//
// Output is built by appending to a byte slice, so that a caller decides how
// many packets go into one write.
package pktline

import "fmt"

const (
	// HeaderBytes is the size of the length that starts a packet.
	HeaderBytes = 4
	// MaxPacketBytes is the size of the largest packet, header included.
	MaxPacketBytes = 65520
	// MaxDataBytes is the most that one packet carries.
	MaxDataBytes = MaxPacketBytes - HeaderBytes
)

// The control packets, as they are on the wire.
const (
	Flush = "0000" // ends a message
	Delim = "0001" // ends a section of a message, in protocol v2
)

// Append appends a packet that carries data, cut to MaxDataBytes. A line of
// text includes its own newline.
func Append[T string | []byte](dst []byte, data T) []byte {
	return End(append(Begin(dst), data...), len(dst))
}

// Appendf appends a packet that carries formatted text, cut to MaxDataBytes.
func Appendf(dst []byte, format string, args ...any) []byte {
	return End(fmt.Appendf(Begin(dst), format, args...), len(dst))
}

// AppendError appends a packet that makes a client print message and give up.
// It is valid anywhere outside a side band.
func AppendError(dst []byte, message string) []byte {
	return Append(dst, "ERR "+message+"\n")
}

// Begin appends room for a header. The caller appends the packet's data in
// place and then calls End with the length that dst had before Begin.
func Begin(dst []byte) []byte { return append(dst, Flush...) }

// End completes the packet that starts at dst[start], cutting its data to
// MaxDataBytes.
func End(dst []byte, start int) []byte {
	const digits = "0123456789abcdef"
	n := min(len(dst)-start, MaxPacketBytes)
	dst[start] = digits[n>>12]
	dst[start+1] = digits[n>>8&15]
	dst[start+2] = digits[n>>4&15]
	dst[start+3] = digits[n&15]
	return dst[:start+n]
}
