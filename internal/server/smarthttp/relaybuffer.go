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

	"kedge.dev/kedge/internal/git/scratch"
)

// Once a relayed answer has begun to reach the client, no other server can take over,
// and a slow client can make that last long. So the answer is first buffered at the warm
// server's speed. One that ends within these bounds survives the loss of that server.
const (
	maxBufferedBytes = 256 << 20
	maxBufferingTime = 4 * time.Second
	// The first bufferHeapBytes stay in memory. The rest goes to the disk in blocks.
	bufferHeapBytes  = 4 << 20
	bufferBlockBytes = 256 << 10
	// maxBufferBlocks bounds the blocks of all answers together, to 2 GiB.
	maxBufferBlocks = 8192
)

// A relayBuffer has the start of an answer, or all of it: first, then the blocks on disk, then last.
type relayBuffer struct {
	first, last []byte
	whole       bool

	disk *os.File
	// allBlocks counts those of all the server's answers.
	allBlocks *atomic.Int64
	account   scratch.Account
	// crcs has one for each block, since the disk is not trusted.
	crcs []uint32
}

// fill reads an answer until it ends, exceeds the bounds above, or finds no room on disk.
func (b *relayBuffer) fill(answer io.Reader, tempDir string) (err error) {
	deadline := time.Now().Add(maxBufferingTime)
	if b.first, err = b.read(answer, nil, bufferHeapBytes, deadline); err != nil || len(b.first) < bufferHeapBytes {
		return err
	}
	for !b.whole && bufferHeapBytes+len(b.crcs)*bufferBlockBytes < maxBufferedBytes {
		b.last, err = b.read(answer, b.last, bufferBlockBytes, deadline)
		if err != nil || len(b.last) < bufferBlockBytes || !b.store(b.last, tempDir) {
			return err
		}
		b.last = b.last[:0]
	}
	return nil
}

// read appends to buf until it has limit bytes, the answer ends or the deadline passes.
func (b *relayBuffer) read(answer io.Reader, buf []byte, limit int, deadline time.Time) ([]byte, error) {
	for len(buf) < limit && !b.whole && time.Now().Before(deadline) {
		buf = slices.Grow(buf, bytes.MinRead)
		n, err := answer.Read(buf[len(buf):min(cap(buf), limit)])
		buf, b.whole = buf[:len(buf)+n], errors.Is(err, io.EOF)
		if err != nil && !b.whole {
			return nil, err
		}
	}
	return buf, nil
}

// store reports whether it could put a block on the disk.
func (b *relayBuffer) store(block []byte, tempDir string) bool {
	if b.allBlocks.Load() >= maxBufferBlocks {
		return false
	}
	if b.disk == nil {
		file, err := os.CreateTemp(tempDir, "relay-")
		if err != nil {
			return false
		}
		b.disk = file
		_ = os.Remove(file.Name()) // If this fails, the file goes with its folder.
	}
	if err := b.account.Take(bufferBlockBytes); err != nil {
		return false
	}
	if _, err := b.disk.Write(block); err != nil {
		b.account.Return(bufferBlockBytes)
		return false
	}
	b.allBlocks.Add(1)
	b.crcs = append(b.crcs, crc32.ChecksumIEEE(block))
	return true
}

func (b *relayBuffer) send(w io.Writer) error {
	if _, err := w.Write(b.first); err != nil {
		return err
	}
	for i, crc := range b.crcs {
		block := b.first[:bufferBlockBytes] // It has been sent, and is free.
		if _, err := b.disk.ReadAt(block, int64(i)*bufferBlockBytes); err != nil || crc32.ChecksumIEEE(block) != crc {
			return errors.Join(fmt.Errorf("the disk damaged block %d of a relayed answer", i), err)
		}
		if _, err := w.Write(block); err != nil {
			return err
		}
	}
	_, err := w.Write(b.last)
	return err
}

func (b *relayBuffer) close() {
	b.allBlocks.Add(-int64(len(b.crcs)))
	if b.disk != nil {
		_ = b.disk.Close() // It has no name, so nothing can be lost.
	}
	b.account.Return(int64(len(b.crcs)) * bufferBlockBytes)
}
