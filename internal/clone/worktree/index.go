package worktree

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"kedge.dev/kedge/internal/git"
)

// The parts of an entry in gitformat-index(5).
const (
	statMode         = 6
	maxNameBytes     = 0xfff
	flagExtended     = 0x4000
	flagSkipWorktree = 0x4000
)

func (f *item) setWritten(s *unix.Stat_t) {
	f.state = written
	f.stat = [...]uint32{
		uint32(s.Ctim.Sec), uint32(s.Ctim.Nsec), uint32(s.Mtim.Sec), uint32(s.Mtim.Nsec),
		uint32(s.Dev), uint32(s.Ino), 0, s.Uid, s.Gid, uint32(s.Size),
	}
	if f.stat[len(f.stat)-1] == 0 && s.Size != 0 { // To Git, size zero would mean that the file has changed.
		f.stat[len(f.stat)-1] = 1 << 31
	}
}

// WriteIndex writes Git's index of the checkout to a new file.
func (t *Tree) WriteIndex(path string) error {
	return t.writeIndex(path, func(f *item) bool { return f.state == skipped })
}

// WriteIndexOfWithdrawn writes an index that has Git skip every file but the withdrawn ones, if it heeds no sparse checkout.
func (t *Tree) WriteIndexOfWithdrawn(path string) error {
	return t.writeIndex(path, func(f *item) bool { return f.state != withdrawn })
}

func (t *Tree) writeIndex(path string, skips func(*item) bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	be, sum, version := binary.BigEndian, t.root.id.Hash().New(), uint32(2)
	if slices.ContainsFunc(t.files, skips) {
		version = 3
	}
	out := bufio.NewWriterSize(io.MultiWriter(file, sum), 128<<10)
	write := func(data []byte) { _, _ = out.Write(data) } // Flush returns the error.
	write(be.AppendUint32(be.AppendUint32([]byte("DIRC"), version), uint32(len(t.files))))
	for _, f := range t.files {
		write(f.appendEntry(out.AvailableBuffer(), skips(f)))
	}
	if trees, _, ok := t.root.appendTrees(nil); ok {
		write(be.AppendUint32([]byte("TREE"), uint32(len(trees))))
		write(trees)
	}
	if len(t.options.Sparse) > 0 {
		write(be.AppendUint32([]byte("sdir"), 0))
	}
	if err = out.Flush(); err == nil {
		_, err = file.Write(sum.Sum(nil))
	}
	return cmp.Or(err, file.Close())
}

func (f *item) appendEntry(empty []byte, skip bool) []byte {
	be, b, stat := binary.BigEndian, empty, f.stat
	if skip || f.state != written {
		clear(stat[:])
	}
	stat[statMode] = uint32(f.mode)
	for _, field := range stat {
		b = be.AppendUint32(b, field)
	}
	b = append(b, f.id.Bytes()...)
	if flags := uint16(min(len(f.path), maxNameBytes)); skip {
		b = be.AppendUint16(be.AppendUint16(b, flags|flagExtended), flagSkipWorktree)
	} else {
		b = be.AppendUint16(b, flags)
	}
	b = append(b, f.path...)
	return append(b, make([]byte, 8-len(b)%8)...)
}

// appendTrees appends the cache of trees under a folder, which spares git status and git commit from reading them.
// It fails if a folder has no files, since the index cannot hold that.
func (f *item) appendTrees(dst []byte) (_ []byte, files int, ok bool) {
	var below []byte
	path, folders := f.path, 0
	if f.state == skipped { // It is an entry of the index itself.
		path, files = strings.TrimSuffix(path, "/"), 1
	}
	for i := range f.children {
		child, count := &f.children[i], 1
		if child.mode == git.ModeTree {
			if below, count, ok = child.appendTrees(below); !ok {
				return nil, 0, false
			}
			folders++
		}
		files += count
	}
	dst = fmt.Appendf(dst, "%s\x00%d %d\n", path[strings.LastIndexByte(path, '/')+1:], files, folders)
	return append(append(dst, f.id.Bytes()...), below...), files, files > 0
}
