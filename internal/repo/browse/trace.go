package browse

import (
	"cmp"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
	"kedge.dev/kedge/internal/git/paths"
	"kedge.dev/kedge/internal/git/walk"
)

const (
	tracePurpose = "blame"
	// A tracer keeps at most maxTraceBytes. Each run takes runBytes, with its origin, and each version versionFactor times its path.
	maxTraceBytes = 64 << 20
	runBytes      = 192
	versionFactor = 1 + git.MaxIDBytes
	// Comparing counts as work too, since it is quadratic at worst.
	stepsPerByte = 2
)

// A version is a file in some commit.
type version struct {
	Entry
	path string
	// folders has the trees on the way to it, from the root. Any commit that has one of them in its place has this version.
	folders []git.ID
	// retyped says that there is none, since the path has another type of file. Git then looks for no rename.
	retyped bool
}

func (v version) exists() bool { return !v.ID.IsZero() }

func (v version) memoryBytes() int { return 4*itemBytes + versionFactor*len(v.path) }

// A run is lines of a version, which begin at the line final in the file that is blamed.
type run struct {
	diff.Span
	final int
}

// A suspect is a version, and the runs that have been traced as far back as it.
type suspect struct {
	version
	runs []run
}

// An origin is a run that no parent of a commit has.
type origin struct {
	run
	commit git.ID
	path   string
}

// A tracer follows lines back. Each goes from a commit to the first parent that has it, so each is in one run at a time.
type tracer struct {
	r       *Repository
	differ  *diff.Differ
	rules   textRules
	filters paths.Filters
	skipped func()

	// open has each commit of suspects once. A commit is taken after its children, and so with all its runs.
	open     walk.Queue
	suspects map[git.ID][]*suspect

	found                  []origin
	renamesIncomplete      bool
	workBytes, memoryBytes int
}

func newTracer(r *Repository, tree git.ID) *tracer {
	t := &tracer{r: r, differ: diff.New(r.ctx), rules: textRulesOf(r, tree), suspects: make(map[git.ID][]*suspect)}
	t.filters, t.skipped = pathFilters(r)
	return t
}

func (t *tracer) close() {
	t.differ.Close()
	cost.Of(t.r.ctx).Release(tracePurpose)
}

func (t *tracer) trace(tip git.ID, v version, lines diff.Span) (err error) {
	if lines.Len() > 0 {
		err = t.hand(tip, v, []run{{lines, lines.Start}})
	}
	for err == nil && len(t.open) > 0 {
		id := t.open.Pop().ID
		for _, s := range t.suspects[id] {
			if err := t.examine(id, s); err != nil {
				return err
			}
			t.memoryBytes -= s.memoryBytes()
		}
		delete(t.suspects, id)
		err = t.spend(0)
	}
	return err
}

// spend adds some work, and what has been parsed, to a bound like that of a log's page. No tree is kept.
func (t *tracer) spend(bytes int) error {
	t.workBytes += bytes + t.r.parsedBytes
	t.r.parsedBytes = 0
	if t.workBytes > maxLogBytes || t.memoryBytes > maxTraceBytes {
		return errBlameTooLarge
	}
	return cmp.Or(cost.Of(t.r.ctx).Reserve(tracePurpose, int64(t.memoryBytes|(pageStepBytes-1))), cost.Check(t.r.ctx))
}

// hand gives some runs to a commit's version.
func (t *tracer) hand(commit git.ID, v version, runs []run) error {
	others := t.suspects[commit]
	if others == nil {
		ranked, err := tipOf(t.r, commit)
		if err != nil {
			return err
		}
		t.open.Push(ranked)
	}
	work := (1 + len(others)) * (itemBytes + len(v.path))
	if i := slices.IndexFunc(others, func(s *suspect) bool { return s.path == v.path }); i >= 0 {
		others[i].runs = append(others[i].runs, runs...)
		return t.spend(work + len(runs)*runBytes)
	}
	t.suspects[commit] = append(others, &suspect{v, runs})
	t.memoryBytes += v.memoryBytes()
	return t.spend(work)
}

