package ingest_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
)

var (
	one, two, three = blob("the first version\n"), blob("the second version\n"), blob("the third version\n")

	modules = blob("[submodule \"a\"]\n\turl = -oProxyCommand=x\n")
	root    = tree(one.as("100644", "a"))
	first   = commit(root)
)

func TestRefusals(t *testing.T) {
	big := blob(strings.Repeat("x", 1<<16))
	live := setOf(t, one, modules, big, root, first)
	good := craft(two)
	// Each 0x80 copies the whole of big.
	bomb := func(n int) []byte {
		sizes := binary.AppendUvarint(binary.AppendUvarint(nil, 1<<16), uint64(n)<<16)
		return deltaEntry(big, append(sizes, bytes.Repeat([]byte{0x80}, n)...))
	}
	wrongSize := func(size int64) []byte { return seal(1, rawEntry(pack.Header{Kind: 3, Size: size}, []byte("12345"))) }
	badAdler := two.entry()
	badAdler[len(badAdler)-1]++
	for _, c := range []struct {
		name   string
		data   []byte
		tip    git.ID
		limits ingest.Limits
		want   string
	}{
		{name: "not a pack", data: bytes.Repeat([]byte("x"), 50), want: "not a version 2 pack"},
		{name: "truncated", data: good[:len(good)-1], want: "checksum"},
		{name: "junk after a wrong trailer", data: append(slices.Clone(good[:len(good)-1]), ^good[len(good)-1], 0), want: "checksum"},
		{name: "too few entries", data: seal(2, two.entry()), want: "corrupt at byte"},
		{name: "too many entries", data: seal(1, two.entry(), three.entry()), want: "after its last object"},
		{name: "absurd count", data: seal(1 << 20), want: "too short"},
		{name: "longer than declared", data: wrongSize(4), want: "declared size"},
		{name: "shorter than declared", data: wrongSize(6), want: "declared size"},
		{name: "bad zlib checksum", data: seal(1, badAdler), want: "corrupt at byte 12"},
		{name: "unknown kind", data: seal(1, rawEntry(pack.Header{Kind: 5}, nil)), want: "entry header"},
		{name: "delta on itself", data: seal(1, rawEntry(pack.Header{Kind: pack.KindOffsetDelta}, nil)), want: "earlier entry"},
		{name: "delta cycle", data: craft(two.on(three), three.on(two)), want: "delta against"},
		{name: "missing base", data: craft(two.on(three)), want: "delta against " + three.id().String()},
		{name: "copy past the base", data: seal(1, deltaEntry(one, []byte{18, 19, 0x90, 19})), want: "malformed delta"},
		{name: "decompression bomb", data: wrongSize(1 << 40), want: "over the limit of 2 GiB"},
		{name: "delta bomb", data: seal(1, bomb(1<<20)), want: "64 GiB is over the limit"},
		{name: "many small bombs", data: seal(3, bomb(100), bomb(101), bomb(102)), limits: ingest.Limits{ExpansionBytes: 16 << 20}, want: "expands to"},
		{name: "large pack", data: good, limits: ingest.Limits{PackBytes: 40}, want: "over the limit of 40 bytes"},
		{name: "many objects", data: craft(two, three), limits: ingest.Limits{Objects: 1}, want: "has 2 objects"},
		{name: "large commit", data: craft(commit(root, first).on(first)), limits: ingest.Limits{MetadataBytes: 100}, want: "a commit of"},
		{name: "missing tip", tip: two.id(), want: two.id().String() + " is neither"},
		{name: "missing parent", data: craft(commit(root, commit(tree("")))), want: "--unshallow"},
		{name: "missing tree", data: craft(commit(tree(one.as("100644", "absent")))), want: "names tree"},
		{name: "missing blob in a delta", data: craft(tree(root.body + two.as("100644", "b")).on(root)), want: "names blob"},
		{name: "changed type in a delta", data: craft(tree(one.as("40000", "a")).on(root)), want: "but it is a blob"},
		{name: "tag of the wrong type", data: craft(object{typ: git.TypeTag, body: fmt.Sprintf("object %v\ntype commit\ntag v1\n", one.id())}), want: "but it is a blob"},
		{name: "malformed commit", data: craft(object{typ: git.TypeCommit, body: first.body[:len("tree \n")+2*hashtest.Hash.Size()]}), want: "cannot be admitted: nothing follows the tree"},
		{name: ".git", data: craft(tree(root.as("40000", ".G\u200cit"))), want: "checked out as .git"},
		{name: "dot dot", data: craft(tree(root.as("40000", ".."))), want: "not a file name"},
		{name: "duplicate made by a delta", data: craft(tree(root.body + root.body).on(root)), want: "twice"},
		{name: "stored blob renamed .gitmodules", data: craft(tree(modules.as("100644", ".gitmodules"))), want: "unsafe submodule url"},
		{name: ".gitmodules as a delta", data: craft(blob(modules.body+"\n").on(modules), tree(blob(modules.body+"\n").as("100644", "GITMOD~1"))), want: "unsafe submodule url"},
	} {
		t.Run(c.name, func(t *testing.T) {
			_, err := ingest.Receive(t.Context(), bytes.NewReader(c.data), ingest.Options{Hash: hashtest.Hash, Live: live, Tips: []git.ID{c.tip}, Limits: c.limits})
			if _, ok := errors.AsType[*ingest.Error](err); !ok || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want a refusal with %q", err, c.want)
			}
		})
	}
}

