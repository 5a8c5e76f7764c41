package browse

import (
	"cmp"
	"errors"
	"path"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
)

const (
	// Renames are looked for among at most maxMovedBytes of added and deleted paths, with their entries.
	maxMovedBytes = 32 << 20
	// Those that changed their content too are found by reading at most maxSimilarBytes.
	maxSimilarBytes = 32 << 20
	// These three are Git's. Of the deleted files that equal an added one, maxEqualSources are tried for its name.
	maxEqualSources = 100
	// Two files that alone have some name are paired at sameNameScore, even if another is more similar.
	sameNameScore = diff.Identical * 3 / 4
	// Each added file has keptSources, in case the best goes to another.
	keptSources = 4
)

// A moved file is one that only one of two trees has at its path.
type moved struct {
	Path        string
	Mode        git.Mode
	ID          git.ID
	fingerprint diff.Fingerprint
}

func (m *moved) entry() git.TreeEntry {
	return git.TreeEntry{Mode: m.Mode, Name: []byte(m.name()), ID: m.ID}
}

func (m *moved) name() string { return path.Base(m.Path) }

// renames pairs deleted files with added ones, each at most once.
type renames struct {
	// Sources is by the new path, and Gone has the old paths.
	Sources    map[string]*moved
	Gone       map[string]bool
	Incomplete bool
	// These count the content that has been read, and its fingerprints.
	readBytes, memoryBytes int
}

func (f *renames) pair(old, new *moved) {
	if !f.isPaired(old) && !f.isPaired(new) {
		f.Sources[new.Path] = old
		f.Gone[old.Path] = true
	}
}

func (f *renames) isPaired(m *moved) bool { return f.Gone[m.Path] || f.Sources[m.Path] != nil }

// findRenames heeds no attributes, so that its answer depends on the two trees alone, and no rule can make it fail.
func findRenames(r *Repository, from, to git.ID) (renames, error) {
	f, deleted, added, err := findMoved(r, from, to, true)
	if err != nil {
		return f, err
	}
	f.pairEqual(deleted, added)
	deleted, added = slices.DeleteFunc(deleted, f.isPaired), slices.DeleteFunc(added, f.isPaired)
	if len(deleted) == 0 || len(added) == 0 {
		return f, nil
	}
	defer cost.Of(r.ctx).Release(similarPurpose)
	if err := takeFingerprints(r, &f, slices.Concat(deleted, added), textRulesOf(r, git.ID{}), anySize); err != nil {
		return f, err
	}
	differ := diff.New(r.ctx)
	defer differ.Close()
	if err = f.pairNamesakes(differ, deleted, added); err == nil {
		err = f.pairSimilar(differ, slices.DeleteFunc(deleted, f.isPaired), slices.DeleteFunc(added, f.isPaired))
	}
	if errors.Is(err, diff.ErrTooLarge) {
		f.Incomplete = true
		return f, nil
	}
	return f, err
}

// findSource is findRenames for one added file, as if there were no other. It reads that one's namesakes first, and no file of a hopeless size.
func findSource(r *Repository, differ *diff.Differ, from, to git.ID, v version, rules textRules) (renames, error) {
	f, deleted, _, err := findMoved(r, from, to, false)
	added := []*moved{{Path: v.path, Mode: v.Mode, ID: v.ID}}
	deleted = slices.DeleteFunc(deleted, func(m *moved) bool { return m.Mode.Type() != git.TypeBlob })
	f.pairEqual(deleted, added)
	if err != nil || len(deleted) == 0 || f.isPaired(added[0]) {
		return f, err
	}
	defer cost.Of(r.ctx).Release(similarPurpose)
	byName := make(map[bool][]*moved)
	for _, m := range slices.Concat(added, deleted) {
		same := m.name() == v.Name
		byName[same] = append(byName[same], m)
	}
	mayBeSource := func(size int64) bool { return 2*min(size, v.Size) >= max(size, v.Size) }
	if err := takeFingerprints(r, &f, byName[true], rules, mayBeSource); err != nil {
		return f, err
	}
	if err := f.pairNamesakes(differ, deleted, added); err != nil || f.isPaired(added[0]) {
		return f, err
	}
	if err := takeFingerprints(r, &f, byName[false], rules, mayBeSource); err != nil {
		return f, err
	}
	return f, f.pairSimilar(differ, deleted, added)
}

