package scratch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"testing"
)

// sealed is like a bucket of a pack's index. Whatever it is filled with, its CRC-32C is the same.
func sealed(fill byte) []byte {
	b := bytes.Repeat([]byte{fill}, 60)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
}

func TestDamageThatAJobHasSealedIsFound(t *testing.T) {
	space := NewSpace(t.TempDir(), 1<<30)
	defer space.Close()
	var runs byte
	_, err := space.Produce(func(out io.Writer, work *Space) error {
		work.spilled = true
		runs++
		_, err := out.Write(sealed(runs))
		return err
	})
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("%d runs gave different results, and the error %v", runs, err)
	}
}

func TestSealedBytesOfAnotherFileAreFound(t *testing.T) {
	space := NewSpace(t.TempDir(), 1<<30)
	defer space.Close()
	spool := space.Spool()
	if _, err := spool.Write(bytes.Repeat(sealed(1), HeapBytes/32)); err != nil {
		t.Fatal(err)
	}
	if _, err := spool.file.WriteAt(bytes.Repeat(sealed(2), 64), 4096); err != nil {
		t.Fatal(err)
	}
	if err := spool.Check(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a page was replaced, and the error is %v", err)
	}
}
