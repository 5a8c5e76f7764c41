package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"
)

// Every object of the log starts with four bytes that say what it is and one
// that gives its version. Most go on with CBOR and end with a CRC-32C.
const (
	// Verdicts are not stored, but worked out by whoever replays the log. So the version must also rise
	// when [State.Apply] would judge an entry that is already in some log differently.
	formatVersion = 4
	headerBytes   = 5

	magicIndex    = "KIDX"
	magicRecord   = "KREC"
	magicPage     = "KPAG"
	magicManifest = "KMAN"
	magicMemory   = "KMEM"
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
		BinaryMarshaler: cbor.BinaryMarshalerNone,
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

func header(magic string) []byte { return append([]byte(magic), formatVersion) }

func cutHeader(magic string, data []byte) ([]byte, error) {
	if len(data) < headerBytes || string(data[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: no %s header", ErrFormat, magic)
	}
	switch version := data[len(magic)]; {
	case version < formatVersion:
		return nil, fmt.Errorf("%w (version %d, not %d): run kedge export on each repository, through a server of that build; "+
			"then run this build's kedge import, into a new bucket, and copy the settings, as \"Upgrades and keys\" in docs/operations.md shows", ErrOldVersion, version, formatVersion)
	case version > formatVersion:
		return nil, fmt.Errorf("%w: %s has version %d and this server knows only %d; upgrade it",
			ErrVersion, magic, version, formatVersion)
	}
	return data[headerBytes:], nil
}

func seal(magic string, v any) []byte {
	data := append(header(magic), must(encoding.Marshal(v))...)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func unseal(magic string, data []byte, v any) error {
	body, err := cutHeader(magic, data)
	if err != nil {
		return err
	}
	end := len(data) - crc32.Size
	if end < headerBytes || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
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
