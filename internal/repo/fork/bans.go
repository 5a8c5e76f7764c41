package fork

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// ErrBanned means that a fork, or an undelete, would give a name an object that has been purged from it.
var ErrBanned = errors.New("has been purged")

// bansIn returns those that the new repository takes from its source.
func (f *forker) bansIn(source *wal.State) []git.ID {
	if f.deleted == 0 {
		return source.Log.Banned.Objects
	}
	deleted, _ := source.Log.FindDeleted(f.deleted)
	return source.Log.Banned.OfName().With(deleted.Fork.Banned)
}

// takeBans returns those that the new repository begins with. It refuses one with an object that its name bans; a later ban closes the generation
// in which the fork must land. One that was deleted amid its own purge can come back to its name, where that purge can end.
func (f *forker) takeBans(ctx context.Context, source *replica.Snapshot, lineage []wal.Ancestor, child *wal.State) (bans []git.ID, err error) {
	bans = f.bansIn(source.State)
	isRename := f.deleted != 0 && child.Repo != source.Repo && len(bans) > 0
	livedUnderBans := child.Repo == source.Repo && f.deleted > child.Log.Banned.Position
	if !livedUnderBans && (isRename || len(child.Log.Banned.Objects) > 0) {
		err = WithPacks(ctx, source, wal.Line{Deleted: f.deleted}, func(_ []*wal.Pack, files []*pack.File) error {
			objects := pack.NewSet(nil, files...)
			for _, id := range child.Log.Banned.With(bans) {
				_, found, err := objects.Find(id)
				switch {
				case err != nil:
					return err
				case found && slices.Contains(child.Log.Banned.Objects, id):
					return fmt.Errorf("%v %w from %s, and %s still stores it; purge it there too, or choose another name", id, ErrBanned, child.Repo, source.Repo)
				case found && isRename: // The ban was for another repository of its old name.
					bans = slices.DeleteFunc(bans, func(banned git.ID) bool { return banned == id })
				}
			}
			return nil
		})
	}
	if err == nil && !livedUnderBans && len(child.Log.Banned.Objects) > 0 {
		err = f.checkNoBannedLFS(ctx, lineage, child)
	}
	return bans, err
}

// checkNoBannedLFS is needed since an LFS object outlasts its pointer.
func (f *forker) checkNoBannedLFS(ctx context.Context, lineage []wal.Ancestor, child *wal.State) error {
	objects, err := f.parent.LFSObjects(ctx, lineage)
	for _, o := range objects {
		if child.Log.Banned.HaveLFS(o.OID, o.Size) {
			return fmt.Errorf("the LFS object %s %w from %s, and %s still stores it; purge it there too, or choose another name",
				o.OID, ErrBanned, child.Repo, f.parent.Repo)
		}
	}
	return err
}

// checkBans returns errOvertaken if the source has been given a ban since the draft, or is gone. A purge that comes later will find the fork.
func (f *forker) checkBans(ctx context.Context, d draft, listed commit.Head) error {
	if listed.Known() && listed.Index.Generation <= d.source.Generation {
		return nil
	}
	snap, err := f.parent.Replica.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	isThere := snap.Log.Deleted == d.source.Log.Deleted
	if f.deleted != 0 {
		_, isThere = snap.Log.FindDeleted(f.deleted)
	}
	if !isThere || snap.Log.Banned.Position != d.source.Log.Banned.Position || len(f.bansIn(snap.State)) != len(f.bansIn(d.source)) {
		return errOvertaken
	}
	return nil
}
