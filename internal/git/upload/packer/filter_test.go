package packer

import (
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/cone"
)

func TestBadFiltersAreExplained(t *testing.T) {
	const folders = cone.FilterPrefix
	for spec, want := range map[string]string{
		"sparse:oid=main:.sparse": "is not one of",
		folders:                   "must be a path",
		folders + "a,,b":          "must be a path",
		folders + "/a":            "must be a path",
		folders + "a/../b":        "must be a path",
		folders + "a%00":          "must be a path",
		folders + "a%zz":          "%25 for a percent sign",
		folders + "a:b":           "%3A for a colon",
		folders + strings.Repeat("a/", cone.MaxFilterBytes/2): "over 16 KiB",
		"combine:" + folders + "a+" + folders + "b":           "one list",
		"combine:" + folders + "a+tree:3":                     "combine only with",
		"combine:" + folders + "a+object:type=blob":           "combine only with",
		strings.Repeat("combine:", 9) + "blob:none":           "is not one of",
	} {
		if _, err := ParseFilter(spec); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s gave %v, want %q", spec, err, want)
		}
	}
}

func FuzzFilter(f *testing.F) {
	for _, seed := range []string{"a/b,c/", ".", "a%2Cb%20c", "combine:blob:limit=1k+" + cone.FilterPrefix + "a%252C", "tree:2"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := ParseFilter(text); err != nil && (len(err.Error()) > 1024 || strings.Contains(err.Error(), "\n")) {
			t.Fatalf("the refusal is not one short line: %v", err)
		}
		folders, err := cone.ParseFolders(text)
		spec := cone.Filter(folders)
		if err != nil || len(spec) > cone.MaxFilterBytes {
			return
		}
		if again, err := cone.ParseFolders(strings.TrimPrefix(spec, cone.FilterPrefix)); !slices.Equal(again, folders) {
			t.Fatalf("%q came back as %q, %v", folders, again, err)
		}
		filter, err := ParseFilter(spec)
		for _, folder := range folders {
			part := filter.folders
			for name := range strings.SplitSeq(folder, "/") {
				part = part.Child([]byte(name))
			}
			if err != nil || (folder != "." && !part.IsWhole()) {
				t.Fatalf("the filter %q lacks %q: %v", spec, folder, err)
			}
		}
	})
}
