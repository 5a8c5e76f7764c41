package diff

import (
	"bytes"
	"slices"
)

// keptNumberBytes bounds the lines that a blame remembers from one pair of versions to the next.
const keptNumberBytes = 8 << 20

// ForBlame returns the hunks that git blame works with. Like [Differ.Split], it ends the use of earlier texts.
func (d *Differ) ForBlame(old, new []byte) ([]Hunk, error) {
	split := d.splitMore
	if d.numbers == nil || d.numberedBytes > keptNumberBytes {
		split = d.Split
	}
	texts, err := split(new, old) // A blame goes back, so new is likely to be the last call's old.
	if err != nil {
		return nil, err
	}
	if err := d.step(texts[0].Len() + texts[1].Len()); err != nil {
		return nil, err
	}
	tail := commonTail(old, new)
	for i, t := range texts {
		end, _ := slices.BinarySearch(t.offsets, int32(len(t.content)-tail))
		texts[i] = t.Part(Span{0, end})
	}
	return d.Myers(texts[1], texts[0])
}

// commonTail returns how much Git cuts from two texts if it needs no context: the whole lines within their equal last blocks.
// That changes which lines count as common, and how far a hunk can slide.
func commonTail(old, new []byte) (length int) {
	const blockBytes = 1024
	block := func(text []byte) []byte { return text[len(text)-length-blockBytes : len(text)-length] }
	for length+blockBytes <= min(len(old), len(new)) && bytes.Equal(block(old), block(new)) {
		length += blockBytes
	}
	_, lines, _ := bytes.Cut(old[len(old)-length:], []byte("\n"))
	return len(lines)
}
