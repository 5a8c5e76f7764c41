package bucketcopy

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// needs is one position of a repository, and the files that a bucket must have for it.
type needs struct {
	// State has no readable refs.
	*wal.State
	head commit.Head
	// files has all but LFS objects, by key.
	files map[string]*file
}

// A file is a key, with the links that vouch for its bytes.
type file struct {
	key   string
	links []bucket.Link
	// size is as far as they reach.
	size int64
	// optional says that refs and Git objects can be read without it.
	optional bool
	// carried has the bytes of a record that only the index is sure to have.
	carried []byte
}

func (l *logs) needs(ctx context.Context, repo wal.Repo) (*needs, error) {
	r := l.Open(repo)
	defer r.Close()
	snap, err := r.Confirm(ctx)
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	n, ix := &needs{State: snap.State, head: snap.Head, files: map[string]*file{}}, snap.Head.Index
	all, err := snap.Needs(ctx, ix, r.ReadFile)
	if err != nil {
		return nil, err
	}
	n.add(all.Required(), false)
	n.add(all.Optional, true)
	for _, record := range ix.Tail {
		if f := n.files[record.Link(repo).Key]; f != nil {
			f.carried = record.Carried
		}
	}
	return n, nil
}

// add must be given the links that are not optional first.
func (n *needs) add(links []bucket.Link, optional bool) {
	for _, link := range links {
		f := n.files[link.Key]
		if f == nil {
			f = &file{key: link.Key, optional: optional}
			n.files[link.Key] = f
		}
		f.links = append(f.links, link)
		f.size = max(f.size, link.Offset+link.Size)
	}
}

// untabledLFS returns the LFS objects that no table names: the latest, and those of format 4, with their notes.
func (n *needs) untabledLFS(ctx context.Context, b bucket.Bucket) ([]wal.LFSKey, error) {
	keys := n.KeptCatalog().Recent
	for _, lineage := range jobs.KeptLineages(n.State) {
		if !lineage[0].LFS.Partial {
			continue
		}
		for _, a := range lineage {
			for _, prefix := range append(a.LFSPrefixes(), a.NotePrefix()) {
				for o, err := range bucket.Objects(ctx, b, prefix, "") {
					if err != nil {
						return nil, err
					}
					if key, ok := a.HasUnnamed(o.Key); ok {
						keys = append(keys, key)
					}
				}
			}
		}
	}
	return keys, nil
}

func tabledLFS(ctx context.Context, b bucket.Bucket, table wal.LFSTable) ([]wal.LFSKey, error) {
	keys, err := catalog.InTable(ctx, b, table)
	if _, unreadable := errors.AsType[*catalog.Unreadable](err); unreadable {
		err = fmt.Errorf("%s %w", table.Link.Key, errUnreadable)
	}
	return keys, err
}
