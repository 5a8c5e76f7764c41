package day

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/adler32"
	"math/rand/v2"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// An injected push has a commit, five trees and three files, and takes 1.7 KB with its index.
const (
	files     = 3
	fileBytes = 215
	objects   = 3 + 2*files
)

type commit struct {
	id    git.ID
	level uint32
}

// A start is a commit of the default branch, from which branches begin.
type start struct {
	commit
	tree pack.Object
	body []byte
}

func startAt(stored *pack.Set, id git.ID) (*start, error) {
	o, err := stored.Get(id)
	if err != nil {
		return nil, err
	}
	body, err := stored.Body(o)
	if err != nil {
		return nil, err
	}
	parsed, err := git.ParseCommit(body)
	if err != nil {
		return nil, err
	}
	s := &start{commit: commit{id, o.Level}}
	if s.tree, err = stored.Oldest(parsed.Tree); err == nil {
		s.body, err = stored.Body(s.tree)
	}
	return s, err
}

func newSource() *rand.ChaCha8 {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	return rand.NewChaCha8(seed)
}

// edit returns a commit, and its stored pack. Its tree is the start's with one more folder, as a delta.
func (s *start) edit(random *rand.ChaCha8, parent commit) (commit, []byte) {
	out := bytes.NewBuffer(make([]byte, 0, 2<<10))
	w, err := pack.NewWriter(out, objects, nil)
	must(err)
	extent := s.tree.Extent.Max(git.Extent{Depth: 3, PathBytes: 15})
	add := func(t git.Type, body []byte) git.ID {
		o := pack.Object{ID: parent.id.Hash().Sum(t, body), Type: t, Level: parent.level + 1}
		if t == git.TypeTree {
			o.Extent = extent
		}
		must(w.AddCompressed(o, int64(len(body)), uncompressed(body)))
		return o.ID
	}
	var folder []byte
	content := make([]byte, fileBytes)
	for n := range byte(files) {
		_, _ = random.Read(content) // It never fails.
		inner := add(git.TypeTree, entry("100644 file", add(git.TypeBlob, content)))
		folder = append(folder, entry("40000 "+string('a'+rune(n)), inner)...)
	}
	last := entry("40000 ~agent", add(git.TypeTree, folder))
	body := slices.Concat(s.body, last)
	root := pack.Object{ID: parent.id.Hash().Sum(git.TypeTree, body), Type: git.TypeTree, Size: int64(len(body)), Extent: extent}
	if s.tree.Depth < pack.MaxDepth {
		const copyFromStart = 0xf0
		size := len(s.body)
		delta := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(size)), uint64(len(body)))
		delta = append(append(delta, copyFromStart, byte(size), byte(size>>8), byte(size>>16), byte(len(last))), last...)
		must(w.AddDelta(root, s.tree, int64(len(delta)), uncompressed(delta)))
	} else {
		must(w.Add(root, body))
	}
	const who = "Agent <agent@example.com> 1700000000 +0000"
	id := add(git.TypeCommit, fmt.Appendf(nil, "tree %v\nparent %v\nauthor %s\ncommitter %s\n\nWork on a task\n", root.ID, parent.id, who, who))
	must(w.Close())
	return commit{id, parent.level + 1}, out.Bytes()
}

// must is for writes to memory, which only a programming error can fail.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func entry(modeAndName string, id git.ID) []byte {
	return append([]byte(modeAndName+"\x00"), id.Bytes()...)
}

// uncompressed returns a zlib stream of one stored block.
func uncompressed(data []byte) []byte {
	stream := []byte{0x78, 1, 1}
	stream = binary.LittleEndian.AppendUint16(stream, uint16(len(data)))
	stream = binary.LittleEndian.AppendUint16(stream, ^uint16(len(data)))
	return binary.BigEndian.AppendUint32(append(stream, data...), adler32.Checksum(data))
}
