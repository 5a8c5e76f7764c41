package upload_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/gittest"
)

var sizeSeeds = flag.Uint64("size-seeds", 6, "how many stories TestFetchesAreAsSmallAsStockGits tells")

// A project is a repository that people work on. Its origin keeps every object loose, so stock Git searches for each delta afresh.
type project struct {
	*host
	*rand.Rand
	branches map[string]map[string]string // the files of each, by path
	clock    int
	// changes is the lines for git fast-import of the next commit.
	changes strings.Builder
}

func newProject(t *testing.T, seed uint64) *project {
	p := &project{host: newHost(t, gittest.New(t)), Rand: rand.New(rand.NewPCG(seed, 3))}
	p.branches = map[string]map[string]string{"main": {}}
	p.origin.Git("config", "fastimport.unpackLimit", "1000000")
	return p
}

// lines returns text that compresses to about half, as a lock file does.
func (p *project) lines(count int) string {
	var text strings.Builder
	for range count {
		fmt.Fprintf(&text, "%016x%016x%016x\n", p.Uint64(), p.Uint64(), p.Uint64())
	}
	return text.String()
}

// binary returns bytes that do not compress.
func (p *project) binary(size int) string {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(p.Uint32())
	}
	return string(data)
}

// edited replaces a few bytes with a line.
func (p *project) edited(text string) string {
	at := p.IntN(len(text) + 1)
	return text[:at] + p.lines(1) + text[min(len(text), at+p.IntN(80)):]
}

func (p *project) put(branch, path, content string) {
	p.branches[branch][path] = content
	fmt.Fprintf(&p.changes, "M 100644 inline %s\ndata %d\n%s\n", path, len(content), content)
}

func (p *project) edit(branch, path string) { p.put(branch, path, p.edited(p.branches[branch][path])) }

func (p *project) fork(branch string) {
	p.branches[branch] = maps.Clone(p.branches["main"])
	p.origin.Git("branch", "-f", branch, "main")
}

// commit makes some commits, a minute apart. Each has what change puts.
func (p *project) commit(branch string, count int, change func()) {
	var script []byte
	for i := range count {
		p.changes.Reset()
		change()
		script = fmt.Appendf(script, "commit refs/heads/%s\ncommitter A <a@b> %d +0000\ndata 7\nchange\n", branch, 1_700_000_000+60*p.clock)
		if i == 0 && p.clock > 0 {
			script = fmt.Appendf(script, "from refs/heads/%s^0\n", branch)
		}
		script = append(script, p.changes.String()...)
		p.clock++
	}
	p.origin.Pipe(script, "fast-import", "--quiet")
}

// amend gives the tip of a branch another message.
func (p *project) amend(branch string) {
	p.setTip(branch, "-m", "amended", "-p", branch+"~1", branch+"^{tree}")
}

// mergeInto merges main and another branch, into one of them. The result has the other's own folder, and the rest from main.
func (p *project) mergeInto(target, branch string) {
	files := maps.Clone(p.branches["main"])
	maps.DeleteFunc(files, func(path, _ string) bool { return strings.HasPrefix(path, branch+"/") })
	for path, content := range p.branches[branch] {
		if strings.HasPrefix(path, branch+"/") {
			files[path] = content
		}
	}
	entries := slices.DeleteFunc(strings.Split(p.origin.Git("ls-tree", "main"), "\n"), func(e string) bool { return strings.HasSuffix(e, "\t"+branch) })
	list := strings.TrimSpace(strings.Join(append(entries, p.origin.Git("ls-tree", branch, branch)), "\n"))
	tree := strings.TrimSpace(string(p.origin.Pipe([]byte(list), "mktree")))
	p.branches[target] = files
	p.setTip(target, "-m", "merge", "-p", target, "-p", map[bool]string{true: branch, false: "main"}[target == "main"], tree)
}

