package kedge_test

import (
	"regexp"
	"strings"
	"testing"
)

// A test that a promise or a bug's entry names cannot be renamed or removed unnoticed. The rest of the journal tells of its own time.
func TestNamedTestsExist(t *testing.T) {
	const name = `(?:Test|Fuzz|Benchmark)[A-Z]\w*`
	var (
		declaration = regexp.MustCompile(`\nfunc (` + name + `)\(`)
		mention     = regexp.MustCompile(`\b` + name)
		testLines   = regexp.MustCompile(`\n- \*\*Test:\*\*.*(?:\n  .*)*`)
		exists      = map[string]bool{}
		named       = map[string][]string{}
	)
	eachFile(t, func(path string, data []byte) {
		switch {
		case strings.HasSuffix(path, "_test.go"):
			for _, m := range declaration.FindAllSubmatch(data, -1) {
				exists[string(m[1])] = true
			}
		case strings.HasPrefix(path, "journal/bugs/"):
			named[path] = mention.FindAllString(string(testLines.Find(data)), -1)
		case !strings.HasPrefix(path, "journal/") && strings.HasSuffix(path, ".md"):
			named[path] = mention.FindAllString(string(data), -1)
		}
	})
	for page, tests := range named {
		for _, test := range tests {
			if !exists[test] {
				t.Errorf("%s names %s, which does not exist; name the test that has replaced it", page, test)
			}
		}
	}
	if len(named["lab/promises.md"]) == 0 {
		t.Error("no promise's test was checked")
	}
}
