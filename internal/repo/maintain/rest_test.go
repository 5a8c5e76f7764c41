package maintain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// A workshop makes histories with stock Git, and pushes the packs that Git makes of them. Those rest old versions on newer ones.
type workshop struct {
	*world
	*rand.Rand
	stock  *gittest.Repo
	server *server
	// hosted has each repository's branches, the parent's first.
	hosted []*hosted
	// made counts commits and files, and packsLeft is how many more packs and derived files upkeep may write.
	made      int
	packsLeft atomic.Int64
	// isFast has the rounds only copy, so that a seal meets the deltas as they were pushed. So it does those of any large push.
	isFast bool
	// marks names the commits of a script that has yet to run.
	marks map[*revision]int
}

type hosted struct {
	*server
	branches map[string]*revision
}

// A revision is a commit. Nothing changes its files.
type revision struct {
	id     git.ID
	parent *revision
	files  map[string][]byte
}

func (w *world) newWorkshop(stock *gittest.Repo, seed uint64) *workshop {
	k := &workshop{world: w, Rand: rand.New(rand.NewPCG(seed, 2)), stock: stock, server: w.start()}
	k.hosted = []*hosted{{k.server, map[string]*revision{}}}
	k.server.config.Log = slog.New(slog.NewTextHandler(failing{w.T}, &slog.HandlerOptions{Level: slog.LevelWarn}))
	k.packsLeft.Store(5000)
	k.server.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put && slices.Contains(objectKinds, wal.KindOf(call.Key)) && k.packsLeft.Add(-1) < 0 {
			return errors.New("upkeep does not come to rest")
		}
		return apply()
	})
	return k
}

// failing fails its test with whatever is written to it.
type failing struct{ *testing.T }

func (f failing) Write(line []byte) (int, error) {
	f.Errorf("%s", line)
	return len(line), nil
}

// between returns a size that is as likely to have any number of bits.
func (k *workshop) between(lowBits, highBits int) int64 {
	low := int64(1) << (lowBits + k.IntN(highBits-lowBits))
	return low + k.Int64N(low)
}

func (k *workshop) drawThresholds() {
	s, spareShare := k.server, k.between(0, 6)
	s.config.SegmentBytes = k.between(18, 22)
	s.limits = thresholds{largeRepoBytes: k.between(17, 22), searchedBytes: k.between(14, 20), largeBlobPackBytes: k.between(18, 21)}
	s.config.NewBudget = func(stored, spare int64) *rewrite.Budget { return rewrite.NewBudget(stored, spare/spareShare) }
	if k.level.Format() >= wal.Format9 { // Before that, a large repository is not collected.
		s.stagedPackBytes = k.between(19, 25)
	}
	k.Logf("format %d, segments of %d, %+v, staged packs of %d", k.level.Format(), s.config.SegmentBytes, s.limits, s.stagedPackBytes)
}

func (k *workshop) content(size int) []byte {
	k.made++
	return blob(k.made, size).body
}

// commit makes a child of a revision, which may be nil, with some files changed.
func (k *workshop) commit(script *bytes.Buffer, parent *revision, changed map[string][]byte, merged ...*revision) *revision {
	k.made++
	r := &revision{parent: parent, files: map[string][]byte{}}
	fmt.Fprintf(script, "commit refs/made/%d\nmark :%[1]d\ncommitter A <a@example.com> %[1]d +0000\ndata 0\n", k.made)
	if parent != nil {
		r.files = maps.Clone(parent.files)
		if parent.id.IsZero() {
			fmt.Fprintf(script, "from :%d\n", k.marks[parent])
		} else {
			fmt.Fprintf(script, "from %v\n", parent.id)
		}
	}
	for _, other := range merged {
		fmt.Fprintf(script, "merge %v\n", other.id)
	}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		r.files[name] = changed[name]
		fmt.Fprintf(script, "M 100644 inline %s\ndata %d\n%s\n", name, len(changed[name]), changed[name])
	}
	k.marks[r] = k.made
	return r
}

// extend adds a commit for each of some changes, which are given the files so far. The first also merges some revisions.
func (k *workshop) extend(r *revision, commits int, change func(files map[string][]byte) map[string][]byte, merged ...*revision) *revision {
	var script bytes.Buffer
	var added []*revision
	k.marks = map[*revision]int{}
	for range commits {
		var files map[string][]byte
		if r != nil {
			files = r.files
		}
		r, merged = k.commit(&script, r, change(files), merged...), nil
		fmt.Fprintf(&script, "\nget-mark :%d\n", k.made)
		added = append(added, r)
	}
	for i, id := range strings.Fields(string(k.stock.Pipe(script.Bytes(), "-c", "core.compression=0", "fast-import", "--quiet"))) {
		added[i].id = must(git.ParseID(id))
	}
	return r
}

