package upload_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// Each shallow clone is selected from the snapshot pack of another commit. The files
// are stored as deltas on their neighbours, and some are copies of others.
func TestSnapshotsThatDrift(t *testing.T) {
	t.Parallel()
	origin, random, text := gittest.New(t), rand.New(rand.NewPCG(3, 3)), noise(400_000)
	edit := func(count int) string {
		files := map[string]string{}
		for range count {
			folder := random.IntN(40)
			files[fmt.Sprintf("d%d/e%d/f%d", folder%5, folder, random.IntN(20))] = fmt.Sprint(text[folder*9000:][:9000], random.IntN(30))
		}
		return origin.Commit(files).String()
	}
	h := newHost(t, origin)
	check := func(tip string) {
		t.Helper()
		h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
		h.checkPack("-1 --filter=blob:none "+tip, "want "+tip, "deepen 1", "filter blob:none")
		h.checkPack("-1 --filter=blob:limit=9002 "+tip, "want "+tip, "deepen 1", "filter blob:limit=9002")
	}
	first := edit(1500)
	h.store(first)
	h.derive(first)
	check(first)
	for _, count := range []int{1, 10, 100, 1000, 1000, 1000, 3} {
		tip := edit(count)
		h.store(tip)
		check(tip)
		if count == 1000 {
			h.derive(tip)
		}
	}
	check(first)
	h.checkPack("-3 main", "want "+origin.Git("rev-parse", "main"), "deepen 3")

	// What only the snapshot pack's commit held is collected.
	h = newHost(t, origin)
	h.store("main")
	h.derive("main~1")
	alone := origin.Git("commit-tree", "-m", "alone", "main^{tree}")
	h.replace(nil, gittest.Push(t, pack.NewSet(nil), origin.Pack(alone)))
	check(alone)
}

func TestSnapshotsIncludeTagsOfTheirFiles(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	origin.Grow(7, 100, 200)
	h := newHost(t, origin)
	for i := range 3 {
		tip := origin.Commit(map[string]string{"changing": fmt.Sprint(i), fmt.Sprint("lasting", i): "same"}).String()
		origin.Git("tag", "-m", "tag", fmt.Sprint("changing", i), "main:changing")
		origin.Git("tag", "-m", "tag", fmt.Sprint("lasting", i), "main:lasting0")
		h.publish()
		for range 2 { // First from the snapshot pack of the commit before.
			h.checkPack(fmt.Sprintf("-1 %s changing%d --tags=lasting*", tip, i), "want "+tip, "deepen 1", "include-tag")
			h.derive(tip)
		}
	}
}

// A client can then check out each blob as it arrives.
func TestASnapshotsBlobsComeLast(t *testing.T) {
	t.Parallel()
	origin, client := gittest.New(t), gittest.New(t)
	origin.Grow(7, 50, 5)
	h := newHost(t, origin)
	h.publish()
	h.derive("main~2")
	sent := h.ask(2, v2Request("fetch", "want "+origin.Git("rev-parse", "main"), "deepen 1", "done")).bands[1]
	name := strings.Fields(string(client.Pipe(sent, "index-pack", "--stdin")))[1]
	entries := client.Git("verify-pack", "-v", ".git/objects/pack/pack-"+name+".idx") // in the pack's order
	if blobs := entries[strings.Index(entries, " blob "):]; strings.Contains(blobs, " tree ") || strings.Contains(blobs, " commit ") {
		t.Errorf("a tree or commit follows a blob:\n%s", entries)
	}
}

// similarFiles returns a host whose files are near copies of each other, each pushed by itself.
func similarFiles(t *testing.T, count, size int) (h *host, tip string) {
	origin, text := gittest.New(t), noise(size)
	h = newHost(t, origin)
	for i := range count {
		lines := ""
		for at := 0; at < size; at += 50 {
			lines += text[at:at+50] + "\n"
		}
		tip = origin.Commit(map[string]string{fmt.Sprintf("d%d/f%d", i%3, i): fmt.Sprint(lines, i)}).String()
		h.store(tip)
	}
	return h, tip
}

func TestAShallowCloneIsCopiedFromTheSnapshotPack(t *testing.T) {
	t.Parallel()
	h, tip := similarFiles(t, 10, 20_000)
	file := h.derive(tip)
	if len(file) > 2*20_000 {
		t.Errorf("ten near copies of 20,000 bytes take %d", len(file))
	}
	// Only the commit can still be read from the stored packs.
	for _, stored := range h.snapshot().objects.Files() {
		for o := range stored.All() {
			if o.ID.String() != tip {
				clear(stored.Bytes()[o.Offset:][:o.Length])
			}
		}
	}
	h.snapshot().objects.Cache().Clear()
	h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
}

func TestASnapshotPackLeavesOutLargeBlobsAndHasALimit(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	tip := origin.Commit(map[string]string{"large": noise(3 << 20), "small": noise(1000)}).String()
	h := newHost(t, origin)
	h.store(tip)
	fewBytes := layerSpec(h.snapshot().objects, origin.ID("main^{tree}"))
	fewObjects := fewBytes
	fewBytes.MaxBytes, fewObjects.MaxObjects = 999, 2
	for _, spec := range []packer.LayerSpec{fewBytes, fewObjects} {
		if count, err := packer.WriteLayer(t.Context(), io.Discard, spec); count != 0 || err != nil {
			t.Errorf("over a limit, wrote %d objects, with the error %v", count, err)
		}
	}
	if file := h.derive(tip); len(file) > 2000 {
		t.Errorf("the snapshot pack takes %d bytes", len(file))
	}
	h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
}

