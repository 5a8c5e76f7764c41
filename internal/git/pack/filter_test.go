package pack

import (
	"encoding/binary"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// With the rows and buckets wiped, a lookup that reads either fails.
func TestAMissReadsOnlyTheFilter(t *testing.T) {
	const count = 20_000
	f := store(t, wholes(0, count)...)
	clear(f.tail[f.rowsStart:f.filterStart])
	readIndex := 0
	for n := range count {
		if _, _, err := f.Find(blobID(count + n)); err != nil {
			readIndex++
		}
	}
	t.Logf("%d of %d misses read the index; the filter takes %d bytes", readIndex, count, len(f.table.filter.blocks))
	if readIndex > count/150 {
		t.Errorf("%d of %d misses read the index, want about one in 250", readIndex, count)
	}
}

func TestADamagedFilterHidesNothing(t *testing.T) {
	f := store(t, wholes(0, 100)...)
	clear(f.table.filter.blocks)
	for n := range 100 {
		checkRead(t, &Set{finder: finder{shelf: &shelf{members: []member{{File: f}}}}}, n)
	}
}

func BenchmarkFindInALargePack(b *testing.B) {
	const count = 2 << 20
	f := store(b, wholes(0, count)...)
	ids := make([]git.ID, 2*count)
	for n := range ids {
		ids[n] = blobID(n)
	}
	for i, name := range []string{"hit", "miss"} {
		b.Run(name, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				_, _, _ = f.Find(ids[i*count+int(binary.BigEndian.Uint32(ids[n%count].Head()[:])%count)])
			}
		})
	}
}
