package upload

import (
	"slices"
	"sync"

	"kedge.dev/kedge/internal/git/upload/packer"
)

// A tagCache holds a repository's annotated tags by what they point at, so that
// include-tag scans the refs once for each change to them, not once a request.
type tagCache struct {
	mu      sync.Mutex
	version uint64
	tags    []packer.Tag
}

// of returns the annotated tags of repo, in order of their targets.
func (c *tagCache) of(repo Repository) ([]packer.Tag, error) {
	version := repo.TagsVersion()
	if version == 0 {
		return nil, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.version == version {
		return c.tags, nil
	}
	var tags []packer.Tag
	for ref, err := range repo.Refs("refs/tags/", "") {
		if err != nil {
			return nil, err
		}
		if !ref.Peeled.IsZero() {
			tags = append(tags, packer.Tag{ID: ref.ID, Target: ref.Peeled})
		}
	}
	slices.SortFunc(tags, func(a, b packer.Tag) int { return a.Target.Compare(b.Target) })
	c.version, c.tags = version, tags
	return tags, nil
}
