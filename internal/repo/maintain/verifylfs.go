package maintain

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	maxNamedPointers = 10
	notesPerLine     = 256
)

// An lfsObject is a stored LFS object.
type lfsObject struct {
	wal.LFSKey
	size int64
}

// servedLFS yields the LFS objects that a repository would serve, its ancestors' included.
func servedLFS(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor) iter.Seq2[lfsObject, error] {
	return func(yield func(lfsObject, error) bool) {
		// Of several keys with one oid, only the first is ever served.
		seen := make(map[string]bool)
		for _, a := range lineage {
			for object, err := range bucket.Objects(ctx, b, a.LFSPrefix(), "") {
				if err != nil {
					yield(lfsObject{}, err)
					return
				}
				key, ok := a.Has(object.Key)
				if !ok || seen[key.OID] {
					continue
				}
				seen[key.OID] = true
				if !yield(lfsObject{key, object.Size}, nil) {
					return
				}
			}
		}
	}
}

func readLFS(ctx context.Context, b bucket.Bucket, object lfsObject, w io.Writer) error {
	if _, err := io.Copy(w, bucket.Stream(ctx, b, bucket.Info{Key: object.String(), Size: object.size})); err != nil {
		return fmt.Errorf("read %s: %w", object, err)
	}
	return nil
}

