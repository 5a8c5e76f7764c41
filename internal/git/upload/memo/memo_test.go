package memo

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func read(d *Disk, key Key) (string, bool) {
	var text strings.Builder
	value, ok := d.Get(key)
	if !ok {
		return "", false
	}
	_, err := value.WriteTo(&text)
	return text.String(), err == nil
}

func TestDiskKeepsWhatIsUsedWithinItsLimit(t *testing.T) {
	const limitBytes = 100_000
	dir := t.TempDir()
	d := NewDisk(dir, limitBytes)
	defer d.Close()
	d.Put(Key{}, []byte("used"))
	for i := range 255 {
		d.Put(Key{byte(i), 1}, bytes.Repeat([]byte{byte(i)}, 1000))
		if err := os.RemoveAll(dir); err != nil {
			t.Fatal(err)
		}
		if value, ok := read(d, Key{}); !ok || value != "used" {
			t.Fatalf("after %d others, got %q", i, value)
		}
	}
	if held := d.young.size + d.old.size; held > limitBytes {
		t.Errorf("holds %d bytes", held)
	}
}

func TestDiskMissesOnDamage(t *testing.T) {
	d := NewDisk(t.TempDir(), 1<<20)
	defer d.Close()
	d.Put(Key{}, []byte("value"))
	if _, err := d.young.file.file.WriteAt([]byte("V"), 0); err != nil {
		t.Fatal(err)
	}
	if value, ok := read(d, Key{}); ok {
		t.Errorf("got %q", value)
	}
	d.Put(Key{}, []byte("value"))
	if value, ok := read(d, Key{}); !ok || value != "value" {
		t.Errorf("after a new Put, got %q", value)
	}
}

func TestDiskThatCannotWriteOnlyMisses(t *testing.T) {
	d := NewDisk(filepath.Join(os.DevNull, "folder"), 1<<20)
	defer d.Close()
	d.Put(Key{}, []byte("value"))
	if value, ok := read(d, Key{}); ok {
		t.Errorf("got %q", value)
	}
}

func TestDiskSurvivesAFileCutShort(t *testing.T) {
	d := NewDisk(t.TempDir(), 1<<20)
	defer d.Close()
	d.Put(Key{}, []byte("value"))
	value, _ := d.Get(Key{})
	if err := d.young.file.file.Truncate(0); err != nil {
		t.Fatal(err)
	}
	if _, err := value.WriteTo(new(bytes.Buffer)); err == nil {
		t.Error("sent a value that is gone")
	}
	if value, ok := read(d, Key{}); ok {
		t.Errorf("got %q", value)
	}
}

func TestValueOutlastsItsDisk(t *testing.T) {
	d := NewDisk(t.TempDir(), 1<<20)
	d.Put(Key{}, []byte("value"))
	value, _ := d.Get(Key{})
	d.Close()
	for range 10 {
		runtime.GC()
		var text strings.Builder
		if _, err := value.WriteTo(&text); err != nil || text.String() != "value" {
			t.Fatalf("got %q, %v", &text, err)
		}
	}
}

// A remembered entry may hold a client's file as it is, and its records may end with their own CRC.
func TestDiskMissesOnOtherSealedRecords(t *testing.T) {
	sealed := func(text string) []byte {
		return binary.LittleEndian.AppendUint32([]byte(text), crc32.ChecksumIEEE([]byte(text)))
	}
	d := NewDisk(t.TempDir(), 1<<20)
	defer d.Close()
	d.Put(Key{}, sealed("value"))
	if _, err := d.young.file.file.WriteAt(sealed("other"), 0); err != nil {
		t.Fatal(err)
	}
	if value, ok := read(d, Key{}); ok {
		t.Errorf("got %q", value)
	}
}
