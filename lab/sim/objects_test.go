package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/adler32"
	"maps"
	"math/rand/v2"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
)

// An object is sent as a delta if it has a base.
type object struct {
	kind git.Type
	id   git.ID
	body []byte
	base *object
}

func newObject(kind git.Type, body []byte, base *object) *object {
	return &object{kind: kind, id: hashtest.Sum(kind, body), body: body, base: base}
}

// A change is a commit of one file, and the objects that a push of it sends.
type change struct {
	id   git.ID
	file *object
	sent []*object
}

func randomFile(d dice, size int) *object {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], d.Uint64())
	body := make([]byte, size)
	rand.NewChaCha8(seed).Read(body)
	return newObject(git.TypeBlob, body, nil)
}

func (o *object) edited(line string) *object {
	return newObject(o.kind, append(slices.Clip(o.body), line...), o)
}

// newChange returns a commit that no other push has. It does not send the file.
func newChange(message string, file *object, parent git.ID) *change {
	tree := newObject(git.TypeTree, git.TreeEntry{Mode: git.ModeFile, Name: []byte("file"), ID: file.id}.Append(hashtest.Hash, nil), nil)
	body := fmt.Appendf(nil, "tree %v\n", tree.id)
	if !parent.IsZero() {
		body = fmt.Appendf(body, "parent %v\n", parent)
	}
	body = fmt.Appendf(body, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\n%s\n", message)
	commit := newObject(git.TypeCommit, body, nil)
	return &change{id: commit.id, file: file, sent: []*object{commit, tree}}
}

func (c *change) sendingFile() *change {
	c.sent = append(c.sent, c.file)
	return c
}

func packOf(objects []*object) []byte {
	out := pack.AppendPackHeader(nil, len(objects))
	for _, o := range objects {
		h, data := pack.Header{Kind: pack.Kind(o.kind)}, o.body
		if o.base != nil {
			h, data = pack.Header{Kind: pack.KindRefDelta, BaseID: o.base.id}, pack.Delta(o.base.body, o.body)
		}
		h.Size = int64(len(data))
		out = appendStored(h.Append(out), data)
	}
	return hashtest.WithTrailer(out)
}

// appendStored appends data as a zlib stream, without the cost of compressing it.
func appendStored(out, data []byte) []byte {
	out = append(out, 0x78, 0x01)
	for block := range slices.Chunk(data, 1<<16-1) {
		n := uint16(len(block))
		out = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(append(out, 0), n), ^n)
		out = append(out, block...)
	}
	return binary.BigEndian.AppendUint32(append(out, 1, 0, 0, 0xff, 0xff), adler32.Checksum(data))
}

// A clone reads all that some commits reach.
type clone struct {
	w    *world
	set  *pack.Set
	seen map[git.ID]bool
}

func (w *world) newClone(set *pack.Set) clone { return clone{w: w, set: set, seen: map[git.ID]bool{}} }

func (c clone) readAll(refs map[string]git.ID) error {
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		if err := c.read(refs[name]); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (c clone) read(id git.ID) error {
	if c.seen[id] {
		return nil
	}
	c.seen[id] = true
	o, err := c.set.Get(id)
	if err != nil {
		return err
	}
	var body bytes.Buffer
	if err := c.set.Stream(&body, o); err != nil {
		return err
	}
	if got := hashtest.Sum(o.Type, body.Bytes()); got != id {
		c.w.violation("%v was served as %v", got, id)
	}
	return prune.Links(hashtest.Hash, o.Type, nil, body.Bytes(), c.read)
}
