package maintain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A purge finds the LFS objects that its pointers name, bans each in the repositories that have no other
// pointer to it, and then erases the keys that no repository may serve.

// lfsFindings is what one purge knows of LFS objects.
type lfsFindings struct {
	mu sync.Mutex
	// oids is by purged pointer, and stored has those of them whose objects kin had.
	oids   map[git.ID]string
	stored map[git.ID]bool
	// Forks share folders and packs. So folders has what each listing found, by prefix, and others has each pack's other pointers to the objects.
	folders, others sync.Map
	listing         singleflight.Group
}

func (l *lfsFindings) add(p wal.LFSPointer, isStored bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.oids == nil {
		l.oids, l.stored = map[git.ID]string{}, map[git.ID]bool{}
	}
	l.oids[p.Blob] = p.OID
	l.stored[p.Blob] = l.stored[p.Blob] || isStored
}

// pointers and objects are for once the inspection has ended.
func (l *lfsFindings) pointers() (all []wal.LFSPointer) {
	for _, blob := range slices.SortedFunc(maps.Keys(l.oids), git.ID.Compare) {
		all = append(all, wal.LFSPointer{Blob: blob, OID: l.oids[blob]})
	}
	return all
}

func (l *lfsFindings) objects() []string { return slices.Compact(slices.Sorted(maps.Values(l.oids))) }

// lineagesOf returns those of some of a name's repositories, by [wal.LFSBan.Born].
func lineagesOf(s *wal.State, k kinfolk) map[wal.Position][]wal.Ancestor {
	lineages := map[wal.Position][]wal.Ancestor{}
	for _, line := range k.lines {
		if d, found := s.Log.FindDeleted(line.Deleted); found {
			lineages[d.Fork.Ancestors[0].Born] = d.Fork.Ancestors
		} else {
			lineages[s.Born] = s.Lineage()
		}
	}
	if k.isWhole && s.Life != wal.Alive && s.Log.PendingLFS.Folder != 0 {
		lineages[0] = s.LineageToPush()
	}
	return lineages
}

// findLFS notes which of the objects are pointers. It returns the other names in whose folders their objects are.
func (r remover) findLFS(ctx context.Context, snap *replica.Snapshot, k kinfolk) (lenders []wal.Repo, _ error) {
	for _, p := range snap.Log.Banned.Pointers {
		if slices.Contains(r.Objects, p.Blob) {
			r.lfs.add(p, false)
		}
	}
	for _, line := range k.lines {
		if err := fork.WithPacks(ctx, snap, line, func(_ []*wal.Pack, files []*pack.File) error { return r.readPointers(files) }); err != nil {
			return nil, err
		}
	}
	if k.isWhole { // A pin can keep the key of a repository that has been erased.
		if _, err := r.noteStored(ctx, snap, r.Repo.LFSPrefix(), func(wal.LFSKey) bool { return true }); err != nil {
			return nil, err
		}
	}
	for _, lineage := range lineagesOf(snap.State, k) {
		for _, a := range lineage {
			for _, prefix := range a.LFSPrefixes() {
				found, err := r.noteStored(ctx, snap, prefix, func(key wal.LFSKey) bool { return wal.MayHaveLFS(lineage, key) })
				if err != nil {
					return nil, err
				} else if found {
					lenders = including(lenders, a.Repo)
				}
			}
		}
	}
	return slices.DeleteFunc(lenders, func(name wal.Repo) bool { return name == r.Repo }), nil
}

func (r remover) readPointers(files []*pack.File) error {
	source := r.NewSource(files)
	for _, id := range r.Objects {
		o, found, err := source.Find(id)
		if err != nil {
			return err
		} else if !found || o.Type != git.TypeBlob || o.Size > git.LFSPointerBytes {
			continue
		}
		body, err := source.Body(o)
		if err != nil {
			return err
		}
		if oid, _, ok := git.ParseLFSPointer(body); ok {
			r.lfs.add(wal.LFSPointer{Blob: id, OID: oid}, false)
		}
	}
	return nil
}

// A listedLFS is a stored object that the purge names. Blob is zero if it does so by the object's own id.
type listedLFS struct {
	wal.LFSPointer
	size int64
}

