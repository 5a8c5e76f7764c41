package smarthttp

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// Once a relayed answer flows there is no going elsewhere, and a slow client can keep
// it flowing for long. So it is first taken in at the warm server's speed. One that
// ends within these bounds survives the loss of that server at any moment.
const (
	maxHeldBytes = 256 << 20
	maxHeldTime  = 4 * time.Second
	// The first heldHeapBytes stay in memory. The rest goes to the disk in blocks.
	heldHeapBytes  = 4 << 20
	heldBlockBytes = 256 << 10
	// maxHeldBlocks bounds the blocks of all answers together, to 2 GiB.
	maxHeldBlocks = 8192
)

// A heldAnswer is the start of an answer, or all of it: first, the blocks, and last.
type heldAnswer struct {
	first, last []byte
	whole       bool

	disk *os.File
	// allBlocks counts those of all the server's answers.
	allBlocks *atomic.Int64
	// crcs has one for each block, since the disk is not trusted.
	crcs []uint32
}

// take reads an answer until it ends, or proves long or slow, or finds no room.
func (h *heldAnswer) take(answer io.Reader, tempDir string) (err error) {
	deadline := time.Now().Add(maxHeldTime)
	if h.first, err = h.read(answer, nil, heldHeapBytes, deadline); err != nil || len(h.first) < heldHeapBytes {
		return err
	}
	for !h.whole && heldHeapBytes+len(h.crcs)*heldBlockBytes < maxHeldBytes {
		h.last, err = h.read(answer, h.last, heldBlockBytes, deadline)
		if err != nil || len(h.last) < heldBlockBytes || !h.store(h.last, tempDir) {
			return err
		}
		h.last = h.last[:0]
	}
	return nil
}

// read appends to buf until it has limit bytes, the answer ends or the deadline passes.
func (h *heldAnswer) read(answer io.Reader, buf []byte, limit int, deadline time.Time) ([]byte, error) {
	for len(buf) < limit && !h.whole && time.Now().Before(deadline) {
		buf = slices.Grow(buf, bytes.MinRead)
		n, err := answer.Read(buf[len(buf):min(cap(buf), limit)])
		if buf, h.whole = buf[:len(buf)+n], errors.Is(err, io.EOF); err != nil && !h.whole {
			return nil, err
		}
	}
	return buf, nil
}

// store reports whether it could put a block on the disk.
func (h *heldAnswer) store(block []byte, tempDir string) bool {
	if h.allBlocks.Load() >= maxHeldBlocks {
		return false
	}
	if h.disk == nil {
		file, err := os.CreateTemp(tempDir, "held-")
		if err != nil {
			return false
		}
		h.disk, _ = file, os.Remove(file.Name()) // What is left goes with the folder.
	}
	if _, err := h.disk.Write(block); err != nil {
		return false
	}
	h.allBlocks.Add(1)
	h.crcs = append(h.crcs, crc32.ChecksumIEEE(block))
	return true
}

func (h *heldAnswer) send(w io.Writer) error {
	if _, err := w.Write(h.first); err != nil {
		return err
	}
	for i, crc := range h.crcs {
		block := h.first[:heldBlockBytes] // It has been sent, and is free.
		if _, err := h.disk.ReadAt(block, int64(i)*heldBlockBytes); err != nil || crc32.ChecksumIEEE(block) != crc {
			return errors.Join(fmt.Errorf("the disk damaged block %d of a relayed answer", i), err)
		}
		if _, err := w.Write(block); err != nil {
			return err
		}
	}
	_, err := w.Write(h.last)
	return err
}

func (h *heldAnswer) close() {
	h.allBlocks.Add(-int64(len(h.crcs)))
	if h.disk != nil {
		_ = h.disk.Close() // It has no name, so nothing can be lost.
	}
}
