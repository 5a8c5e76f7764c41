package kedge_test

import (
	"os"
	"path/filepath"
	"regexp"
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