// adding is a change that makes new files.
func (k *workshop) adding(count, size int) func(map[string][]byte) map[string][]byte {
	return func(map[string][]byte) map[string][]byte {
		added := map[string][]byte{}
		for range count {
			content := k.content(size)
			added[fmt.Sprintf("%d/file%d", k.made%5, k.made)] = content
		}
		return added
	}
}

// appending is a change that adds a line to each of the newest files of a revision.
func (k *workshop) appending(r *revision, count int) func(map[string][]byte) map[string][]byte {
	number := func(name string) int { return must(strconv.Atoi(name[len("0/file"):])) }
	names := slices.SortedFunc(maps.Keys(r.files), func(a, b string) int { return number(b) - number(a) })
	return func(files map[string][]byte) map[string][]byte {
		edited := map[string][]byte{}
		for _, name := range names[:min(count, len(names))] {
			edited[name] = slices.Concat(files[name], k.content(20))
		}
		return edited
	}
}

// push sends some branches in one pack. One that is nil is deleted.
func (k *workshop) push(h *hosted, moved map[string]*revision) {
	var revs strings.Builder
	var updates []wal.Update
	for _, r := range h.branches {
		fmt.Fprintf(&revs, "^%v\n", r.id)
	}
	for _, name := range slices.Sorted(maps.Keys(moved)) {
		u := wal.Update{Name: "refs/heads/" + name}
		if old := h.branches[name]; old != nil {
			u.Old = old.id
		}
		delete(h.branches, name)
		if moved[name] != nil {
			h.branches[name], u.New = moved[name], moved[name].id
			fmt.Fprintln(&revs, u.New)
		}
		updates = append(updates, u)
	}
	data := k.stock.Pipe([]byte(revs.String()), "pack-objects", "-q", "--revs", "--thin", "--stdout", "--delta-base-offset", "--no-reuse-delta", "--threads=1", "--compression=0")
	c := h.replicas.Open(h.repo)
	defer c.Close()
	must(push.Do(k.Context(), c, push.Request{Rights: wal.MayChangeDefault, Updates: updates, Pack: bytes.NewReader(data)}))
}

func (k *workshop) pushMain(h *hosted, r *revision) { k.push(h, map[string]*revision{"main": r}) }

// work is some new files, and then some commits that edit the newest.
func (k *workshop) work(r *revision) *revision {
	if size := int(k.between(10, 19)); r == nil || k.IntN(3) > 0 {
		r = k.extend(r, 1, k.adding(1+k.IntN(min(20, (700<<10)/size)), size))
	}
	return k.extend(r, 1+k.IntN(20), k.appending(r, 1+k.IntN(3)))
}

// squashed returns a child of main that has the files of a topic too.
func (k *workshop) squashed(main, topic *revision, merged ...*revision) *revision {
	return k.extend(main, 1, func(files map[string][]byte) map[string][]byte {
		taken := maps.Clone(topic.files)
		maps.DeleteFunc(taken, func(name string, content []byte) bool { return len(files[name]) >= len(content) })
		return taken
	}, merged...)
}

func (k *workshop) step(h *hosted) {
	main, name := h.branches["main"], fmt.Sprint("topic", k.IntN(3))
	switch choice, topic := k.IntN(12), h.branches[name]; {
	case choice == 0 && main.parent != nil:
		k.Log("amend in", h.repo)
		k.pushMain(h, k.extend(main.parent, 1, func(map[string][]byte) map[string][]byte { return k.appending(main, 3)(main.files) }))
	case choice == 1 && main.parent != nil:
		k.Log("rewind in", h.repo)
		for back := 1 + k.IntN(30); back > 0 && main.parent != nil; back-- {
			main = main.parent
		}
		k.pushMain(h, main)
	case choice == 2:
		k.Log("main and a branch ahead of it in", h.repo)
		main = k.work(main)
		k.push(h, map[string]*revision{"main": main, name: k.extend(main, 1, k.appending(main, 20))})
	case choice == 3:
		k.Log("a topic, squashed, in", h.repo)
		topic = k.work(main)
		k.push(h, map[string]*revision{name: topic})
		topic = k.extend(topic, 1, k.appending(topic, 20))
		k.push(h, map[string]*revision{name: topic})
		k.pushMain(h, k.work(k.squashed(main, topic)))
	case choice == 4 && topic != nil && topic != main:
		k.Log("merge in", h.repo)
		k.pushMain(h, k.squashed(main, topic, topic))
	case choice == 5 && topic != nil:
		k.Log("delete in", h.repo)
		k.push(h, map[string]*revision{name: nil})
	case choice == 6 && len(k.hosted) < 3:
		k.Log("fork of", h.repo)
		k.hosted = append(k.hosted, &hosted{h.fork(wal.Repo(fmt.Sprint("acme/fork", len(k.hosted)))), maps.Clone(h.branches)})
	case choice == 7 && k.level.Format() >= wal.Format9:
		k.Log("purge in", h.repo)
		secret := k.content(int(k.between(10, 19)))
		leak := k.extend(main, 1, func(map[string][]byte) map[string][]byte { return map[string][]byte{"0/file0": secret} })
		k.pushMain(h, k.work(leak))
		k.rest(h)
		k.pushMain(h, main)
		h.purgeWholly(PurgeRequest{Objects: []git.ID{hashtest.Sum(git.TypeBlob, secret)}, Repos: []string{"*"}})
	case choice == 8:
		k.Log("an unrelated branch in", h.repo)
		k.push(h, map[string]*revision{name: k.work(nil)})
	default:
		k.Log("work in", h.repo)
		k.pushMain(h, k.work(main))
	}
}

