// Package indexpack does what git index-pack does for a clone, on all cores and while the pack arrives.
//
// One goroutine writes the download to a file. [Pack.Receive] follows it in rounds. A round takes what has
// come, finds its entries (scan.go), and hashes its objects (resolve.go): first commits, trees and tags,
// and then blobs. Each of those steps is parallel, and ends before the next begins, so only the table of
// ids needs locks. On a slow link rounds are short and cores are idle. On a fast one they are long.
//
// Memory grows with the number of objects, and not with their size. As in Git, a delta's base and result must fit.
package indexpack

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A round waits for minRoundBytes of the pack, and takes the entries that start within maxRoundBytes.
const (
	minRoundBytes = 1 << 20
	maxRoundBytes = 64 << 20
)

// A Content writes the body of a blob. It is valid only during the call to which it is given.
type Content func(io.Writer) error

// A Listener hears of a pack's objects as soon as they have been hashed. An error ends the download.
type Listener interface {
	// TreesArrived is called in each round, before its blobs. It may read the pack.
	TreesArrived(context.Context, *Pack) error
	// BlobArrived is called from many goroutines at once.
	BlobArrived(git.ID, Content) error
}

// Options says what a pack must hold, and who is told of it.
type Options struct {
	Hash git.Hash
	// Wants must be in the pack, with all that any of its objects names, except the parents of Shallow commits.
	Wants   []git.ID
	Shallow map[git.ID]bool
	// Promised, for a partial clone, is the types of which the pack may lack objects that it names.
	Promised []git.Type
	Listener Listener
	// Progress is called after each round.
	Progress func(objects, allObjects int, bytes int64)
}

// A Pack is a download. Its objects can be read by a Listener, and once Receive has succeeded.
type Pack struct {
	options Options
	spool   *spool
	// data is what had arrived when the round began.
	data    []byte
	entries []entry
	// kept has the inflated streams of the round's entries, which are the last ones, or nil.
	kept  [][]byte
	table table
}

// A number is the place of an entry in the pack, counted from 1. Zero is none.
type number int32

type entry struct {
	offset int64
	id     git.ID
	crc    uint32
	// child is the first of the deltas that wait for this entry, and sibling the next that waits for the same base.
	base, child, sibling number
	// kind is zero until the object is in the table.
	kind git.Type
}

func (p *Pack) entry(n number) *entry { return &p.entries[n-1] }

// New begins a pack in a repository's objects/pack folder. The caller must Close it.
func New(dir string, options Options) (*Pack, error) {
	s, err := newSpool(dir)
	return &Pack{options: options, spool: s}, err
}

// Receive reads and checks the whole pack. If it fails, the caller must make a waiting read of r end.
func (p *Pack) Receive(ctx context.Context, r io.Reader) error {
	go p.spool.fill(r)
	data, _, err := p.spool.wait(ctx, pack.HeaderBytes)
	if err != nil {
		return err
	}
	if len(data) < pack.HeaderBytes || !bytes.HasPrefix(data, []byte(pack.Signature)) {
		return errors.New("the server sent something other than a pack")
	}
	count := int(binary.BigEndian.Uint32(data[len(pack.Signature):]))
	if count >= math.MaxInt32 {
		return fmt.Errorf("the pack declares %d objects, which is too many", count)
	}
	sum := p.options.Hash.New()
	sum.Write(data[:pack.HeaderBytes])
	offset, needed := pack.HeaderBytes, minRoundBytes
	for len(p.entries) < count {
		var ended bool
		if p.data, ended, err = p.spool.wait(ctx, offset+needed); err != nil {
			return err
		}
		roots, end, errScan := p.scan(ctx, offset, count)
		if errScan != nil && ended {
			return errScan
		}
		var summing sync.WaitGroup
		summing.Go(func() { sum.Write(p.data[offset:end]) })
		err = p.resolveRound(ctx, roots)
		summing.Wait()
		if err != nil {
			return err
		}
		p.kept = nil
		p.spool.unload()
		p.options.Progress(len(p.entries), count, int64(end))
		offset, needed = end, minRoundBytes
		if errScan != nil { // The entry may only be cut short. Doubling keeps the retries of a long one cheap.
			needed = max(needed, 2*(len(p.data)-end))
		}
	}
	if p.data, _, err = p.spool.wait(ctx, offset+sum.Size()+1); err != nil {
		return err
	}
	if !bytes.Equal(p.data[offset:], sum.Sum(nil)) {
		return errors.New("the pack is damaged: its checksum does not match")
	}
	for _, id := range p.options.Wants {
		if p.table.find(id) == 0 {
			return errNotSent(id)
		}
	}
	return p.table.checkComplete(ctx, p.options.Promised)
}

func (p *Pack) resolveRound(ctx context.Context, r roots) error {
	if err := p.resolve(ctx, r.others); err != nil {
		return err
	}
	if err := p.options.Listener.TreesArrived(ctx, p); err != nil {
		return err
	}
	return p.resolve(ctx, r.blobs)
}

// Close frees the pack's memory. It removes no file.
func (p *Pack) Close() { p.spool.close() }
