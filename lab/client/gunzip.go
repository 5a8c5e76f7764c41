package client

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
)

// Inflating every listing would take one machine ten cores, which real clients bring with them. So a gzip
// stream is cut after each flush, and a piece that stands alone is remembered by its hash. The stream's own CRC checks the result.
const (
	plainHeader        = "\x1f\x8b\x08\x00"
	gzipHeaderBytes    = 10
	flushMarker        = "\x00\x00\xff\xff"
	emptyFinalBlock    = "\x01" + flushMarker
	maxPieceBytes      = 1 << 20
	maxRememberedBytes = 1 << 30
)

var (
	inflatedPieces  sync.Map
	rememberedBytes atomic.Int64
)

// A gunzipper reads one gzip member.
type gunzipper struct {
	source *bufio.Reader
	// earlier is the pieces so far, and unread the end of the last.
	earlier [][]byte
	unread  []byte
	// rest, once a piece has not stood alone, inflates all that remains.
	rest        io.Reader
	crc, length uint32
}

// gunzip needs a source whose buffer has maxPieceBytes.
func gunzip(source *bufio.Reader) (io.Reader, error) {
	if header, _ := source.Peek(gzipHeaderBytes); len(header) < gzipHeaderBytes || !bytes.HasPrefix(header, []byte(plainHeader)) {
		return gzip.NewReader(source)
	}
	_, err := source.Discard(gzipHeaderBytes)
	return &gunzipper{source: source}, err
}

func (g *gunzipper) Read(p []byte) (n int, err error) {
	for len(g.unread) == 0 && g.rest == nil {
		g.nextPiece()
	}
	if g.rest == nil {
		n = copy(p, g.unread)
		g.unread = g.unread[n:]
	} else {
		n, err = g.rest.Read(p)
	}
	g.crc = crc32.Update(g.crc, crc32.IEEETable, p[:n])
	g.length += uint32(n)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	want := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, g.crc), g.length)
	if trailer, _ := g.source.Peek(len(want)); !bytes.Equal(trailer, want) {
		return n, gzip.ErrChecksum
	}
	return n, io.EOF
}

func (g *gunzipper) nextPiece() {
	piece := g.peekPiece()
	if inflated, ok := inflateAlone(piece); ok {
		_, _ = g.source.Discard(len(piece)) // It is in the buffer.
		g.unread = inflated
		g.earlier = append(g.earlier, inflated)
		return
	}
	const windowBytes = 32 << 10
	var window []byte
	for i := len(g.earlier) - 1; i >= 0 && len(window) < windowBytes; i-- {
		window = slices.Concat(g.earlier[i], window)
	}
	g.rest = flate.NewReaderDict(g.source, window)
}

// peekPiece returns the bytes up to the end of the next flush, or nil.
func (g *gunzipper) peekPiece() []byte {
	for searched := 0; ; {
		if _, err := g.source.Peek(searched + len(flushMarker)); err != nil {
			return nil
		}
		data, _ := g.source.Peek(g.source.Buffered())
		if i := bytes.Index(data[searched:], []byte(flushMarker)); i >= 0 {
			return data[:searched+i+len(flushMarker)]
		}
		searched = len(data) - len(flushMarker) + 1
	}
}

// inflateAlone fails unless a piece is whole blocks, none of them final, that refer to nothing before it.
func inflateAlone(piece []byte) ([]byte, bool) {
	key := xxhash.Sum64(piece)
	if known, ok := inflatedPieces.Load(key); ok {
		return known.([]byte), true
	}
	source := bytes.NewReader(append(slices.Clip(piece), emptyFinalBlock...))
	inflated, err := io.ReadAll(flate.NewReader(source))
	if err != nil || len(piece) == 0 || source.Len() > 0 {
		return nil, false
	}
	// One that was stored has little to spare, and seldom comes again.
	if len(inflated) > len(piece)*3/2 && rememberedBytes.Add(int64(len(inflated))) < maxRememberedBytes {
		inflatedPieces.Store(key, inflated)
	}
	return inflated, true
}
