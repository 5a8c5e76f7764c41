package commit

import (
	"cmp"
	"context"

	"kedge.dev/kedge/internal/bucket"
)

// tagsOf looks for files that others have written, so that the look after a version can tell whether it sees the same writes.
func (s *Service) tagsOf(ctx context.Context, keys []string, hedge bucket.Option) map[string]bucket.Tag {
	tags := map[string]bucket.Tag{}
	for key, found := range s.look(ctx, targetsOf("", []*sighting{{keys: keys}}, nil), hedge) {
		tags[key] = found.tag
	}
	return tags
}

// overtaken reports whether a look has found another attempt at a file's write. That may have landed after the version.
func (s *sighting) overtaken(key string, found sight) bool {
	return found.tag != "" && found.tag != s.tags[key]
}

// tagsAfter returns the last tag that is known of each file. A store may show a tag on only some
// reads, and the next sighting would be overtaken too if it began with none.
func (s *sighting) tagsAfter(sights map[string]sight) map[string]bucket.Tag {
	tags := map[string]bucket.Tag{}
	for _, key := range s.keys {
		tags[key] = cmp.Or(sights[key].tag, s.tags[key])
	}
	return tags
}
