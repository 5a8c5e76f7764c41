package indexpack

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"

	"kedge.dev/kedge/internal/clone/parallel"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/inflate"
	"kedge.dev/kedge/internal/git/pack"
)

// A pack does not say where its entries end: only inflating one finds the next. To do that on all cores,
// each stripe of a round guesses where its first entry starts, and goes on from there. The stripes are then
// joined in order. A result is used only if the entry before it ends exactly there, so a wrong guess costs only time.
const (
	stripeBytes = 128 << 10
	// maxGuesses bounds the streams that a stripe tries in vain.
	maxGuesses = 64
	// maxHeaderBytes is the longest header of an entry: a size and an id.
	maxHeaderBytes = 8 + git.MaxIDBytes
	// A round keeps its streams inflated, and begins no stripe once they come to fullRoundBytes. It keeps
	// at most twice that, and none of over maxKeptBytes, or maxGuessedBytes for a guess. Those are inflated again.
	fullRoundBytes  = 64 << 20
	maxKeptBytes    = 16 << 20
	maxGuessedBytes = 1 << 20
)

// A scanned is an entry whose stream is sound.
type scanned struct {
	pack.Header
	start, end int
	crc        uint32
	id         git.ID // unless it is a delta
	inflated   []byte // or nil
}

// A stripe is the entries that seem to start within a range.
type stripe struct {
	from, to int
	begun    bool
	entries  []scanned
	// err is why there is no entry at failedAt.
	err      error
	failedAt int
}

// roots is the whole entries from which a round's objects are built. Some may be of earlier rounds.
type roots struct{ blobs, others []number }

func (r *roots) add(n number, t git.Type) {
	if t == git.TypeBlob {
		r.blobs = append(r.blobs, n)
	} else {
		r.others = append(r.others, n)
	}
}

type scanner struct {
	hash      git.Hash
	data      []byte
	keptBytes atomic.Int64
}

// scan adds a round's entries, which start at offset, until the pack has count. It returns where they end, even with an error.
func (p *Pack) scan(ctx context.Context, offset, count int) (r roots, end int, err error) {
	s := &scanner{hash: p.options.Hash, data: p.data}
	var stripes []*stripe
	for from := offset; from == offset || from < min(len(p.data), offset+maxRoundBytes); from += stripeBytes {
		stripes = append(stripes, &stripe{from: from, to: from + stripeBytes})
	}
	if err := parallel.Each(ctx, stripes, func(st *stripe) error { s.scanStripe(st, st.from == offset); return nil }); err != nil {
		return r, offset, err
	}
	for _, st := range stripes {
		if !st.begun {
			break
		}
		for offset < st.to && len(p.entries) < count {
			e, err := s.entryOf(st, offset)
			if err == nil {
				err = p.add(e, &r)
			}
			if err != nil {
				return r, offset, damagedAt(int64(offset), err)
			}
			offset = e.end
		}
	}
	return r, offset, nil
}

func damagedAt(offset int64, err error) error {
	return fmt.Errorf("the pack is damaged at byte %d: %w", offset, err)
}

func (s *scanner) scanStripe(st *stripe, startsWithEntry bool) {
	st.begun = startsWithEntry || s.keptBytes.Load() < fullRoundBytes
	if !st.begun {
		return
	}
	offset := st.from
	if !startsWithEntry {
		first, ok := s.guess(st.from, min(st.to, len(s.data)))
		if !ok {
			return
		}
		st.entries = append(st.entries, first)
		offset = first.end
	}
	for offset < st.to {
		e, err := s.scanEntry(offset, maxKeptBytes)
		if err != nil {
			st.err, st.failedAt = err, offset
			return
		}
		st.entries = append(st.entries, e)
		offset = e.end
	}
}

