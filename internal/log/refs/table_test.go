package refs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
)

// branches returns a Map whose overlay has n refs, and its twin.
func branches(n int) (*Map, twin) {
	m, want := NewMap(), twin{}
	for i := range n {
		ref := makeRef(fmt.Sprint("refs/heads/", i), i)
		m.Set(ref, 1)
		want[ref.Name] = ref
	}
	return m, want
}

func TestFormatIsStable(t *testing.T) {
	hashtest.NeedSHA1(t)
	m, _ := branches(2)
	data, _ := flush(t, m)
	const want = "000c2e726566732f68656164732f3001000000000000000000000000000000000000000080c8ceb4" +
		"0d02000000000000000000000000000000000000000b011a31010100000000000000000000000000" +
		"00000000000182c8ceb40d7fc97bbb5f000000020000000000000001024b524546740cb4fc"
	if got := fmt.Sprintf("%x", data); got != want {
		t.Fatalf("a table of two refs is now %s", got)
	}
}

func TestEveryDamagedByteIsCaught(t *testing.T) {
	m, want := branches(100)
	all := want.scan("", "")
	data, tables := flush(t, m)
	m = NewMap(tables...)
	blamesTable := func(err error) bool {
		corrupt, ok := errors.AsType[*CorruptError](err)
		return ok && corrupt.Table == tables[0]
	}
	for i := range data {
		data[i] ^= 1 << (i % 8)
		if i >= len(data)-footerBytes {
			if _, err := OpenTable(data); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("byte %d: OpenTable gave %v", i, err)
			}
		} else if got, err := scan(m, "", ""); !blamesTable(err) || !slices.Equal(got, all[:len(got)]) {
			t.Fatalf("byte %d: Scan gave %d refs and %v", i, len(got), err)
		} else if _, err := m.Flush(new(bytes.Buffer)); !blamesTable(err) {
			t.Fatalf("byte %d: Flush gave %v", i, err)
		}
		for name := range want {
			if ref, _, err := m.Get(name); ref != want[name] && !blamesTable(err) {
				t.Fatalf("byte %d: Get(%q) gave %v and %v", i, name, ref, err)
			}
		}
		data[i] ^= 1 << (i % 8)
	}
}

func TestMappedFileCutShort(t *testing.T) {
	m, want := branches(2000)
	data, _ := flush(t, m)
	path := filepath.Join(t.TempDir(), "table")
	must(t, os.WriteFile(path, data, 0o600))
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	mapped, err := syscall.Mmap(int(file.Fd()), 0, len(data), syscall.PROT_READ, syscall.MAP_SHARED)
	must(t, err)
	defer func() { must(t, syscall.Munmap(mapped)) }()
	table, err := OpenTable(mapped)
	must(t, err)
	kept, err := scan(NewMap(table), "", "")
	must(t, err)

	must(t, os.Truncate(path, 0))
	if _, _, err := NewMap(table).Get("refs/heads/7"); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v, want ErrCorrupt", err)
	}
	if !slices.Equal(kept, want.scan("", "")) {
		t.Fatal("scanned refs changed with the file")
	}
}

// seal makes a table whose checksums are right, whatever is in its blocks.
func seal(height, version byte, blocks ...[]byte) []byte {
	var data []byte
	footer := binary.LittleEndian.AppendUint32(nil, uint32(len(blocks[len(blocks)-1])+crcBytes))
	footer = append(binary.LittleEndian.AppendUint64(footer, 0), height, version)
	for _, body := range append(blocks, append(footer, magic...)) {
		data = binary.LittleEndian.AppendUint32(append(data, body...), checksum(body, len(data)))
	}
	return data
}

func TestUnknownVersionIsRefused(t *testing.T) {
	if _, err := OpenTable(seal(1, version+1, nil)); !errors.Is(err, ErrVersion) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v, want an error that no new download would repair", err)
	}
}

func FuzzTable(f *testing.F) {
	leaf := append([]byte{0, 1, 21, 'a'}, make([]byte, 21)...)
	f.Add(leaf, []byte{0, 1, 2, 'a', 0, byte(len(leaf) + crcBytes)}, byte(2), "a")
	f.Add([]byte{}, append(leaf, 1, 1, 0, 'b'), byte(1), "ab")
	f.Fuzz(func(t *testing.T, child, root []byte, height byte, name string) {
		for _, data := range [][]byte{child, seal(height, version, child, root)} {
			table, err := OpenTable(data)
			if err != nil {
				continue
			}
			m := NewMap(table, table)
			_, _, getErr := m.Get(name)
			_, scanErr := scan(m, "", name)
			_, conflictErr := m.Conflict(name, "")
			for _, err := range []error{getErr, scanErr, conflictErr} {
				if err != nil && !errors.Is(err, ErrCorrupt) {
					t.Fatal(err)
				}
			}
		}
	})
}

func TestLongestNames(t *testing.T) {
	m, want := NewMap(), twin{}
	for i := range 50 {
		ref := makeRef(strings.Repeat(string(rune('A'+i)), maxNameBytes), i)
		m.Set(ref, 1)
		want[ref.Name] = ref
	}
	agreeWholly(t, checkpoint(t, m), want)
	m.Set(makeRef(strings.Repeat("a", maxNameBytes+1), 0), 1)
	if _, err := m.Flush(new(bytes.Buffer)); err == nil {
		t.Fatal("wrote a table that could not be read")
	}
}
