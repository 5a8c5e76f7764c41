package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/log/legacy"
)

// A Format is a version of what is stored, and of the rules by which [State.Apply] judges it.
// Verdicts are not stored, but worked out by whoever replays the log. So each entry names
// its format, and is judged by that format's rules for good.
type Format uint8

// Formats 4 to 7 are only read, by the rules that [Format.Legacy] gives.
const (
	Format4 Format = 4
	Format5 Format = 5
	Format6 Format = 6
	Format7 Format = 7
	// Format8 is the oldest that is written, while servers of its release may share the bucket.
	Format8 Format = 8
	// Format9 keeps the rules of format 8, and adds those that internal/log/FORMAT.md lists. Only an entry of format 9 sets a field
	// that format 8 lacks, so that servers of format 8 can read all that is written at level 8.
	Format9 Format = 9
	// Format10 is to format 9 as that is to format 8.
	Format10 Format = 10
	// NewestFormat is the newest that this build can read and write.
	NewestFormat = Format10
)

// Legacy returns where the format departs from format 8.
func (f Format) Legacy() *legacy.Rules { return legacy.RulesOf(uint8(f)) }

// Every object of the log starts with four bytes that say what it is and one
// that gives its format. Most go on with CBOR and end with a CRC-32C.
const (
	headerBytes = 5
	// layout is that byte in all but an index, whose own keeps an older server out of the whole log.
	// It is the format that last changed how those objects are laid out.
	layout = Format5

	magicIndex    = "KIDX"
	magicRecord   = "KREC"
	magicPage     = "KPAG"
	magicManifest = "KMAN"
	magicMemory   = "KMEM"
	magicPin      = "KPIN"
	magicHold     = "KHLD"
	magicHistory  = "KHIS"
	magicReceipts = "KRCT"
)

var (
	// ErrFormat means that bytes from the bucket or a peer cannot be read.
	ErrFormat = errors.New("unreadable format")
	// ErrVersion is the ErrFormat of bytes with an unknown version or field.
	ErrVersion = fmt.Errorf("%w, written by a newer Kedge", ErrFormat)
	// ErrOldVersion is the ErrFormat of bytes with a version that is no longer read.
	ErrOldVersion = fmt.Errorf("%w, written by an older Kedge", ErrFormat)
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// Strings travel as bytes because ref names need not be UTF-8. A field that
	// we do not know could change a verdict, so it is an error.
	encoding = must(cbor.EncOptions{
		String:          cbor.StringToByteString,
		Sort:            cbor.SortCoreDeterministic,
		TextMarshaler:   cbor.TextMarshalerNone,
		BinaryMarshaler: cbor.BinaryMarshalerByteString,
	}.EncMode())
	decoding = must(cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed,
		ExtraReturnErrors:  cbor.ExtraDecErrorUnknownField,
		MaxArrayElements:   1 << 26,
	}.DecMode())
)

// must is for calls that only a programming error can fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func header(magic string) []byte { return append([]byte(magic), byte(layout)) }

// formatOf is for an object whose header has been checked.
func formatOf(object []byte) Format { return Format(object[headerBytes-1]) }

func cutHeader(magic string, data []byte) ([]byte, error) {
	if len(data) < headerBytes || string(data[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: no %s header", ErrFormat, magic)
	}
	switch version := formatOf(data); {
	case version < legacy.Oldest:
		return nil, fmt.Errorf("%w (version %d, and the oldest that opens is %d): run kedge export on each repository, through a server of that build; "+
			"then run this build's kedge import, into a new bucket, and copy the settings, as \"Upgrades\" in docs/operations.md shows", ErrOldVersion, version, legacy.Oldest)
	case version > NewestFormat:
		return nil, fmt.Errorf("%w: %s has version %d and this server knows only %d; upgrade it",
			ErrVersion, magic, version, NewestFormat)
	}
	return data[headerBytes:], nil
}

func seal(magic string, v any) []byte { return sealAs(layout, magic, v) }

func sealAs(format Format, magic string, v any) []byte {
	data := slices.Concat([]byte(magic), []byte{byte(format)}, must(encoding.Marshal(v)))
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func unseal(magic string, data []byte, v any) error {
	body, err := cutHeader(magic, data)
	if err != nil {
		return err
	}
	if !HasChecksum(data) {
		return fmt.Errorf("%w: %s fails its checksum", ErrFormat, magic)
	}
	if err := decoding.Unmarshal(body[:len(body)-crc32.Size], v); err != nil {
		return undecodable(magic, err)
	}
	return nil
}

// undecodable classifies an error of decoding.
func undecodable(what string, err error) error {
	kind := ErrFormat
	if _, unknown := errors.AsType[*cbor.UnknownFieldError](err); unknown {
		kind = ErrVersion
	}
	return fmt.Errorf("%w: %s: %w", kind, what, err)
}

// AppendField appends field after its length.
func AppendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// CutField is the inverse of [AppendField]. Its results alias data.
func CutField(data []byte) (field, rest []byte, err error) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, fmt.Errorf("%w: field is cut short", ErrFormat)
	}
	end := n + int(size)
	return data[n:end:end], data[end:], nil
}