// findMoved returns no renames yet, the deleted files, and perhaps the added ones.
func findMoved(r *Repository, from, to git.ID, withAdded bool) (f renames, deleted, added []*moved, err error) {
	const purpose = "renames"
	f = renames{Sources: make(map[string]*moved), Gone: make(map[string]bool)}
	movedBytes := 0
	f.Incomplete, err = r.walkChanges(from, to, "", func(path string, before, after git.TreeEntry) error {
		switch {
		case movedBytes > maxMovedBytes:
			return errPageFull
		case after.ID.IsZero():
			deleted = append(deleted, &moved{Path: path, Mode: before.Mode.Canonical(), ID: before.ID})
		case before.ID.IsZero() && withAdded:
			added = append(added, &moved{Path: path, Mode: after.Mode.Canonical(), ID: after.ID})
		default:
			return nil
		}
		movedBytes += 2*itemBytes + len(path)
		return cost.Of(r.ctx).Reserve(purpose, int64(movedBytes|(pageStepBytes-1)))
	})
	// A diff that is too large to be walked whole can still be paged.
	if errors.Is(err, ErrTooLarge) {
		f.Incomplete = true
		err = nil
	}
	return f, deleted, added, err
}

// pairEqual gives each added file a deleted one with the same content, and if it can, the same name.
func (f *renames) pairEqual(deleted, added []*moved) {
	type key struct {
		id      git.ID
		regular bool
	}
	waiting := make(map[key][]*moved)
	for _, old := range deleted {
		k := key{old.ID, isRegular(old.Mode)}
		waiting[k] = append(waiting[k], old)
	}
	for _, new := range added {
		k, name := key{new.ID, isRegular(new.Mode)}, new.name()
		if equal := waiting[k]; len(equal) > 0 {
			i := max(0, slices.IndexFunc(equal[:min(len(equal), maxEqualSources)], func(old *moved) bool { return old.name() == name }))
			f.pair(equal[i], new)
			copy(equal[1:], equal[:i])
			waiting[k] = equal[1:]
		}
	}
}

const similarPurpose = "similar files"

func anySize(int64) bool { return true }

// takeFingerprints takes the fingerprints of the regular files whose size is wanted.
func takeFingerprints(r *Repository, f *renames, files []*moved, rules textRules, wanted func(size int64) bool) error {
	for _, m := range slices.DeleteFunc(files, func(m *moved) bool { return !isRegular(m.Mode) }) {
		e, err := r.entryOf(m.entry())
		nature, errRules := rules.natureOf(m.Path, m.Mode)
		if err := cmp.Or(err, errRules); err != nil {
			return err
		}
		if !wanted(e.Size) {
			continue
		}
		if e.Size > maxPatchedFileBytes || f.readBytes > maxSimilarBytes {
			f.Incomplete = true
			continue
		}
		content, err := r.Content(e, maxPatchedFileBytes)
		f.readBytes += itemBytes + len(content)
		f.memoryBytes += diff.FingerprintBytes(content)
		if err := cmp.Or(err, cost.Of(r.ctx).Reserve(similarPurpose, int64(f.memoryBytes)), cost.Check(r.ctx)); err != nil {
			return err
		}
		m.fingerprint = diff.FingerprintOf(content, nature.isBinary(content))
	}
	return nil
}

// pairNamesakes pairs the files that have only moved to another folder, and changed little.
func (f *renames) pairNamesakes(differ *diff.Differ, deleted, added []*moved) error {
	byName := func(files []*moved) map[string][]*moved {
		named := make(map[string][]*moved)
		for _, m := range files {
			named[m.name()] = append(named[m.name()], m)
		}
		return named
	}
	sources, targets := byName(deleted), byName(added)
	for _, old := range deleted {
		if news := targets[old.name()]; len(news) == 1 && len(sources[old.name()]) == 1 {
			if score, err := differ.Similarity(old.fingerprint, news[0].fingerprint); err != nil {
				return err
			} else if score >= sameNameScore {
				f.pair(old, news[0])
			}
		}
	}
	return nil
}

// A candidate is a pair of files. Its rank is twice its score, plus one if they have the same name.
type candidate struct {
	old, new *moved
	rank     int
}

// pairSimilar pairs the files that are most alike first.
func (f *renames) pairSimilar(differ *diff.Differ, deleted, added []*moved) (err error) {
	var candidates []candidate
	for i := 0; i < len(added) && err == nil; i++ {
		var best []candidate
		best, err = bestSources(differ, deleted, added[i])
		candidates = append(candidates, best...)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
	for _, c := range candidates {
		if c.rank/2 >= diff.Renamed {
			f.pair(c.old, c.new)
		}
	}
	return err
}

// bestSources returns a few candidates. Each takes the place of the worst before it, and that order breaks ties, as in Git.
func bestSources(differ *diff.Differ, deleted []*moved, new *moved) (best []candidate, _ error) {
	worst, name := 0, new.name()
	for _, old := range deleted {
		score, err := differ.Similarity(old.fingerprint, new.fingerprint)
		if err != nil {
			return nil, err
		}
		c := candidate{old, new, 2 * score}
		if old.name() == name {
			c.rank++
		}
		switch {
		case len(best) < keptSources:
			best = append(best, c)
		case c.rank > best[worst].rank:
			best[worst] = c
		default:
			continue
		}
		worst = slices.Index(best, slices.MinFunc(best, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) }))
	}
	return best, nil
}