func TestADamagedSnapshotPackChangesNoAnswer(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	origin.Grow(7, 400, 20)
	h, tip := newHost(t, origin), origin.Git("rev-parse", "main")
	h.publish()
	file := h.derive("main~2")
	for at := 0; at < len(file); at += 4000 {
		if at < len(file)-40_000 && at%40_000 != 0 {
			continue // These are entries, like those beside them.
		}
		file[at] ^= 1
		h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
		next := h.derive(tip)
		h.snapshot().pack = snapshotOf(file)
		next[at%len(next)] ^= 1
		if err := snapshotOf(next).CheckLastLayer(t.Context(), h.snapshot().objects, origin.ID("main^{tree}")); !errors.Is(err, checked.ErrDamaged) {
			t.Errorf("with byte %d changed, the check gave %v", at, err)
		}
		file[at] ^= 1
	}
	h.snapshot().pack = snapshotOf(file[:len(file)-1])
	h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
}

// A failingFile is read by blocks, of which only those that are held outlast the first byte that a client is sent.
type failingFile struct {
	partBuffer
	blockFile
	held    [][2]int64
	hasRoom bool
	refused int
}

func (f *failingFile) Hold(start, end int64) bool {
	if f.hasRoom {
		f.held = append(f.held, [2]int64{start, end})
	}
	return f.hasRoom
}

func (f *failingFile) ReadAt(dst []byte, offset int64) bool {
	const blockBytes = 16 << 10
	isHeld := func(r [2]int64) bool { return r[0]-blockBytes <= offset && offset+int64(len(dst)) <= r[1]+blockBytes }
	if f.Len() > 0 && !slices.ContainsFunc(f.held, isHeld) {
		f.refused++
		return false
	}
	return f.blockFile.ReadAt(dst, offset)
}

func TestTheLossOfASnapshotPackWhileItIsSentChangesNoAnswer(t *testing.T) {
	t.Parallel()
	t.Run("with its tables held", func(t *testing.T) { loseSnapshotPack(t, 1<<13, true) })
	t.Run("with no room for those", func(t *testing.T) { loseSnapshotPack(t, 1<<9, false) })
}

func loseSnapshotPack(t *testing.T, fileBytes int, hasRoom bool) {
	origin, text, files := gittest.New(t), noise(1<<20), map[string]string{}
	for at := 0; at < len(text); at += fileBytes {
		files[fmt.Sprint(at)] = text[at:][:fileBytes]
	}
	tip := origin.Commit(files).String()
	h := newHost(t, origin)
	h.store(tip)
	client, request := &failingFile{blockFile: blockFile{data: h.derive(tip)}, hasRoom: hasRoom}, v2Request("fetch", "want "+tip, "deepen 1", "done")
	h.snapshot().pack.Layers[0] = packer.LayerFile{Blocks: client}

	req, err := upload.ReadRequest(bytes.NewReader(request), 2)
	if err == nil {
		err = h.server.Serve(t.Context(), &client.partBuffer, h.snapshot(), req, &h.cache)
	}
	if err != nil || client.refused == 0 {
		t.Fatalf("%d reads failed, and the error is %v; want some, and none", client.refused, err)
	}
	h.checkObjects("-1 "+tip, parseAnswer(t, client.Bytes()).bands[1])
}

func inParallel(ctx context.Context, n int, work func(context.Context, int) error) error {
	var group errgroup.Group
	group.SetLimit(3)
	for i := range n {
		group.Go(func() error { return work(ctx, i) })
	}
	return group.Wait()
}

func TestASnapshotsChainsOfDeltasAreBounded(t *testing.T) {
	t.Parallel()
	origin, client, files := gittest.New(t), gittest.New(t), map[string]string{"empty": ""}
	text := strings.Repeat(noise(50)+"\n", 20)
	for i := range 600 {
		files[fmt.Sprint("f", i)] = fmt.Sprint(text, i)
	}
	h, tip := newHost(t, origin), origin.Commit(files).String()
	h.store(tip)
	h.derive(tip)
	sent := h.ask(2, v2Request("fetch", "want "+tip, "deepen 1", "done")).bands[1]
	name := strings.Fields(string(client.Pipe(sent, "index-pack", "--stdin")))[1]
	chains := client.Git("verify-pack", "-s", ".git/objects/pack/pack-"+name+".idx")
	has := func(length int) bool { return strings.Contains(chains, fmt.Sprintf("chain length = %d:", length)) }
	if !has(pack.MaxDepth) || has(pack.MaxDepth+1) {
		t.Errorf("want the longest chain to have %d deltas:\n%s", pack.MaxDepth, chains)
	}
}

func TestACheckoutIsCopiedFromTheSnapshotPack(t *testing.T) {
	t.Parallel()
	origin, text, files := gittest.New(t), noise(600), map[string]string{}
	for i := range 1200 {
		files[fmt.Sprintf("d%d/f%d", i%7, i)] = fmt.Sprint(text, i)
	}
	h := newHost(t, origin)
	h.store(origin.Commit(files).String())
	h.derive("main")
	old := h.snapshot().objects.Files()
	h.store(origin.Commit(map[string]string{"d0/f0": "changed", "new": "new"}).String())
	blobs := strings.Fields(origin.Git("ls-tree", "-r", "--format=%(objectname)", "main"))
	checkOut := func(ids []string) {
		t.Helper()
		request := []string{"filter blob:none"}
		for _, id := range ids {
			request = append(request, "want "+id)
		}
		h.checkPack(strings.Join(ids, " "), request...)
	}
	checkOut(blobs[600:]) // A sparse one lacks the bases of some deltas.

	for _, stored := range old {
		for o := range stored.All() {
			clear(stored.Bytes()[o.Offset:][:o.Length])
		}
	}
	h.snapshot().objects.Cache().Clear()
	checkOut(blobs)
}
