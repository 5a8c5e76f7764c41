package wal

import (
	"context"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
)

// Alive reports whether the log holds a repository, without reading any refs.
//
// A repository that was alive at the checkpoint still is, unless a record since
// has closed a generation, and the index says which have. One that is not alive
// has no refs, so what happens to it next can be replayed from nothing. As soon
// as it is alive again, only deletions matter once more.
func (ix *Index) Alive(ctx context.Context, repo Repo, fetch ReadFile) (bool, error) {
	f, err := ix.life(ctx, repo, fetch)
	return err == nil && f.Life == Alive, err
}

// EverAlive reports, as cheaply, whether the name has ever had a repository. Its log may hold only a [Claim], or refusals.
func (ix *Index) EverAlive(ctx context.Context, repo Repo, fetch ReadFile) (bool, error) {
	f, err := ix.life(ctx, repo, fetch)
	return err == nil && (f.Life != Unborn || f.Log.Deleted > 0), err
}

// life returns facts that are right about the repository's life and its deletions.
func (ix *Index) life(ctx context.Context, repo Repo, fetch ReadFile) (*Facts, error) {
	m, err := ix.Checkpoint.Manifest(ctx, fetch)
	if err != nil {
		return nil, err
	}
	if m.Facts.Life == Alive && m.Facts.Generation == ix.Generation {
		return &m.Facts, nil
	}
	records, _, err := ix.RecordsAfter(ctx, ix.Checkpoint.Fingerprint(), fetch)
	if err != nil {
		return nil, err
	}
	var memory []byte
	if !m.Memory.IsZero() {
		memory, err = fetch(ctx, m.Memory)
		if err != nil {
			return nil, err
		}
	}
	s, err := Load(repo, m, nil, memory)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if s.Life == Alive && record.Closes == 0 {
			s.Position += Position(record.Entries)
		} else if err := s.replayLife(ctx, record, fetch); err != nil {
			return nil, err
		}
		s.EndRecord(record)
	}
	return &s.Facts, nil
}

// replayLife applies a record to a state that lacks its refs, and so may misjudge
// the pushes to a living repository. No such verdict bears on its life.
func (s *State) replayLife(ctx context.Context, record RecordRef, fetch ReadFile) error {
	entries, err := record.Read(ctx, s.Repo, fetch)
	for _, e := range entries {
		if e.Restore != nil {
			e.Restore.Open = func(bucket.Link) (*refs.Map, error) { return refs.NewMap(), nil }
		}
		if _, err := s.Apply(e); err != nil {
			return err
		}
	}
	return err
}
