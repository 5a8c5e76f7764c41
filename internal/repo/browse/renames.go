package browse

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"path"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

const (
	// Renames are looked for among at most maxMovedBytes of added and deleted paths, with their entries.
	maxMovedBytes = 32 << 20
	// Those that changed their content too are found by reading at most maxSimilarBytes,
	// and by comparing at most maxSimilarSteps pairs of pieces.
	maxSimilarBytes = 32 << 20
	maxSimilarSteps = 1 << 27
	// As in Git, a file is measured in lines, cut at pieceBytes, and a rename keeps half of them.
	pieceBytes = 64
	// pieceMemoryBytes is what one takes here.
	pieceMemoryBytes = 16
)

// A moved file is one that only one of two trees has at its path.
type moved struct {
	path   string
	mode   git.Mode
	id     git.ID
	size   int
	pieces []piece
}

func (m *moved) entry() git.TreeEntry {
	return git.TreeEntry{Mode: m.mode, Name: []byte(path.Base(m.path)), ID: m.id}
}

func (m *moved) isRegular() bool { return m.mode == git.ModeFile || m.mode == git.ModeExecutable }

// A piece is some content, and how many bytes of a file are copies of it.
type piece struct {
	hash  uint64
	bytes int
}

// renames pairs deleted files with added ones, each at most once.
type renames struct {
	// sources is by the new path, and gone has the old paths.
	sources    map[string]*moved
	gone       map[string]bool
	incomplete bool
}

func (f *renames) pair(old, new *moved) {
	if !f.isPaired(old) && !f.isPaired(new) {
		f.sources[new.path] = old
		f.gone[old.path] = true
	}
}

func (f *renames) isPaired(m *moved) bool { return f.gone[m.path] || f.sources[m.path] != nil }

func (r *Repository) findRenames(from, to git.ID) (f renames, err error) {
	const purpose = "renames"
	f = renames{sources: make(map[string]*moved), gone: make(map[string]bool)}
	var deleted, added []*moved
	movedBytes, parsedBytes := 0, r.parsedBytes
	f.incomplete, err = r.walkChanges(from, to, "", func(path string, before, after git.TreeEntry) error {
		switch {
		case movedBytes > maxMovedBytes:
			return errPageFull
		case after.ID.IsZero():
			deleted = append(deleted, &moved{path: path, mode: before.Mode.Canonical(), id: before.ID})
		case before.ID.IsZero():
			added = append(added, &moved{path: path, mode: after.Mode.Canonical(), id: after.ID})
		default:
			return nil
		}
		movedBytes += 2*itemBytes + len(path)
		return cost.Of(r.ctx).Reserve(purpose, int64(movedBytes|(pageStepBytes-1)))
	})
	// A diff that is too large to be walked whole can still be paged.
	r.parsedBytes = parsedBytes
	if errors.Is(err, ErrTooLarge) {
		f.incomplete = true
	} else if err != nil {
		return f, err
	}
	f.pairEqual(deleted, added, path.Base)
	f.pairEqual(deleted, added, func(string) string { return "" })
	settled := func(m *moved) bool { return f.isPaired(m) || !m.isRegular() }
	err = r.pairSimilar(&f, slices.DeleteFunc(deleted, settled), slices.DeleteFunc(added, settled))
	return f, err
}

// pairEqual pairs files that have the same content, and agree in some part of their paths.
func (f *renames) pairEqual(deleted, added []*moved, part func(string) string) {
	type key struct {
		id      git.ID
		regular bool
		part    string
	}
	waiting := make(map[key][]*moved)
	for _, old := range deleted {
		if k := (key{old.id, old.isRegular(), part(old.path)}); !f.isPaired(old) {
			waiting[k] = append(waiting[k], old)
		}
	}
	for _, new := range added {
		if k := (key{new.id, new.isRegular(), part(new.path)}); !f.isPaired(new) && len(waiting[k]) > 0 {
			f.pair(waiting[k][0], new)
			waiting[k] = waiting[k][1:]
		}
	}
}

// pairSimilar pairs the files that are most alike first.
func (r *Repository) pairSimilar(f *renames, deleted, added []*moved) error {
	if len(deleted) == 0 || len(added) == 0 {
		return nil
	}
	const purpose = "similar files"
	defer cost.Of(r.ctx).Release(purpose)
	seed, readBytes, memoryBytes := maphash.MakeSeed(), 0, 0
	for _, m := range slices.Concat(deleted, added) {
		e, err := r.entryOf(m.entry())
		if err != nil {
			return err
		}
		if e.Size > maxPatchedFileBytes || readBytes > maxSimilarBytes {
			f.incomplete = true
			continue
		}
		content, err := r.Content(e, maxPatchedFileBytes)
		readBytes += itemBytes + len(content)
		memoryBytes += pieceMemoryBytes * (bytes.Count(content, []byte("\n")) + len(content)/pieceBytes + 1)
		if err := cmp.Or(err, cost.Of(r.ctx).Reserve(purpose, int64(memoryBytes)), cost.Check(r.ctx)); err != nil {
			return err
		}
		m.measure(seed, content)
	}
	type candidate struct {
		old, new *moved
		score    float64
	}
	byScore := func(a, b candidate) int { return cmp.Compare(b.score, a.score) }
	var candidates []candidate
	steps := 0
	for _, new := range added {
		// Like Git, keep only a few for each, in case the best goes to another.
		const kept = 4
		var best []candidate
		for _, old := range deleted {
			steps += 1 + len(old.pieces) + len(new.pieces)
			if err := cost.Check(r.ctx); err != nil || steps > maxSimilarSteps {
				f.incomplete = true
				break
			}
			if score := similarity(old, new); score >= 0.5 {
				best = append(best, candidate{old, new, score})
			}
		}
		slices.SortStableFunc(best, byScore)
		candidates = append(candidates, best[:min(len(best), kept)]...)
	}
	slices.SortStableFunc(candidates, byScore)
	for _, c := range candidates {
		f.pair(c.old, c.new)
	}
	return cost.Check(r.ctx)
}

// measure cuts a file into pieces, sorted by hash.
func (m *moved) measure(seed maphash.Seed, content []byte) {
	m.size = len(content)
	if !git.IsBinary(content) {
		content = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	}
	var all []piece
	for line := range bytes.Lines(content) {
		for part := range slices.Chunk(line, pieceBytes) {
			all = append(all, piece{maphash.Bytes(seed, part), len(part)})
		}
	}
	slices.SortFunc(all, func(a, b piece) int { return cmp.Compare(a.hash, b.hash) })
	m.pieces = all[:0]
	for _, p := range all {
		if last := len(m.pieces) - 1; last >= 0 && m.pieces[last].hash == p.hash {
			m.pieces[last].bytes += p.bytes
		} else {
			m.pieces = append(m.pieces, p)
		}
	}
}

// similarity returns the share of the larger file that the other has too.
func similarity(old, new *moved) float64 {
	larger, shared := max(old.size, new.size, 1), 0
	if 2*min(old.size, new.size) < larger {
		return 0
	}
	for a, b := old.pieces, new.pieces; len(a) > 0 && len(b) > 0; {
		order := cmp.Compare(a[0].hash, b[0].hash)
		if order == 0 {
			shared += min(a[0].bytes, b[0].bytes)
		}
		if order <= 0 {
			a = a[1:]
		}
		if order >= 0 {
			b = b[1:]
		}
	}
	return float64(shared) / float64(larger)
}