// noteStored notes the chosen keys under a prefix that the purge names, and reports whether there are any.
// It refuses an object's own id, which would ban a Git object that does not exist.
func (r remover) noteStored(ctx context.Context, snap *replica.Snapshot, prefix string, chosen func(wal.LFSKey) bool) (found bool, _ error) {
	stored, err := r.listLFS(ctx, prefix)
	for key, o := range stored {
		switch {
		case !chosen(key):
		case o.Blob.IsZero():
			pointer := git.LFSPointerID(snap.ObjectHash, o.OID, o.size)
			return false, fmt.Errorf("%w, since %s is an LFS object; name its pointer, which is %v", ErrOtherHash, o.OID, pointer)
		default:
			r.lfs.add(o.LFSPointer, true)
			found = true
		}
	}
	return found, err
}

// listLFS returns the keys under a prefix whose [git.LFSPointerIDs] are among the objects. Those may have been collected long ago.
func (r remover) listLFS(ctx context.Context, prefix string) (map[wal.LFSKey]listedLFS, error) {
	list, err, _ := r.lfs.listing.Do(prefix, func() (any, error) {
		if found, known := r.lfs.folders.Load(prefix); known {
			return found, nil
		}
		found := map[wal.LFSKey]listedLFS{}
		for o, err := range bucket.Objects(ctx, r.Bucket, prefix, "") {
			if err != nil {
				return nil, err
			}
			key, ok := wal.OwnerOf(o.Key).ParseLFSKey(o.Key)
			if !ok || o.Size == 0 {
				continue
			}
			if own, _ := git.ParseID(key.OID); slices.Contains(r.Objects, own) && !r.AnyHash {
				found[key] = listedLFS{wal.LFSPointer{OID: key.OID}, o.Size}
				continue
			}
			for _, blob := range git.LFSPointerIDs(key.OID, o.Size) {
				if slices.Contains(r.Objects, blob) {
					found[key] = listedLFS{wal.LFSPointer{OID: key.OID, Blob: blob}, o.Size}
				}
			}
		}
		r.lfs.folders.Store(prefix, found)
		return found, nil
	})
	found, _ := list.(map[wal.LFSKey]listedLFS)
	return found, err
}

// banLFS follows the removal of the pointers. It returns why a repository keeps one of their objects, if any does.
// It looks again after its entry, since a push may have brought another pointer meanwhile.
func (r remover) banLFS(ctx context.Context) (reason string, _ error) {
	for logged := len(r.lfs.oids) > 0; logged; {
		err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
			k, err := r.kinOf(ctx, snap)
			if err != nil {
				return err
			}
			others, err := r.otherPointers(ctx, snap, k)
			if err != nil {
				return err
			}
			var bans []wal.LFSBan
			reason = ""
			for born, lineage := range lineagesOf(snap.State, k) {
				purged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lineage[0].LFS.Purged, r.lfs.objects()))))
				for _, p := range others[born] {
					purged = slices.DeleteFunc(purged, func(oid string) bool { return oid == p.OID })
					reason = fmt.Sprintf("it keeps the LFS object %s, since the blob %s points to it too; purge that blob as well", p.OID, p.Blob)
				}
				if !slices.Equal(purged, lineage[0].LFS.Purged) {
					bans = append(bans, wal.LFSBan{Born: born, Purged: purged})
				}
			}
			if logged = len(bans) > 0; !logged {
				return nil
			}
			return r.Propose(ctx, snap.State, wal.Entry{Ban: &wal.Ban{LFS: bans}})
		})
		if err != nil {
			return "", err
		}
	}
	return reason, nil
}

// banLateLFS follows the bans, which end all uploads. An object that came since the inspection may have had no stored pointer.
func (f *family) banLateLFS(ctx context.Context) error {
	known := len(f.lfs.oids)
	if known == len(wal.Bans{}.With(f.request.Objects)) {
		return nil
	}
	f.lfs.folders.Clear()
	rid := slices.DeleteFunc(slices.Clone(f.members), func(m *relative) bool { return !m.isRid || m.err != nil })
	err := f.each(ctx, rid, func(ctx context.Context, r remover, _ *relative) error {
		return r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
			k, err := r.kinOf(ctx, snap)
			if err == nil {
				_, err = r.findLFS(ctx, snap, k)
			}
			return err
		})
	})
	if err != nil || len(f.lfs.oids) == known {
		return err
	}
	f.lfs.others.Clear()
	return f.each(ctx, rid, func(ctx context.Context, r remover, m *relative) (err error) {
		m.keepsLFS, err = r.banLFS(ctx)
		return err
	})
}

