package kedge_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestKnownIssuesHaveEveryOpenBug(t *testing.T) {
	read := func(path string) string {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	all, readme := read("docs/known-issues.md"), read("README.md")
	grave := regexp.MustCompile(`Class: (lost data|security|wrong answer)`)
	entries, _ := filepath.Glob("journal/bugs/open/*.md") // The pattern is well formed.
	for _, entry := range entries {
		if n := strings.Count(all, entry); n != 1 {
			t.Errorf("docs/known-issues.md names %s %d times; want once", entry, n)
		}
		if grave.MatchString(read(entry)) && !strings.Contains(readme, entry) {
			t.Errorf("the README's known issues lack %s", entry)
		}
	}
	if strings.Contains(all+readme, "journal/bugs/fixed/") {
		t.Error("a known issue is filed as fixed")
	}
}

// unstaged has the open bugs that no test can show yet. Each one's entry says why.
var unstaged = []string{"cold-servers-slow-the-fleet", "waits-that-were-not-traced"}

func TestEveryOpenBugHasATestThatIsExpectedToFail(t *testing.T) {
	mark, shown := regexp.MustCompile(`knownbug\.Shows\w+\(\w+, "([^"]+)"`), map[string]bool{}
	eachFile(t, func(path string, data []byte) {
		if strings.HasSuffix(path, "_test.go") {
			for _, m := range mark.FindAllSubmatch(data, -1) {
				shown[string(m[1])] = true
			}
		}
	})
	entries, _ := filepath.Glob("journal/bugs/open/*.md") // The pattern is well formed.
	for _, entry := range entries {
		if name := strings.TrimSuffix(filepath.Base(entry), ".md"); !shown[name] && !slices.Contains(unstaged, name) {
			t.Errorf("no test shows %s with package knownbug", entry)
		}
	}
	for name := range shown {
		if !slices.Contains(entries, "journal/bugs/open/"+name+".md") {
			t.Errorf("a test is expected to fail for %s, which is no open bug", name)
		}
	}
	for _, name := range unstaged {
		if data, _ := os.ReadFile("journal/bugs/open/" + name + ".md"); shown[name] || !bytes.Contains(data, []byte("**Test:** None")) {
			t.Errorf("%s is excused, but is not open, has a test, or does not say why it has none", name)
		}
	}
}