// examine hands a suspect's runs to the commit's parents, and blames the commit for the rest.
func (t *tracer) examine(id git.ID, s *suspect) error {
	reached, _, err := t.filters.Skip(t.r.ctx, id, paths.HashOf(splitPath(s.path)))
	if err != nil {
		return err
	} else if reached != id {
		t.skipped()
		return t.hand(reached, s.version, s.runs)
	}
	c, err := t.r.commit(id)
	if err != nil {
		return err
	}
	held := len(c.Parents) * s.memoryBytes()
	t.memoryBytes += held
	defer func() { t.memoryBytes -= held }()
	if err := t.spend(0); err != nil {
		return err
	}
	// As in Git, a parent with the same content takes every line, and one that has it at the same path comes first.
	olds := make([]version, len(c.Parents))
	for _, renamed := range []bool{false, true} {
		for i, parent := range c.Parents {
			if olds[i].exists() || olds[i].retyped {
				continue
			}
			if olds[i], err = t.versionIn(parent, c, s.version, renamed); err != nil {
				return err
			}
			if olds[i].ID == s.ID {
				return t.hand(parent, olds[i], s.runs)
			}
		}
	}
	for i, old := range olds {
		if old.exists() && len(s.runs) > 0 {
			if err := t.compare(c.Parents[i], old, s); err != nil {
				return err
			}
		}
	}
	for _, run := range s.runs {
		t.found = append(t.found, origin{run, id, s.path})
	}
	t.memoryBytes += min(len(s.runs), 1) * len(s.path)
	return nil
}

// versionIn returns what a parent has at a version's path, or else the file that was renamed to it. That need not exist.
func (t *tracer) versionIn(parent git.ID, child Commit, v version, renamed bool) (version, error) {
	p, err := t.r.commit(parent)
	if err := cmp.Or(err, t.spend(0)); err != nil {
		return version{}, err
	}
	if !renamed {
		return versionUnder(t.r, p.Tree, v)
	}
	found, err := findSource(t.r, t.differ, p.Tree, child.Tree, v, t.rules)
	t.renamesIncomplete = t.renamesIncomplete || found.Incomplete
	source := found.Sources[v.path]
	if err := cmp.Or(err, t.spend(found.readBytes)); err != nil || source == nil {
		return version{}, err
	}
	e, err := t.r.entryOf(source.entry())
	return version{Entry: e, path: source.Path}, err
}

// versionUnder returns a tree's file at the path of a version. A link is no version of a regular file.
func versionUnder(r *Repository, tree git.ID, v version) (_ version, err error) {
	at, names := git.TreeEntry{Mode: git.ModeTree, ID: tree}, splitPath(v.path)
	folders := make([]git.ID, 0, len(names))
	for depth, name := range names {
		if depth < len(v.folders) && v.folders[depth] == at.ID && at.Mode.Type() == git.TypeTree {
			return version{Entry: v.Entry, path: v.path, folders: append(folders, v.folders[depth:]...)}, nil
		}
		folders = append(folders, at.ID)
		if at, err = r.child(at, name); err != nil || at.Name == nil {
			return version{}, err
		}
	}
	if at.Mode.Type() != git.TypeBlob || isRegular(at.Mode) != isRegular(v.Mode) {
		return version{retyped: at.Mode.Type() != git.TypeTree}, nil
	}
	e, err := r.entryOf(at)
	return version{Entry: e, path: v.path, folders: folders}, err
}

// compare hands a parent those of a suspect's lines that its version has too.
func (t *tracer) compare(parent git.ID, old version, s *suspect) error {
	before, errBefore := t.r.Content(old.Entry, maxPatchedFileBytes)
	after, errAfter := t.r.Content(s.Entry, maxPatchedFileBytes)
	if err := cmp.Or(errBefore, errAfter, t.spend(len(before)+len(after)+len(s.runs)*runBytes)); err != nil {
		return err
	}
	t.differ.Steps = 0 // Its bound is for one comparison.
	hunks, err := t.differ.ForBlame(before, after)
	t.workBytes += t.differ.Steps / stepsPerByte
	if err != nil {
		return err
	}
	var kept, changed []run
	for _, r := range s.runs {
		count := len(kept) + len(changed)
		kept, changed = r.divide(hunks, kept, changed)
		t.memoryBytes += (len(kept) + len(changed) - count - 1) * runBytes
	}
	s.runs = changed
	if len(kept) == 0 {
		return nil
	}
	return t.hand(parent, old, kept)
}

// divide adds the parts of a run that lie between hunks to kept, with their old numbers, and the others to changed.
func (r run) divide(hunks []diff.Hunk, kept, changed []run) (_, _ []run) {
	next := sort.Search(len(hunks), func(i int) bool { return hunks[i].New.End > r.Start })
	take := func(to []run, end, shift int) []run {
		if end = min(end, r.End); end <= r.Start {
			return to
		}
		to = append(to, run{diff.Span{Start: r.Start + shift, End: end + shift}, r.final})
		r.final += end - r.Start
		r.Start = end
		return to
	}
	for ; r.Len() > 0; next++ {
		shift, hunk := 0, diff.Span{Start: r.End, End: r.End}
		if next > 0 {
			shift = hunks[next-1].Old.End - hunks[next-1].New.End
		}
		if next < len(hunks) {
			hunk = hunks[next].New
		}
		kept = take(kept, hunk.Start, shift)
		changed = take(changed, hunk.End, 0)
	}
	return kept, changed
}
