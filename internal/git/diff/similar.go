package diff

import (
	"bytes"
	"cmp"
	"slices"
)

// Scores of similarity, on Git's scale.
const (
	Identical = 60000
	// Renamed is the least for a deleted file and an added one to be a rename.
	Renamed = Identical / 2
)

const (
	// A file is measured in lines, cut at pieceBytes, and told apart by a hash below pieceHashes.
	// The hash is Git's, since its collisions can tip a score.
	pieceBytes  = 64
	pieceHashes = 107927
)

// A piece is some content, and how many bytes of a file are copies of it.
type piece struct{ hash, bytes uint32 }

// A Fingerprint is what is kept of a file to find others like it. The zero one is like none.
type Fingerprint struct {
	size   int
	pieces []piece
}

// FingerprintBytes returns the most memory that a file's fingerprint takes.
func FingerprintBytes(content []byte) int {
	return 16 * (bytes.Count(content, []byte("\n")) + len(content)/pieceBytes + 1)
}

// FingerprintOf measures a file. In text, CRLF counts as LF.
func FingerprintOf(content []byte, isBinary bool) Fingerprint {
	f := Fingerprint{size: len(content)}
	if !isBinary {
		content = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	}
	var all []piece
	for line := range bytes.Lines(content) {
		for part := range slices.Chunk(line, pieceBytes) {
			var low, high uint32
			for _, char := range part {
				low, high = (low<<7|high>>25)+uint32(char), high<<7|low>>25
			}
			all = append(all, piece{(low + high*0x61) % pieceHashes, uint32(len(part))})
		}
	}
	slices.SortFunc(all, func(a, b piece) int { return cmp.Compare(a.hash, b.hash) })
	f.pieces = all[:0]
	for _, p := range all {
		if last := len(f.pieces) - 1; last >= 0 && f.pieces[last].hash == p.hash {
			f.pieces[last].bytes += p.bytes
		} else {
			f.pieces = append(f.pieces, p)
		}
	}
	return f
}

// Similarity scores the share of the larger file that the other has too. It is zero if their sizes rule out a rename.
func (d *Differ) Similarity(old, new Fingerprint) (int, error) {
	larger, shared := max(old.size, new.size, 1), 0
	if 2*min(old.size, new.size) < larger {
		return 0, d.step(1)
	}
	for a, b := old.pieces, new.pieces; len(a) > 0 && len(b) > 0; {
		order := cmp.Compare(a[0].hash, b[0].hash)
		if order == 0 {
			shared += int(min(a[0].bytes, b[0].bytes))
		}
		if order <= 0 {
			a = a[1:]
		}
		if order >= 0 {
			b = b[1:]
		}
	}
	return shared * Identical / larger, d.step(1 + len(old.pieces) + len(new.pieces))
}
