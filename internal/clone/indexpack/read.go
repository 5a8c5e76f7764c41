package indexpack

import (
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/inflate"
	"kedge.dev/kedge/internal/git/pack"
)

// maxBodyBytes bounds what has to be in memory whole. By default Git makes no delta of over 512 MiB.
const maxBodyBytes = 2 << 30

func checkFits(size int64) error {
	if size > maxBodyBytes {
		return fmt.Errorf("an object of %d bytes is too large to be built in memory", size)
	}
	return nil
}

// Type returns the type of an object, or zero if it has not arrived.
func (p *Pack) Type(id git.ID) git.Type {
	if n := p.table.find(id); n != 0 {
		return p.entry(n).kind
	}
	return 0
}

// Read returns the body of an object that has arrived. It must not be changed.
func (p *Pack) Read(id git.ID) ([]byte, error) { return p.build(p.table.find(id)) }

// Content is Read for a blob, which may be larger than memory.
func (p *Pack) Content(id git.ID) Content {
	return func(w io.Writer) error { return p.copyBody(w, p.table.find(id), nil) }
}

// copyBody writes the body of an object, which the caller may have at hand.
func (p *Pack) copyBody(w io.Writer, n number, body []byte) (err error) {
	if body == nil && p.entry(n).base == 0 {
		h, stream := p.header(n)
		_, err = pack.InflateTo(w, h.Size, stream)
		return err
	}
	if body == nil {
		if body, err = p.build(n); err != nil {
			return err
		}
	}
	_, err = w.Write(body)
	return err
}

// build makes the body of a resolved entry from the start of its chain.
func (p *Pack) build(n number) ([]byte, error) {
	var deltas []number
	for ; p.entry(n).base != 0; n = p.entry(n).base {
		deltas = append(deltas, n)
	}
	body, err := p.inflated(n)
	var spare [2][]byte
	for i, delta := range slices.Backward(deltas) {
		if err != nil {
			break
		}
		body, err = p.apply(delta, body, spare[i%2])
		spare[i%2] = body
	}
	return body, err
}

func (p *Pack) header(n number) (h pack.Header, stream []byte) {
	rest := p.data[p.entry(n).offset:]
	h, headerBytes, _ := pack.ParseHeader(p.options.Hash, rest) // The scan has parsed it.
	return h, rest[headerBytes:]
}

func (p *Pack) keptOf(n number) []byte {
	if i := int(n) - 1 - (len(p.entries) - len(p.kept)); i >= 0 {
		return p.kept[i]
	}
	return nil
}

func (p *Pack) inflated(n number) ([]byte, error) {
	if data := p.keptOf(n); data != nil {
		return data, nil
	}
	h, stream := p.header(n)
	if err := checkFits(h.Size); err != nil {
		return nil, err
	}
	data := make([]byte, h.Size)
	_, err := inflate.Zlib(data, stream)
	return data, err
}
