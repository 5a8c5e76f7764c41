package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	linkTarget = regexp.MustCompile(`\]\([^)#\s]+`)
	openStatus = regexp.MustCompile(`\*\*(Open|Partly fixed)\.\*\* Class:`)
)

// markFixed moves an open bug's entry among the fixed ones, and changes its status if that is still open.
func markFixed(name string) error {
	name = strings.TrimSuffix(filepath.Base(name), ".md") + ".md"
	from, to := "journal/bugs/open/"+name, "journal/bugs/fixed/"+name
	if _, err := os.Stat(to); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists already", to)
	}
	err := edit(from, func(text string) string { return openStatus.ReplaceAllString(text, "**Fixed.** Class:") })
	if err != nil {
		return err
	}
	err = filepath.WalkDir(".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin"}, file):
			return fs.SkipDir
		case !entry.Type().IsRegular():
			return nil
		}
		return edit(file, func(text string) string { return afterMove(file, text, from, to) })
	})
	if err != nil {
		return err
	}
	return os.Rename(from, to)
}

// afterMove returns a file's text as it must be once from has moved to to.
func afterMove(file, text, from, to string) string {
	moved := func(path string) string {
		if path == from {
			return to
		}
		return path
	}
	if strings.HasSuffix(file, ".md") {
		text = linkTarget.ReplaceAllStringFunc(text, func(link string) string {
			target := filepath.Join(filepath.Dir(file), link[len("]("):])
			relative, err := filepath.Rel(filepath.Dir(moved(file)), moved(target))
			if err != nil || strings.Contains(link, ":") || (file != from && target != from) {
				return link
			}
			return "](" + relative
		})
	}
	return strings.ReplaceAll(text, from, to)
}

func edit(file string, change func(string) string) error {
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if text := change(string(data)); text != string(data) {
		return os.WriteFile(file, []byte(text), 0o644)
	}
	return nil
}