// guess looks for the usual start of a zlib stream, with a header before it that gives its size.
func (s *scanner) guess(from, to int) (scanned, bool) {
	const zlibMethod, zlibFlags = 0x78, "\x01\x5e\x9c\xda"
	for stream, guesses := from, 0; guesses < maxGuesses; stream++ {
		skipped := bytes.IndexByte(s.data[stream:to], zlibMethod)
		stream += skipped
		if skipped < 0 || stream+1 == len(s.data) {
			break
		}
		if bytes.IndexByte([]byte(zlibFlags), s.data[stream+1]) < 0 {
			continue
		}
		// The end of a header can pass for a whole one, but of a smaller size, which fails sooner.
		for start := stream - 1; start >= max(from, stream-maxHeaderBytes); start-- {
			if _, n, err := pack.ParseHeader(s.hash, s.data[start:stream]); err != nil || start+n != stream {
				continue
			}
			if e, err := s.scanEntry(start, maxGuessedBytes); err == nil {
				return e, true
			}
			guesses++
		}
	}
	return scanned{}, false
}

// entryOf returns the entry at an offset, which is later than that of any earlier call.
func (s *scanner) entryOf(st *stripe, offset int) (scanned, error) {
	for len(st.entries) > 0 && st.entries[0].start < offset {
		st.entries = st.entries[1:]
	}
	if len(st.entries) > 0 && st.entries[0].start == offset {
		return st.entries[0], nil
	}
	if st.failedAt == offset {
		return scanned{}, st.err
	}
	return s.scanEntry(offset, maxKeptBytes)
}

func (s *scanner) scanEntry(start int, keepBytes int64) (scanned, error) {
	h, headerBytes, err := pack.ParseHeader(s.hash, s.data[start:])
	if err != nil {
		return scanned{}, err
	}
	e, stream := scanned{Header: h, start: start}, s.data[start+headerBytes:]
	var sum *hasher
	body := io.Discard
	if !h.IsDelta() {
		sum = newHasher(s.hash, git.Type(h.Kind), h.Size)
		body = sum
	}
	var streamBytes int
	if h.Size <= keepBytes && s.keptBytes.Load()+h.Size <= 2*fullRoundBytes {
		e.inflated = make([]byte, h.Size)
		if streamBytes, err = inflate.Zlib(e.inflated, stream); err == nil {
			s.keptBytes.Add(h.Size)
			_, err = body.Write(e.inflated)
		}
	} else {
		streamBytes, err = pack.InflateTo(body, h.Size, stream)
	}
	if err == nil && sum != nil {
		e.id, err = sum.finish()
	}
	e.end = start + headerBytes + streamBytes
	e.crc = crc32.ChecksumIEEE(s.data[start:e.end])
	return e, err
}

// add appends an entry, and lists it as a root or under its base.
func (p *Pack) add(e scanned, r *roots) error {
	n := number(len(p.entries) + 1)
	added := entry{offset: int64(e.start), id: e.id, crc: e.crc}
	switch e.Kind {
	case pack.KindOffsetDelta:
		i, found := slices.BinarySearchFunc(p.entries, added.offset-e.BaseDistance, func(e entry, at int64) int { return cmp.Compare(e.offset, at) })
		if !found {
			return errors.New("a delta's base is not an earlier entry")
		}
		added.base = number(i + 1)
	case pack.KindRefDelta:
		added.base, added.sibling = p.table.findOrWait(e.BaseID, n)
	default:
		r.add(n, git.Type(e.Kind))
	}
	p.entries = append(p.entries, added)
	p.kept = append(p.kept, e.inflated)
	if added.base != 0 {
		p.listUnderBase(n, r)
	}
	return nil
}

// listUnderBase also lists a base from an earlier round under its own, and so on. A round then builds no object twice.
func (p *Pack) listUnderBase(n number, r *roots) {
	for e := p.entry(n); e.base != 0; e = p.entry(n) {
		base := p.entry(e.base)
		isListed := base.kind == 0 || base.child != 0
		e.sibling, base.child = base.child, n
		if isListed {
			return
		}
		n = e.base
	}
	r.add(n, p.entry(n).kind)
}