// verifyLFS checks that each LFS object which the repository would serve has the
// hash in its key, and that none is lost.
func (v *verifier) verifyLFS(ctx context.Context) (err error) {
	defer func() { err = v.unlessPurged(ctx, v.snap.Incarnation(), err) }()
	v.progressf("Checking LFS objects")
	served := map[string]bool{}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	for object, err := range servedLFS(reading, v.config.Bucket, v.snap.Lineage()) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		v.found.LFSObjects++
		served[object.OID] = true
		group.Go(func() error { return verifyLFSObject(reading, v.config.Bucket, object) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return v.verifyNoLFSLost(ctx, served, func(wal.Ancestor) bool { return true })
}

// unlessPurged passes on a fault in a repository's LFS objects, if the log still keeps them. Otherwise they may have been swept meanwhile.
func (j *job) unlessPurged(ctx context.Context, of wal.Incarnation, fault error) error {
	if !errors.Is(fault, ErrDamaged) && !errors.Is(fault, bucket.ErrNotFound) {
		return fault
	}
	return j.confirmed(ctx, func(_ context.Context, now *replica.Snapshot) error {
		if slices.ContainsFunc(keptLineage(now.State), func(a wal.Ancestor) bool { return a.Incarnation == of }) {
			return fault
		}
		return errOvertaken
	})
}

// verifyNoLFSLost needs two signs of a loss, since a pointer with no object may never have had
// one here, and an object that the bucket has lost may have been uploaded again. Only the losses of those ancestors that matter count.
func (v *verifier) verifyNoLFSLost(ctx context.Context, served map[string]bool, matters func(wal.Ancestor) bool) error {
	lost, err := findLostLFS(ctx, v.config.Bucket, v.snap.Lineage(), matters)
	if lost.count == 0 || err != nil {
		return err
	}
	files, err := v.snap.Files(ctx, v.snap.Packs)
	if err != nil {
		return err
	}
	return v.verifyPointers(ctx, files, served, lost, v.snap.Life == wal.Alive)
}

// verifyPointers fails if some packs point to an object that is not served, and is lost or may be. A push can mend only a living repository.
func (v *verifier) verifyPointers(ctx context.Context, files []*pack.File, served map[string]bool, lost lostLFS, alive bool) error {
	source := v.newSource(files)
	var dangling, doubtful []string
	for _, f := range files {
		for o, err := range f.All() {
			var body []byte
			if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
				body, err = source.Body(o)
			}
			if err := cmp.Or(err, cost.Check(ctx)); err != nil {
				return err
			}
			if oid, _, ok := git.ParseLFSPointer(body); ok && !served[oid] {
				served[oid] = true // It is named once.
				if lost.has(oid) {
					dangling = append(dangling, oid)
				} else if slices.ContainsFunc(lost.tallied, func(a wal.Ancestor) bool { return !a.Tally.Names(a.Uploads) }) {
					doubtful = append(doubtful, oid)
				}
			}
		}
	}
	otherwise := "or from a clone with: git lfs push --all origin"
	if !alive {
		otherwise = "or upload them again after an undelete"
	}
	examples := func(oids []string) string {
		return fmt.Sprintf("such as %s; put them back with: kedge repair %s --bucket URL --from COPY, %s",
			strings.Join(oids[:min(len(oids), maxNamedPointers)], ", "), v.repo, otherwise)
	}
	switch {
	case len(dangling) > 0:
		return fmt.Errorf("%w: the bucket has lost %d of its LFS objects, and %d that it points to are not there, %s",
			ErrDamaged, lost.count, len(dangling), examples(dangling))
	case len(doubtful) > 0:
		return fmt.Errorf("%w: the bucket has lost %d of its LFS objects and cannot name them all, so it cannot tell if %d that it points to "+
			"are lost or were never uploaded, %s; if they never were, an export that is imported under a new name ends the doubt",
			mayBeDamaged{}, lost.count, len(doubtful), examples(doubtful))
	}
	return nil
}

// mayBeDamaged raises the same alarm as [ErrDamaged], and claims less.
type mayBeDamaged struct{}

func (mayBeDamaged) Error() string { return "repository may be damaged" }
func (mayBeDamaged) Unwrap() error { return ErrDamaged }

// lostLFS is the keys of LFS objects that the bucket has lost.
type lostLFS struct {
	count int64
	// Their notes name them. Those that have no note are known by the log's count, and named by its tally.
	named   map[string]bool
	tallied []wal.Ancestor
}

// has reports whether an oid is known to be that of one.
func (l lostLFS) has(oid string) bool {
	return l.named[oid] || slices.ContainsFunc(l.tallied, func(a wal.Ancestor) bool {
		return a.Tally.Names(a.Uploads) && a.Tally.MayHave(a.Uploads, wal.TagOf(oid))
	})
}

func findLostLFS(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor, matters func(wal.Ancestor) bool) (lostLFS, error) {
	var (
		all     lfsLosses
		missing []wal.Ancestor
	)
	all.named = map[string]bool{}
	for _, a := range slices.Backward(lineage) {
		one := lfsLosses{named: map[string]bool{}}
		rest, err := one.add(ctx, b, a)
		if err != nil {
			return lostLFS{}, err
		}
		all.stored = append(all.stored, one.stored...)
		if !matters(a) {
			continue
		}
		all.noted += one.noted
		maps.Copy(all.named, one.named)
		if rest.Uploads > 0 {
			missing = append(missing, rest)
		}
	}
	var unnamed wal.Ancestor
	for _, a := range missing {
		unnamed.Uploads += a.Uploads
		unnamed.Tally = unnamed.Tally.Plus(a.Tally)
	}
	// If they are too many for the tally, most may have been stored again one after another, by a push or by a fork that copied them.
	if rest, found := unnamed.Tally.WithoutRun(unnamed.Uploads, all.stored); found {
		missing = []wal.Ancestor{{Uploads: wal.MaxTallied, Tally: rest}}
	}
	return lostLFS{count: all.noted + unnamed.Uploads, named: all.named, tallied: missing}, nil
}

// lfsLosses is what the listings of a repository and its ancestors show.
type lfsLosses struct {
	// noted counts the notes that have no object, and named has their oids.
	noted int64
	named map[string]bool
	// stored has the tags of the objects that are there, the oldest first.
	stored []uint64
}

// add lists an ancestor's keys, and returns it with only those of its uploads that have neither an object nor a note.
func (l *lfsLosses) add(ctx context.Context, b bucket.Bucket, a wal.Ancestor) (wal.Ancestor, error) {
	account := func(key wal.LFSKey) {
		if key.Stamp != a.Born { // With that stamp it is a copy, and no upload.
			a.Uploads, a.Tally = a.Uploads-1, a.Tally.Without(wal.TagOf(key.OID))
		}
	}
	notes, err := listLFS(ctx, b, a.NotePrefix(), a.HasNote)
	if err != nil {
		return a, err
	}
	objects, err := listLFS(ctx, b, a.LFSPrefix(), a.Has)
	if err != nil {
		return a, err
	}
	for _, key := range notes {
		if _, there := slices.BinarySearchFunc(objects, key, byStamp); !there {
			account(key)
			l.noted++
			l.named[key.OID] = true
		}
	}
	for _, key := range objects {
		account(key)
		l.stored = append(l.stored, wal.TagOf(key.OID))
	}
	// The log has not counted the key of an upload that it has forgotten, or that came after an index which was put back.
	a.Tally, a.Uploads = a.Tally.WithStrays(a.Uploads)
	return a, nil
}

// noteKeptLFS writes the notes that are lacking of all that a state keeps. An ancestor may have been purged, and then no collection of its own would.
func (j *job) noteKeptLFS(ctx context.Context, s *wal.State) error {
	noted := map[wal.Incarnation]wal.Position{}
	for _, a := range keptLineage(s) {
		if a.Uploads == 0 || noted[a.Incarnation] >= a.Through {
			continue
		}
		noted[a.Incarnation] = a.Through
		if err := j.noteLFS(ctx, a); err != nil {
			return err
		}
	}
	return nil
}

// noteLFS writes the notes that an incarnation's LFS objects lack, while the objects are there to give their names.
func (j *job) noteLFS(ctx context.Context, a wal.Ancestor) error {
	b := j.config.Bucket
	nextNote, stop := iter.Pull2(bucket.Objects(ctx, b, a.NotePrefix(), "")) // Notes sort as their objects do.
	defer stop()
	var (
		group   errgroup.Group
		note    bucket.Info
		written int
	)
	group.SetLimit(verifyReads)
	more := true
	for object, err := range bucket.Objects(ctx, b, a.LFSPrefix(), "") {
		key, ok := a.Has(object.Key)
		for ok && more && err == nil && note.Key < key.NoteKey() {
			note, err, more = nextNote()
		}
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		if !ok || note.Key == key.NoteKey() {
			continue
		}
		written++
		if written%notesPerLine == 1 {
			j.progressf("Writing the notes that LFS objects lack: %d", written)
		}
		group.Go(func() error {
			if err := bucket.Look(ctx, b, object.Key); errors.Is(err, bucket.ErrNotFound) {
				return nil // It may have been swept with its note, between the listings.
			} else if err != nil {
				return err
			}
			return b.Put(ctx, key.NoteKey(), strings.NewReader(""), 0)
		})
	}
	return group.Wait()
}

func listLFS(ctx context.Context, b bucket.Bucket, prefix string, has func(string) (wal.LFSKey, bool)) (keys []wal.LFSKey, _ error) {
	for object, err := range bucket.Objects(ctx, b, prefix, "") {
		if err != nil {
			return nil, err
		}
		if key, ok := has(object.Key); ok {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, byStamp)
	return keys, nil
}

func byStamp(a, b wal.LFSKey) int {
	return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), strings.Compare(a.OID, b.OID))
}

func verifyLFSObject(ctx context.Context, b bucket.Bucket, object lfsObject) error {
	hash := sha256.New()
	if err := readLFS(ctx, b, object, cost.Writer(ctx, hash)); errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
		return fmt.Errorf("%w: an LFS object is listed and cannot be read: %w; put it back with: kedge repair %s --bucket URL --from COPY",
			ErrDamaged, err, object.Repo)
	} else if err != nil {
		return err
	}
	if sum := hex.EncodeToString(hash.Sum(nil)); sum != object.OID {
		return fmt.Errorf("%w: %s has the SHA-256 %s; to repair it, run: git lfs push --object-id origin %s",
			ErrDamaged, object, sum, object.OID)
	}
	return nil
}