func TestOurFailuresAreNotTheClients(t *testing.T) {
	live := setOf(t, one)
	live.Files()[0].GitPack()[pack.HeaderBytes+5]++
	_, err := ingest.Receive(t.Context(), bytes.NewReader(craft(two.on(one))), ingest.Options{Hash: hashtest.Hash, Live: live})
	if _, refused := errors.AsType[*ingest.Error](err); refused || !errors.Is(err, pack.ErrCorrupt) {
		t.Errorf("with a corrupt base: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := ingest.Receive(ctx, bytes.NewReader(craft(two)), ingest.Options{Hash: hashtest.Hash}); !errors.Is(err, context.Canceled) {
		t.Errorf("when cancelled: %v", err)
	}
}

func TestOddButValidPacks(t *testing.T) {
	live := setOf(t, one)
	submodule := tree(first.as("160000", "module"))
	for name, c := range map[string]struct{ sent, stored []object }{
		"delta before its base":    {[]object{three.on(two), two.on(one)}, []object{two, three}},
		"duplicates":               {[]object{two, two, two.on(one)}, []object{two}},
		"duplicate closes a cycle": {[]object{two.on(three), three.on(two), two}, []object{two, three}},
		"cycle through a live one": {[]object{one.on(two), two.on(one)}, []object{two}},
		"delta on a live one sent": {[]object{one, two.on(one)}, []object{two}},
		"absent submodule":         {[]object{submodule}, []object{submodule}},
		"empty objects":            {[]object{blob(""), tree("")}, []object{blob(""), tree("")}},
	} {
		t.Run(name, func(t *testing.T) {
			// A small push must not touch the disk.
			result := receive(t, craft(c.sent...), ingest.Options{Hash: hashtest.Hash, Live: live, TempDir: func() string { return "/nonexistent" }})
			checkHolds(t, live, result.File, c.stored...)
			fsck(t, live.With(result.File))
		})
	}
	for _, data := range [][]byte{nil, craft(), craft(one)} {
		if result := receive(t, data, ingest.Options{Hash: hashtest.Hash, Live: live, Tips: []git.ID{one.id(), {}}}); result.Bytes() != nil {
			t.Errorf("%q stored something", data)
		}
	}
}

func TestLongChainsAreCut(t *testing.T) {
	chain := []object{one}
	for n := range 1500 {
		chain = append(chain, blob(fmt.Sprint(one.body, n)).on(chain[n]))
	}
	file := receive(t, craft(chain...), ingest.Options{Hash: hashtest.Hash}).File
	checkHolds(t, pack.NewSet(pack.NewCache(1<<20)), file, chain...)
	for o := range file.All() {
		if o.Depth != int(o.Row)%(pack.MaxDepth+1) {
			t.Fatalf("object %d has depth %d", o.Row, o.Depth)
		}
	}
}

// FuzzReceive checks that whatever is accepted reads back, and is closed. The
// input is the entries of a pack, uncompressed, so that mutations reach them.
func FuzzReceive(f *testing.F) {
	live, second := setOf(f, one, root, first), tree(root.body+two.as("100644", "b"))
	f.Add(byte(0o123), []byte(two.body), []byte(second.body), []byte(commit(second, first).body))
	f.Add(byte(0o367), pack.Delta([]byte(root.body), []byte(second.body)), pack.Delta([]byte(second.body), []byte(second.body[29:])), []byte(two.body))
	f.Fuzz(func(t *testing.T, kinds byte, a, b, c []byte) {
		entries := [][]byte{nil}
		for i, data := range [][]byte{a, b, c} {
			h := pack.Header{Kind: pack.Kind(kinds >> (3 * i) & 7), Size: int64(len(data)), BaseID: root.id(), BaseDistance: int64(len(entries[i]))}
			entries = append(entries, rawEntry(h, data))
		}
		checkAccepted(t, live, seal(3, entries...))
	})
}

func FuzzPackBytes(f *testing.F) {
	live := setOf(f, one)
	f.Add(byte(2), slices.Concat(three.on(two).entry(), two.on(one).entry()))
	f.Add(byte(2), slices.Concat(root.entry(), first.entry()))
	f.Fuzz(func(t *testing.T, count byte, entries []byte) { checkAccepted(t, live, seal(int(count), entries)) })
}

func checkAccepted(t *testing.T, live *pack.Set, data []byte) {
	result, err := ingest.Receive(t.Context(), bytes.NewReader(data), ingest.Options{Hash: hashtest.Hash, Live: live, Limits: ingest.Limits{ObjectBytes: 1 << 20}})
	if _, refused := errors.AsType[*ingest.Error](err); refused {
		return
	} else if err != nil {
		t.Fatal(err)
	}
	defer result.Close()
	if result.File == nil {
		return
	}
	set := live.With(result.File)
	for o := range result.File.All() {
		body, err := set.Body(o)
		if err == nil {
			_, err = git.Check(hashtest.Hash, o.Type, body, 0)
		}
		if err != nil || hashtest.Sum(o.Type, body) != o.ID {
			t.Fatalf("%+v reads as %q, %v", o, body, err)
		}
		for it := git.IterTree(hashtest.Hash, body); o.Type == git.TypeTree && it.Next(); {
			if child, _ := set.Get(it.Entry.ID); it.Entry.Mode.Type() != git.TypeCommit && child.Type != it.Entry.Mode.Type() {
				t.Fatalf("tree %q names %+v", body, child)
			}
		}
	}
}

// Git takes a delta that has no result for a corrupt entry, however short its base is.
func TestEmptyFileIsStoredWhole(t *testing.T) {
	base := blob("base")
	result := receive(t, seal(2, base.entry(), deltaEntry(base, []byte("\x04\x80\x80\x00"))), ingest.Options{Hash: hashtest.Hash})
	if o, ok, err := result.File.Find(blob("").id()); !ok || o.Depth > 0 {
		t.Errorf("it has the depth %d: %v", o.Depth, err)
	}
}

func TestPaddedStreamIsRefused(t *testing.T) {
	padded := func(blocks int) []byte {
		return seal(1, []byte("\x30\x78\x01"+strings.Repeat("\x00\x00\x00\xff\xff", blocks)+"\x01\x00\x00\xff\xff\x00\x00\x00\x01"))
	}
	receive(t, padded(10), ingest.Options{Hash: hashtest.Hash})
	checkRefused(t, padded(10_000), ingest.Options{Hash: hashtest.Hash}, "no compressor pads it so")
}
