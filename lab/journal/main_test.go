package main

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestAFixedBugMovesWithItsLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	const open, fixed = "journal/bugs/open/", "journal/bugs/fixed/"
	err := os.CopyFS(".", fstest.MapFS{
		open + "a.md":  {Data: []byte("# A\n\n**Partly fixed.** Class: test. [b](b.md) [c](../fixed/c.md) [web](https://example.com/x)")},
		open + "b.md":  {Data: []byte("# B\n\n**Open.** Class: test. [a](a.md#a)")},
		fixed + "c.md": {Data: []byte("# C\n\n**Fixed.** Class: test. [a](../open/a.md)")},
		"x.go":         {Data: []byte("// See " + open + "a.md.")},
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := run([]string{"fixed", "a"}); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string]string{
		fixed + "a.md": "**Fixed.** Class: test. [b](../open/b.md) [c](c.md) [web](https://example.com/x)",
		open + "b.md":  "[a](../fixed/a.md#a)",
		fixed + "c.md": "[a](a.md)",
		"x.go":         fixed + "a.md",
		indexFile:      "1. [A](bugs/fixed/a.md)\n",
	} {
		if got, err := os.ReadFile(file); !strings.Contains(string(got), want) {
			t.Errorf("%s lacks %q: %q, %v", file, want, got, err)
		}
	}
	if err := os.Remove(open + "b.md"); err != nil || check() == nil {
		t.Errorf("a stale index passed the check (%v)", err)
	}
}

func TestFirstPageListsOnlyTheDecisionsThatStand(t *testing.T) {
	t.Chdir(t.TempDir())
	err := os.CopyFS("journal/decisions", fstest.MapFS{
		"new.md": {Data: []byte("# New\n\nTopic: the log.")},
		"old.md": {Data: []byte("# Old\n\nTopic: the log (replaced).")},
	})
	if err != nil {
		t.Fatal(err)
	}
	texts, err := pages()
	if err != nil {
		t.Fatal(err)
	}
	for file, text := range texts {
		hasNew, hasOld := strings.Contains(text, "[New]"), strings.Contains(text, "[Old]")
		if hasNew != (file == firstPage) || hasOld == hasNew {
			t.Errorf("%s lists the new decision: %v, and the old: %v; want the first page to have only the new, and the index only the old", file, hasNew, hasOld)
		}
	}
}
