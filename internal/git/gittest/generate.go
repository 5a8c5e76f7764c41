package gittest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git/hashtest"
)

// A Generator makes texts and trees from a seed, for comparisons with stock Git.
type Generator struct{ *rand.Rand }

// NewGenerator returns the generator of a seed.
func NewGenerator(seed uint64) Generator { return Generator{rand.New(rand.NewPCG(seed, 0))} }

// Pick returns one of some choices.
func (g Generator) Pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// Text returns lines like those of a program. With few kinds of line, a change can be described in many ways.
func (g Generator) Text(lines, kinds int) string {
	var text strings.Builder
	for range lines {
		if n := g.IntN(kinds); kinds > 3 && g.IntN(4) == 0 {
			text.WriteString(g.Pick("\n", "\n", "}\n", "\t}\n", " \n"))
		} else {
			fmt.Fprintf(&text, "%sline %d\n", []string{"", "\t", "    ", " \t\t", "# "}[n%5], n)
		}
	}
	return text.String()
}

// Edit replaces, copies or moves some runs of lines.
func (g Generator) Edit(text string, edits, kinds int) string {
	lines := slices.Collect(strings.Lines(text))
	for range edits {
		start, longest := g.IntN(len(lines)+1), 4+g.IntN(8)/7*30
		end := min(len(lines), start+g.IntN(longest))
		run := slices.Clone(lines[start:end])
		switch g.IntN(5) {
		case 0:
			lines = slices.Delete(lines, start, end)
			lines = slices.Insert(lines, g.IntN(len(lines)+1), run...)
		case 1:
			lines = slices.Insert(lines, start, run...)
		default:
			lines = slices.Replace(lines, start, end, slices.Collect(strings.Lines(g.Text(g.IntN(longest), kinds)))...)
		}
	}
	return strings.Join(lines, "")
}

// A File has a mode in octal. A submodule's content is its commit's id.
type File struct{ Mode, Content string }

// Files is a tree, by path.
type Files map[string]File

// Put sets a path, and removes what is in its way.
func (f Files) Put(path string, file File) {
	maps.DeleteFunc(f, func(other string, _ File) bool {
		return strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/")
	})
	f[path] = file
}

func (g Generator) folder() string { return g.Pick("", "", "a/", "a/b/", "a.b/", "c/", "c/d e/") }

func (g Generator) path() string {
	return g.folder() + g.Pick("a", "b", "x.go", "y.go", "z.go", "x.txt", "y.txt", "é.txt", "x.bin", "new file")
}

func (g Generator) file() File {
	text := NewGenerator(g.Uint64N(40)).Text(20+g.IntN(2)*g.IntN(20), 1000)
	switch g.IntN(14) {
	case 0:
		return File{"120000", g.path()}
	case 1:
		return File{"160000", fmt.Sprintf("%0*d", 2*hashtest.Hash.Size(), 1+g.IntN(3))}
	case 2:
		text = strings.ReplaceAll(text, "\n", "\r\n")
	case 3:
		text = g.Pick("", "\x00"+text, "\x01\x02\x03\x04"+text, "a\rb\n"+text, "\x01"+text+"\x1a\n")
	case 4, 5:
		text = g.Pick("$Id$ $Id: old $ $Id: of another system $ $Id:\n$Id$", "é $Format:%H %an$ $Format:", "日本語") + "\n" + text
	}
	return File{g.Pick("100644", "100644", "100755"), text}
}

// Tree returns files, links and submodules, and rules of .gitattributes that give them some of the attributes.
func (g Generator) Tree(attributes ...string) Files {
	tree := Files{}
	for range 16 {
		tree.Put(g.path(), g.file())
	}
	for range g.IntN(len(attributes) + 1) {
		path := g.Pick("", g.folder()) + ".gitattributes"
		pattern := g.Pick("*", "*", "*.go", "*.txt", "[xy].*", "/a", "b/", "a/**", "c/*", `"d e"`, "new[[:space:]]file")
		tree.Put(path, File{"100644", tree[path].Content + pattern + " " + g.Pick(attributes...) + "\n"})
	}
	return tree
}

// Change returns a tree in which some paths have been added, deleted, renamed, copied, edited or replaced.
func (g Generator) Change(tree Files, changes int) Files {
	tree = maps.Clone(tree)
	for ; changes > 0 && len(tree) > 0; changes-- {
		path := g.Pick(slices.Sorted(maps.Keys(tree))...)
		file, kind := tree[path], g.IntN(14)
		if strings.HasPrefix(file.Mode, "100") && (kind > 7 || g.IntN(2) == 0) {
			file = File{g.Pick(file.Mode, file.Mode, "100755"), g.Edit(file.Content, 1+g.IntN(2), 1000)}
		}
		switch kind {
		case 0:
			delete(tree, path)
		case 1:
			tree.Put(g.Pick(strings.Replace(path, ".gitattributes", "a", 1), g.path()), g.file()) // Rules must stay a regular file.
		case 2, 3, 4:
			delete(tree, path)
			tree.Put(g.path(), file)
		case 5:
			tree.Put(g.path(), file)
		default:
			tree[path] = file
		}
	}
	return tree
}

// A Script is commits for git fast-import, each a second after the last.
type Script struct {
	bytes.Buffer
	commits int
}

// Commit adds a commit to a branch. Parents names branches, with spaces between them, and defaults to that one.
func (s *Script) Commit(branch, parents, message string, tree Files) {
	s.commits++
	fmt.Fprintf(s, "commit refs/heads/%s\nauthor Zoë <zoe@example.com> 1500000000 +0530\ncommitter Ann <ann@example.com> %d -0800\ndata %d\n%s\n",
		branch, 1_600_000_000+s.commits, len(message), message)
	for n, parent := range strings.Fields(parents) {
		fmt.Fprintf(s, "%s refs/heads/%s\n", []string{"from", "merge"}[min(n, 1)], parent)
	}
	s.WriteString("deleteall\n")
	for path, file := range tree {
		if file.Mode == "160000" {
			fmt.Fprintf(s, "M %s %s %s\n", file.Mode, file.Content, path)
		} else {
			fmt.Fprintf(s, "M %s inline %s\ndata %d\n%s\n", file.Mode, path, len(file.Content), file.Content)
		}
	}
}

// Run makes the commits of a script.
func (r *Repo) Run(s *Script) { r.Pipe(s.Bytes(), "fast-import", "--quiet") }