func (p *project) setTip(branch string, commitTreeArguments ...string) {
	origin := *p.origin
	origin.Env = []string{fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", 1_700_000_000+60*p.clock)}
	p.clock++
	origin.Git("update-ref", "refs/heads/"+branch, origin.Git(append([]string{"commit-tree"}, commitTreeArguments...)...))
}

// pushers has the options of git pack-objects that make what each stores. Libraries send no thin packs, and the API makes no deltas.
var pushers = map[string][]string{"git": {"--thin"}, "library": nil, "api": {"--window=0"}}

func (p *project) push(pusher string) {
	p.storeAs(func(revs ...string) []byte {
		return p.origin.Pipe([]byte(strings.Join(revs, "\n")+"\n"), append([]string{"pack-objects", "-q", "--revs", "--delta-base-offset", "--stdout"}, pushers[pusher]...)...)
	}, "--all")
	p.publish()
}

// repack merges the packs from the first'th on, as upkeep does, and gives all packs graphs.
func (p *project) repack(first int) {
	old := p.snapshot()
	objects := gittest.Merge(p.t, old.objects, first, len(old.objects.Files()), p.origin.ID("main"))
	p.mu.Lock()
	p.current = &snapshot{refs: old.refs, objects: objects, version: old.version}
	p.mu.Unlock()
	p.addGraphs(0, first+1)
}

// A runner is a CI machine that keeps its clone, once from Kedge and once from stock Git.
type runner struct {
	*project
	version string
	clones  [2]*gittest.Repo
	// fetchOptions goes with each fetch.
	fetchOptions string
}

func (p *project) newRunner(version, cloneOptions string) *runner {
	r := &runner{project: p, version: version}
	if strings.Contains(cloneOptions, "--depth=1") {
		r.fetchOptions = "--depth=1"
	}
	for i := range r.clones {
		r.clones[i] = gittest.New(p.t)
		if err := os.RemoveAll(filepath.Join(r.clones[i].Dir, ".git")); err != nil {
			p.t.Fatal(err)
		}
	}
	r.run("clone -q --template= --no-checkout --single-branch " + cloneOptions + " URL .")
	return r
}

func (r *runner) fetch(branch string) {
	r.t.Helper()
	r.run(fmt.Sprintf("fetch -q %s origin +%s:refs/remotes/origin/%[2]s", r.fetchOptions, branch))
}

// run runs a command in both clones. A delta on a base that a partial clone lacks shows as one more request.
func (r *runner) run(command string) {
	r.t.Helper()
	sent, stockSent, posts, stockPosts := r.sent.Load(), r.stockSent.Load(), r.posts.Load(), r.stockPosts.Load()
	for i, url := range []string{r.url, r.stockURL} {
		r.clones[i].Git(strings.Fields("-c protocol.version=" + r.version + " " + strings.Replace(command, "URL", url, 1))...)
	}
	sent, stockSent = r.sent.Load()-sent, r.stockSent.Load()-stockSent
	posts, stockPosts = r.posts.Load()-posts, r.stockPosts.Load()-stockPosts
	report := r.t.Logf
	if sent > stockSent*3/2+4096 || posts > stockPosts {
		report = func(format string, args ...any) { r.t.Errorf("too much: "+format, args...) }
	}
	report("v%s %s: %d bytes in %d requests; stock Git sends %d in %d", r.version, command, sent, posts, stockSent, stockPosts)
	if got, want := r.clones[0].Git("for-each-ref"), r.clones[1].Git("for-each-ref"); got != want {
		r.t.Fatalf("after %s the refs are\n%s\nwant\n%s", command, got, want)
	}
}

func (r *runner) check() {
	r.clones[0].Git("fsck", "--strict", "--no-dangling")
	checkNoDuplicates(r.t, r.clones[0])
}

// change makes one commit's changes, of the kinds that agents make.
func (p *project) change(branch string) {
	paths := slices.Sorted(maps.Keys(p.branches[branch]))
	own := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !strings.HasPrefix(path, branch+"/") })
	switch kind := p.IntN(16); {
	case kind < 3:
		p.edit(branch, "deps.lock")
	case kind == 3:
		p.edit(branch, "assets/data.bin")
	case kind == 4:
		p.put(branch, fmt.Sprint(branch, "/fixture", p.clock), p.binary(1000+p.IntN(60_000)))
	case kind == 5:
		p.put(branch, fmt.Sprint(branch, "/new", p.clock), p.lines(1+p.IntN(400)))
	case kind == 6:
		text := p.lines(100 + p.IntN(200))
		for i := range 4 {
			p.put(branch, fmt.Sprint(branch, "/generated", p.clock, "/", i), p.edited(text))
		}
	case kind == 7 && len(own) > 0:
		from, to := own[p.IntN(len(own))], fmt.Sprint(branch, "/moved", p.clock)
		p.put(branch, to, p.branches[branch][from])
		delete(p.branches[branch], from)
		fmt.Fprintf(&p.changes, "D %s\n", from)
	case kind < 11 && len(own) > 0:
		p.edit(branch, own[p.IntN(len(own))])
	default:
		for range 1 + p.IntN(3) {
			p.edit(branch, paths[p.IntN(len(paths))])
		}
	}
}

