package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/legacy"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/trail"
)

const (
	// maxAttempts bounds the positions of one repository that a pass tries to copy.
	maxAttempts = 32
	filesAtOnce = 64
	// wholePrefix and the key of an LFS table make an empty key, which says that the copy has each object in the table.
	wholePrefix = ownPrefix + "whole/"
)

// errOvertaken means that the source may have swept a file of the position that was being copied.
var errOvertaken = errors.New("the source replaces files faster than they can be copied")

// A repoCopy brings one repository up to date.
//
// It holds nothing in the source. If a file is swept before it has been read, it takes a later position, for which the
// files that it has copied still count. A file is lost if that position needs it too, and it cannot be read again.
type repoCopy struct {
	*Copier
	repo wal.Repo
	// pair has the versions of its index.
	pair
	// isLong says that the log has outgrown its index.
	isLong bool
	// mayHaveChanged says that a swap of it has failed.
	mayHaveChanged bool
	// trailCopied is that of the last position whose audit trail the copy has been given.
	trailCopied trail.Mark

	// doubted has the keys that the last attempt could not read.
	doubted []string
	mu      sync.Mutex
	// unread is the same of this attempt, and lost has those among them that the copy does without.
	unread, lost []string
}

func (r *repoCopy) run(ctx context.Context) error {
	return swapping(ctx, func() (again bool, _ error) {
		index, err := r.prepare(ctx)
		for attempts := 1; errors.Is(err, errOvertaken) && attempts < maxAttempts; attempts++ {
			index, err = r.prepare(ctx)
		}
		if err != nil {
			return false, err
		}
		version, err := r.To.Swap(ctx, r.key, r.to.Version, index)
		if err != nil {
			r.mayHaveChanged = true
			return true, err
		}
		r.to.Version = version
		r.written.Add(int64(len(index)))
		r.remember()
		return false, nil
	})
}

// remember leaves a repository that lacks files to the next pass, in case they have been put back by then.
func (r *repoCopy) remember() {
	if len(r.lost) == 0 {
		r.memo.add(r.pair)
		return
	}
	r.Log.Warn("copied without files that the source has lost or damaged; see kedge verify", "repo", r.repo, "files", len(r.lost), "first", slices.Min(r.lost))
}

// prepare gives the copy all that the source's present position needs, and returns its index.
func (r *repoCopy) prepare(ctx context.Context) ([]byte, error) {
	copied, err := r.readCopy(ctx) // The source is read after this, so it can be behind only if it has gone back.
	if err != nil {
		return nil, err
	}
	n, err := r.source.needs(ctx, r.repo)
	switch {
	case isLoss(err) && r.hasGoneBack(ctx, copied): // Its files were swept, and are not what to put back.
		return nil, &heldError{r.key, errDiverged}
	case errors.Is(err, bucket.ErrNotFound):
		return nil, fmt.Errorf("%w (%s)", errOvertaken, err.Error())
	case err != nil && r.to.Version != bucket.Absent && errors.Is(err, wal.ErrFormat):
		return nil, &heldError{r.key, err}
	case err != nil:
		return nil, err
	case n.head.Version == bucket.Absent:
		return nil, &heldError{r.key, errLost}
	}
	if !r.accepts(r.key) {
		if err := r.checkContinues(ctx, n, copied); err != nil {
			return nil, err
		}
	}
	r.from.Version = n.head.Version
	r.isLong = !n.head.Index.Older.IsZero()
	if err := r.copyFiles(ctx, n); err != nil {
		return nil, err
	}
	if err := r.copyLevelFor(ctx, n.head.Index.Format); err != nil {
		return nil, err
	}
	if err := r.copyTrail(ctx, n); err != nil {
		return nil, err
	}
	if err := r.writeClaims(ctx, n); err != nil {
		return nil, err
	}
	index, err := r.withSkip(ctx, n.head.Index, max(r.marker.Load().Floor, n.head.Index.Position+lead))
	if err != nil {
		return nil, err
	}
	// The swap's condition keeps it safe. This is to stop soon once servers have started, however long ago the page was listed.
	return index.Encode(), r.once(markerKey, func() error { return r.checkMarker(ctx) })
}

