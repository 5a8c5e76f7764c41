package diff

import (
	"bytes"
	"cmp"

	"kedge.dev/kedge/internal/base/cost"
)

// Split makes texts that can be compared with each other, until the next call.
func (d *Differ) Split(contents ...[]byte) ([]Text, error) {
	d.numbers = make(map[string]int32)
	d.numberedBytes = 0
	d.counts = [2][]int32{}
	d.last = Text{offsets: []int32{0}}
	return d.splitMore(contents...)
}

// splitMore is Split, but keeps the numbers that lines have been given.
func (d *Differ) splitMore(contents ...[]byte) ([]Text, error) {
	var memoryBytes int64
	for _, content := range contents {
		memoryBytes += int64(4*len(content) + lineBytes*bytes.Count(content, []byte("\n")))
	}
	if err := cost.Of(d.ctx).Reserve(purpose, memoryBytes+int64(d.numberedBytes)); err != nil {
		return nil, err
	}
	if err := cost.Of(d.ctx).Work(memoryBytes); err != nil {
		return nil, err
	}
	texts := make([]Text, len(contents))
	for i, content := range contents {
		texts[i] = d.number(content, d.last)
		d.last = texts[i]
		for side, counts := range d.counts {
			d.counts[side] = append(counts, make([]int32, max(0, len(d.numbers)-len(counts)))...)
		}
	}
	return texts, nil
}

// number expects each line to have the same successor as in a like text. It looks up only those that do not, since hashing costs far more.
func (d *Differ) number(content []byte, like Text) Text {
	if like.Len() > 0 && bytes.Equal(content, like.content) {
		return like
	}
	after := d.counts[0]
	for i, number := range like.lines {
		after[number] = int32(i + 1)
	}
	room := bytes.Count(content, []byte("\n")) + 2
	t := Text{content, make([]int32, 0, room), make([]int32, 1, room)}
	for expected, rest := 0, content; ; {
		run := like.runAt(expected, rest)
		shift := int32(len(content)-len(rest)) - like.offsets[run.Start]
		t.lines = append(t.lines, like.lines[run.Start:run.End]...)
		for _, offset := range like.offsets[run.Start+1 : run.End+1] {
			t.offsets = append(t.offsets, offset+shift)
		}
		if rest = rest[len(like.Bytes(run)):]; len(rest) == 0 {
			break
		}
		line := rest[:cmp.Or(bytes.IndexByte(rest, '\n')+1, len(rest))]
		rest = rest[len(line):]
		number := d.lookUp(line)
		t.lines = append(t.lines, number)
		t.offsets = append(t.offsets, int32(len(content)-len(rest)))
		expected = run.End
		if int(number) < len(after) && after[number] > 0 {
			expected = int(after[number])
		}
	}
	for _, number := range like.lines {
		after[number] = 0
	}
	return t
}

func (d *Differ) lookUp(line []byte) int32 {
	number, known := d.numbers[string(line)]
	if !known {
		number = int32(len(d.numbers))
		d.numbers[string(line)] = number
		d.numberedBytes += lineBytes + len(line)
	}
	return number
}

// runAt returns the lines, from a given one on, with which some content begins. Each has its newline.
func (t Text) runAt(line int, content []byte) Span {
	own, same := t.content[t.offsets[line]:], 0
	for _, step := range []int{256, 16, 1} {
		for same+step <= min(len(own), len(content)) && bytes.Equal(own[same:same+step], content[same:same+step]) {
			same += step
		}
	}
	return Span{line, line + bytes.Count(own[:same], []byte("\n"))}
}
