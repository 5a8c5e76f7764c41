package cache

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
)

// mapped reserves the disk space first, and fetches straight into a mapping.
func (o *origin) mapped(b *testing.B, links []bucket.Link) {
	var group errgroup.Group
	group.SetLimit(largeCeilingBytes / bucket.ChunkBytes)
	var mappings [][]byte
	for _, link := range links {
		disk, err := os.CreateTemp(b.TempDir(), "")
		must(b, err)
		defer disk.Close()
		defer os.Remove(disk.Name())
		must(b, syscall.Fallocate(int(disk.Fd()), 0, 0, link.Size))
		data, err := syscall.Mmap(int(disk.Fd()), 0, int(link.Size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		must(b, err)
		defer syscall.Munmap(data)
		mappings = append(mappings, data)
	}
	for i := range links[0].Sums {
		for _, data := range mappings {
			link := links[0]
			start, end := link.Chunk(i)
			group.Go(func() error { return o.fetch(b.Context(), link, i, data[start:end]) })
		}
	}
	must(b, group.Wait())
	b.StopTimer()
}

func BenchmarkRebuildMapped(b *testing.B) {
	o := newOrigin(b)
	for _, files := range []int{1, 8} {
		b.Run(fmt.Sprintf("files=%d", files), func(b *testing.B) {
			b.SetBytes(rebuildBytes)
			for b.Loop() {
				o.mapped(b, o.links(files))
				b.StartTimer()
			}
		})
	}
}
