package history

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A copy of the bucket must tell a log that has gone far on from one that was rolled back first. Only the
// fingerprints of the records in between can, so they outlast the pages that list those records.

const (
	// maxFingerprintBytes bounds a repository's runs. That is 30 million records.
	maxFingerprintBytes = 256 << 20
	// leastRunBytes is what a run counts as, which bounds their number too.
	leastRunBytes = 32 << 10
)

// ErrNoProof means that a bucket no longer has the fingerprints by which to tell.
var ErrNoProof = errors.New("its log does not reach back far enough to show that it continues the copy's")

// KeepFingerprints must come before any page that an index leads to is deleted.
func KeepFingerprints(ctx context.Context, b bucket.Bucket, repo wal.Repo, ix *wal.Index) error {
	if ix.Older.IsZero() {
		return nil
	}
	stored, err := listRuns(ctx, b, repo)
	if err != nil {
		return err
	}
	isKept := map[wal.Fingerprint]bool{}
	for _, s := range stored {
		isKept[s.newest] = true
	}
	newest := ix.BeforeTail()
	var run wal.FingerprintRun
	err = walkBack(ctx, b, ix, func(at wal.Fingerprint) (goOn bool) {
		if at.Position > newest.Position {
			return true
		}
		run.Add(at)
		return !isKept[at]
	})
	if err != nil || len(run.Sums) < 2 {
		return err
	}
	if _, err := bucket.Write(ctx, b, repo.NewFingerprintKey(newest), run.Encode()); err != nil {
		return err
	}
	return dropOldRuns(ctx, b, stored)
}

func dropOldRuns(ctx context.Context, b bucket.Bucket, stored []storedRun) error {
	var (
		old   []string
		bytes int64
	)
	for _, s := range slices.Backward(stored) {
		bytes += max(s.Size, leastRunBytes)
		if bytes > maxFingerprintBytes {
			old = append(old, s.Key)
		}
	}
	if len(old) == 0 {
		return nil
	}
	return b.Delete(ctx, old...)
}

// CheckContinues fails with [wal.ErrDiverged] or [ErrNoProof] unless an index's log continues the one with a fingerprint.
func CheckContinues(ctx context.Context, b bucket.Bucket, repo wal.Repo, ix *wal.Index, earlier wal.Fingerprint) error {
	var reached wal.Fingerprint
	err := walkBack(ctx, b, ix, func(at wal.Fingerprint) (goOn bool) {
		reached = at
		return at.Position > earlier.Position
	})
	if err == nil && reached.Position > earlier.Position {
		reached, err = followRuns(ctx, b, repo, reached, earlier)
	}
	switch {
	case err != nil || reached == earlier:
		return err
	case reached.Position > earlier.Position:
		return ErrNoProof
	}
	return wal.ErrDiverged
}

// followRuns goes back from a fingerprint until it meets or passes the wanted one, or no run leads on.
func followRuns(ctx context.Context, b bucket.Bucket, repo wal.Repo, at, wanted wal.Fingerprint) (wal.Fingerprint, error) {
	stored, err := listRuns(ctx, b, repo) // A page was found missing before this, so its run is listed.
	for _, s := range slices.Backward(stored) {
		if s.newest.Position < at.Position || at.Position <= wanted.Position {
			break
		}
		data, _, err := b.Get(ctx, s.Key, bucket.Absent)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return at, err
		}
		switch run, err := wal.DecodeFingerprintRun(data); {
		case err != nil || !run.Has(at):
		case run.Has(wanted):
			return wanted, nil
		default:
			at = run.Oldest
		}
	}
	return at, err
}

// walkBack visits an index's fingerprints, newest first, as far as the bucket has its pages.
func walkBack(ctx context.Context, b bucket.Bucket, ix *wal.Index, visit func(wal.Fingerprint) (goOn bool)) error {
	read := func(ctx context.Context, page bucket.Link) ([]byte, error) { return bucket.Read(ctx, b, page) }
	for at, err := range ix.Fingerprints(ctx, read) {
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
			break
		} else if err != nil || !visit(at) {
			return err
		}
	}
	return nil
}

type storedRun struct {
	bucket.Info
	newest wal.Fingerprint
}

func listRuns(ctx context.Context, b bucket.Bucket, repo wal.Repo) (runs []storedRun, _ error) {
	for o, err := range bucket.Objects(ctx, b, repo.FingerprintPrefix(), "") {
		if err != nil {
			return nil, err
		}
		if newest, ok := repo.ParseFingerprintKey(o.Key); ok {
			runs = append(runs, storedRun{o, newest})
		}
	}
	return runs, nil
}
