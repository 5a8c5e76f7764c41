package blocks

import (
	"context"
	"slices"
	"time"
)

// refusedPause is how long nothing is warmed once the disk has refused a block for which it claimed to have room.
// Such a block takes the place of another, there or in memory.
const refusedPause = 10 * time.Minute

// DropUnused forgets the blocks within a range that are not pinned, and have been read in one burst at most.
func (f *File) DropUnused(start, end int64) {
	for i := int((start + f.blockBytes - 1) / f.blockBytes); i < int(end/f.blockBytes); i++ {
		if !f.local.IsInUse(i) {
			f.local.Drop(i)
		}
	}
}

// MissingBytes returns about how much of the file is not here.
func (f *File) MissingBytes() (bytes int64) {
	for i := range f.link.Sums {
		if start, end := f.link.Chunk(i); !f.local.MayHave(i) {
			bytes += end - start
		}
	}
	return bytes
}

// NextMissing returns the start of the first block that is not here, from the one that holds an offset on.
func (f *File) NextMissing(offset int64) (start int64, found bool) {
	for i := int(offset / f.blockBytes); i < len(f.link.Sums); i++ {
		if !f.local.MayHave(i) {
			return int64(i) * f.blockBytes, true
		}
	}
	return 0, false
}

// Warm brings a range that no request has asked for to the disk, if that evicts nothing. A server
// reads one such range at a time, so however many there are, they keep no scan from reading ahead.
func (s *Store) Warm(ctx context.Context, f *File, start, end int64) error {
	if err := s.warming.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.warming.Release(1)
	end = min(end, f.link.Size)
	if time.Now().Before(s.warmingResumes) || end-start > s.config.Cache.Spare() {
		return ErrNoDisk
	}
	first, stop := f.blocksOf(start, end)
	var missing []int
	for i := first; i < stop; i++ {
		if !f.local.MayHave(i) {
			missing = append(missing, i)
		}
	}
	if err := f.load(ctx, first, stop, forCopy, toCopy, nil); err != nil {
		return err
	}
	if slices.ContainsFunc(missing, func(i int) bool { return !f.local.AllOnDisk(i, i+1) }) {
		if end-start <= s.config.Cache.Spare() { // Otherwise others have taken the room meanwhile.
			s.warmingResumes = time.Now().Add(refusedPause)
		}
		return ErrNoDisk
	}
	return nil
}
