package gen

import (
	"fmt"
	"net/url"
	"strings"

	"kedge.dev/kedge/lab/wire"
)

// foldersFilter begins Kedge's filter for a sparse checkout. The folders follow, escaped, with commas between them.
const foldersFilter = "sparse:oid=folders="

// A Sparse is what one kind of job checks out.
type Sparse struct {
	Folders []string
	// Files counts those under the folders, as they were loaded.
	Files int
}

// Filter returns the argument of git --filter.
func (s Sparse) Filter() string {
	var escaped []string
	for _, folder := range s.Folders {
		escaped = append(escaped, strings.NewReplacer("%2F", "/", ":", "%3A").Replace(url.PathEscape(folder)))
	}
	return foldersFilter + strings.Join(escaped, ",")
}

// Sparses returns checkouts that each have about a share of the files, in up to ten neighbouring
// folders, and that share none. If the tree has no such folders, it returns one of the files at the top.
func (r *Repository) Sparses(share float64) (all []Sparse) {
	const least, most, mostFolders = 0.9, 1.1, 10
	counts := map[wire.ID]int{}
	want := share * float64(r.countFiles(r.Tip().tree, counts))
	var next Sparse
	var divide func(at string, tree wire.ID)
	divide = func(at string, tree wire.ID) {
		for e := range wire.TreeEntries(r.body(tree)) {
			switch files := counts[e.ID]; {
			case e.Type() != wire.Tree || float64(files) < want/mostFolders:
			case float64(next.Files+files) > most*want:
				divide(at+string(e.Name)+"/", e.ID)
			default:
				next.Folders, next.Files = append(next.Folders, at+string(e.Name)), next.Files+files
				if float64(next.Files) >= least*want {
					all, next = append(all, next), Sparse{}
				}
			}
		}
	}
	divide("", r.Tip().tree)
	if len(all) == 0 {
		return []Sparse{{Folders: []string{"."}}}
	}
	return all
}

func (x *index) countFiles(tree wire.ID, counts map[wire.ID]int) int {
	count, known := counts[tree]
	if !known {
		for e := range wire.TreeEntries(x.body(tree)) {
			if e.Type() == wire.Tree {
				count += x.countFiles(e.ID, counts)
			} else {
				count++
			}
		}
		counts[tree] = count
	}
	return count
}

// parseFolders returns paths that end in a slash.
func parseFolders(text string) (folders []string, _ error) {
	for escaped := range strings.SplitSeq(text, ",") {
		folder, err := url.PathUnescape(escaped)
		if err != nil {
			return nil, fmt.Errorf("the folder %q: %w", escaped, err)
		}
		folders = append(folders, folder+"/")
	}
	return folders, nil
}

// requireFolders is for a depth-1 clone. It needs all under the folders, the trees above them, and whatever those name.
func (c *checker) requireFolders(commit *Commit) {
	in := c.newReader(commit)
	var walk func(at string, tree wire.ID)
	walk = func(at string, tree wire.ID) {
		c.require(tree, wire.Tree, nil)
		isAbove, isInside := at == "", false
		for _, folder := range c.filter.folders {
			isAbove, isInside = isAbove || strings.HasPrefix(folder, at), isInside || strings.HasPrefix(at, folder)
		}
		if !isAbove && !isInside {
			return
		}
		for e := range wire.TreeEntries(in.keptBody(tree)) {
			if e.Type() == wire.Tree {
				walk(at+string(e.Name)+"/", e.ID)
			} else if e.Type() == wire.Blob {
				c.require(e.ID, wire.Blob, nil)
			}
		}
	}
	c.require(commit.ID, wire.Commit, nil)
	walk("", commit.tree)
}

// keptBody is body for the trees that a thousand checks a second read.
func (in reader) keptBody(tree wire.ID) []byte {
	if in.made[tree] != nil {
		return in.body(tree)
	}
	body, ok := in.trees.Load(tree)
	if !ok {
		body, _ = in.trees.LoadOrStore(tree, in.body(tree))
	}
	return body.([]byte)
}
