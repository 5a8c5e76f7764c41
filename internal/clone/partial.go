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
func (j *job) chooseFilter(ctx context.Context, r *remote) (string, error) {
	if len(j.Sparse) == 0 {
		return "", nil
	}
	if !r.supports("fetch", "filter") {
		j.warn("the server makes no partial clones, so all files are downloaded")
		return "", nil
	}
	// A whole history has all trees with either filter, and only blob:none gets deltas on them later.
	filter := cone.Filter(j.Sparse)
	if j.Depth == 0 || !r.supports("fetch", cone.Feature) || len(filter) > cone.MaxFilterBytes {
		return noBlobs, nil
	}
	// If an earlier Git fails to fetch a tree while it expands its index, it goes on without that folder, and may commit so.
	version, err := j.git.output(ctx, nil, "version")
	var major, minor int
	if _, errScan := fmt.Sscanf(version, "git version %d.%d", &major, &minor); errScan != nil || major*1000+minor < 2039 {
		return noBlobs, err
	}
	return filter, nil
}

func (j *job) leavesOutTrees() bool { return j.filter != "" && j.filter != noBlobs }

// promised returns the types of the objects that the filter may leave out.
func (j *job) promised() []git.Type {
	switch {
	case j.leavesOutTrees():
		return []git.Type{git.TypeBlob, git.TypeTree}
	case j.filter != "":
		return []git.Type{git.TypeBlob}
	}
	return nil
}

// downloadMissing gets those files of the checkout that a filter has left out of the first pack.
func (j *job) downloadMissing(ctx context.Context, r *remote, first *indexpack.Pack, tree *worktree.Tree) error {
	if j.filter == "" {
		return nil
	}
	missing, err := tree.MissingBlobs(first)
	if err != nil || len(missing) == 0 {
		return err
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
