package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// byListing looks for what format 4 stored. Of several keys, the nearest ancestor's earliest counts.
func (s *search) byListing(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for _, oid := range slices.Collect(maps.Keys(s.wanted)) {
		group.Go(func() error {
			for _, a := range s.lineage {
				for o, err := range bucket.Objects(ctx, s.bucket, a.LFSPrefix()+oid, "") {
					if err != nil {
						return fmt.Errorf("look up %s: %w", oid, err)
					}
					if key, ok := a.HasUnnamed(o.Key); ok {
						s.offer(key)
						return nil
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// listed returns the chosen keys that the lineage may have, the nearest first. Then come those of format 4's notes, which name lost objects too.
func (r reader) listed(ctx context.Context, chosen func(wal.LFSKey) bool) (keys []wal.LFSKey, _ error) {
	var noted []wal.LFSKey
	for _, a := range r.lineage {
		for _, prefix := range append(a.LFSPrefixes(), a.NotePrefix()) {
			for o, err := range bucket.Objects(ctx, r.bucket, prefix, "") {
				switch key, ok := a.Repo.ParseLFSKey(o.Key); {
				case err != nil:
					return nil, err
				case !ok || !a.MayHave(key) || !chosen(key):
				case key.Note:
					key.Note = false
					noted = append(noted, key)
				default:
					keys = append(keys, key)
				}
			}
		}
	}
	return append(keys, noted...), nil
}

// Salvage is [All], but lets a listing stand in for the tables that cannot be read. That misses the objects which
// are lost too, and adds those of uploads that were never acknowledged.
func Salvage(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor) ([]wal.LFSKey, error) {
	keys, err := All(ctx, b, lineage)
	lost, ok := errors.AsType[*Unreadable](err)
	if !ok {
		return keys, err
	}
	rest := slices.Clone(lineage)
	rest[0].LFS.Tables = slices.DeleteFunc(slices.Clone(rest[0].LFS.Tables), func(t wal.LFSTable) bool { return t.Link.Key == lost.Table.Link.Key })
	if keys, err = Salvage(ctx, b, rest); err != nil {
		return nil, err
	}
	stored, err := newReader(b, lineage).listed(ctx, func(key wal.LFSKey) bool { return !lineage[0].LFS.HasPurged(key.OID) })
	return firstOfEach(lineage[0].LFS, WithListed(lineage[0].LFS, keys, stored)), err
}

// WithListed adds those keys of a listing that are not named already. Only the catalog can tell that one is unconfirmed.
func WithListed(c wal.Catalog, named, listed []wal.LFSKey) []wal.LFSKey {
	isNamed := make(map[wal.LFSKey]bool, len(named))
	for _, key := range named {
		isNamed[key.Confirmed()] = true
	}
	for _, key := range listed {
		if !isNamed[key] {
			mayBeConfirmed := len(c.Tables) == 0 || slices.ContainsFunc(c.Tables, func(t wal.LFSTable) bool { return t.MayHaveConfirmed(key) })
			key.Private.Unconfirmed = (key.IsPrivate() && !mayBeConfirmed) ||
				slices.ContainsFunc(c.Tables, func(t wal.LFSTable) bool { return t.MayHaveUnconfirmed(key) })
			named = append(named, key)
		}
	}
	return named
}

// Restores reports whether keys that were found without the unreadable tables are sure to include all that those named.
// That is known only if there is one, and the keys that nothing else names give a table of its hash.
func Restores(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor, found []wal.LFSKey) (bool, error) {
	r := newReader(b, lineage)
	var lost []wal.LFSTable
	named := map[wal.LFSKey]bool{}
	for _, key := range lineage[0].LFS.Recent {
		named[key] = true
	}
	for _, table := range lineage[0].LFS.Tables {
		keys, err := r.whole(ctx, table)
		if errors.As(err, new(*Unreadable)) {
			lost = append(lost, table)
		} else if err != nil {
			return false, err
		}
		for _, key := range keys {
			named[key] = true
		}
	}
	if len(lost) != 1 {
		return len(lost) == 0, nil
	}
	rest := firstOfEach(lineage[0].LFS, slices.DeleteFunc(slices.Clone(found), func(key wal.LFSKey) bool { return named[key] }))
	again, _ := wal.NewLFSTable(lost[0].Link.Key, rest)
	return slices.Equal(again.Link.Sums, lost[0].Link.Sums), nil
}

// A Count compares the number of uploads that format 4 logged with the keys in the bucket.
type Count struct {
	// Nameless counts those that have neither an object nor a note. While there are any, a catalog stays partial.
	Nameless int64
	// Doubtful says that there were uploads. Even a count that matches proves nothing, since a key that was never counted can make up for a lost one.
	Doubtful bool
}

// CountFormat4 returns the zero Count unless the catalog is partial.
func CountFormat4(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor) (c Count, _ error) {
	for _, a := range lineage {
		if !lineage[0].LFS.Partial || a.Uploads+int64(len(a.Unfinished)) == 0 {
			continue
		}
		c.Doubtful = true
		keys, err := newReader(b, []wal.Ancestor{a}).listed(ctx, func(key wal.LFSKey) bool {
			return key.Format4 && key.Stamp != a.Born // A key with that stamp is a copy.
		})
		if err != nil {
			return Count{}, err
		}
		found := map[wal.LFSKey]bool{}
		for _, key := range keys {
			found[key] = true
		}
		c.Nameless += max(0, a.Uploads-int64(len(found)))
	}
	return c, nil
}
