package standin

import (
	"github.com/fxamacker/cbor/v2"
)

// The database has three kinds of keys, told apart by their first byte.
const (
	objectSpace = "o" // + BUCKET/KEY: an object
	uploadSpace = "u" // + BUCKET/KEY, a zero byte, an id: the parts uploaded so far
	fileSpace   = "f" // + a file's name: nothing; says that the file is in use
)

// A header is what a listing needs of an object.
type header struct {
	Size     int64  `cbor:"1,keyasint,omitempty"`
	ETag     string `cbor:"2,keyasint,omitempty"` // quoted, as HTTP has it
	Modified int64  `cbor:"3,keyasint,omitempty"` // Unix seconds
	Tag      string `cbor:"6,keyasint,omitempty"`
}

// tagHeader is the only metadata that is kept.
const tagHeader = "X-Amz-Meta-Write"

// An object is immutable once stored. Its content is either Data or Pieces.
type object struct {
	header
	Data   []byte  `cbor:"4,keyasint,omitempty"`
	Pieces []piece `cbor:"5,keyasint,omitempty"`
}

// A piece is a file. A multipart object keeps its parts as they arrived, so
// completing it copies nothing.
type piece struct {
	_    struct{} `cbor:",toarray"`
	File string
	Size int64
	ETag string
	Part int
}

func decodeObject(value []byte) (*object, error) {
	var o object
	return &o, cbor.Unmarshal(value, &o)
}

func decodeHeader(value []byte) (header, error) {
	var h header
	return h, cbor.Unmarshal(value, &h)
}

// pieces returns o's files. A nil object, like a missing one, has none.
func (o *object) pieces() []piece {
	if o == nil {
		return nil
	}
	return o.Pieces
}
