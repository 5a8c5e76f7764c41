package rescue

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// maxUnlinkedRecords is four minutes of a busy repository. The packs in older ones have been merged.
const maxUnlinkedRecords = 8192

// list finds the files to which a lost part of the log may have led.
func (r *Remains) list(ctx context.Context) error {
	if r.stored != nil {
		return nil
	}
	stored, err := bucket.ListAll(ctx, r.files.bucket, r.Repo.DataPrefix())
	r.stored = append([]bucket.Info{}, stored...)
	slices.SortStableFunc(r.stored, func(a, b bucket.Info) int { return b.Modified.Compare(a.Modified) })
	r.incarnations = map[wal.Incarnation]bool{}
	for _, object := range stored {
		if key, ok := r.Repo.ParseLFSKey(object.Key); ok {
			r.incarnations[key.Incarnation] = true
		}
	}
	return err
}

// listBorrowed adds the files of other repositories that are pinned for this one, if the log no longer says whether it is a fork.
func (r *Remains) listBorrowed(ctx context.Context) error {
	if r.stored == nil || len(r.Descent.Ancestors) > 0 {
		return nil
	}
	members, err := bucket.ListAll(ctx, r.files.bucket, wal.MemberPrefix)
	if err != nil {
		return err
	}
	for _, member := range members {
		if m, ok := wal.ParseMemberKey(member.Key); ok && m.Fork.Repo == r.Repo {
			if err := r.listPinned(ctx, m.Pin); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Remains) listPinned(ctx context.Context, name wal.PinName) error {
	data, _, err := r.files.bucket.Get(ctx, name.Key(), bucket.Absent)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	pin, _ := wal.DecodePin(data) // One that is lost or damaged has no files.
	owners, err := bucket.ListAll(ctx, r.files.bucket, name.Owner.DataPrefix())
	for _, object := range owners {
		if pin.Files.Has(object.Key) {
			r.stored = append(r.stored, object)
		}
		key, isLFS := name.Owner.ParseLFSKey(object.Key)
		if isLFS && !key.Note && !key.Damaged && key.Stamp < pin.Files.Before(key.LFSPrefix()) && pin.Files.Has(key.LFSPrefix()) {
			r.borrowedLFS[key.OID] = object.Key
		}
	}
	return err
}

// unlinked returns links with no sums to the listed files of a kind.
func (r *Remains) unlinked(kind wal.Kind) (links []bucket.Link) {
	for _, object := range r.stored {
		if strings.HasSuffix(object.Key, "."+string(kind)) {
			links = append(links, bucket.Link{Key: object.Key, Size: object.Size})
		}
	}
	return links
}

// unlinkedInlinePacks returns the packs that rode in the latest records.
func (r *Remains) unlinkedInlinePacks(ctx context.Context) (packs [][]byte, err error) {
	links := r.unlinked(wal.KindRecord)
	records, err := r.files.getAll(ctx, links[:min(len(links), maxUnlinkedRecords)])
	for _, data := range records {
		packs = append(packs, inlinePacks(r.Repo, data)...)
	}
	return packs, err
}

// loadUnlinkedTables stands in for a lost manifest. It stacks every ref table in the order
// of their latest changes, so those that the manifest named hide those that they replaced.
func (r *Remains) loadUnlinkedTables(ctx context.Context, c wal.Checkpoint) error {
	contents, err := r.files.getAll(ctx, r.unlinked(wal.KindTable))
	if err != nil {
		return err
	}
	var tables []*refs.Table
	latest := map[*refs.Table]uint64{}
	facts := wal.Facts{Life: wal.Alive, DefaultBranch: git.DefaultBranch}
	for _, data := range slices.Backward(contents) {
		if table, version, err := scanTable(data); err == nil {
			tables = append(tables, table)
			latest[table] = version
			facts.Descent.Inherited = max(facts.Descent.Inherited, version)
		}
	}
	slices.SortStableFunc(tables, func(a, b *refs.Table) int { return cmp.Compare(latest[a], latest[b]) })
	r.State, err = wal.Load(r.Repo, &wal.Manifest{Position: c.Position, Sum: c.Sum, Facts: facts}, tables, nil)
	if err != nil {
		return err
	}
	return r.setUnprovenAside(ctx, tables)
}

// errOfRestore marks a table that only says what a restore asked for. If the log accepted that, a checkpoint's table has its refs too.
var errOfRestore = errors.New("the table is a restore's")

// scanTable opens a checkpoint's table that has no damage, and returns the highest version in it. Only the log gives a ref a version.
func scanTable(data []byte) (table *refs.Table, version uint64, err error) {
	if table, err = refs.OpenTable(data); err != nil {
		return nil, 0, err
	}
	for ref, err := range refs.NewMap(table).Scan("", "") {
		if err != nil {
			return nil, 0, err
		}
		if ref.Version == 0 {
			return nil, 0, errOfRestore
		}
		version = max(version, ref.Version)
	}
	return table, version, nil
}

// lfsPrefixes returns where to look for an LFS object. If its name may have been lost, that is every folder that may be the repository's.
func (r *Remains) lfsPrefixes(ctx context.Context, oid string) (prefixes []string, _ error) {
	found, err := catalog.Find(ctx, r.files.bucket, r.Lineage(), []string{oid})
	if key, named := found[oid]; named {
		return []string{key.String()}, nil
	}
	if !errors.As(err, new(*catalog.Unreadable)) && (err != nil || r.stored == nil) {
		return nil, err
	}
	lineage := r.Lineage()
	for incarnation := range r.incarnations {
		lineage = append(lineage, wal.Ancestor{Incarnation: incarnation})
	}
	for _, a := range lineage {
		for _, prefix := range a.LFSPrefixes() {
			prefixes = append(prefixes, prefix+oid)
		}
	}
	if key, isBorrowed := r.borrowedLFS[oid]; isBorrowed {
		prefixes = append(prefixes, key)
	}
	return prefixes, nil
}
