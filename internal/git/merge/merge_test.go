package merge_test

import (
	"bufio"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/merge"
)

var (
	// history compares merges with Git's on a real project. The gain was not measured. It is off because it needs a
	// repository at hand. Give it after a change to merging. See journal/decisions/merging.md.
	history = flag.String("history", "", "a repository whose merges TestRealHistory makes again")
	cases   = flag.Int("cases", 600, "how many merges of each kind TestRandomMerges makes")
	seed    = flag.Uint64("seed", 1, "the seed of TestRandomMerges")
)

// A store reads a repository through Git, and keeps what is added in memory.
type store struct {
	requests io.Writer
	answers  *bufio.Reader
	levels   map[git.ID]uint32
	commits  map[git.ID]git.Commit
}

func openStore(t *testing.T, repo *gittest.Repo) *store {
	cat := exec.Command("git", "-C", repo.Dir, "cat-file", "--batch")
	cat.Env = repo.Env
	in, _ := cat.StdinPipe()
	out, _ := cat.StdoutPipe()
	if err := cat.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { in.Close(); cat.Wait() })
	return &store{requests: in, answers: bufio.NewReader(out), levels: map[git.ID]uint32{}, commits: map[git.ID]git.Commit{}}
}

var errAbsent = errors.New("the repository lacks an object")

func (s *store) Read(id git.ID) (git.Type, []byte, error) {
	fmt.Fprintln(s.requests, id)
	header, _ := s.answers.ReadString('\n')
	var name, kind string
	var size int
	if _, err := fmt.Sscan(header, &name, &kind, &size); err != nil {
		return 0, nil, errAbsent
	}
	body := make([]byte, size+1)
	_, err := io.ReadFull(s.answers, body)
	return 0, body[:size], err
}

func (s *store) Size(id git.ID) (int64, error) {
	_, body, err := s.Read(id)
	return int64(len(body)), err
}

func (s *store) Add(t git.Type, body []byte) (git.ID, error) { return hashtest.Sum(t, body), nil }

func (s *store) commit(id git.ID) git.Commit {
	if _, known := s.commits[id]; !known {
		_, body, _ := s.Read(id)
		s.commits[id], _ = git.ParseCommit(body)
	}
	return s.commits[id]
}

func (s *store) Parents(id git.ID) ([]git.ID, error) { return s.commit(id).Parents, nil }

func (s *store) Level(id git.ID) (uint32, error) {
	if s.levels[id] == 0 {
		highest := uint32(0)
		for _, parent := range s.commit(id).Parents {
			level, _ := s.Level(parent)
			highest = max(highest, level)
		}
		s.levels[id] = highest + 1
	}
	return s.levels[id], nil
}

// A tally counts merges by what Git and we made of them.
type tally struct{ merges, cleanForGit, refused, severalBases, absent int }

// compare merges each pair of commits, and fails if a clean result is not Git's.
func compare(t *testing.T, repo *gittest.Repo, pairs [][2]git.ID) (n tally) {
	s := openStore(t, repo)
	for _, pair := range pairs {
		out, errGit := repo.Try(nil, "merge-tree", "--write-tree", "--no-messages", pair[0].String(), pair[1].String())
		relation, err := merge.Relate(t.Context(), s, pair[0], pair[1], nil)
		if err != nil {
			t.Fatal(err)
		}
		var tree git.ID
		if len(relation.Bases) == 1 {
			tree, err = merge.Trees(t.Context(), s, s.commit(relation.Bases[0]).Tree, s.commit(pair[0]).Tree, s.commit(pair[1]).Tree)
		}
		var conflict *merge.Conflict
		switch {
		case errors.Is(err, errAbsent) || len(out) == 0:
			n.absent++
			continue
		case len(relation.Bases) != 1 && errGit == nil:
			n.severalBases++
		case errors.As(err, &conflict) || len(relation.Bases) != 1:
			if errGit == nil {
				n.refused++
				t.Logf("refused %v and %v: %v", pair[0], pair[1], err)
			}
		case err != nil:
			t.Errorf("merging %v and %v: %v", pair[0], pair[1], err)
		case errGit != nil || strings.TrimSpace(string(out)) != tree.String():
			t.Errorf("merging %v and %v gave %v, and Git gave %s\n%s\n%s", pair[0], pair[1], tree, out,
				repo.Git("show", "-U99", "--histogram", pair[0].String()), repo.Git("show", "-U99", "--histogram", pair[1].String()))
		}
		n.merges++
		if errGit == nil {
			n.cleanForGit++
		}
	}
	t.Logf("%+v", n)
	return n
}