// Each seed tells a story of pushes and upkeep, which runners of every kind follow.
func TestFetchesAreAsSmallAsStockGits(t *testing.T) {
	long.Test(t)
	for seed := range *sizeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newProject(t, seed)
			one := func(choices ...string) string { return choices[p.IntN(len(choices))] }
			p.commit("main", 1, func() {
				p.put("main", "deps.lock", p.lines(4000))
				p.put("main", "assets/data.bin", p.binary(80_000))
				for i := range 200 {
					p.put("main", fmt.Sprintf("src/%d/%d/file%d", i%4, i%5, i), p.lines(1+p.IntN(60)))
					p.put("main", fmt.Sprintf("wide/%d.json", i), p.lines(1))
				}
			})
			p.commit("main", 20, func() { p.change("main") })
			p.push("git")
			var runners []*runner
			for _, options := range []string{"", "--depth=1", one("--filter=blob:none", "--filter=blob:limit=20k"), one("--filter=tree:0", "--depth=1 --filter=blob:none", "--depth=5")} {
				runners = append(runners, p.newRunner(one("2", "2", "0"), options))
			}
			for range 24 {
				branch, pusher, count := one("main", "main", "a", "b", "c"), one("git", "library", "api"), []int{1, 1, 1, 1, 3, 6, 20, 20 + 280*int(seed%3/2)}[p.IntN(8)]
				if p.branches[branch] == nil || (branch != "main" && p.IntN(8) == 0) {
					p.fork(branch)
				}
				switch rewrite := p.IntN(6); {
				case branch == "main":
				case rewrite == 0:
					p.amend(branch)
				case rewrite == 1:
					p.mergeInto(one("main", branch), branch)
				}
				p.commit(branch, count, func() { p.change(branch) })
				p.push(pusher)
				t.Logf("%s pushes %d commits to %s", pusher, count, branch)
				if packs := len(p.snapshot().objects.Files()); p.IntN(5) == 0 {
					first := p.IntN(2) * p.IntN(packs-1)
					p.repack(first)
					t.Logf("the packs from %d on are merged", first)
				}
				for _, r := range runners {
					if p.IntN(2) == 0 {
						continue
					}
					r.fetch(branch)
					switch step := p.IntN(8); {
					case step == 0:
						r.run("checkout -q --detach origin/" + branch)
					case step == 1 && r.fetchOptions != "":
						r.run(fmt.Sprintf("fetch -q --depth=%s origin +%s:refs/remotes/origin/%[2]s", one("2", "10", "50"), branch))
					case step == 2 && r.fetchOptions == "":
						r.run("diff --stat origin/" + branch + "~1 origin/" + branch)
					}
				}
			}
			for _, r := range runners {
				r.run("fetch -q " + r.fetchOptions + " origin +refs/heads/*:refs/remotes/origin/*")
				if readFile(r.clones[0], ".git/shallow") != "" {
					r.run("fetch -q --unshallow")
				}
				r.check()
			}
		})
	}
}

