package rescue

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// UnlinkedPacks reads into space the packs that the bucket has under a name, but for the listed ones, oldest first. Some were never accepted.
func UnlinkedPacks(ctx context.Context, b bucket.Bucket, repo wal.Repo, listed []*wal.Pack, space *scratch.Space) (packs []*pack.File, _ error) {
	head, err := commit.ReadHead(ctx, b, repo, commit.Head{})
	if err != nil {
		return nil, err
	}
	stored, err := bucket.ListAll(ctx, b, repo.DataPrefix())
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(stored, func(a, b bucket.Info) int { return a.Modified.Compare(b.Modified) })
	isListed := map[string]bool{}
	for _, p := range listed {
		isListed[p.Link.Key] = true
	}
	var links []bucket.Link
	for _, o := range stored {
		if kind := wal.KindOf(o.Key); kind == wal.KindRecord || (kind == wal.KindPack && !isListed[o.Key]) {
			links = append(links, bucket.Link{Key: o.Key, Size: o.Size})
		}
	}
	contents, err := newFiles(b, space).getAll(ctx, links)
	if err != nil {
		return nil, err
	}
	for _, record := range head.Index.Tail {
		if record.Carried != nil {
			links, contents = append(links, record.Link(repo)), append(contents, record.Carried)
		}
	}
	for i, content := range contents {
		found := [][]byte{content}
		if wal.KindOf(links[i].Key) == wal.KindRecord {
			found = inlinePacks(repo, content)
		}
		for _, data := range found {
			if file, err := pack.Open(data); err == nil {
				packs = append(packs, file)
			}
		}
	}
	return packs, nil
}

// inlinePacks returns those that rode in a record. A damaged one gives none.
func inlinePacks(repo wal.Repo, record []byte) (packs [][]byte) {
	entries, _ := wal.RecordRef{}.Decode(repo, record)
	for _, e := range entries {
		if len(e.Inline) > 0 {
			packs = append(packs, e.Inline)
		}
	}
	return packs
}
