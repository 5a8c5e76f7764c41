package clone

import (
	"context"
	"fmt"

	"kedge.dev/kedge/internal/clone/indexpack"
	"kedge.dev/kedge/internal/clone/worktree"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cone"
)

const noBlobs = "blob:none"

// chooseFilter returns the one that brings least beyond a sparse checkout's folders.
func (j *job) chooseFilter(r *remote) string {
	if len(j.Sparse) == 0 {
		return ""
	}
	if !r.supports("fetch", "filter") {
		j.warn("the server makes no partial clones, so all files are downloaded")
		return ""
	}
	// A whole history gets the same pack with either filter, and only blob:none gets deltas later.
	filter := cone.Filter(j.Sparse)
	if j.Depth == 0 || !r.supports("fetch", cone.Feature) || len(filter) > cone.MaxFilterBytes {
		return noBlobs
	}
	return filter
}

// promised returns the types of the objects that the filter may leave out. A clone that lacked a tree could commit its folder as deleted.
func (j *job) promised() []git.Type {
	if j.filter == "" {
		return nil
	}
	return []git.Type{git.TypeBlob}
}

// downloadMissing gets those files of the checkout that a filter has left out of the first pack.
func (j *job) downloadMissing(ctx context.Context, r *remote, first *indexpack.Pack, tree *worktree.Tree) error {
	if j.filter == "" {
		return nil
	}
	missing := tree.MissingBlobs(first)
	if len(missing) == 0 {
		return nil
	}
	if err := r.endAnswer(); err != nil {
		return err
	}
	blobs, _, err := j.download(ctx, r, missing, 0, nil, tree)
	if err != nil {
		return err
	}
	defer blobs.Close()
	for _, id := range missing {
		if kind := blobs.Type(id); kind != git.TypeBlob {
			return fmt.Errorf("object %s cannot be both a blob and a %s", id, kind)
		}
	}
	return blobs.Install(ctx)
}