func TestSmallChangesToLargeThingsMakeSmallFetches(t *testing.T) {
	for name, story := range map[string]func(*project) *runner{
		"a branch that is older than the commits that Git names first": func(p *project) *runner { return p.followBranchAndMain(20) },
		"a branch that forked just before those":                       func(p *project) *runner { return p.followBranchAndMain(16) },
		"small folders from the API": func(p *project) *runner {
			p.commit("main", 1, func() {
				for i := range 30 {
					p.put("main", fmt.Sprint(strings.Repeat("d/", i/5), i), p.lines(1))
				}
			})
			p.push("api")
			r := p.newRunner("2", "")
			p.commit("main", 40, func() { p.put("main", "d/d/d/d/d/29", fmt.Sprint(p.clock)) })
			p.push("api")
			r.fetch("main")
			return r
		},
		"a branch among others at depth 1": func(p *project) *runner {
			r := p.newRunner("2", "--depth=1")
			for i, branch := range []string{"agent", "b", "c"} {
				p.fork(branch)
				p.commit(branch, 1+2*min(i, 1), func() { p.put(branch, branch, p.binary(50_000)) })
				p.push("git")
				r.fetch(branch)
			}
			p.commit("agent", 2, func() { p.edit("agent", "agent") })
			p.push("git")
			r.fetch("agent")
			return r
		},
		"a change that is reverted": func(p *project) *runner {
			p.addLargeFolder()
			r := p.newRunner("2", "")
			p.commit("main", 1, func() { p.edit("main", "recipes/500") })
			p.push("git")
			p.commit("main", 1, func() { p.put("main", "recipes/500", "500") })
			p.push("git")
			r.fetch("main")
			return r
		},
		"similar files from the API": func(p *project) *runner {
			r, text := p.newRunner("2", ""), p.lines(1000)
			p.commit("main", 5, func() { p.put("main", fmt.Sprint("copy", p.clock), p.edited(text)) })
			p.push("api")
			r.fetch("main")
			return r
		},
		"versions that are stored whole": func(p *project) *runner { return p.followEdits("", "api", p.lines(8000), 10, false) },
		"versions from a library":        func(p *project) *runner { return p.followEdits("", "library", p.lines(8000), 10, false) },
		"versions that were repacked":    func(p *project) *runner { return p.followEdits("", "git", p.lines(8000), 10, true) },
		"more versions than a layer has deltas for": func(p *project) *runner {
			r := p.followEdits("", "git", p.lines(8000), 0, false)
			p.commit("main", 300, func() { p.edit("main", "README") })
			p.commit("main", 30, func() { p.put("main", "file", p.branches["main"]["file"]+p.lines(1)) })
			p.push("api")
			p.repack(0)
			p.sent.Store(0)
			r.fetch("main")
			if sent := p.sent.Load(); sent > 150_000 { // Stock Git may send the file whole.
				p.t.Errorf("it took %d bytes, want a delta on the client's version", sent)
			}
			return r
		},
		"a file that does not compress": func(p *project) *runner { return p.followEdits("", "api", p.binary(400_000), 1, false) },
		"a large file at depth 1":       func(p *project) *runner { return p.followEdits("--depth=1", "git", p.lines(60_000), 2, false) },
		"a file under the filter's limit": func(p *project) *runner {
			return p.followEdits("--filter=blob:limit=1m", "git", p.lines(8000), 2, false)
		},
		"a large folder in a blobless clone": func(p *project) *runner {
			p.addLargeFolder()
			r := p.newRunner("2", "--filter=blob:none")
			p.commit("main", 1, func() { p.edit("main", "recipes/500") })
			p.push("git")
			r.fetch("main")
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newProject(t, 1)
			p.commit("main", 1, func() { p.put("main", "README", p.lines(1)) })
			p.push("git")
			story(p).check()
		})
	}
}

// Such a client lacks bases that pass the filter. Git asks for them all at once.
func TestPartialCloneThatWidensItsFilterAsksOnceForBases(t *testing.T) {
	for cloned, fetched := range map[string]string{"tree:0": "blob:none", "blob:none": "blob:limit=1m"} {
		t.Run(cloned, func(t *testing.T) {
			t.Parallel()
			p := newProject(t, 1)
			editAll := func() {
				for i := range 200 {
					path := fmt.Sprint(i%10, "/", i)
					p.put("main", path, cmp.Or(p.branches["main"][path], p.lines(20))+p.lines(i/190))
				}
			}
			p.commit("main", 1, editAll)
			p.push("git")
			r := p.newRunner("2", "--filter="+cloned)
			p.commit("main", 1, editAll)
			p.push("git")
			r.fetchOptions = "--filter=" + fetched
			p.rounds.Store(0)
			r.fetch("main")
			if rounds := p.rounds.Load(); rounds != 2 {
				t.Errorf("it took %d fetches, want one, and one for the bases", rounds)
			}
			r.check()
		})
	}
}

// followBranchAndMain has a runner fetch a large branch, then some commits of main, and then a small change to the branch.
func (p *project) followBranchAndMain(commits int) *runner {
	r := p.newRunner("2", "")
	p.fork("agent")
	p.commit("agent", 1, func() { p.put("agent", "fixture", p.binary(400_000)) })
	p.commit("main", commits, func() { p.edit("main", "README") })
	p.push("git")
	r.fetch("agent")
	r.fetch("main")
	p.commit("agent", 1, func() { p.edit("agent", "README") })
	p.push("git")
	r.fetch("agent")
	return r
}

// addLargeFolder pushes a thousand files in the folder "recipes".
func (p *project) addLargeFolder() {
	p.commit("main", 1, func() {
		for i := range 1000 {
			p.put("main", fmt.Sprint("recipes/", i), fmt.Sprint(i))
		}
	})
	p.push("git")
}

// followEdits has a runner fetch some edits of a file that it has.
func (p *project) followEdits(cloneOptions, pusher, content string, edits int, repack bool) *runner {
	p.commit("main", 1, func() { p.put("main", "file", content) })
	p.push(pusher)
	r := p.newRunner("2", cloneOptions)
	for _, count := range []int{edits / 2, edits - edits/2} {
		p.commit("main", count, func() { p.edit("main", "file") })
		p.push(pusher)
	}
	if repack {
		p.repack(0)
	}
	r.fetch("main")
	return r
}
