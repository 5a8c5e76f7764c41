package upload_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/adler32"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
)

// A storedPack is made by hand, so it can hold what no push is stored as. Its methods return the object's id.
type storedPack struct {
	adds  []func(*pack.Writer) error
	level uint32
}

func (p *storedPack) add(t git.Type, body string) git.ID {
	o := pack.Object{ID: hashtest.Sum(t, []byte(body)), Type: t}
	if t == git.TypeCommit {
		p.level++
		o.Level = p.level
	}
	p.adds = append(p.adds, func(w *pack.Writer) error { return w.Add(o, []byte(body)) })
	return o.ID
}

func (p *storedPack) commit(tree git.ID, parents ...git.ID) git.ID {
	body := fmt.Sprintf("tree %v\n", tree)
	for _, parent := range parents {
		body += fmt.Sprintf("parent %v\n", parent)
	}
	return p.add(git.TypeCommit, body+"author A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\nchange\n")
}

func (p *storedPack) set(t *testing.T) *pack.Set {
	t.Helper()
	var out bytes.Buffer
	w, err := pack.NewWriter(&out, len(p.adds), nil)
	for i := 0; i < len(p.adds) && err == nil; i++ {
		err = p.adds[i](w)
	}
	if err := errors.Join(err, w.Close()); err != nil {
		t.Fatal(err)
	}
	file, err := pack.Open(out.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return pack.NewSet(nil, file)
}

func treeEntry(mode, name string, id git.ID) string {
	return mode + " " + name + "\x00" + string(id.Bytes())
}

func TestStoredEmptyDeltaIsSentAndRepackedWhole(t *testing.T) {
	t.Parallel()
	var p storedPack
	base, empty := p.add(git.TypeBlob, "base"), hashtest.Sum(git.TypeBlob, nil)
	p.adds = append(p.adds, func(w *pack.Writer) error {
		var stream bytes.Buffer
		_ = pack.Deflate(&stream, []byte("\x04\x80\x80\x00"))
		return w.AddDelta(pack.Object{ID: empty, Type: git.TypeBlob}, pack.Object{ID: base}, 4, stream.Bytes())
	})
	first := p.commit(p.add(git.TypeTree, treeEntry("100644", "a", base)))
	tip := p.commit(p.add(git.TypeTree, treeEntry("100644", "a", base)+treeEntry("100644", "b", empty)), first)
	stored, h := p.set(t), newHost(t, gittest.New(t))
	h.replace([]git.Ref{{Name: "refs/heads/main", ID: tip}}, stored)
	for _, depth := range []string{"--no-tags", "--depth=1", "--depth=2"} {
		client := gittest.New(t)
		client.Git("fetch", "--keep", depth, h.url, "main")
		if size := client.Git("cat-file", "-s", empty.String()); size != "0" {
			t.Errorf("%s: the empty file has %s bytes", depth, size)
		}
	}
	if err := stored.Verify(t.Context(), pack.NewSet(nil), stored.Files()[0], nil); err != nil {
		t.Error(err)
	}
	if o, err := gittest.Merge(t, stored, 0, 1, tip).Get(empty); err != nil || o.Depth > 0 {
		t.Errorf("after a repack it has the depth %d: %v", o.Depth, err)
	}
}

// padded returns a zlib stream of a short text that begins with many empty blocks.
func padded(text string, blocks int) []byte {
	stream := append([]byte("\x78\x01"+strings.Repeat("\x00\x00\x00\xff\xff", blocks)), 1)
	stream = binary.LittleEndian.AppendUint16(stream, uint16(len(text)))
	stream = binary.LittleEndian.AppendUint16(stream, ^uint16(len(text)))
	return binary.BigEndian.AppendUint32(append(stream, text...), adler32.Checksum([]byte(text)))
}

// Two repositories hold the same objects. What one server sends for either must not depend on what it has sent for the other.
func TestAnswerDoesNotDependOnAnotherRepository(t *testing.T) {
	t.Parallel()
	oldText := noise(4000)
	newText := oldText + "more"
	build := func(blocks int, hasOld bool) (_ *snapshot, requests [][]byte) {
		var p storedPack
		old, id := hashtest.Sum(git.TypeBlob, []byte(oldText)), hashtest.Sum(git.TypeBlob, []byte(newText))
		if hasOld {
			p.add(git.TypeBlob, oldText)
		}
		p.adds = append(p.adds, func(w *pack.Writer) error {
			return w.AddCompressed(pack.Object{ID: id, Type: git.TypeBlob}, int64(len(newText)), padded(newText, blocks))
		})
		first := p.commit(p.add(git.TypeTree, treeEntry("100644", "a", old)))
		want := "want " + p.commit(p.add(git.TypeTree, treeEntry("100644", "a", id)), first).String()
		return &snapshot{objects: p.set(t)}, [][]byte{
			v2Request("fetch", want, "have "+first.String(), "thin-pack", "no-progress", "done"),
			v2Request("fetch", want, "deepen 1", "no-progress", "done"),
		}
	}
	sent := func(h *host, repo *snapshot, request []byte) int {
		out, err := h.try(t.Context(), repo, 2, request)
		if err != nil {
			t.Fatal(err)
		}
		return len(parseAnswer(t, out).bands[1])
	}
	own, requests := build(0, true)
	for _, hasOld := range []bool{true, false} { // A version that only the client has may have been collected.
		other, _ := build(20_000, hasOld)
		for _, request := range requests {
			alone, shared := newHost(t, gittest.New(t)), newHost(t, gittest.New(t))
			for range 3 {
				sent(shared, other, request)
			}
			if got, want := sent(shared, own, request), sent(alone, own, request); got != want {
				t.Errorf("a pack of %d bytes has %d after another repository was served", want, got)
			}
		}
	}
}

// A workMeter ends a request that has made over limit bytes of bodies.
type workMeter struct {
	cost.Free
	bytes atomic.Int64
	limit int64
}

func (m *workMeter) Work(bytes int64) error {
	if m.bytes.Add(bytes) > m.limit {
		return errors.New("too much work")
	}
	return nil
}

func TestOneLargeFolderIsNotReadForEachSmallOne(t *testing.T) {
	t.Parallel()
	var p storedPack
	var files, smalls, larges strings.Builder
	blob := p.add(git.TypeBlob, "x")
	for i := range 1000 {
		files.WriteString(treeEntry("100644", fmt.Sprintf("%01000d", i), blob))
	}
	large := p.add(git.TypeTree, files.String())
	for i := range 4000 {
		name := fmt.Sprintf("%04d", i)
		smalls.WriteString(treeEntry("40000", name, p.add(git.TypeTree, treeEntry("100644", name, blob))))
		larges.WriteString(treeEntry("40000", name, large))
	}
	first := p.commit(p.add(git.TypeTree, larges.String()))
	tip := p.commit(p.add(git.TypeTree, smalls.String()), first)
	objects, h := p.set(t), newHost(t, gittest.New(t))
	for more, want := range map[string]int{"thin-pack": 4006, "have " + first.String(): 4002} {
		repo := &snapshot{objects: objects.Metered(&workMeter{limit: 1 << 30})}
		out, err := h.try(t.Context(), repo, 2, v2Request("fetch", "want "+tip.String(), more, "done"))
		if err != nil {
			t.Fatalf("%s: %v", more, err)
		}
		if got := packHeader(parseAnswer(t, out)); !bytes.Equal(got, pack.AppendPackHeader(nil, want)) {
			t.Errorf("%s: the pack begins with %q, want %d objects", more, got, want)
		}
	}
}

type memoryMeter struct {
	cost.Free
	bytes atomic.Int64
}

func (m *memoryMeter) Reserve(_ string, bytes int64) error {
	m.bytes.Add(bytes)
	return nil
}

func TestRequestMayNameAnIDForEachOfManyRefs(t *testing.T) {
	t.Parallel()
	const count = 1<<20 + 1000
	body := slices.Concat(packets("command=fetch"), []byte(pktline.Delim))
	for i := range count {
		body = fmt.Appendf(body, "0032%s %040x\n", []string{"want", "have"}[i%2], i+1)
	}
	req, err := upload.ReadRequest(bytes.NewReader(append(body, pktline.Flush...)), 2)
	if err != nil || len(req.Wants()) != count/2 {
		t.Fatal(err)
	}
	meter, h := new(memoryMeter), newHost(t, gittest.New(t))
	ctx, cancel := context.WithCancel(cost.With(t.Context(), meter))
	cancel()
	if err := h.server.Serve(ctx, new(bytes.Buffer), h.snapshot(), req, &h.cache); !errors.Is(err, context.Canceled) {
		t.Errorf("with its client gone, it ended with %v", err)
	}
	if reserved := meter.bytes.Load(); reserved < int64(count*hashtest.Hash.Size()) {
		t.Errorf("only %d bytes were reserved", reserved)
	}
}

type panickingMeter struct{ cost.Free }

func (panickingMeter) Work(int64) error { panic("out of cheese") }

// An answer that is not closed goes on sending keep-alives, to a request that has ended.
func TestAnswerIsClosedAfterAPanic(t *testing.T) {
	t.Parallel()
	var p storedPack
	tip := p.commit(p.add(git.TypeTree, ""))
	h := newHost(t, gittest.New(t))
	_, err := h.try(cost.With(t.Context(), panickingMeter{}), &snapshot{objects: p.set(t)}, 2, v2Request("fetch", "want "+tip.String(), "done"))
	if !errors.Is(err, guard.ErrBug) {
		t.Errorf("it ended with %v", err)
	}
}
