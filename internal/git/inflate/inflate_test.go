package inflate_test

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"kedge.dev/kedge/internal/git/inflate"
	"kedge.dev/kedge/internal/git/pack"
)

func deflate(data []byte, level int) []byte {
	var out bytes.Buffer
	w, _ := zlib.NewWriterLevel(&out, level)
	w.Write(data)
	w.Close()
	return out.Bytes()
}

// sample has bytes of very uneven frequency, which get long codes, and repeats at every distance.
func sample(random *rand.Rand, size int) (data []byte) {
	for len(data) < size {
		if len(data) > 0 && random.IntN(4) == 0 {
			from := len(data) - 1 - random.IntN(min(len(data), 1<<random.IntN(16)))
			for i := range random.IntN(1 << random.IntN(10)) {
				data = append(data, data[from+i])
			}
		}
		data = append(data, byte(random.ExpFloat64()*12))
	}
	return data[:size]
}

func TestStreamsOfEveryKindAreExpanded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 200 {
		data := sample(random, random.IntN(1<<(i%19)))
		if i == 0 {
			data = bytes.Repeat([]byte{0xff}, 3<<20) // the largest sums
		}
		stream := deflate(data, []int{zlib.BestSpeed, zlib.NoCompression, zlib.HuffmanOnly, zlib.DefaultCompression}[i%4])
		got := make([]byte, len(data)+1)
		if n, err := inflate.Zlib(got[:len(data)], append(stream, "next"[:i%5]...)); n != len(stream) || !bytes.Equal(got[:len(data)], data) {
			t.Fatalf("sample %d: read %d bytes of %d, with the error %v", i, n, len(stream), err)
		}
		_, errLong := inflate.Zlib(got, stream)
		_, errShort := inflate.Zlib(got[:len(data)/2], stream)
		_, errCut := inflate.Zlib(got[:len(data)], stream[:random.IntN(len(stream))])
		if errLong == nil || (errShort == nil && len(data) > 0) || errCut == nil {
			t.Fatalf("sample %d: want three errors, got %v, %v and %v", i, errLong, errShort, errCut)
		}
	}
}

// compare gives a stream the checksum of whatever it holds, so that only its form decides.
func compare(t *testing.T, stream []byte) {
	if len(stream) > 1 && stream[1]&0x20 != 0 {
		return // The library takes a preset dictionary that is empty.
	}
	source := bytes.NewReader(stream)
	var want []byte
	r, errWant := zlib.NewReader(source)
	if errWant == nil {
		want, errWant = io.ReadAll(r)
	}
	end := len(stream) - source.Len()
	if errWant == zlib.ErrChecksum { //nolint:errorlint // It is not wrapped.
		again := deflate(want, zlib.NoCompression)
		stream, errWant = append(bytes.Clone(stream[:end-4]), again[len(again)-4:]...), nil
	}
	got := make([]byte, len(want))
	n, err := inflate.Zlib(got, stream)
	if (err == nil) != (errWant == nil) || (err == nil && (n != end || !bytes.Equal(got, want))) {
		t.Fatalf("%x: got the error %v, and the standard library %v", stream, err, errWant)
	}
}

func TestDamagedStreamsAreJudgedAsTheStandardLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, size := range []int{0, 30, 900} {
		stream := deflate(sample(random, size), zlib.DefaultCompression)
		for bit := range 8 * len(stream) {
			stream[bit/8] ^= 1 << (bit % 8)
			compare(t, stream)
			stream[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func FuzzZlib(f *testing.F) {
	for level := range 3 {
		f.Add(deflate(sample(rand.New(rand.NewPCG(3, 3)), 30+400*level), level))
	}
	f.Fuzz(compare)
}

func BenchmarkInflate(b *testing.B) {
	var text []byte
	paths, _ := filepath.Glob("../*/*.go")
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		text = append(text, content...)
	}
	library := func(dst, src []byte) (int, error) { return pack.InflateTo(io.Discard, int64(len(dst)), src) }
	for _, size := range []int{300, 3_000, 100_000} {
		var streams [][]byte
		for at := 0; at+size <= len(text); at += size {
			streams = append(streams, deflate(text[at:at+size], zlib.DefaultCompression))
		}
		for name, expand := range map[string]func(dst, src []byte) (int, error){"own": inflate.Zlib, "library": library} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				dst := make([]byte, size)
				b.SetBytes(int64(size))
				for i := 0; b.Loop(); i++ {
					expand(dst, streams[i%len(streams)])
				}
			})
		}
	}
}
