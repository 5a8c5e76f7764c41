// Package catalog reads and rewrites a [wal.Catalog], which names a repository's LFS objects. [Find] looks some up, [All] reads
// them all, and [Flush] (rewrite.go) moves the recent ones into a table. Listing (listing.go) finds those that no table names.
//
// Each takes a lineage, whose first member has the catalog. Tables are not read as a replica's other
// files are, since the loss of one of those is a reason to refuse pushes.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// readsAtOnce bounds the storage requests that one lookup has under way.
const readsAtOnce = 16

// An Unreadable is a table that the bucket does not give back. It may only have been replaced and swept: see [Unreadable.IsLostBy].
type Unreadable struct {
	Repo  wal.Repo
	Table wal.LFSTable
}

// Error leaves out the start of the key, which may name an ancestor that the repository's clients do not know.
func (u *Unreadable) Error() string {
	return fmt.Sprintf("the table of LFS objects %s is missing from the bucket, or damaged; an administrator must run: kedge repair %s --bucket URL --from COPY",
		path.Base(u.Table.Link.Key), u.Repo)
}

// IsLostBy reports whether a state, which was confirmed after the failure, still needs the table.
func (u *Unreadable) IsLostBy(s *wal.State) bool {
	return slices.Contains(s.KeptLFSTables(), u.Table.Link.Key)
}

type reader struct {
	bucket  bucket.Bucket
	lineage []wal.Ancestor
	fetch   wal.ReadFile
}

func newReader(b bucket.Bucket, lineage []wal.Ancestor) reader {
	return reader{b, lineage, func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, b, link) }}
}

func (r reader) read(ctx context.Context, table wal.LFSTable, part bucket.Link) ([]byte, error) {
	data, err := r.fetch(ctx, part)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
		return nil, &Unreadable{Repo: r.lineage[0].Repo, Table: table}
	}
	return data, err
}

// Find returns the keys of those of some objects that a repository has, by oid, private or not. The bucket may have lost any of them.
func Find(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor, oids []string) (map[string]wal.LFSKey, error) {
	return FindThrough(ctx, b, newReader(b, lineage).fetch, lineage, oids, nil)
}

// FindThrough is [Find] for a caller that has a cache for the parts of tables. It passes over the keys that are unseen, unless that is nil.
func FindThrough(
	ctx context.Context, b bucket.Bucket, fetch wal.ReadFile, lineage []wal.Ancestor, oids []string, unseen func(wal.LFSKey) bool,
) (map[string]wal.LFSKey, error) {
	c := lineage[0].LFS
	s := &search{reader: reader{b, lineage, fetch}, unseen: unseen, wanted: map[string]bool{}, found: map[string]wal.LFSKey{}}
	for _, oid := range oids {
		if !c.HasPurged(oid) {
			s.wanted[oid] = true
		}
	}
	for _, key := range slices.Backward(c.Recent) {
		s.offer(key)
	}
	for _, table := range slices.Backward(c.Tables) {
		if err := s.inTable(ctx, table); err != nil {
			return nil, err
		}
	}
	if c.Partial {
		return s.found, s.byListing(ctx)
	}
	return s.found, nil
}

type search struct {
	reader
	unseen func(wal.LFSKey) bool
	mu     sync.Mutex
	wanted map[string]bool
	found  map[string]wal.LFSKey
}

// offer takes the first key for each wanted oid.
func (s *search) offer(keys ...wal.LFSKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if s.wanted[key.OID] && !s.lineage[0].LFS.Hides(key) && (s.unseen == nil || !s.unseen(key)) {
			s.found[key.OID] = key
			delete(s.wanted, key.OID)
		}
	}
}

func (s *search) inTable(ctx context.Context, table wal.LFSTable) error {
	if len(s.wanted) == 0 {
		return nil
	}
	index, err := s.read(ctx, table, table.Index)
	if err != nil {
		return err
	}
	pages, err := wal.DecodeLFSIndex(index)
	if err != nil {
		return err
	}
	needed := map[int]bool{}
	for oid := range s.wanted {
		i, _ := slices.BinarySearchFunc(pages, oid, func(p wal.LFSPage, oid string) int { return strings.Compare(p.LastOID, oid) })
		for needed[i] = true; i < len(pages) && pages[i].LastOID == oid; i++ {
			needed[i+1] = true // Several uploaders may each have a key.
		}
	}
	delete(needed, len(pages))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i := range needed {
		group.Go(func() error {
			page, err := s.read(ctx, table, table.LinkTo(pages[i]))
			if err != nil {
				return err
			}
			keys, err := wal.DecodeLFSPage(page)
			s.offer(keys...)
			return err
		})
	}
	return group.Wait()
}

// All returns the key of each object that a repository has, in order of oid, and the keys that are hidden or private.
func All(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor) ([]wal.LFSKey, error) {
	r, c := newReader(b, lineage), lineage[0].LFS
	keys, err := r.named(ctx, c.Tables)
	keys = slices.DeleteFunc(keys, func(key wal.LFSKey) bool { return c.HasPurged(key.OID) })
	if err != nil || !c.Partial {
		return keys, err
	}
	unnamed, err := r.listed(ctx, func(key wal.LFSKey) bool { return key.Format4 && !c.HasPurged(key.OID) })
	return firstOfEach(c, append(keys, unnamed...)), err
}

// InTable returns every key of one table.
func InTable(ctx context.Context, b bucket.Bucket, table wal.LFSTable) ([]wal.LFSKey, error) {
	return newReader(b, []wal.Ancestor{{}}).whole(ctx, table)
}

// named returns the recent keys merged with those of some tables.
func (r reader) named(ctx context.Context, tables []wal.LFSTable) ([]wal.LFSKey, error) {
	keys := slices.Clone(r.lineage[0].LFS.Recent)
	slices.Reverse(keys)
	for _, table := range slices.Backward(tables) {
		more, err := r.whole(ctx, table)
		if err != nil {
			return nil, err
		}
		keys = append(keys, more...)
	}
	return firstOfEach(r.lineage[0].LFS, keys), nil
}

func (r reader) whole(ctx context.Context, table wal.LFSTable) (keys []wal.LFSKey, _ error) {
	data, err := r.read(ctx, table, table.Link)
	if err != nil {
		return nil, err
	}
	part := func(l bucket.Link) []byte {
		if !l.Valid() || l.Offset+l.Size > int64(len(data)) {
			return nil // That does not decode.
		}
		return data[l.Offset:][:l.Size]
	}
	pages, err := wal.DecodeLFSIndex(part(table.Index))
	for i := 0; i < len(pages) && err == nil; i++ {
		var more []wal.LFSKey
		more, err = wal.DecodeLFSPage(part(table.LinkTo(pages[i])))
		keys = append(keys, more...)
	}
	return keys, err
}

// firstOfEach sorts keys by oid, and keeps the first that was given for each. One that is hidden or private displaces no other.
// A key that has been confirmed stays so.
func firstOfEach(c wal.Catalog, keys []wal.LFSKey) []wal.LFSKey {
	slices.SortStableFunc(keys, func(a, b wal.LFSKey) int { return strings.Compare(a.OID, b.OID) })
	var settled string
	places := map[wal.LFSKey]int{}
	kept := keys[:0]
	for _, key := range keys {
		switch at, isKept := places[key.Confirmed()]; {
		case isKept && key == key.Confirmed():
			kept[at] = key
			continue
		case isKept || key.OID == settled:
			continue
		case c.Hides(key) || key.IsPrivate():
			places[key.Confirmed()] = len(kept)
		default:
			settled = key.OID
		}
		kept = append(kept, key)
	}
	return kept
}