// Run it with: go test ./internal/git/merge -run RealHistory -v -history /path/to/repo.git
func TestRealHistory(t *testing.T) {
	if *history == "" {
		t.Skip("needs -history")
	}
	repo := gittest.NewMerger(t)
	tip := repo.Git("--git-dir", *history, "rev-parse", "HEAD")
	repo.Env = []string{"GIT_ALTERNATE_OBJECT_DIRECTORIES=" + *history + "/objects"}
	var pairs [][2]git.ID
	for line := range strings.Lines(repo.Git("rev-list", "--min-parents=2", "--max-parents=2", "--parents", fmt.Sprint("-", *cases), tip)) {
		ids := strings.Fields(line)
		ours, _ := git.ParseID(ids[1])
		theirs, _ := git.ParseID(ids[2])
		pairs = append(pairs, [2]git.ID{ours, theirs})
	}
	compare(t, repo, pairs)
}

type file struct{ mode, content string }

type files map[string]file

// importCases makes a base and two children of each triple, and returns the children.
func importCases(repo *gittest.Repo, triples [][3]files) (pairs [][2]git.ID) {
	var stream bytes.Buffer
	var names []string
	for n, triple := range triples {
		for side, tree := range triple {
			name := fmt.Sprintf("refs/cases/%d/%d", n, side)
			fmt.Fprintf(&stream, "commit %s\nmark :%d\ncommitter A <a@example.com> %d +0000\ndata 1\n%d\n", name, 3*n+side+1, n, side)
			if side > 0 {
				fmt.Fprintf(&stream, "from :%d\ndeleteall\n", 3*n+1)
				names = append(names, name)
			}
			for path, f := range tree {
				fmt.Fprintf(&stream, "M %s inline %s\ndata %d\n%s\n", f.mode, path, len(f.content), f.content)
			}
		}
	}
	repo.Pipe(stream.Bytes(), "fast-import", "--quiet")
	ids := strings.Fields(string(repo.Pipe([]byte(strings.Join(names, "\n")), "cat-file", "--batch-check=%(objectname)")))
	repo.Git("pack-refs", "--all")
	for pair := range slices.Chunk(ids, 2) {
		ours, _ := git.ParseID(pair[0])
		theirs, _ := git.ParseID(pair[1])
		pairs = append(pairs, [2]git.ID{ours, theirs})
	}
	return pairs
}

// randomLines draws from few distinct lines, so that a change can be described in several ways.
func randomLines(r *rand.Rand, count, kinds int) (lines []string) {
	for range count {
		lines = append(lines, fmt.Sprintf("line %d\n", r.IntN(kinds)))
	}
	return lines
}

// edit inserts, deletes, replaces, copies or moves a few lines.
func edit(r *rand.Rand, content string, kinds int) string {
	lines := slices.Collect(strings.Lines(content))
	for range 1 + r.IntN(3) {
		start := r.IntN(len(lines) + 1)
		end := min(len(lines), start+r.IntN(5))
		cut := slices.Clone(lines[start:end])
		switch r.IntN(4) {
		case 0:
			lines = slices.Delete(lines, start, end)
			fallthrough
		case 1:
			lines = slices.Insert(lines, r.IntN(len(lines)+1), cut...)
		default:
			lines = slices.Replace(lines, start, end, randomLines(r, r.IntN(4), kinds)...)
		}
	}
	if content = strings.Join(lines, ""); r.IntN(20) == 0 {
		return strings.TrimSuffix(content, "\n")
	}
	return content
}

func randomText(r *rand.Rand) [3]files {
	kinds := []int{2, 3, 6, 20, 1000}[r.IntN(5)]
	base := strings.Join(randomLines(r, 10+r.IntN(120), kinds), "")
	shared := base
	if r.IntN(4) == 0 {
		shared = edit(r, base, kinds)
	}
	return [3]files{{"f": {"644", base}}, {"f": {"644", edit(r, shared, kinds)}}, {"f": {"644", edit(r, shared, kinds)}}}
}

// randomTree has both sides add, delete, edit and rename a few files and folders with few names.
func randomTree(r *rand.Rand) [3]files {
	path := func() string {
		return strings.Join(strings.Split(fmt.Sprintf("%03d", r.IntN(3)*100+r.IntN(2)*10+r.IntN(2)), "")[:1+r.IntN(3)], "/")
	}
	put := func(tree files, path string, f file) {
		maps.DeleteFunc(tree, func(other string, _ file) bool {
			return strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/")
		})
		tree[path] = f
	}
	fresh := func() file {
		return file{"644", strings.Join(randomLines(rand.New(rand.NewPCG(r.Uint64N(8), 0)), 20, 1000), "")}
	}
	change := func(tree files) files {
		tree = maps.Clone(tree)
		for range r.IntN(3) {
			names := slices.Sorted(maps.Keys(tree))
			if len(names) == 0 {
				break
			}
			name := names[r.IntN(len(names))]
			f := tree[name]
			switch r.IntN(7) {
			case 0:
				delete(tree, name)
			case 1:
				delete(tree, name)
				put(tree, path(), f)
			case 2:
				put(tree, path(), fresh())
			case 3:
				put(tree, name+"x", fresh())
			case 4:
				tree[name] = file{[]string{"644", "755", "120000"}[r.IntN(3)], f.content}
			case 5:
				tree[name] = file{f.mode, edit(r, f.content, 1000)}
			case 6:
				from, to := name[:strings.LastIndex(name, "/")+1], path()+[]string{"/", "new/"}[r.IntN(2)]
				for _, name := range names {
					if f, ok := tree[name]; ok && from != "" && strings.HasPrefix(name, from) {
						delete(tree, name)
						put(tree, to+name[len(from):], f)
					}
				}
			}
		}
		return tree
	}
	base := files{}
	for range 8 {
		put(base, path(), fresh())
	}
	shared := base
	if r.IntN(4) == 0 {
		shared = change(base)
	}
	return [3]files{base, change(shared), change(shared)}
}

