package bucketcopy

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A pack's link reaches only a part of its record, and nothing vouches for the rest. So that the copy has a record
// does not show that it has the part which another position or repository needs. Each link is checked by itself.

// checkedLinks remembers, until the end of the next pass, the links that the copy's records have been found to match.
type checkedLinks struct {
	mu        sync.Mutex
	now, last map[string]bool
	// records has the locks under which a record is read and written, by the hash of its key.
	records [4096]sync.Mutex
}

func (c *checkedLinks) beginPass() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last, c.now = c.now, nil
}

// hasAll also reports whether this pass has checked them.
func (c *checkedLinks) hasAll(links []bucket.Link) (has, inThisPass bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lacks := func(names map[string]bool) bool {
		return slices.ContainsFunc(links, func(l bucket.Link) bool { return !names[l.Name()] })
	}
	return !lacks(c.now) || !lacks(c.last), !lacks(c.now)
}

func (c *checkedLinks) add(links []bucket.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.now == nil {
		c.now = map[string]bool{}
	}
	for _, l := range links {
		c.now[l.Name()] = true
	}
}

func (r *repoCopy) ensureRecord(ctx context.Context, f *file) (err error) {
	lock := &r.checked.records[xxhash.Sum64String(f.key)%uint64(len(r.checked.records))]
	lock.Lock()
	defer lock.Unlock()
	isWhole := slices.ContainsFunc(f.links, func(l bucket.Link) bool { return l.Offset == 0 })
	switch checked, lately := r.checked.hasAll(f.links); {
	case lately:
	case checked:
		err = r.ensure(ctx, f.key, func() error { return r.mendRecord(ctx, f) })
	case isWhole && r.isNew(f):
		err = r.copyFile(ctx, f)
	default:
		err = r.mendRecord(ctx, f)
	}
	if err == nil && (r.isLong || wal.OwnerOf(f.key) != r.repo) { // No other is likely to be asked for again.
		r.checked.add(f.links)
	}
	return err
}

// mendRecord changes only the parts that fail their links. The rest may be sound in the copy, and not in the source.
func (c *Copier) mendRecord(ctx context.Context, f *file) error {
	release, err := c.reserve(ctx, 2*f.size)
	if err != nil {
		return err
	}
	defer release()
	ours, _, err := c.To.Get(ctx, f.key, bucket.Absent)
	if (err != nil && !errors.Is(err, bucket.ErrNotFound)) || f.matches(ours) {
		return err
	}
	theirs, err := c.readWhole(ctx, f, f.matches)
	if err != nil {
		return err
	}
	if len(ours) < len(theirs) {
		ours = append(ours, theirs[len(ours):]...)
	}
	for _, l := range f.links {
		copy(ours[l.Offset:], theirs[l.Offset:][:l.Size])
	}
	c.written.Add(int64(len(ours)))
	return put(ctx, c.To, f.key, ours)
}
