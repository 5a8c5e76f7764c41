package bucket_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

func TestRuleOnAnyOfKedgesFoldersCanMatch(t *testing.T) {
	constant, tree, found := regexp.MustCompile(`(?:Prefix|[kK]ey) += "([a-z]+/)`), os.DirFS(".."), 0
	must(t, fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, path)
		for _, match := range constant.FindAllStringSubmatch(string(source), -1) {
			found++
			if match[1] != "refs/" && !bucket.CanMatch("git/"+match[1], "git/") {
				t.Errorf("%s has keys under %s; add that to the folders in rules.go", path, match[1])
			}
		}
		return err
	}))
	if found < 10 || bucket.CanMatch("logs/", "") {
		t.Errorf("found %d constants, and a rule for logs/ can match: %t", found, bucket.CanMatch("logs/", ""))
	}
}
