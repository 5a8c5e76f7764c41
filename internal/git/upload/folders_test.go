package upload_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/gittest"
)

// wideOrigin returns a tree of 64 folders, three deep, with files at every level. Edit commits some changes to it.
func wideOrigin(t *testing.T, random *rand.Rand) (origin *gittest.Repo, edit func(files int)) {
	origin = gittest.New(t)
	text := noise(2000)
	edit = func(count int) {
		files := map[string]string{}
		for range count {
			parts := []string{fmt.Sprint("a", random.IntN(4)), fmt.Sprint("b", random.IntN(4)), fmt.Sprint("c", random.IntN(4))}
			folder := path.Join(parts[:min(3, random.IntN(12))]...)
			files[path.Join(folder, fmt.Sprint("f", random.IntN(3)))] = fmt.Sprint(text[:random.IntN(2)*2000], random.Int())
		}
		origin.Commit(files)
	}
	edit(400)
	return origin, edit
}

// neededBy lists the objects of a commit that a sparse clone needs: every tree, and those blobs of some folders that are under limit.
func neededBy(origin *gittest.Repo, rev string, folders []string, limit int) []string {
	isChecked := func(dir string) bool {
		return dir == "." || slices.ContainsFunc(folders, func(f string) bool {
			return strings.HasPrefix(dir+"/", f+"/") || strings.HasPrefix(f, dir+"/")
		})
	}
	ids := strings.Fields(origin.Git("rev-parse", rev, rev+"^{tree}"))
	for line := range strings.SplitSeq(strings.TrimSuffix(origin.Git("ls-tree", "-rtlz", rev), "\x00"), "\x00") {
		about, name, _ := strings.Cut(line, "\t")
		fields, size := strings.Fields(about), 0
		fmt.Sscan(fields[3], &size)
		if fields[1] == "tree" || (fields[1] == "blob" && size < limit && isChecked(path.Dir(name))) {
			ids = append(ids, fields[2])
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// objectsFor asks for a pack, checks that it stands alone, and lists it.
func (h *host) objectsFor(arguments ...string) []string {
	h.t.Helper()
	client := gittest.New(h.t)
	client.Pipe(h.ask(2, v2Request("fetch", append(arguments, "ofs-delta", "thin-pack", "done")...)).bands[1], "index-pack", "--stdin")
	checkNoDuplicates(h.t, client)
	return strings.Fields(client.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)"))
}

func TestAShallowCloneGetsAllTreesAndOnlyItsFiles(t *testing.T) {
	t.Parallel()
	origin, edit := wideOrigin(t, rand.New(rand.NewPCG(1, 1)))
	// One tree is beside the folders, above a folder and inside one.
	origin.Commit(map[string]string{"same/x/y": "y", "same/z/y": "z", "a1/b1/same/x/y": "y", "a1/b1/same/z/y": "z", "odd, 5%: name/d/f": "odd"})
	h := newHost(t, origin)
	for _, derives := range []bool{false, true, false} { // no snapshot pack, a current one, and an old one
		edit(30)
		h.publish()
		if derives {
			h.derive("main")
		}
		want := "want " + origin.Git("rev-parse", "main")
		for _, folders := range [][]string{{"a1/b1"}, {"same/x", "a1"}, {"a0/b2/c1", "a0", "absent/too"}, {"."}, {"f0"}, {"odd, 5%: name"}} {
			if got, needed := h.objectsFor(want, "deepen 1", "filter "+cone.Filter(folders)), neededBy(origin, "main", folders, 1<<30); !slices.Equal(got, needed) {
				t.Errorf("%q got %d objects, and needs %d", folders, len(got), len(needed))
			}
		}
		got := h.objectsFor(want, "deepen 1", "filter combine:blob:limit=1000+"+cone.FilterPrefix+"a2/")
		if needed := neededBy(origin, "main", []string{"a2"}, 1000); !slices.Equal(got, needed) {
			t.Errorf("with a limit it got %d objects, and needs %d", len(got), len(needed))
		}
	}
}

// Servers of format 9 left trees out.
func TestATreeThatWasLeftOutBringsThoseOfTheShallowCommits(t *testing.T) {
	t.Parallel()
	origin, edit := wideOrigin(t, rand.New(rand.NewPCG(2, 2)))
	edit(100)
	edit(100)
	origin.Commit(map[string]string{"later/d/f": "later"})
	h := newHost(t, origin)
	h.publish()
	h.derive("main")
	id := func(rev string) string { return origin.Git("rev-parse", rev) }
	treesOf := func(revs ...string) []string {
		return slices.Sorted(slices.Values(strings.Fields(origin.Git(append([]string{"rev-list", "--objects", "--no-object-names", "--filter=blob:none"}, revs...)...))))
	}
	for name, c := range map[string]struct{ want, filter, expected string }{
		"one that was left out":         {"main~3:a1/b1", "blob:none", "main~3^{tree} main~1^{tree}"},
		"one of no shallow commit":      {"main:later", "blob:none", "main:later"},
		"a commit's, as tree:0 lacks":   {"main~3^{tree}", "blob:none", "main~3^{tree}"},
		"one with the filter of folder": {"main~3:a1/b1", cone.FilterPrefix + "a0", "main~3:a1/b1"},
	} {
		unknown := strings.Repeat("1", len(id("main")))
		got := h.objectsFor("want "+id(c.want), "shallow "+id("main~3"), "shallow "+id("main~1"), "shallow "+unknown, "filter "+c.filter)
		if expected := treesOf(strings.Fields(c.expected)...); !slices.Equal(got, expected) {
			t.Errorf("%s: got %d trees, want %d", name, len(got), len(expected))
		}
	}
}

// A sparseJob is stock Git with a sparse index.
type sparseJob struct {
	*gittest.Repo
	t       *testing.T
	host    *host
	folders []string
}

func newSparseJob(t *testing.T, h *host, version string, depth int, folders ...string) *sparseJob {
	j := &sparseJob{gittest.New(t), t, h, folders}
	if err := os.RemoveAll(filepath.Join(j.Dir, ".git")); err != nil {
		t.Fatal(err)
	}
	clone := []string{"clone", "-c", "protocol.version=" + version, "--template=", "--no-checkout", "--filter=" + cone.Filter(folders), h.url, "."}
	if depth > 0 {
		clone = append(clone, fmt.Sprint("--depth=", depth))
	}
	j.Git(clone...)
	j.Git(append([]string{"sparse-checkout", "set", "--cone", "--sparse-index"}, folders...)...)
	return j
}

// do runs a command that may fetch so many times.
func (j *sparseJob) do(fetches int64, command string) string {
	j.t.Helper()
	before := j.host.rounds.Load()
	out := j.Git(strings.Fields(command)...)
	if made := j.host.rounds.Load() - before; made > fetches {
		j.t.Fatalf("git %s fetched %d times, and may %d", command, made, fetches)
	}
	return out
}

// checkOut moves to the origin's main, which has been fetched.
func (j *sparseJob) checkOut(fetches int64) {
	j.t.Helper()
	j.do(fetches, "checkout -q --detach "+j.host.origin.Git("rev-parse", "main"))
	if status := j.do(0, "status --porcelain"); status != "" {
		j.t.Fatalf("the checkout is not clean: %s", status)
	}
	for name := range strings.SplitSeq(j.host.origin.Git(append([]string{"ls-files", "--"}, j.folders...)...), "\n") {
		if name != "" && readFile(j.Repo, name) != readFile(j.host.origin, name) {
			j.t.Fatalf("%s differs", name)
		}
	}
}

func (j *sparseJob) listFiles() {
	j.t.Helper()
	if j.do(0, "ls-files --stage") != j.host.origin.Git("ls-files", "--stage") {
		j.t.Fatal("the index differs")
	}
}

func TestASparseJobFetchesLittle(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string]func(j *sparseJob, next func()){
		"follows its branch": func(j *sparseJob, next func()) {
			for _, fetch := range []string{"fetch", "fetch --depth=1", "fetch --depth=2", "fetch --depth=1"} {
				next()
				j.do(2, fetch)
				j.checkOut(0)
			}
			j.listFiles()
			next()
			j.do(2, "fetch --depth=1")
			j.checkOut(0)
			j.listFiles()
		},
		"gets a folder from outside": func(j *sparseJob, next func()) {
			j.host.origin.Git("mv", "a3/b0", "a1/b1/moved")
			j.host.origin.Git("mv", "a2/b2", "beside")
			next()
			j.do(2, "fetch")
			j.checkOut(0)
		},
		"adds a folder": func(j *sparseJob, next func()) {
			j.do(1, "sparse-checkout add a2/b2")
			j.folders = append(j.folders, "a2/b2")
			next()
			j.do(2, "fetch")
			j.checkOut(1)
			j.listFiles()
		},
		"changes its filter": func(j *sparseJob, next func()) {
			j.folders = []string{"a3"}
			j.Git("config", "remote.origin.partialCloneFilter", cone.Filter(j.folders))
			next()
			j.do(2, "fetch")
			j.do(2, "sparse-checkout set a3")
			j.checkOut(1)
		},
		"deepens": func(j *sparseJob, next func()) {
			j.do(2, "fetch --deepen=2")
			j.do(0, "log -p -- a1/b1")
			j.listFiles()
			j.do(0, "log --raw --no-renames")
		},
		"gets all history": func(j *sparseJob, next func()) {
			j.do(2, "fetch --unshallow")
			j.listFiles()
			j.do(0, "log --raw --no-renames")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin, edit := wideOrigin(t, rand.New(rand.NewPCG(3, 3)))
			for range 3 {
				edit(40)
			}
			h := newHost(t, origin)
			h.publish()
			h.derive("main~1")
			j := newSparseJob(t, h, "2", 1, "a1/b1")
			j.checkOut(0)
			steps(j, func() { edit(40); h.publish() })
			j.do(0, "fsck --no-dangling")
			checkNoDuplicates(t, j.Repo)
		})
	}
}

func TestTheFilterOfFoldersServesAnyDepthAndProtocol(t *testing.T) {
	t.Parallel()
	origin, edit := wideOrigin(t, rand.New(rand.NewPCG(4, 4)))
	for range 4 {
		edit(40)
	}
	h := newHost(t, origin)
	h.publish()
	for _, c := range []struct {
		version  string
		depth    int
		forFiles int64
	}{{"0", 1, 0}, {"2", 3, 0}, {"2", 0, 1}, {"2", 50, 1}} {
		j := newSparseJob(t, h, c.version, c.depth, "a0", "a2/b1/c1")
		j.checkOut(c.forFiles)
		j.listFiles()
	}
}
