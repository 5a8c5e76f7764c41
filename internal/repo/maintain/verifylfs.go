package maintain

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

const maxNamedPointers = 10

// An lfsObject is a stored LFS object.
type lfsObject struct {
	wal.LFSKey
	size int64
}

// servedLFS yields the LFS objects that a repository would serve, its ancestors' included.
func servedLFS(ctx context.Context, b bucket.Bucket, s *wal.State) iter.Seq2[lfsObject, error] {
	return func(yield func(lfsObject, error) bool) {
		// Of several keys with one oid, only the first is ever served.
		seen := make(map[string]bool)
		for _, a := range s.Lineage() {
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
func (v *verifier) verifyLFS(ctx context.Context) error {
	v.progressf("Checking LFS objects")
	served := map[string]bool{}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	for object, err := range servedLFS(reading, v.config.Bucket, v.snap.State) {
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
	return v.verifyNoLFSLost(ctx, served)
}

// verifyNoLFSLost needs two signs of a loss, since a pointer with no object may never have had
// one here, and an object that the bucket has lost may have been uploaded again.
func (v *verifier) verifyNoLFSLost(ctx context.Context, served map[string]bool) error {
	lost, mayBeLost, err := countLostLFS(ctx, v.config.Bucket, v.snap.State)
	if lost == 0 || err != nil {
		return err
	}
	files, err := v.snap.Files(ctx, v.snap.Packs)
	if err != nil {
		return err
	}
	source := v.newSource(files)
	var dangling []string
	for _, f := range files {
		for o, err := range f.All() {
			var body []byte
			if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
				body, err = source.Body(o)
			}
			if err := cmp.Or(err, cost.Check(ctx)); err != nil {
				return err
			}
			if oid, _, ok := git.ParseLFSPointer(body); ok && !served[oid] && mayBeLost(oid) {
				served[oid] = true // It is named once.
				dangling = append(dangling, oid)
			}
		}
	}
	if len(dangling) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the bucket has lost %d of its LFS objects, and %d that it points to are not there, such as %s; put them back "+
		"with: kedge repair %s --bucket URL --from COPY, or from a clone with: git lfs push --all origin",
		ErrDamaged, lost, len(dangling), strings.Join(dangling[:min(len(dangling), maxNamedPointers)], ", "), v.repo)
}

// countLostLFS returns how many keys of LFS objects the bucket has lost, and a test for an oid's being that of one.
// Their notes name them. Those that have no note are known by the log's count, and named by its tally.
func countLostLFS(ctx context.Context, b bucket.Bucket, s *wal.State) (lost int64, mayBeLost func(oid string) bool, _ error) {
	var (
		all     lfsLosses
		missing []wal.Ancestor
	)
	all.named = map[string]bool{}
	for _, a := range slices.Backward(s.Lineage()) {
		rest, err := all.add(ctx, b, a)
		if err != nil {
			return 0, nil, err
		}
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
	return all.noted + unnamed.Uploads, func(oid string) bool {
		return all.named[oid] || slices.ContainsFunc(missing, func(a wal.Ancestor) bool { return a.Tally.MayHave(a.Uploads, wal.TagOf(oid)) })
	}, nil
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
	return a, nil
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
	if err := readLFS(ctx, b, object, cost.Writer(ctx, hash)); err != nil {
		return err
	}
	if sum := hex.EncodeToString(hash.Sum(nil)); sum != object.OID {
		return fmt.Errorf("%w: %s has the SHA-256 %s; to repair it, run: git lfs push --object-id origin %s",
			ErrDamaged, object, sum, object.OID)
	}
	return nil
}
