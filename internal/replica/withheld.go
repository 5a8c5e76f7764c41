package replica

import (
	"context"

	"kedge.dev/kedge/internal/git/pack"
)

// WithheldFile returns the pack that only administrators may read, or nil. Nothing is read until it is used, and it lasts as long as s.
func (s *Snapshot) WithheldFile() *pack.File {
	if s.Withheld == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.withheld == nil {
		s.withheld = s.replica.newPack(s.Withheld, logged{})
		s.pins = append(s.pins, s.withheld.holding)
	}
	return s.withheld.file
}

// FilesWithWithheld returns those of [wal.Facts.PacksWithWithheld], as [Snapshot.Files] does.
func (s *Snapshot) FilesWithWithheld(ctx context.Context) ([]*pack.File, error) {
	files, err := s.Files(ctx, s.Packs)
	if withheld := s.WithheldFile(); withheld != nil && err == nil {
		return append(files, withheld), withheld.Open(ctx)
	}
	return files, err
}

// OrWithheld returns a set that looks in that pack for what another lacks. The other may be nil.
func (s *Snapshot) OrWithheld(ctx context.Context, objects *pack.Set) *pack.Set {
	file := s.WithheldFile()
	if file == nil {
		return objects
	}
	withheld := pack.NewSet(s.replica.set.objects, file).For(ctx, nil)
	if objects == nil {
		return withheld
	}
	return objects.Or(withheld)
}