// otherPointers returns the stored pointers to the purge's LFS objects, by [wal.LFSBan.Born]. It asks not whether a ref still reaches one.
func (r remover) otherPointers(ctx context.Context, snap *replica.Snapshot, k kinfolk) (map[wal.Position][]wal.LFSPointer, error) {
	others, oids := map[wal.Position][]wal.LFSPointer{}, r.lfs.objects()
	for _, line := range k.lines {
		born := snap.Born
		if d, found := snap.Log.FindDeleted(line.Deleted); found {
			born = d.Fork.Ancestors[0].Born
		}
		err := fork.WithPacks(ctx, snap, line, func(packs []*wal.Pack, files []*pack.File) error {
			source := r.NewSource(files)
			for i, f := range files {
				found, known := r.lfs.others.Load(packs[i].Link.Name())
				if !known {
					var pointers []wal.LFSPointer
					err := jobs.EachLFSPointerBlob(ctx, source, f, func(p wal.LFSPointer) {
						if slices.Contains(oids, p.OID) {
							pointers = append(pointers, p)
						}
					})
					if err != nil {
						return err
					}
					found = pointers
					r.lfs.others.Store(packs[i].Link.Name(), found)
				}
				others[born] = append(others[born], found.([]wal.LFSPointer)...)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return others, nil
}

// eraseLFS erases the name's keys of a purge's LFS objects, but for those that a repository may serve. It returns one such repository, and its key.
func (j *job) eraseLFS(ctx context.Context, note wal.PurgeNote) (keeper wal.Repo, kept wal.LFSKey, _ error) {
	if len(note.LFS) == 0 {
		return "", kept, nil
	}
	isDead := func(listed string) (bool, error) {
		key, isNamed := note.NamesLFS(listed)
		if !isNamed {
			return false, nil
		}
		user, err := j.userOfLFS(ctx, key)
		if user != "" {
			keeper, kept = user, key
		}
		return user == "" && err == nil, err
	}
	// Uploads come first, so that the listing shows one that has completed meanwhile.
	var errUse error
	err := abortUploads(ctx, j.env, j.Repo.LFSPrefix(), func(u bucket.Upload) bool {
		dead, err := isDead(u.Key)
		errUse = cmp.Or(errUse, err)
		return dead
	}, &j.report)
	if err := cmp.Or(err, errUse); err != nil {
		return "", kept, err
	}
	for o, err := range bucket.Objects(ctx, j.Bucket, j.Repo.LFSPrefix(), "") {
		dead := false
		if err == nil {
			dead, err = isDead(o.Key)
		}
		if dead {
			err = bucket.Erase(ctx, j.Bucket, o.Key)
		}
		if err != nil {
			return "", kept, err
		}
	}
	return keeper, kept, nil
}

// userOfLFS returns a repository that may serve one of the name's keys, or nothing.
// One that is being forked comes from such a repository, which may then go. So the members are listed until no new one is met.
func (j *job) userOfLFS(ctx context.Context, key wal.LFSKey) (wal.Repo, error) {
	asked := map[wal.Repo]bool{}
	for unasked := []wal.Repo{j.Repo}; len(unasked) > 0; {
		for _, name := range unasked {
			asked[name] = true
			serves := true
			user := j.newJob(name, jobs.BackgroundAttempts, nil)
			err := user.Confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error {
				serves = snap.MayServeLFS(key)
				return nil
			})
			user.Close()
			if ctx.Err() != nil || endsPurge(err) {
				return "", cmp.Or(err, ctx.Err())
			} else if serves { // One that cannot be read may.
				return name, nil
			}
		}
		members, err := j.Forks.Borrowers(ctx, j.Repo)
		if err != nil {
			return "", err
		}
		unasked = slices.DeleteFunc(members, func(name wal.Repo) bool { return asked[name] })
	}
	return "", nil
}
