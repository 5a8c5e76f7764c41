package main

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

//go:embed head.txt
var head string

const indexHead = "# The rest of the journal\n\n[The first page](README.md) lists the decisions that stand. This one is generated with it.\n"

var (
	topics  = []string{"the log", "refs and objects", "upkeep", "storage and the cluster", "around Git", "the code", "checking", "other"}
	classes = []string{"lost data", "wrong answer", "security", "crash or hang", "broken promise", "test"}

	topicLine    = regexp.MustCompile(`(?m)^Topic: ([^.(\n]+?)( \(.*\))?\.`)
	replacedNote = regexp.MustCompile(`\((mostly )?replaced\)$`)
	statusLine   = regexp.MustCompile(`\*\*(Open|Partly fixed|Fixed|The contract|Outside the model)\.\*\* Class: ([a-z ]+)\.`)
)

// A section of the index lists one folder, by group.
type section struct {
	page, heading, folder string
	groups                []string
	statuses              []string // that a bug in this folder may have
}

var sections = []section{
	{firstPage, "## Decisions", "decisions", topics, nil},
	{indexFile, "## Decisions that were replaced", "decisions", topics, nil},
	{indexFile, "## Measurements", "measurements", topics, nil},
	{indexFile, "## Reviews", "reviews", nil, nil},
	{indexFile, "## Bugs\n\n### Open", "bugs/open", classes, []string{"Open", "Partly fixed"}},
	{indexFile, "### Fixed, or no bugs", "bugs/fixed", classes, []string{"Fixed", "The contract", "Outside the model"}},
}

// pages returns the text of the first page and of the index, by file. They hold no counts, and Markdown numbers their lists,
// so that two changes which each add an entry merge.
func pages() (map[string]string, error) {
	pages := map[string]string{firstPage: head, indexFile: indexHead}
	for _, s := range sections {
		files, err := filepath.Glob("journal/" + s.folder + "/*.md")
		if err != nil {
			return nil, err
		}
		lists := map[string]string{}
		for _, file := range files {
			group, item, err := s.read(file)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", file, err)
			}
			if s.folder != "decisions" || replacedNote.MatchString(item) == (s.page == indexFile) {
				lists[group] += "1. " + item + "\n"
			}
		}
		pages[s.page] += "\n" + s.heading + "\n"
		if s.groups == nil {
			pages[s.page] += "\n" + lists[""]
		}
		for _, group := range s.groups {
			if lists[group] != "" {
				pages[s.page] += fmt.Sprintf("\n#### %s%s\n\n%s", strings.ToUpper(group[:1]), group[1:], lists[group])
			}
		}
	}
	return pages, nil
}

// read returns an entry's group, and its item in that group's list.
func (s section) read(file string) (group, item string, err error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return "", "", err
	}
	first, body, _ := strings.Cut(string(data), "\n")
	title, ok := strings.CutPrefix(first, "# ")
	if !ok {
		return "", "", fmt.Errorf("the first line, %q, is not a title", first)
	}
	note := ""
	switch {
	case s.statuses != nil:
		m := statusLine.FindStringSubmatch(body)
		if m == nil || !slices.Contains(s.statuses, m[1]) {
			return "", "", fmt.Errorf("a bug in this folder needs a line like `**%s.** Class: lost data.`", s.statuses[0])
		}
		group = m[2]
		if m[1] != s.statuses[0] {
			note = " (" + strings.ToLower(m[1]) + ")"
		}
	case s.groups != nil:
		group = "other"
		if m := topicLine.FindStringSubmatch(body); m != nil {
			group, note = m[1], strings.ReplaceAll(m[2], "](", "]("+s.folder+"/")
		}
	}
	if s.groups != nil && !slices.Contains(s.groups, group) {
		return "", "", fmt.Errorf("%q is not one of %q", group, s.groups)
	}
	return group, fmt.Sprintf("[%s](%s/%s)%s", title, s.folder, filepath.Base(file), note), nil
}