// readCopy returns the fingerprint of the log that the copy has, and makes that the version to replace, if no server can have written it.
func (r *repoCopy) readCopy(ctx context.Context) (wal.Fingerprint, error) {
	if r.to.Version == bucket.Absent && !r.mayHaveChanged {
		return wal.Fingerprint{}, nil
	}
	stored, version, err := readIfAny(ctx, r.To, r.key)
	if err == nil && version != r.to.Version {
		err = r.checkMarker(ctx)
	}
	if err != nil {
		return wal.Fingerprint{}, err
	}
	r.to.Version = version
	return copiedLog(stored), nil
}

func (r *repoCopy) copyFiles(ctx context.Context, n *needs) error {
	r.doubted, r.unread, r.lost = r.unread, nil, nil
	// One file that has been swept must not end the copying of a large one that has not.
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for _, f := range n.files {
		group.Go(func() error { return r.judge(f.key, f.optional, r.ensureFile(ctx, f)) })
	}
	group.Go(func() error { return r.copyLFS(ctx, n) })
	err := group.Wait()
	if err == nil && len(r.unread) > len(r.lost) {
		return errOvertaken
	}
	return err
}

// judge passes on the failure to copy a file, unless another attempt is due, or the copy can do without it.
func (r *repoCopy) judge(key string, optional bool, err error) error {
	if !errors.Is(err, errUnreadable) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread = append(r.unread, key)
	if !slices.Contains(r.doubted, key) {
		return nil
	}
	if optional {
		r.lost = append(r.lost, key)
		return nil
	}
	return fmt.Errorf("%w; see kedge verify and kedge repair", err)
}

// copyLFS reads only the tables that no earlier copy has finished with.
func (r *repoCopy) copyLFS(ctx context.Context, n *needs) error {
	keys, err := n.untabledLFS(ctx, r.From)
	if err == nil {
		_, err = r.copyLFSKeys(ctx, n, keys)
	}
	for _, table := range n.KeptCatalog().Tables {
		if err == nil {
			err = r.judge(table.Link.Key, true, r.copyLFSTable(ctx, n, table))
		}
	}
	return err
}

func (r *repoCopy) copyLFSTable(ctx context.Context, n *needs, table wal.LFSTable) error {
	if !r.takesBack { // A bucket that began as a copy has notes which are no longer true.
		if err := bucket.Look(ctx, r.To, wholePrefix+table.Link.Key); !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
	}
	keys, err := tabledLFS(ctx, r.From, table)
	if err != nil {
		return err
	}
	if whole, err := r.copyLFSKeys(ctx, n, keys); !whole || err != nil || r.takesBack {
		return err
	}
	return put(ctx, r.To, wholePrefix+table.Link.Key, nil)
}

func (r *repoCopy) copyLFSKeys(ctx context.Context, n *needs, keys []wal.LFSKey) (whole bool, _ error) {
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	errs := make([]error, len(keys))
	for i, k := range keys {
		group.Go(func() error {
			errs[i] = r.ensure(ctx, k.String(), func() error { return r.copyLFSObject(ctx, k) })
			if errors.Is(errs[i], errUnreadable) && n.IsRidOfLFS(k) { // While the source has it, another that shares the table needs it.
				errs[i] = nil
			}
			return r.judge(k.String(), true, errs[i])
		})
	}
	err := group.Wait()
	return errors.Join(errs...) == nil, err
}

// withSkip returns an index with one more entry, which leaves every position up to one to another log.
func (r *repoCopy) withSkip(ctx context.Context, source *wal.Index, to wal.Position) (*wal.Index, error) {
	ix := source.Next()
	// The copy keeps its source's format, by which the next pass knows what that log's servers have recorded.
	ix.Format = max(source.Format, legacy.Unraised)
	for _, u := range source.Unsettled {
		ix.LetGo(u.Record) // The copy has its file.
	}
	skip, err := wal.Propose(&wal.Entry{
		Format: ix.Format, ID: wal.EntryID{Stamp: ix.Position, Nonce: wal.NewNonce()}, Skip: &wal.Skip{By: to - ix.Position},
	})
	if err != nil {
		return nil, err
	}
	if page := ix.Overflow(); page != nil {
		link, err := bucket.Write(ctx, r.To, r.repo.NewKey(ix.Generation, wal.KindPage), page.Encode())
		if err != nil {
			return nil, err
		}
		ix.Spill(page, link, ix.Generation)
	}
	if added := ix.Carry(wal.NewRecord(ix.Generation, []wal.Proposal{skip})); !added {
		return nil, errors.New("its log has too few positions left; export it, and import it under a new name")
	}
	return ix, nil
}
