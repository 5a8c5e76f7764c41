package history

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// After a repack a commit may keep its place, though its tree does not.
func TestRecordOfAnotherLayerIsNotRead(t *testing.T) {
	id := git.ID{1}
	layerWith := func(tree byte) []byte {
		var out bytes.Buffer
		w := NewLayerWriter(&out, nil)
		if err := cmp.Or(w.write(0, id, []byte{0, tree, 0}), w.Close()); err != nil {
			t.Fatal(err)
		}
		return out.Bytes()
	}
	own, file := layerWith(2), layerWith(4)
	l := openLayer{file: LayerFile{
		Bytes: file, Repair: func() bool { return copy(file, own) > 0 },
		IsAsPut: func(part []byte, offset int64) bool { return bytes.HasPrefix(own[offset:], part) },
	}}
	if record := l.record(id, 0); !bytes.Equal(record, own[:3]) {
		t.Errorf("the record is %v, want %v", record, own[:3])
	}
}

// The other layer lists fewer changes, so a fetch would leave objects out.
func TestShorterRecordOfAnotherLayerIsNotRead(t *testing.T) {
	id, whole := git.ID{1}, []byte{0, 2, 0, 1, 2, 0, 2, 0}
	layerWith := func(first, second []byte) []byte {
		var out bytes.Buffer
		w := NewLayerWriter(&out, nil)
		if err := cmp.Or(w.write(0, id, slices.Clone(first)), w.write(1, git.ID{2}, second), w.Close()); err != nil {
			t.Fatal(err)
		}
		return out.Bytes()
	}
	own, file := layerWith(whole, []byte{0, 2, 0, 1}), layerWith(whole[:6], []byte{0, 2, 0, 1, 2, 0})
	l := openLayer{file: LayerFile{
		Bytes: file, Repair: func() bool { return copy(file, own) > 0 },
		IsAsPut: func(part []byte, offset int64) bool { return bytes.HasPrefix(own[offset:], part) },
	}}
	if record := l.record(id, 0); !bytes.Equal(record, whole) {
		t.Errorf("the record is %v, want %v", record, whole)
	}
}