// randomUnion is randomText for a file that is merged by union. Both sides may have added it.
func randomUnion(r *rand.Rand) [3]files {
	trees, newline := randomText(r), []string{"\n", "\r\n"}[r.IntN(2)]
	for _, tree := range trees {
		last := []string{"", "", "a", "b", "c\n"}[r.IntN(5)]
		tree["union"] = file{"644", strings.ReplaceAll(tree["f"].content+last, "\n", newline)}
		tree[".gitattributes"] = file{"644", unionRule}
		delete(tree, "f")
	}
	if r.IntN(10) == 0 {
		delete(trees[0], "union")
	}
	return trees
}

const unionRule = "union merge=union\n"

func TestRandomMerges(t *testing.T) {
	// The most that may be refused of Git's clean merges, in percent. Most of the trees' have renames.
	for name, kind := range map[string]struct {
		draw       func(*rand.Rand) [3]files
		maxRefused int
	}{"lines": {randomText, 8}, "trees": {randomTree, 25}, "unions": {randomUnion, 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repo, r := gittest.NewMerger(t), rand.New(rand.NewPCG(*seed, 0))
			repo.Commit(map[string]string{".gitattributes": unionRule})
			triples := make([][3]files, *cases)
			if testing.Short() {
				triples = triples[:len(triples)/5]
			}
			for i := range triples {
				triples[i] = kind.draw(r)
			}
			n := compare(t, repo, importCases(repo, triples))
			if n.cleanForGit < len(triples)/4 || n.refused*100 > n.cleanForGit*kind.maxRefused {
				t.Errorf("got %+v, want many clean merges, and at most %d%% of them refused", n, kind.maxRefused)
			}
		})
	}
}

