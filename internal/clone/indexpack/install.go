package indexpack

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"kedge.dev/kedge/internal/clone/parallel"
)

// Install writes the index of a pack that has been received, syncs both, and gives them the names by which Git finds them.
func (p *Pack) Install(ctx context.Context) error {
	dir, trailer := filepath.Dir(p.spool.file.Name()), p.data[len(p.data)-p.options.Hash.Size():]
	index, err := createTemporary(dir)
	if err != nil {
		return err
	}
	defer index.Close()
	if err := cmp.Or(p.writeIndex(ctx, index, trailer), index.Sync(), <-p.spool.synced); err != nil {
		return err
	}
	name := filepath.Join(dir, fmt.Sprintf("pack-%x", trailer))
	if len(p.options.Promised) > 0 {
		if err := os.WriteFile(name+".promisor", nil, 0o666); err != nil {
			return err
		}
	}
	if err := os.Rename(p.spool.file.Name(), name+".pack"); err != nil {
		return err
	}
	return os.Rename(index.Name(), name+".idx")
}

// writeIndex writes version 2 of the format in gitformat-pack(5).
func (p *Pack) writeIndex(ctx context.Context, file io.Writer, trailer []byte) error {
	be, fanOut := binary.BigEndian, []byte("\xfftOc\x00\x00\x00\x02")
	sorted, parts, end := make([]*entry, len(p.entries)), map[*shard][]*entry{}, 0
	for _, s := range p.table.shards() {
		parts[s] = sorted[end:end]
		end += len(s.slots)
		fanOut = be.AppendUint32(fanOut, uint32(end))
	}
	err := parallel.Each(ctx, p.table.shards(), func(s *shard) error {
		part := parts[s]
		for _, slot := range s.slots {
			part = append(part, p.entry(slot.entry))
		}
		slices.SortFunc(part, func(a, b *entry) int { return a.id.Compare(b.id) })
		return nil
	})
	if err != nil {
		return err
	}
	sum := p.options.Hash.New()
	out := bufio.NewWriterSize(io.MultiWriter(file, sum), stripeBytes)
	write := func(data []byte) { _, _ = out.Write(data) } // Flush returns the error.
	write(fanOut)
	for _, e := range sorted {
		write(p.options.Hash.Append(out.AvailableBuffer(), e.id))
	}
	for _, e := range sorted {
		write(be.AppendUint32(out.AvailableBuffer(), e.crc))
	}
	var longOffsets []byte
	for _, e := range sorted {
		offset := uint32(e.offset)
		if e.offset > math.MaxInt32 {
			offset = 1<<31 | uint32(len(longOffsets)/8)
			longOffsets = be.AppendUint64(longOffsets, uint64(e.offset))
		}
		write(be.AppendUint32(out.AvailableBuffer(), offset))
	}
	write(append(longOffsets, trailer...))
	if err := out.Flush(); err != nil {
		return err
	}
	_, err = file.Write(sum.Sum(nil))
	return err
}
