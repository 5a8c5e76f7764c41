package pack

import (
	"bytes"
	"errors"
	"testing"
)

func assemble(dst []byte, offset, size int64, tail []byte, from *Set) error {
	r, err := Assemble(size, tail, from)
	if err == nil {
		_, err = r.ReadAt(dst, offset)
	}
	return err
}

func TestAssembleGivesAnyPartOfAMerge(t *testing.T) {
	for _, count := range []int{2, maxScannedRows, maxScannedRows + 1, 100} {
		want := store(t, wholes(0, count)...).Bytes()
		from := NewSet(nil, store(t, wholes(count/2, count+3)...), store(t, wholes(0, count/2)...))
		tail := want[len(want)-int(TailBytes(count)):]
		for offset := range want {
			part := want[offset:min(offset+70, len(want))]
			got := make([]byte, len(part))
			if err := assemble(got, int64(offset), int64(len(want)), tail, from); err != nil || !bytes.Equal(got, part) {
				t.Fatalf("%d objects, at %d: %q, %v", count, offset, got, err)
			}
		}
	}
}

func TestAssembleSaysWhenItLacksParts(t *testing.T) {
	whole := store(t, wholes(0, 2)...)
	data := whole.Bytes()
	for name, c := range map[string]struct {
		tail []byte
		from *File
	}{
		"an object":      {data, store(t, form{n: 0})},
		"its form":       {data, store(t, form{n: 0}, form{n: 1, base: 0, depth: 1})},
		"the index rows": {data[len(data)-footerBytes:], whole},
	} {
		if err := assemble(make([]byte, len(data)), 0, int64(len(data)), c.tail, NewSet(nil, c.from)); !errors.Is(err, ErrNoParts) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

func FuzzAssemble(f *testing.F) {
	good := store(f, wholes(0, 3)...)
	f.Add(good.Bytes()[good.Len():], uint16(len(good.Bytes())), uint16(0))
	f.Fuzz(func(_ *testing.T, tail []byte, size, offset uint16) {
		if len(tail) <= int(size) {
			_ = assemble(make([]byte, 100), int64(offset), int64(size), tail, NewSet(nil, good))
		}
	})
}
