package diff

import "bytes"

// ForBlame returns the hunks that git blame works with. It is a call of [Differ.Split] too.
func (d *Differ) ForBlame(old, new []byte) ([]Hunk, error) {
	tail := commonTail(old, new)
	texts, err := d.Split(old[:len(old)-tail], new[:len(new)-tail])
	if err != nil {
		return nil, err
	}
	if err := d.step(texts[0].Len() + texts[1].Len()); err != nil {
		return nil, err
	}
	return d.Myers(texts[0], texts[1])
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
