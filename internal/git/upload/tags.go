package upload

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"kedge.dev/kedge/internal/git/upload/packer"
)

// A tagCache holds a repository's annotated tags by what they point at, so that
// include-tag scans the refs once for each change to them, not once a request.
type tagCache struct {
	lock  packer.Mutex
	known atomic.Pointer[knownTags]
}

type knownTags struct {
	version uint64
	tags    []packer.Tag
}

// of returns the annotated tags of repo, in order of their targets.
func (c *tagCache) of(ctx context.Context, repo Repository) ([]packer.Tag, error) {
	version := repo.TagsVersion()
	if version == 0 {
		return nil, nil
	}
	if known := c.known.Load(); known != nil && known.version == version {
		return known.tags, nil
	}
	if err := c.lock.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.lock.Release()
	if known := c.known.Load(); known != nil && known.version == version {
		return known.tags, nil
	}
	var tags []packer.Tag
	// It asks for no turn here, or a request whose account is far behind would keep all the others waiting.
	for ref, err := range repo.Refs("refs/tags/", "") {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if !ref.Peeled.IsZero() {
			tags = append(tags, packer.Tag{ID: ref.ID, Target: ref.Peeled})
		}
	}
	slices.SortFunc(tags, func(a, b packer.Tag) int { return a.Target.Compare(b.Target) })
	c.known.Store(&knownTags{version, tags})
	return tags, nil
}
