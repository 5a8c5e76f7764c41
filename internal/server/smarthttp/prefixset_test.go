package smarthttp

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestCoveringPrefixesHaveTheirNamesWithinTheLimit(t *testing.T) {
	name := rapid.StringMatching(`[ab/]{1,5}`)
	rapid.Check(t, func(t *rapid.T) {
		names, limit := rapid.SliceOf(name).Draw(t, "names"), rapid.IntRange(1, 20).Draw(t, "limit")
		c := coveringPrefixes(names, limit)
		if len(c) > limit || slices.ContainsFunc(names, func(name string) bool { return !c.has(name) }) {
			t.Fatalf("the cover is %q", c)
		}
		if other := name.Draw(t, "other"); len(names) <= limit && c.has(other) != slices.Contains(names, other) {
			t.Fatalf("%q is wrong about %q", c, other)
		}
	})
}

func TestManyTagsDoNotWidenABranch(t *testing.T) {
	names := []string{"refs/heads/a"}
	for i := range 50_000 {
		names = append(names, fmt.Sprint("refs/tags/v", i))
	}
	if c := coveringPrefixes(names, 256); c.has("refs/heads/agent/1") || c.has("refs/tags/other") {
		t.Errorf("the cover is %q", c)
	}
}
