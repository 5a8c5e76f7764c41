package ingest_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
)

func admitting(t *testing.T, live *pack.Set, names ...string) ingest.Options {
	o := ingest.Options{Hash: hashtest.Hash, Live: live, TempDir: t.TempDir}
	for _, name := range names {
		if err := o.Admitted.Add(name); err != nil {
			t.Fatal(err)
		}
	}
	return o
}

func checkRefused(t *testing.T, data []byte, o ingest.Options, wants ...string) {
	t.Helper()
	_, err := ingest.Receive(t.Context(), bytes.NewReader(data), o)
	for _, want := range wants {
		if _, ok := errors.AsType[*ingest.Error](err); !ok || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want a refusal with %q", err, want)
		}
	}
}

// nest returns n trees, each inside the next, with inner inside the first.
func nest(inner object, name string, n int) (trees []object) {
	for range n {
		inner = tree(inner.as("40000", name))
		trees = append(trees, inner)
	}
	return trees
}

func last(objects []object) object { return objects[len(objects)-1] }

func TestEachCheckIsNamedAndCanBeAdmitted(t *testing.T) {
	live := setOf(t, one, root, first)
	file := func(name, content string) []object {
		return []object{tree(blob(content).as("100644", name)), blob(content)}
	}
	edit := func(old, next string) []object {
		return []object{{typ: git.TypeCommit, body: strings.Replace(first.body, old, next, 1)}}
	}
	// The last object of each is the one at fault.
	cases := map[string][]object{
		"hasDot":                  {tree(root.as("40000", "."))},
		"hasDotdot":               {tree(root.as("40000", ".."))},
		"hasDotgit":               {tree(root.as("040000", ".git"))},
		"fullPathname":            {tree(one.as("100644", "a/b"))},
		"duplicateEntries":        {tree(root.body + root.body)},
		"treeNotSorted":           {tree(one.as("100644", "b") + root.body)},
		"badFilemode":             {tree(one.as("644", "a"))},
		"nullSha1":                {tree("160000 a\x00" + strings.Repeat("\x00", hashtest.Hash.Size()))},
		"largePathname":           nest(root, strings.Repeat("x", 255), 16),
		"deepTree":                nest(root, "a", git.MaxTreeDepth),
		"largeTree":               {wide(one, 4000), wide(wide(one, 4000), 4000)},
		"gitmodulesSymlink":       {tree(one.as("120777", ".gitmodules"))},
		"gitmodulesBlob":          {tree(root.as("40000", ".gitmodules"))},
		"gitmodulesName":          file(".gitmodules", "[submodule \"../a\"]\npath = a\n"),
		"gitmodulesUrl":           file(".gitmodules", modules.body),
		"gitmodulesPath":          file(".gitmodules", "[submodule \"a\"]\npath = -a\n"),
		"gitmodulesUpdate":        file(".gitmodules", "[submodule \"a\"]\nupdate = !a\n"),
		"gitattributesBlob":       {tree(root.as("40000", ".gitattributes"))},
		"gitattributesLineLength": file(".gitattributes", strings.Repeat("x", 3000)),
		"missingAuthor":           edit("author A <a@b> 1 +0000\n", ""),
		"missingCommitter":        edit("committer", "x"),
		"nulInCommit":             edit("change", "a\x00b"),
		"manyParents":             {commit(root, slices.Repeat([]object{first}, git.MaxParents+1)...)},
		"largeMessage":            edit("change", strings.Repeat("x", 5<<20)),
	}
	for name, objects := range cases {
		t.Run(name, func(t *testing.T) {
			data, id := craft(objects...), last(objects).id().String()
			others := slices.DeleteFunc(strings.Split(git.AllRules.String(), ", "), func(s string) bool { return s == name })
			checkRefused(t, data, admitting(t, live, append(others, two.id().String())...),
				id+" fails the check "+name+":", "git push -o admit="+id, "kedge import --admit "+id)
			for _, admitted := range []string{id, name} {
				checkHolds(t, live, receive(t, data, admitting(t, live, admitted)).File, objects...)
			}
		})
	}
}

func TestNobodyAdmitsWhatHurtsTheServer(t *testing.T) {
	live := setOf(t, one, root, first)
	for want, objects := range map[string][]object{
		"nested more than 5120 deep": nest(root, "a", 5120),
		"longer than 40960 bytes":    nest(root, strings.Repeat("x", 255), 160),
		"over 2560 parents":          {commit(root, slices.Repeat([]object{first}, 2561)...)},
	} {
		all := append(strings.Split(git.AllRules.String(), ", "), last(objects).id().String())
		checkRefused(t, craft(objects...), admitting(t, live, all...), want, "limit of the server, and cannot be admitted")
	}
	if err := new(git.Admission).Add("largeExpansion"); err == nil {
		t.Error("a limit of the server has a name by which to admit it")
	}

	// This tree's bound is unknown, so it is read, and must still count as admitted.
	deep := nest(root, "a", git.MaxTreeDepth-1)
	inner := tree(last(deep).as("40000", "a"))
	outer := tree(inner.body + inner.as("40000", "b"))
	receive(t, craft(append(deep, outer, inner.on(outer))...), admitting(t, live, inner.id().String(), outer.id().String()))
}

