package upload_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// The runner has only main, and names its 16 newest commits. The branch forked before those.
func TestFetchTakesOneRoundUnlessAnotherCouldSaveMuch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		olderLines, newerLines []int // what each commit adds, before and after main's
		rounds                 int64
	}{
		"one large commit":    {olderLines: []int{1000}, rounds: 1},
		"large, new commits":  {newerLines: []int{1000, 1000, 1000}, rounds: 1},
		"small, old commits":  {olderLines: []int{5, 5, 5}, newerLines: []int{1000}, rounds: 1},
		"a large, old commit": {olderLines: []int{1000}, newerLines: []int{5}, rounds: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newProject(t, 1)
			add := func(counts []int) {
				for _, count := range counts {
					p.commit("agent", 1, func() { p.put("agent", fmt.Sprint(p.clock), p.lines(count)) })
				}
			}
			p.commit("main", 1, func() { p.edit("main", "README") })
			p.fork("agent")
			add(c.olderLines)
			p.commit("main", 20, func() { p.edit("main", "README") })
			add(c.newerLines)
			p.push("git")
			r := p.newRunner("2", "")
			p.rounds.Store(0)
			r.fetch("agent")
			if got := p.rounds.Load(); got != c.rounds {
				t.Errorf("it took %d rounds, want %d", got, c.rounds)
			}
		})
	}
}

// fetchReading fetches a commit for a client that has another, and returns the bytes of the bodies that were read.
func (h *host) fetchReading(objects *pack.Set, want, have git.ID) int64 {
	meter := &workMeter{limit: math.MaxInt64}
	request := v2Request("fetch", "want "+want.String(), "have "+have.String(), "thin-pack", "ofs-delta")
	if _, err := h.try(h.t.Context(), &snapshot{objects: pack.NewSet(nil, objects.Files()...).Metered(meter)}, 2, request); err != nil {
		h.t.Error(err)
	}
	return meter.bytes.Load()
}

// Git has found no delta for the asset, so the server need not read either version to look for one.
func TestFetchOfAPushByGitReadsNoFile(t *testing.T) {
	t.Parallel()
	p := newProject(t, 1)
	for i := range 2 {
		p.commit("main", 1, func() {
			p.put("main", "asset", p.binary(200_000))
			p.put("main", "code", p.branches["main"]["code"]+p.lines(1000-990*i))
			for j := range 10 * (1 - i) {
				p.put("main", fmt.Sprint("file", j), "")
			}
		})
		p.push("git")
	}
	if read := p.fetchReading(p.snapshot().objects, p.origin.ID("main"), p.origin.ID("main~1")); read > 10_000 {
		t.Errorf("it read %d bytes, want only commits and trees", read)
	}
}

// twoVersions stores two commits, whose files are all whole.
func twoVersions(t *testing.T, files int, content func(file, version int) string) (_ *pack.Set, tip, first git.ID) {
	var p storedPack
	var commits []git.ID
	for version := range 2 {
		var tree strings.Builder
		for file := range files {
			tree.WriteString(treeEntry("100644", fmt.Sprintf("%04d", file), p.add(git.TypeBlob, content(file, version))))
		}
		commits = append(commits, p.commit(p.add(git.TypeTree, tree.String()), slices.Clone(commits)...))
	}
	return p.set(t), commits[1], commits[0]
}

// Each file takes a thousandth of its size to store, and to send.
func TestSmallPushCannotMakeAFetchSearchForLong(t *testing.T) {
	t.Parallel()
	const files, fileBytes = 40, 4 << 20
	objects, tip, first := twoVersions(t, files, func(file, version int) string { return fmt.Sprint(strings.Repeat("x", fileBytes), file, version) })
	if read := newProject(t, 1).fetchReading(objects, tip, first); read > 96<<20 {
		t.Errorf("it read %d MiB, want a bound that does not depend on the files' sizes", read>>20)
	}
}

func TestFilesThatShareNothingAreSoonLeftAlone(t *testing.T) {
	t.Parallel()
	const files, fileBytes = 500, 10_000
	p := newProject(t, 1)
	objects, tip, first := twoVersions(t, files, func(int, int) string { return p.binary(fileBytes) })
	if tries := p.fetchReading(objects, tip, first) / (2 * fileBytes); tries > files/8 {
		t.Errorf("it tried %d deltas for %d files, and none paid", tries, files)
	}
}

func TestManyFetchesMakeOneLargeDeltaOnce(t *testing.T) {
	t.Parallel()
	p := newProject(t, 1)
	text := p.lines(100_000)
	objects, tip, first := twoVersions(t, 1, func(_, version int) string { return fmt.Sprint(text, version) })
	var fetches sync.WaitGroup
	reads := make([]int64, 16)
	for i := range reads {
		fetches.Go(func() { reads[i] = p.fetchReading(objects, tip, first) })
	}
	fetches.Wait()
	if readers := slices.DeleteFunc(reads, func(read int64) bool { return read < int64(len(text)) }); len(readers) != 1 {
		t.Errorf("%d fetches read the file, want 1", len(readers))
	}
}
