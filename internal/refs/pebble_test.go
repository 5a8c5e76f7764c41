package refs

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func writeSSTable(b *testing.B, m *Map, o sstable.WriterOptions) []byte {
	var out objstorage.MemObj
	w := sstable.NewWriter(&out, o)
	for ref, err := range m.Scan("", "") {
		must(b, err)
		must(b, w.Set([]byte(ref.Name), appendValue(nil, &ref)))
	}
	must(b, w.Close())
	return out.Data()
}

// The library runs with no block cache, so that like a Table it takes no heap
// and checks each block that it reads.
func BenchmarkAgainstPebble(b *testing.B) {
	huge := checkpoint(b, hugeOverlay())
	tiny, _ := branches(2)
	b.Run("table", func(b *testing.B) {
		small, _ := flush(b, tiny)
		b.Run("Open", func(b *testing.B) {
			for b.Loop() {
				_, _ = OpenTable(huge.tables[0].data)
			}
			b.ReportMetric(float64(len(small)), "tiny-bytes")
			b.ReportMetric(float64(len(huge.tables[0].data))/1e6, "huge-MB")
		})
		benchmarkReads(b, huge)
	})
	for name, o := range map[string]sstable.WriterOptions{
		"rows-4K":    {TableFormat: sstable.TableFormatPebblev2, Compression: sstable.NoCompression},
		"rows-1K":    {TableFormat: sstable.TableFormatPebblev2, Compression: sstable.NoCompression, BlockSize: 1024, IndexBlockSize: 4096},
		"columns-4K": {TableFormat: sstable.TableFormatPebblev5, Compression: sstable.NoCompression},
	} {
		b.Run(name, func(b *testing.B) { benchmarkSSTable(b, writeSSTable(b, huge, o), writeSSTable(b, tiny, o)) })
	}
}

func benchmarkSSTable(b *testing.B, huge, tiny []byte) {
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			r, err := sstable.NewMemReader(huge, sstable.ReaderOptions{})
			must(b, err)
			_ = r.Close()
		}
		b.ReportMetric(float64(len(tiny)), "tiny-bytes")
		b.ReportMetric(float64(len(huge))/1e6, "huge-MB")
	})
	r, err := sstable.NewMemReader(huge, sstable.ReaderOptions{})
	must(b, err)
	names := sampleNames()
	var ref Ref
	b.Run("Get", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			it, _ := r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
			if kv := it.SeekGE([]byte(names[i%len(names)]), 0); !parseValue(&ref, kv.InPlaceValue()) {
				b.Fatal("missing")
			}
			_ = it.Close()
		}
	})
	b.Run("Scan", func(b *testing.B) {
		var names arena
		for b.Loop() {
			it, _ := r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
			for kv := it.First(); kv != nil; kv = it.Next() {
				parseValue(&ref, kv.InPlaceValue())
				ref.Name = names.copy(kv.K.UserKey)
			}
			_ = it.Close()
		}
		b.ReportMetric(float64(b.N)*benchRefs/1e6/b.Elapsed().Seconds(), "Mrefs/s")
	})
}