func TestOneAdmittedCheckHidesNoOther(t *testing.T) {
	live := setOf(t, one, root)
	both := blob("[submodule \"../a\"]\nurl = -x\n")
	checkRefused(t, craft(tree(root.body+one.as("100644", "b")+root.body)), admitting(t, live, "treeNotSorted"), "duplicateEntries")
	checkRefused(t, craft(both, tree(both.as("100644", ".gitmodules"))), admitting(t, live, "gitmodulesName"), "gitmodulesUrl")
	checkRefused(t, craft(tree(two.as("100644", "a"))), admitting(t, live, strings.Split(git.AllRules.String(), ", ")...), "names blob")
}

func TestAdmittedObjectsExemptNoNewOne(t *testing.T) {
	withModules, withGit := tree(modules.as("100644", ".gitmodules")), tree(root.as("40000", ".git"))
	deep := nest(root, "a", git.MaxTreeDepth+5)
	data := craft(append(deep, one, root, modules, withModules, withGit)...)
	live := pack.NewSet(nil, receive(t, data, admitting(t, nil, "gitmodulesUrl", "hasDotgit", "deepTree")).File)
	for check, base := range map[string]object{"gitmodulesUrl": withModules, "hasDotgit": withGit, "deepTree": last(deep)} {
		next := tree(base.body + one.as("100644", "z"))
		checkRefused(t, craft(next), admitting(t, live), check)
		checkRefused(t, craft(next.on(base)), admitting(t, live), check)
		checkRefused(t, craft(base, next.on(base)), admitting(t, live), check)
	}
}

func TestDepthAddsUpOverPushes(t *testing.T) {
	live, top := setOf(t, one, root), root
	for _, n := range []int{200, 200, git.MaxTreeDepth - 401} {
		trees := nest(top, "a", n)
		live, top = live.With(receive(t, craft(trees...), admitting(t, live)).File), last(trees)
	}
	checkRefused(t, craft(nest(top, "a", 1)...), admitting(t, live), "deepTree")
	wider := tree(top.body + one.as("100644", "z")).on(top)
	checkRefused(t, craft(wider, last(nest(wider, "a", 1))), admitting(t, live), "deepTree")

	// A shallow tree inherits the bound of a deep base, and is not refused for it.
	shallow := tree(two.as("100644", "z")).on(top)
	live = live.With(receive(t, craft(two, shallow), admitting(t, live)).File)
	receive(t, craft(nest(shallow, "b", git.MaxTreeDepth-1)...), admitting(t, live))
	checkRefused(t, craft(nest(shallow, "b", git.MaxTreeDepth)...), admitting(t, live), "deepTree")
}

func TestDeltaOnAnEnclosingTreeIsMeasured(t *testing.T) {
	for depth, fits := range map[int]bool{git.MaxTreeDepth - 3: true, git.MaxTreeDepth - 2: false} {
		deep := nest(root, "a", depth)
		inner := tree(last(deep).as("40000", "a"))
		outer := tree(inner.body + inner.as("40000", "b"))
		data := craft(append(deep, one, root, outer, inner.on(outer))...)
		if fits {
			receive(t, data, admitting(t, nil))
		} else {
			checkRefused(t, data, admitting(t, nil), "deepTree")
		}
	}
}

func noise(size int) object {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return blob(string(data))
}

func TestLimitsCountWhatIsStored(t *testing.T) {
	// Each 0x80 copies the whole base, which is too long for zlib to see repeat.
	base, copies := noise(1<<16), 1200
	repeated := func(n int) []byte {
		sizes := binary.AppendUvarint(binary.AppendUvarint(nil, 1<<16), uint64(n)<<16)
		return seal(2, base.entry(), deltaEntry(base, append(sizes, bytes.Repeat([]byte{0x80}, n)...)))
	}
	data := repeated(copies)
	o := admitting(t, nil, strings.Split(git.AllRules.String(), ", ")...)
	checkRefused(t, data, o, "to store")

	roomy := o
	roomy.Limits.RewriteBytes = 1 << 30
	if file := receive(t, data, roomy).File; file.Size() < int64(copies)<<16 {
		t.Errorf("stored only %d bytes", file.Size())
	}
	o.Limits.PackBytes = 100_000
	checkRefused(t, data, o, "as it would be stored, the pack is over the limit")
	checkRefused(t, repeated(4*copies), o, "expands to")
}

func TestSmallEditOfALargeFileIsStored(t *testing.T) {
	large := noise(pack.MaxDeltaBytes + 1)
	o := admitting(t, pack.NewSet(nil, receive(t, craft(large), admitting(t, nil)).File))
	o.Limits.RewriteBytes = 1 << 20
	edit := func(n int) object { return blob(fmt.Sprint(large.body, n)).on(large) }
	receive(t, craft(edit(1)), o)
	checkRefused(t, craft(edit(1), edit(2)), o, "to store")
}

func TestWhatIsNoPackIsNotSpooled(t *testing.T) {
	r := io.MultiReader(strings.NewReader("not a pack"), iotest.ErrReader(errors.New("read on")))
	if _, err := ingest.Receive(t.Context(), r, ingest.Options{Hash: hashtest.Hash}); err == nil || !strings.Contains(err.Error(), "not a version 2 pack") {
		t.Errorf("got %v", err)
	}
}
