package ingest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

const (
	// minEntryBytes is a one-byte header and an empty zlib stream.
	minEntryBytes = 9
	// A zlib stream may take twice its content and streamSlackBytes. It is stored as it is, so a
	// padded one would cost every later reader of the object memory and time that its size does not show.
	streamSlackBytes = 4 << 10
	// maxKeptBytes bounds each item of sentPack.inflated for which nothing is borrowed.
	maxKeptBytes = 16 << 10
	readBytes    = 64 << 10
)

var (
	errNotAPack = refuse("the data is not a version 2 pack, or is truncated")
	errChecksum = refuse("the pack is truncated or corrupt: its checksum does not match")
)

// signature3 starts a pack of version 3, which Git reads as one of version 2.
const signature3 = "PACK\x00\x00\x00\x03"

var readBuffers = sync.Pool{New: func() any { return new([readBytes]byte) }}

// An input is all that a client has sent for a pack.
type input struct {
	*scratch.Spool
	// endsOddly says that its last bytes are not the checksum of the others. It is corrupt, unless they only follow the pack: Git ignores those.
	endsOddly bool
}

// spool reads the whole pack and verifies its signature, and as a rule its trailer.
func spool(ctx context.Context, h git.Hash, r io.Reader, space *scratch.Space, limits Limits) (*input, error) {
	buffer := readBuffers.Get().(*[readBytes]byte)
	defer readBuffers.Put(buffer)
	s, start := space.Spool(), make([]byte, 0, len(pack.Signature))
	sum := trailerCheck{hash: h.New()}
	for done := r == nil; !done; {
		n, err := r.Read(buffer[:])
		done = errors.Is(err, io.EOF)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil && !done:
			return nil, refuse("reading the pack: %w", err)
		case s.Len()+int64(n) > limits.PackBytes:
			return nil, refuse("the pack is over the limit of %s; "+InParts, inUnits(limits.PackBytes))
		}
		if _, err := s.Write(buffer[:n]); err != nil {
			return nil, err
		}
		sum.add(buffer[:n])
		start = append(start, buffer[:min(n, len(pack.Signature)-len(start))]...)
		if !strings.HasPrefix(pack.Signature, string(start)) && string(start) != signature3 {
			return nil, errNotAPack
		}
	}
	data, err := s.Finish()
	if err != nil || len(data) == 0 {
		return &input{Spool: s}, err
	}
	if len(data) < pack.HeaderBytes+h.Size() {
		return nil, errNotAPack
	}
	return &input{s, !bytes.Equal(sum.hash.Sum(nil), sum.last)}, nil
}

// A trailerCheck hashes a pack while it arrives, but for the last bytes so far, which may be its trailer.
type trailerCheck struct {
	hash hash.Hash
	last []byte
}

func (c *trailerCheck) add(data []byte) {
	passed := max(0, len(c.last)+len(data)-c.hash.Size())
	old := min(passed, len(c.last))
	c.hash.Write(c.last[:old])
	c.hash.Write(data[:passed-old])
	c.last = append(append(c.last[:0], c.last[old:]...), data[passed-old:]...)
}

// scan finds the entries, which takes inflating each of them in turn, and puts
// each delta on the list of its base.
func scan(j *job, sent *input) (*sentPack, error) {
	p := &sentPack{job: j, sent: sent.Spool, input: sent.Bytes()}
	if len(p.input) == 0 {
		return p, nil
	}
	end, err := p.scanEntries()
	if _, isRefusal := errors.AsType[*Error](err); isRefusal && sent.endsOddly {
		return nil, errChecksum
	}
	switch {
	case err != nil:
		return nil, err
	case sent.endsOddly:
		return p, p.checkTrailerAt(end)
	case end != int64(len(p.input)-p.Hash.Size()):
		return nil, refuse("the pack has data after its last object")
	}
	return p, nil
}

func (p *sentPack) checkTrailerAt(end int64) error {
	sum := p.Hash.New()
	if _, err := cost.Writer(p.ctx, sum).Write(p.input[:end]); err != nil {
		return err
	}
	if !bytes.HasPrefix(p.input[end:], sum.Sum(nil)) {
		return errChecksum
	}
	return nil
}

// scanEntries returns where the last one ends.
func (p *sentPack) scanEntries() (end int64, _ error) {
	count := int(binary.BigEndian.Uint32(p.input[len(pack.Signature):]))
	if err := p.allocate(count); err != nil {
		return 0, err
	}
	offset := int64(pack.HeaderBytes)
	for i := range count {
		if err := p.step("Scanning objects", i, count); err != nil {
			return 0, err
		}
		if err := p.scanEntry(i, offset); err != nil {
			return 0, err
		}
		offset = p.entries[i].end
	}
	return offset, nil
}

func (p *sentPack) allocate(count int) (err error) {
	switch {
	case count > p.Limits.Objects:
		return refuse("the pack has %d objects, over the limit of %d; "+InParts, count, p.Limits.Objects)
	case count > len(p.input)/minEntryBytes:
		return refuse("the pack is too short for the %d objects that it declares", count)
	case count <= smallPushObjects:
		p.inflated = make([][]byte, count)
	}
	if p.entries, err = scratch.Make[entry](p.space, count); err != nil {
		return err
	}
	if p.refBases, err = scratch.NewIDs(p.space, count); err != nil {
		return err
	}
	p.refDeltas, err = scratch.Make[atomic.Int32](p.space, count)
	return err
}

func (p *sentPack) scanEntry(i int, offset int64) error {
	rest := p.input[offset : len(p.input)-p.Hash.Size()]
	h, headerBytes, err := pack.ParseHeader(p.Hash, rest)
	if err != nil {
		return corruptAt(offset, err)
	}
	t := git.Type(h.Kind)
	if h.IsDelta() {
		t = git.TypeBlob
	}
	if err := p.spend(t, h.Size); err != nil {
		return err
	}
	var streamBytes int
	if p.isSmall() && (h.Size <= maxKeptBytes || p.borrowToKeep(h)) {
		p.inflated[i] = make([]byte, h.Size)
		streamBytes, err = pack.Inflate(p.inflated[i], rest[headerBytes:])
	} else {
		streamBytes, err = pack.InflateTo(cost.Writer(p.ctx, io.Discard), h.Size, rest[headerBytes:])
	}
	if err != nil {
		return cmp.Or(cost.Check(p.ctx), corruptAt(offset, err))
	}
	if int64(streamBytes) > 2*h.Size+streamSlackBytes {
		return refuse("the object at byte %d of the pack takes %s to hold %s; no compressor pads it so", offset, inUnits(int64(streamBytes)), inUnits(h.Size))
	}
	p.entries[i] = entry{start: offset, end: offset + int64(headerBytes+streamBytes), isDelta: h.IsDelta()}
	return p.listUnderBase(i, h)
}

func (p *sentPack) listUnderBase(i int, h pack.Header) error {
	e, ref := &p.entries[i], entryRef(i+1)
	switch h.Kind {
	case pack.KindRefDelta:
		n, _ := p.refBases.Add(h.BaseID)
		e.sibling = entryRef(p.refDeltas[n].Swap(int32(ref)))
	case pack.KindOffsetDelta:
		start := e.start - h.BaseDistance
		n := sort.Search(i, func(n int) bool { return p.entries[n].start >= start })
		if n == i || p.entries[n].start != start {
			return corruptAt(e.start, errors.New("a delta's base is not an earlier entry"))
		}
		e.sibling, p.entries[n].child = p.entries[n].child, ref
	}
	return nil
}

func corruptAt(offset int64, err error) error {
	return refuse("the pack is corrupt at byte %d: %w", offset, err)
}
