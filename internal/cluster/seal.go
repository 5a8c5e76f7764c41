package cluster

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A call is sealed as follows.
//
// The caller picks a random nonce, and computes a MAC of it together with the
// method, the path and query, both servers' names and the body's length. Half of
// the MAC goes in a header, so the callee can turn a stranger away before it
// reads the body. The other half never travels: it is the call's key.
//
// Bodies in both directions are frames, encrypted with AES-GCM and numbered, so
// none can be changed, dropped, reordered or moved to another call. The last
// frame is marked as such, so a cut connection is never taken for the end. The
// answer's key comes from the call's key and a random salt of the callee's,
// which keeps it unique even if the request is a replay.
//
// The MAC also covers the call's number, which the callee takes only once, and the
// tags of both servers' passwords, which go into the call's key (proof.go).

// maxBodyBytes bounds the body of a call, and of a buffered answer.
const maxBodyBytes = 256 << 20

const (
	frameHeaderBytes   = 5 // the kind, and the payload's length
	frameTagBytes      = 16
	frameOverheadBytes = frameHeaderBytes + frameTagBytes
)

type frameKind byte

const (
	frameMore   frameKind = iota // data, with more frames to come
	frameLast                    // data, and the end
	frameFailed                  // the message of the handler's error, and the end
)

var errForged = errors.New("message is not from this cluster, or was changed on the way")

// An envelope is all that the MAC of a call covers.
type envelope struct {
	method, target string
	from           Member
	to             string
	nonce          string
	fromTag, toTag string
	number         uint64
	bodyBytes      int64
}

// sign returns the proof that travels and the key that does not.
func (e envelope) sign(peerKey []byte) (proof, callKey []byte) {
	text := make([]byte, 0, 256)
	for _, field := range []string{e.method, e.target, e.from.Name, e.from.URL, e.to, e.nonce, e.fromTag, e.toTag} {
		text = append(binary.AppendUvarint(text, uint64(len(field))), field...)
	}
	mac := hmac.New(sha512.New, peerKey)
	mac.Write(binary.AppendVarint(binary.AppendUvarint(text, e.number), e.bodyBytes))
	sum := mac.Sum(nil)
	return sum[:sha512.Size/2], sum[sha512.Size/2:]
}

// A seal writes or reads the frames of one body, in order.
type seal struct {
	aead   cipher.AEAD
	frames uint64
	nonce  [12]byte
	header [frameHeaderBytes]byte
}

func requestSeal(callKey []byte) *seal { return newSeal(callKey, "request") }

func answerSeal(callKey []byte, salt string) *seal { return newSeal(callKey, "answer "+salt) }

func newSeal(callKey []byte, purpose string) *seal {
	mac := hmac.New(sha256.New, callKey)
	mac.Write([]byte(purpose))
	block, err := aes.NewCipher(mac.Sum(nil))
	if err != nil {
		panic(err) // only for a key of the wrong size
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // only for a block of the wrong size
	}
	return &seal{aead: aead}
}

func (s *seal) nextNonce() []byte {
	s.frames++
	binary.BigEndian.PutUint64(s.nonce[:], s.frames)
	return s.nonce[:]
}

// appendFrame appends the next frame to dst.
func (s *seal) appendFrame(dst []byte, kind frameKind, payload []byte) []byte {
	s.header[0] = byte(kind)
	binary.BigEndian.PutUint32(s.header[1:], uint32(len(payload)))
	dst = append(slices.Grow(dst, len(payload)+frameOverheadBytes), s.header[:]...)
	return s.aead.Seal(dst, s.nextNonce(), payload, s.header[:])
}

// readFrame reads the next frame, into buffer if it fits. It never returns
// io.EOF, since a body ends with a frame that says so.
func (s *seal) readFrame(r io.Reader, buffer []byte, maxBytes int64) (frameKind, []byte, error) {
	if err := readFull(r, s.header[:]); err != nil {
		return 0, nil, err
	}
	kind, size := frameKind(s.header[0]), int64(binary.BigEndian.Uint32(s.header[1:]))
	if kind > frameFailed || size > maxBytes {
		return 0, nil, fmt.Errorf("frame of kind %d and %d bytes: %w", kind, size, errForged)
	}
	sealed, err := readGrowing(r, buffer[:0], int(size)+frameTagBytes)
	if err != nil {
		return 0, nil, err
	}
	payload, err := s.aead.Open(sealed[:0], s.nextNonce(), sealed, s.header[:])
	if err != nil {
		return 0, nil, errForged
	}
	return kind, payload, nil
}

// readGrowing reads size bytes into buffer. The size is not yet authenticated, so
// the buffer grows only in proportion to what has arrived.
func readGrowing(r io.Reader, buffer []byte, size int) ([]byte, error) {
	const firstBytes, growth = 64 << 10, 8
	for len(buffer) < size {
		have := len(buffer)
		want := min(size, max(firstBytes, growth*have, cap(buffer)))
		buffer = slices.Grow(buffer, want-have)[:want]
		if err := readFull(r, buffer[have:]); err != nil {
			return nil, err
		}
	}
	return buffer, nil
}

func readFull(r io.Reader, dst []byte) error {
	_, err := io.ReadFull(r, dst)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