func TestConflictsNameTheirPaths(t *testing.T) {
	text := func(lines ...string) file { return file{"644", strings.Join(lines, "\n") + "\n"} }
	base, ours, theirs := text("a", "b", "c"), text("A", "b", "c"), text("a", "b", "C")
	digits := func(s string) file { return text(strings.Split(s, "")...) }
	long := strings.Repeat(strings.Repeat("x", 1<<20)+"\n", 5)
	with := func(rules string) [3]files {
		rule := text(rules)
		return [3]files{{".gitattributes": rule, "d/f.lock": base}, {".gitattributes": rule, "d/f.lock": ours}, {".gitattributes": rule, "d/f.lock": theirs}}
	}
	movedToLF := func(rules string) [3]files {
		rule, crlf := text(rules), text("line 1\r", "line 2\r", "line 3\r")
		return [3]files{
			{".gitattributes": rule, "f": crlf}, {".gitattributes": rule, "g": text("line 1", "line 2", "line 3")}, {".gitattributes": rule, "f": {"755", crlf.content}},
		}
	}
	for name, c := range map[string]struct {
		trees [3]files
		want  []string
	}{
		"lines that touch":           {[3]files{{"d/f": base, "g": base}, {"d/f": ours, "g": ours}, {"d/f": text("a", "B", "c"), "g": theirs}}, []string{"d/f"}},
		"versions of Git differ":     {[3]files{{"f": digits("0011110100100100" + "1")}, {"f": digits("00111101000100" + "1")}, {"f": digits("0011111000010010" + "01")}}, []string{"f"}},
		"binary":                     {[3]files{{"f": text("a", "\x00", "c")}, {"f": text("A", "\x00", "c")}, {"f": text("a", "\x00", "C")}}, []string{"f"}},
		"renamed two ways":           {[3]files{{"f": base}, {"g": base}, {"h": base}}, []string{"f"}},
		"deleted by both":            {[3]files{{"f": base, "g": base}, {"g": ours}, {"g": base}}, nil},
		"added to a moved one":       {[3]files{{"d/f": base}, {"e/f": base}, {"d/f": base, "d/g": ours}}, []string{"d/g"}},
		"a driver":                   {with("*.lock -merge"), []string{"d/f.lock"}},
		"another file's driver":      {with("*.png binary"), nil},
		"a driver through macro":     {with("[attr]locked merge=binary\n*.lock locked"), []string{"d/f.lock"}},
		"a macro that is not used":   {with("[attr]locked merge=binary"), nil},
		"an unknown driver":          {with("*.lock merge=npm"), nil},
		"another folder's driver":    {with("vendor/* binary\n*.[pP]ng binary"), nil},
		"renamed by both":            {[3]files{{"f": base}, {"g": ours}, {"g": theirs}}, nil},
		"deleted beside an addition": {[3]files{{"f": base}, {"g": text("other")}, {}}, nil},
		"renamed and edited":         {[3]files{{"f": base}, {"d/g": base}, {"f": theirs}}, nil},
		"renamed to one of two":      {[3]files{{"f": base}, {"g": base, "h": base}, {"f": theirs}}, []string{"f"}},
		"added to an emptied one":    {[3]files{{"d/f": base, "g": ours}, {"g": ours}, {"d/f": base, "d/h": text("other"), "g": ours}}, nil},
		"added below a moved one":    {[3]files{{"d/f": base, "d/e/g": text("g")}, {"x/f": base}, {"d/f": base, "d/e/g": text("g"), "d/e/h": ours}}, []string{"d/e/h"}},
		"made a folder by both":      {[3]files{{"f": base}, {"f/g": text("other"), "h": text("h")}, {"f/g": text("other")}}, nil},
		"made a file by both":        {[3]files{{"f/g": base}, {"f": text("other"), "h": text("h")}, {"f": text("other")}}, nil},
		"a file and a folder":        {[3]files{{"g": base}, {"f": text("other"), "g": base}, {"f/g": text("h"), "g": base}}, []string{"f"}},
		"a long text":                {[3]files{{"f": text("a", long, "c")}, {"f": text("A", long, "c")}, {"f": text("a", long, "C")}}, nil},
		"moved with other line ends": {movedToLF("h binary"), nil},
		"such a move of a binary":    {movedToLF("f binary"), []string{"f"}},
		"deleted and edited":         {[3]files{{"f": base}, {}, {"f": theirs}}, []string{"f"}},
	} {
		t.Run(name, func(t *testing.T) {
			repo := gittest.New(t)
			pair, s := importCases(repo, [][3]files{c.trees})[0], openStore(t, repo)
			_, err := merge.Trees(t.Context(), s, repo.ID("refs/cases/0/0^{tree}"), s.commit(pair[0]).Tree, s.commit(pair[1]).Tree)
			conflict := &merge.Conflict{}
			if (err != nil && !errors.As(err, &conflict)) || !slices.Equal(conflict.Paths, c.want) {
				t.Errorf("got %v, want conflicts in %q", err, c.want)
			}
		})
	}
}

func TestRelateAgreesWithGit(t *testing.T) {
	repo, r := gittest.New(t), rand.New(rand.NewPCG(1, 0))
	var stream bytes.Buffer
	const commits = 60
	for n := 1; n <= commits; n++ {
		fmt.Fprintf(&stream, "commit refs/heads/%d\nmark :%d\ncommitter A <a@example.com> %d +0000\ndata 0\n", n, n, 1e9+n)
		for _, kind := range []string{"from", "merge"}[:min(n-1, 1+r.IntN(2))] {
			fmt.Fprintf(&stream, "%s :%d\n", kind, max(1, n-1-r.IntN(8)))
		}
	}
	repo.Pipe(stream.Bytes(), "fast-import", "--quiet")
	s, several := openStore(t, repo), 0
	for range 60 {
		a, b := repo.ID(fmt.Sprint("heads/", 1+r.IntN(commits))), repo.ID(fmt.Sprint("heads/", 1+r.IntN(commits)))
		listed := 0
		got, err := merge.Relate(t.Context(), s, a, b, func(git.ID) error { listed++; return nil })
		var bases []string
		for _, id := range got.Bases {
			bases = append(bases, id.String())
		}
		wantBases := strings.Fields(repo.Git("merge-base", "--all", a.String(), b.String()))
		wantCounts := repo.Git("rev-list", "--count", "--left-right", a.String()+"..."+b.String())
		slices.Sort(bases)
		slices.Sort(wantBases)
		if err != nil || !slices.Equal(bases, wantBases) || fmt.Sprintf("%d\t%d", got.Ours, listed) != wantCounts || listed != got.Theirs {
			t.Errorf("%v and %v: got %+v, %v; want %v and %q", a, b, got, err, wantBases, wantCounts)
		}
		several += len(bases) / 2
	}
	if several == 0 {
		t.Error("no pair had several bases")
	}
}
