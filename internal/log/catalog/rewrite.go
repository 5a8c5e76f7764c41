package catalog

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// DueKeys is how many recent keys are worth a table. They are in every manifest until then.
	DueKeys = 64
	// A new table absorbs one that has up to growthFactor times its keys, or up to smallTableKeys. So an ordinary repository has one.
	growthFactor   = 4
	smallTableKeys = 4096
	// maxTableKeys bounds the memory of a merge, and makes a table of about 7 MiB.
	maxTableKeys = 1 << 17
)

// Flush stores a table with some keys and the recent ones of the catalog that takes uploads, and returns the entry that links it.
// That will have at least the format f.
func Flush(ctx context.Context, b bucket.Bucket, f wal.Format, s *wal.State, more ...wal.LFSKey) (wal.Entry, error) {
	lineage := s.LineageToPush()
	lineage[0].LFS.Recent = slices.Concat(lineage[0].LFS.Recent, more)
	c := lineage[0].LFS
	keep := len(c.Tables)
	for n := len(c.Recent); keep > 0; keep-- {
		last := c.Tables[keep-1].Len
		if last > max(growthFactor*n, smallTableKeys) || n+last > maxTableKeys {
			break
		}
		n += last
	}
	keys, err := newReader(b, lineage).named(ctx, c.Tables[keep:])
	if err != nil {
		return wal.Entry{}, err
	}
	return rewrite(ctx, b, f, s, &wal.RewriteLFS{Keep: uint32(keep)}, keys)
}

// Replace is Flush for tables that replace the whole catalog. Keys must name all its objects, and be of a catalog that
// says which are hidden. Of several for one, the first counts.
func Replace(ctx context.Context, b bucket.Bucket, f wal.Format, s *wal.State, of wal.Catalog, keys []wal.LFSKey) (wal.Entry, error) {
	keys = firstOfEach(of, slices.Clone(keys))
	copies := slices.ContainsFunc(keys, func(key wal.LFSKey) bool { return !key.Format4 && key.Incarnation == s.NewLFSKey("").Incarnation })
	count, err := CountFormat4(ctx, b, s.LineageToPush())
	if err != nil {
		return wal.Entry{}, err
	}
	hasPrivate := slices.ContainsFunc(keys, func(key wal.LFSKey) bool { return key.Private.Unconfirmed })
	return rewrite(ctx, b, f, s, &wal.RewriteLFS{Complete: count == Count{}, Copies: copies, HasPrivate: hasPrivate}, keys)
}

func rewrite(ctx context.Context, b bucket.Bucket, f wal.Format, s *wal.State, r *wal.RewriteLFS, keys []wal.LFSKey) (wal.Entry, error) {
	c := s.LineageToPush()[0].LFS
	r.Old = c.TableKeys()
	r.Absorbed = uint32(len(c.Recent))
	e := wal.Entry{RewriteLFS: r}
	for part := range slices.Chunk(keys, maxTableKeys) {
		table, data := wal.NewLFSTable(s.Repo.NewKey(s.Generation, wal.KindLFSTable), part)
		if err := b.Put(ctx, table.Link.Key, bytes.NewReader(data), table.Link.Size); err != nil {
			return wal.Entry{}, fmt.Errorf("store a table of LFS objects: %w", err)
		}
		if f >= wal.Format10 {
			table.Confirmed = wal.FilterConfirmed(part)
		}
		r.New = append(r.New, table)
		e.Own = append(e.Own, wal.OwnFile{Link: table.Link, Content: bytes.NewReader(data)})
	}
	return e, nil
}
