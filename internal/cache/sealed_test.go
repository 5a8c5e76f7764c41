package cache

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
)

// sealed is made of records that each end with their own CRC, so all such pages have the same CRC of that kind.
func sealed(key string, sizeBytes int, polynomial uint32) *source {
	s := newSource(key, sizeBytes)
	for record := s.data; len(record) > 0; record = record[512:] {
		binary.LittleEndian.PutUint32(record[508:], crc32.Checksum(record[:508], crc32.MakeTable(polynomial)))
	}
	s.link.Sums[0] = sha256.Sum256(s.data)
	return s
}

func TestPageOfOtherSealedRecordsIsFound(t *testing.T) {
	for _, polynomial := range []uint32{crc32.IEEE, crc32.Castagnoli} {
		dir, s, other := t.TempDir(), sealed("pack", 16<<10, polynomial), sealed("other", 4096, polynomial).data
		c := open(t, dir, 0)
		f := s.get(t, c, 0)
		f.Vouch(0, s.link.Sums[0])
		if !f.IsAsPut(s.data[1000:9000], 1000) {
			t.Error("good bytes are refused")
		}
		_, err := f.disk.WriteAt(other, 4096)
		must(t, err)
		if f.Intact(0) || f.IsAsPut(other, 4096) {
			t.Errorf("with the polynomial %x, the page passes", polynomial)
		}
		must(t, c.Close())
		f.Release()
		s.get(t, open(t, dir, 0), 0).Release()
	}
}

func TestCRCThatAnEarlierBuildNotedVouchesForNothing(t *testing.T) {
	s := sealed("pack", 16<<10, crc32.IEEE)
	for _, damaged := range []bool{false, true} {
		dir := t.TempDir()
		c := open(t, dir, 0)
		f, missing := s.get(t, c, 0), []int(nil)
		if damaged {
			_, err := f.disk.WriteAt(sealed("other", 4096, crc32.IEEE).data, 4096)
			must(t, err)
			missing = []int{0}
		}
		must(t, c.Close())
		f.Release()
		le, sum := binary.LittleEndian, s.link.Sums[0]
		table := le.AppendUint64(make([]byte, le.Uint64(sum[:])%maxSlots*slotBytes), le.Uint64(sum[8:])^uint64(crc32.ChecksumIEEE(s.data)))
		must(t, os.WriteFile(filepath.Join(dir, filesFolder, checksumsFile), table, 0o600))
		s.get(t, open(t, dir, 0), missing...).Release()
	}
}
