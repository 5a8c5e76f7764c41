package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/segment"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

var errNotAsSealed = errors.New("it is not what its segment's record says")

// verifySegments checks what a clone takes on trust. The packs are known to be closed by now, so each segment has at least what its tip adds.
func (v *verifier) verifySegments(ctx context.Context) error {
	for _, s := range v.snap.State.Segments() {
		files, err := v.snap.Files(ctx, v.snap.Packs[:s.End])
		if err != nil {
			return err
		}
		if err = v.verifySegment(ctx, files, s); errors.Is(err, errNotAsSealed) || errors.Is(err, pack.ErrMissing) {
			err = fmt.Errorf("%w: %w", jobs.ErrDamaged, err)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", v.snap.Packs[s.End-1].Link.Name(), err)
		}
	}
	return nil
}

func (v *verifier) verifySegment(ctx context.Context, files []*pack.File, s wal.Sealed) error {
	objects, reached := v.NewSource(files), segment.Contents{}
	tip, err := objects.Oldest(s.Tip)
	if err != nil {
		return err
	}
	if err := packer.Missing(ctx, objects, s.Tip, s.Since, pack.NewSet(nil, files[:s.Start]...), reached.Add); err != nil {
		return err
	}
	hasMore := func(f *pack.File) bool { return !reached.HasAllOf(f) }
	if tip.Level != s.Level || slices.ContainsFunc(files[s.Start:], hasMore) {
		return errNotAsSealed
	}
	last := files[s.End-1]
	cuts := []wal.Cut{s.Commits, s.Trees, {Objects: last.Len(), Offset: last.EntriesEnd()}}
	for o, err := range cost.Each(ctx, last.All()) {
		if err != nil {
			return err
		}
		section := slices.IndexFunc(cuts, func(c wal.Cut) bool { return int(o.Row) < c.Objects })
		missesCut := func(c wal.Cut) bool { return int(o.Row)+1 == c.Objects && o.Offset+o.Length != c.Offset }
		if o.Type != [...]git.Type{git.TypeCommit, git.TypeTree, git.TypeBlob}[section] || slices.ContainsFunc(cuts, missesCut) {
			return errNotAsSealed
		}
	}
	return nil
}
