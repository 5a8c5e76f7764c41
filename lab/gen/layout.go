package gen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// How a generated tree is laid out and used. The journal compares what comes of
// these with real histories.
const (
	// A new file goes into a new folder, or beside a random file, which makes
	// large folders larger, or else into a random folder.
	newFolderShare, besideFileShare = 0.12, 0.55
	// A new folder lies beside a random one, or else inside it. Every commit
	// rewrites the top folders, and people keep those small.
	besideFolderShare, maxSubfolders = 0.65, 40
	// A commit starts at the file of one of the last recentChanges, or of any
	// earlier change, which makes busy files busier, or else at the largest of
	// sizeDraws random files.
	recentShare, earlierShare = 0.3, 0.45
	recentChanges, sizeDraws  = 500, 20
	// Its other files are in the same folder, or else drawn like the first.
	sameFolderShare = 0.45
)

// A logNormal is a distribution with a long tail, cut off at most.
type logNormal struct{ median, sigma, most float64 }

func (d logNormal) draw(random *rand.Rand) int {
	return int(min(d.most, d.median*math.Exp(d.sigma*random.NormFloat64())))
}

// fileBytes makes a file pack to about 1 KB on average.
var fileBytes = logNormal{1900, 1.3, 500_000}

// A file keeps its topic and stays near its size, whatever becomes of its name.
type file struct {
	folder *folder
	name   string
	topic  hunk
	size   int
	place  int // in layout.files; -1 once it is deleted
}

type folder struct {
	path       string // with a slash at the end, unless it is the root
	parent     *folder
	subfolders int
	files      []*file // some may have been deleted or moved
}

func (f *file) path() string { return f.folder.path + f.name }

// A layout is the files of a generated default branch, and decides which of
// them change.
type layout struct {
	random  *rand.Rand
	files   []*file
	folders []*folder
	changed []*file // by each change so far, but those drawn for their folder
	named   int
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (l *layout) newName(suffix string) string {
	l.named++
	return fmt.Sprintf("%s%x%s", strings.ToLower(word(l.random)), l.named, suffix)
}

func (l *layout) drawFolder() *folder {
	switch draw := l.random.Float64(); {
	case len(l.files) == 0:
		l.folders = append(l.folders, &folder{})
	case draw < newFolderShare:
		parent := pick(l.random, l.folders)
		if above := parent.parent; above != nil && above.subfolders < maxSubfolders && l.random.Float64() < besideFolderShare {
			parent = above
		}
		parent.subfolders++
		l.folders = append(l.folders, &folder{path: parent.path + l.newName("/"), parent: parent})
	case draw < newFolderShare+besideFileShare:
		if beside := pick(l.random, l.files).folder; beside.subfolders < maxSubfolders {
			return beside
		}
		fallthrough
	default:
		return pick(l.random, l.folders)
	}
	return l.folders[len(l.folders)-1]
}

func (l *layout) create() *file {
	f := &file{topic: hunk(l.random.Uint64()), size: fileBytes.draw(l.random), place: len(l.files)}
	l.move(f, l.drawFolder())
	l.files = append(l.files, f)
	return f
}

func (l *layout) move(f *file, to *folder) {
	f.folder, f.name, to.files = to, l.newName(".go"), append(to.files, f)
}

func (l *layout) remove(f *file) {
	last := l.files[len(l.files)-1]
	l.files[f.place], last.place = last, f.place
	l.files, f.place = l.files[:len(l.files)-1], -1
}

// drawToChange returns a file for a commit that has just changed another, which
// may be nil.
func (l *layout) drawToChange(after *file) *file {
	if after != nil && l.random.Float64() < sameFolderShare {
		if f := pick(l.random, after.folder.files); f.place >= 0 {
			return f
		}
	}
	var f *file
	switch draw := l.random.Float64(); {
	case len(l.changed) == 0:
	case draw < recentShare:
		f = pick(l.random, l.changed[max(0, len(l.changed)-recentChanges):])
	case draw < recentShare+earlierShare:
		f = pick(l.random, l.changed)
	}
	if f == nil || f.place < 0 {
		f = pick(l.random, l.files)
		for range sizeDraws - 1 {
			if other := pick(l.random, l.files); other.size > f.size {
				f = other
			}
		}
	}
	l.changed = append(l.changed, f)
	return f
}
