package cache

import (
	"bytes"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

func TestLargeTrailerFindsRoomInAFullCache(t *testing.T) {
	const cacheBlocks = 32
	isKept := func(trailerBlocks int) bool {
		c := open(t, t.TempDir(), cacheBlocks*blockBytes)
		other := newSource("other", 2*cacheBlocks*blockBytes)
		filler := other.open(t, c)
		for i := range other.link.Sums {
			other.read(t, filler, i)
		}
		s := newSource("pack", blockBytes)
		f := s.open(t, c)
		s.read(t, f, 0)
		trailer := Trailer{Offset: blockBytes, Bytes: bytes.Repeat([]byte("t"), trailerBlocks*blockBytes)}
		f.PutTrailer(&trailer)
		tail := bucket.NewLink("pack", trailer.Bytes)
		tail.Offset = trailer.Offset
		_, ok := c.Salvage(s.link, tail)
		return ok
	}
	if !isKept(1) {
		t.Fatal("a small trailer was not kept")
	}
	if !isKept(cacheBlocks / 2) {
		t.Error("a large trailer was not kept")
	}
}
