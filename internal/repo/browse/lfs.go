package browse

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// An archive looks up lookupPointers at a time. It reads up to aheadObjects at once, of aheadBytes together, since each costs a round trip.
	lookupPointers = 1000
	aheadObjects   = 32
	aheadBytes     = 16 << 20
	// pointerBytes is the memory of a pointer, with its key and without its path.
	pointerBytes = 384
)

// LFS reads the objects of Git LFS.
type LFS interface {
	// Copy writes an object from an offset to its end. It fails with [ErrNotFound] unless that has the size.
	// A writer may end it with [ErrEnough]. After any other error, what it has written may be wrong.
	Copy(ctx context.Context, w io.Writer, key wal.LFSKey, size, offset int64) error
}

// A pointer is a file that stands for an LFS object. Anyone who can push can name any object in one.
type pointer struct {
	path, oid string
	size      int64
	// key is set by [findObjects].
	key wal.LFSKey
}

// pointerAt returns nil unless a checkout would replace a file, given its attribute "filter".
func pointerAt(r *Repository, path string, e Entry, filter attributes.Value) (*pointer, error) {
	if filter.Text() != "lfs" || !isRegular(e.Mode) || e.Size > git.LFSPointerBytes {
		return nil, nil
	}
	content, err := r.Content(e, git.LFSPointerBytes)
	oid, size, ok := git.ParseLFSPointer(content)
	switch {
	case !ok:
		return nil, err
	case bytes.Contains(content, []byte("\next-")):
		return nil, fmt.Errorf("the content of %.200q was %w: it needs an extension of Git LFS", path, ErrNotFound)
	}
	return &pointer{path: path, oid: oid, size: size}, nil
}

// findObjects looks only in the repository's own catalog, as the LFS API does.
func findObjects(r *Repository, pointers ...*pointer) error {
	for some := range slices.Chunk(pointers, lookupPointers) {
		oids := make([]string, len(some))
		for i, p := range some {
			oids[i] = p.oid
		}
		keys, err := r.Now.FindLFS(r.ctx, replica.LFSReader{SeesWithheld: r.readsWithheld}, oids)
		if err != nil {
			return err
		}
		for _, p := range some {
			key, found := keys[p.oid]
			if !found {
				return fmt.Errorf("the LFS object of %.200q was %w; its owner can run: git lfs push --all origin", p.path, ErrNotFound)
			}
			p.key = key
		}
	}
	return nil
}

// OpenLFS is [OpenFile] for a path under a tree, but follows a pointer as a checkout does.
func OpenLFS(r *Repository, lfs LFS, tree git.ID, path string) (File, error) {
	e, err := r.Entry(tree, path)
	if err != nil {
		return File{}, err
	}
	// Only a file that looks like a pointer needs the rules, which may be too large to read.
	if p, err := pointerAt(r, path, e, "=lfs"); p == nil && err == nil {
		return OpenFile(r, e)
	}
	values, err := rulesOf(r, tree, "filter").of(cleanPath(path))
	if err != nil {
		return File{}, err
	}
	p, err := pointerAt(r, path, e, values[0])
	if err != nil {
		return File{}, err
	} else if p == nil {
		return OpenFile(r, e)
	}
	return File{p.size, p.oid, r, func(w io.Writer, offset int64) error {
		return lfs.Copy(r.ctx, w, p.key, p.size, offset)
	}}, findObjects(r, p)
}

// An lfsQueue writes the objects of an archive in their order.
type lfsQueue struct {
	lfs      LFS
	pointers []*pointer
	// ahead has the content of the first few.
	ahead       []*bytes.Buffer
	memoryBytes int64
}

func (q *lfsQueue) add(ctx context.Context, p *pointer) error {
	q.pointers = append(q.pointers, p)
	q.memoryBytes += pointerBytes + int64(len(p.path))
	return cost.Of(ctx).Reserve("pointers", q.memoryBytes|(pageStepBytes-1))
}

func (q *lfsQueue) writeNext(ctx context.Context, w io.Writer) error {
	if len(q.ahead) == 0 {
		if err := q.readAhead(ctx); err != nil {
			return err
		}
	}
	p := q.pointers[0]
	q.pointers = q.pointers[1:]
	if len(q.ahead) == 0 {
		return q.lfs.Copy(ctx, w, p.key, p.size, 0)
	}
	_, err := q.ahead[0].WriteTo(w)
	q.ahead = slices.Delete(q.ahead, 0, 1)
	return err
}

func (q *lfsQueue) readAhead(ctx context.Context) error {
	count, size := 0, int64(0)
	for ; count < min(len(q.pointers), aheadObjects) && size+q.pointers[count].size <= aheadBytes; count++ {
		size += q.pointers[count].size
	}
	if err := cost.Of(ctx).Reserve("objects ahead", size); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range q.pointers[:count] {
		content := bytes.NewBuffer(make([]byte, 0, p.size))
		q.ahead = append(q.ahead, content)
		group.Go(guard.Func(func() error { return q.lfs.Copy(ctx, content, p.key, p.size, 0) }))
	}
	return group.Wait()
}