// rest has the primary do all that follows a round, and then all that follows the last push.
func (k *workshop) rest(h *hosted) {
	for _, quiet := range []bool{false, true} {
		must(h.begin(cluster.Member{}, order{Repo: h.repo, Quiet: quiet, Fast: k.isFast && !quiet}))
		time.Sleep(time.Minute)
	}
}

// collectedByGit returns the size of the objects of some branches, after `git gc`.
func (k *workshop) collectedByGit(h *hosted) (size int64) {
	var revs strings.Builder
	for _, r := range h.branches {
		fmt.Fprintln(&revs, r.id)
	}
	dir := k.TempDir()
	k.stock.Pipe([]byte(revs.String()), "pack-objects", "-q", "--revs", "--delta-base-offset", "--no-reuse-delta", "--threads=1", "--compression=1", filepath.Join(dir, "pack"))
	for _, file := range must(os.ReadDir(dir)) {
		size += must(file.Info()).Size()
	}
	return size
}

func (k *workshop) logPacks(h *hosted) {
	s, line := h.state(), ""
	for _, p := range s.Packs {
		line += fmt.Sprint(" ", p.Link.Size>>10, "K")
		for i, is := range []bool{borrowed(s, p), p.LargeBlobs, p.Verbatim, p.Reversed, p.Sealing != nil, p.Sealing != nil && p.Sealing.Full} {
			if is {
				line += "-" + []string{"borrowed", "large", "verbatim", "reversed", "sealing", "full"}[i]
			}
		}
	}
	k.Logf("%s has %d sealed packs of%s", h.repo, s.SealedPacks(), line)
}

// settle fails unless one gc leaves no pack for another to write, the primary comes to rest, and the bucket has about what Git would.
func (k *workshop) settle() {
	k.Helper()
	k.outliveRetention()
	var stock int64
	for _, h := range slices.Backward(k.hosted) {
		k.logPacks(h)
		ours, theirs := h.gc().PackBytes, k.collectedByGit(h)
		k.logPacks(h)
		k.Logf("%s has %d bytes of packs, %.2f times Git's", h.repo, ours, float64(ours)/float64(theirs))
		stock += theirs
		if ours > theirs*3/2 {
			k.Errorf("%s has %d bytes of packs, and stock Git %d", h.repo, ours, theirs)
		}
	}
	if _, ours := k.usage(wal.DataPrefix); ours > stock*3/2 {
		k.Errorf("the bucket has %d bytes, and stock Git %d", ours, stock)
	}
	for _, h := range k.hosted {
		before := k.packsLeft.Load()
		if written := h.gc().WrittenBytes; k.packsLeft.Load() != before {
			k.logPacks(h)
			k.Errorf("a second gc of %s wrote %d bytes, and more than its checkpoint", h.repo, written)
		}
		k.rest(h)
		before = k.packsLeft.Load()
		k.rest(h)
		if k.packsLeft.Load() != before {
			k.Errorf("idle %s is still being repacked", h.repo)
		}
		k.checkFork(h.repo, h.branches["main"].id)
	}
}

// KEDGE_TEST_SEEDS says how many histories to try.
func TestUpkeepComesToRestWhateverItsThresholds(t *testing.T) {
	long(t)
	seeds, _ := strconv.Atoi(os.Getenv("KEDGE_TEST_SEEDS"))
	for seed := range uint64(max(seeds, 6)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stock := gittest.New(t)
			inWorldAt(t, []wal.Format{wal.NewestFormat, wal.Format9, wal.NewestFormat, wal.Format8}[seed%4], func(w *world) {
				k := w.newWorkshop(stock, seed)
				k.drawThresholds()
				k.pushMain(k.hosted[0], k.work(k.extend(nil, 1, k.adding(20, 20<<10))))
				for step := 1; step <= 16 && !t.Failed(); step++ {
					h := k.hosted[k.IntN(len(k.hosted))]
					k.isFast = k.IntN(2) == 0
					k.step(h)
					if k.IntN(3) > 0 {
						k.rest(h)
					}
					if step%8 == 0 {
						k.settle()
					}
				}
			})
		})
	}
}
