package land

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxLFSLookups lets a landing ask as much of the bucket as one LFS batch may.
	maxLFSLookups = 1000

	lfsAdvice = `in a clone of the source, run "git lfs fetch --all origin COMMIT" and "git lfs push --all TARGET_URL COMMIT", and then `
)

// lfsObjectsOf returns the oids that the LFS pointers among some objects name, in order and once each.
func lfsObjectsOf(objects []object) (oids []string) {
	for _, o := range objects {
		if oid, _, ok := git.ParseLFSPointer(o.body); ok && o.kind == git.TypeBlob {
			oids = append(oids, oid)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// requireLFS refuses a landing whose LFS objects the target lacks, since they would be lost with its source.
func (l *Lander) requireLFS(ctx context.Context, target []wal.Ancestor, oids []string) error {
	switch {
	case len(oids) == 0:
		return nil
	case len(oids) > maxLFSLookups:
		return unlandable("the change points to %d LFS objects, and a landing from another repository may point to %d; "+
			lfsAdvice+`land it with "git push TARGET_URL COMMIT:refs/for/BRANCH"`, len(oids), maxLFSLookups)
	}
	missing, err := l.MissingLFS(ctx, target, oids)
	if err != nil || missing == "" {
		return err
	}
	return unlandable("the target lacks the LFS object %s, and a landing copies none; "+lfsAdvice+"ask again", missing)
}
