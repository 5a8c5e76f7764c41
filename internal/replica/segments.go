package replica

import (
	"context"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
)

// Segments returns the snapshot's, or if a read has had to go on in a later one, that one's. Their files are not yet open.
func (s *Snapshot) Segments() []packer.Segment {
	s.mu.Lock()
	later := s.later
	s.mu.Unlock()
	if later != nil {
		return later.Segments()
	}
	if s.Life != wal.Alive {
		return nil
	}
	return s.current.packs.segments
}

// unsealedLevels is far more than a primary lets the default branch get ahead of its segments.
const unsealedLevels = 256

// lacksSegments reports whether sealing seems to have been cut off. It waits for no block.
func (s *Snapshot) lacksSegments() bool {
	segments := s.current.packs.segments
	if len(segments) == 0 {
		return sizeOf(s.State, wal.FullSegmentBytes) >= wal.FullSegmentBytes
	}
	ref, _, _ := s.Refs.Get(s.DefaultBranch) // The request itself will report any damage.
	tip, _, _ := s.current.packs.all.For(ended, nil).Find(ref.ID)
	return tip.Level > segments[len(segments)-1].Level+unsealedLevels
}

// segmentsOf is given the files of all the state's packs.
func segmentsOf(state *wal.State, files []*pack.File) (segments []packer.Segment) {
	for _, s := range state.Segments() {
		segments = append(segments, packer.Segment{
			Tip: s.Tip, Level: s.Level, Files: files[s.Start:s.End], Reversed: state.Packs[s.End-1].Reversed,
			Commits: packer.Cut{Objects: s.Commits.Objects, Offset: s.Commits.Offset},
			Trees:   packer.Cut{Objects: s.Trees.Objects, Offset: s.Trees.Offset},
		})
	}
	return segments
}

// ReadPast implements [pack.Passing].
func (p *storedPack) ReadPast(ctx context.Context, dst []byte, offset int64) error {
	return p.read(ctx, offset, offset+int64(len(dst)), func(ctx context.Context) error { return p.head.ReadPast(ctx, dst, offset) })
}
