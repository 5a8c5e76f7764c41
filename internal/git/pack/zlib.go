package pack

import (
	"bytes"
	"errors"
	"hash"
	"hash/adler32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zlib"

	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/inflate"
)

const (
	// maxInflation is the most that deflate can expand a byte to.
	maxInflation = 1032
	// chunkBytes is the unit in which large objects are streamed.
	chunkBytes = 32 << 10
	// presetDictionary is a flag in a zlib header that Git does not accept.
	presetDictionary = 0x20
)

var (
	errStreamSize   = errors.New("data does not inflate to its declared size")
	errStreamHeader = errors.New("bad zlib header")
)

type inflater struct {
	source bytes.Reader
	zlib   io.ReadCloser
	chunk  [chunkBytes]byte
}

var inflaters = sync.Pool{New: func() any { return new(inflater) }}

func (z *inflater) start(stream []byte) (err error) {
	if len(stream) < 2 || stream[1]&presetDictionary != 0 {
		return errStreamHeader
	}
	z.source.Reset(stream)
	if z.zlib != nil {
		return z.zlib.(zlib.Resetter).Reset(&z.source, nil)
	}
	z.zlib, err = zlib.NewReader(&z.source)
	return err
}

// finish checks that the stream ends here, and returns its length.
func (z *inflater) finish() (int, error) {
	n, err := io.ReadFull(z.zlib, z.chunk[:1])
	switch {
	case n > 0:
		return 0, errStreamSize
	case !errors.Is(err, io.EOF):
		return 0, err
	}
	return int(z.source.Size()) - z.source.Len(), nil
}

func (z *inflater) fill(dst []byte) error {
	for len(dst) > 0 {
		n, err := z.zlib.Read(dst)
		dst = dst[n:]
		if errors.Is(err, io.EOF) {
			if len(dst) > 0 {
				return errStreamSize
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (z *inflater) release() {
	z.source.Reset(nil)
	inflaters.Put(z)
}

// Inflate expands the zlib stream at the start of src, which must fill dst
// exactly, and returns the length of the stream.
func Inflate(dst, src []byte) (int, error) { return inflate.Zlib(dst, src) }

// InflateTo is Inflate for size bytes that need not be in memory at once.
func InflateTo(w io.Writer, size int64, src []byte) (int, error) {
	z := inflaters.Get().(*inflater)
	defer z.release()
	if err := z.start(src); err != nil {
		return 0, err
	}
	for ; size > 0; size -= chunkBytes {
		chunk := z.chunk[:min(size, chunkBytes)]
		if err := z.fill(chunk); err != nil {
			return 0, err
		}
		if _, err := w.Write(chunk); err != nil {
			return 0, err
		}
	}
	return z.finish()
}

var deflaters = bufpool.Pool[zlib.Writer]{New: func() *zlib.Writer { return zlib.NewWriter(nil) }}

// Deflate writes data to w as one zlib stream.
func Deflate(w io.Writer, data []byte) error {
	return DeflateFrom(w, func(z io.Writer) error {
		_, err := z.Write(data)
		return err
	})
}

// DeflateFrom is Deflate for what source writes.
func DeflateFrom(w io.Writer, source func(io.Writer) error) error {
	z := deflaters.Get()
	defer deflaters.Put(z)
	defer z.Reset(nil) // A pooled deflater must not keep w alive.
	z.Reset(w)
	if err := source(z); err != nil {
		return err
	}
	return z.Close()
}

// A streamDeflater writes one zlib stream. It compresses less well than Deflate, but keeps
// only a chunk in memory while it waits for a slow reader.
type streamDeflater struct {
	to      io.Writer
	pending *bytes.Buffer
	sum     hash.Hash32
}

// newStreamDeflater returns one whose stream follows a prefix.
func newStreamDeflater(to io.Writer, prefix []byte) *streamDeflater {
	const zlibHeader = "\x78\x01"
	return &streamDeflater{to: to, pending: bytes.NewBuffer(append(prefix, zlibHeader...)), sum: adler32.New()}
}

func (z *streamDeflater) Write(p []byte) (int, error) {
	z.sum.Write(p)
	for chunk := range slices.Chunk(p, chunkBytes) {
		_ = flate.StatelessDeflate(z.pending, chunk, false, nil) // A Buffer takes everything.
		if _, err := z.pending.WriteTo(z.to); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (z *streamDeflater) Close() error {
	_ = flate.StatelessDeflate(z.pending, nil, true, nil)
	_, err := z.to.Write(z.sum.Sum(z.pending.Bytes()))
	return err
}
