package bucketcopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
)

// ErrNeedsForce means that taking a key back would lose changes that the copy does not have.
var ErrNeedsForce = errors.New("it has been changed in the bucket since it went wrong, and taking it back would lose those changes")

var errNotWorse = errors.New("the bucket has all that the copy has of it, so there is nothing to take back")

// TakeBack gives the bucket config.To the version of a key that its copy, config.From, has. An index comes with the files that it needs.
// It only reads the copy, and returns that copy's time.
func TakeBack(ctx context.Context, config Config, key string, force bool) (asOf time.Time, _ error) {
	m, err := readMarker(ctx, config.From)
	if err != nil {
		return asOf, err
	}
	id, err := ClusterOf(ctx, config.To)
	switch {
	case err != nil:
		return asOf, err
	case !m.isUnusedCopy():
		return asOf, errors.New("the first bucket is not a copy, or has been promoted")
	case key != cluster.IDKey && id != fence.ParseID(m.Source).Cluster:
		return asOf, fmt.Errorf("the second bucket is not the one that was copied, or has lost its id; if so, first take back %s", cluster.IDKey)
	}
	if target, err := readMarker(ctx, config.To); err != nil {
		return asOf, err
	} else if target.isUnusedCopy() {
		return asOf, errors.New("the second bucket is itself a copy, which only kedge bucket copy may change")
	}
	if _, err := identify(ctx, config.To); err != nil {
		return asOf, fmt.Errorf("read the second bucket: %w", err)
	}
	if err := checkLevel(ctx, config.To); err != nil && key != level.Key {
		return asOf, err
	}
	if err := bucket.Probe(ctx, config.To); err != nil {
		return asOf, err
	}
	c := &Copier{Config: config, takesBack: true, memory: semaphore.NewWeighted(memoryBytes)}
	if repo, isIndex := repoOf(key); isIndex {
		err = c.takeIndexBack(ctx, repo, force)
	} else if prefixAmong(signposts, key) != "" {
		err = c.takeSignpostsBack(ctx, key)
	} else {
		err = c.takePlainBack(ctx, m, key, force)
	}
	if err != nil {
		return asOf, fmt.Errorf("%s: %w", key, err)
	}
	return m.AsOf, nil
}

func (c *Copier) takePlainBack(ctx context.Context, m marker, key string, force bool) error {
	good := []byte(m.Source)
	if key != cluster.IDKey {
		if prefixAmong(neverDeleted, key) == "" || prefixAmong(leftOut, key) != "" {
			return errors.New("only an index, or a key of the whole cluster, is taken back; for a repository's files, see kedge repair")
		}
		var err error
		if good, _, err = c.From.Get(ctx, key, bucket.Absent); err != nil {
			return fmt.Errorf("read the copy: %w", err)
		}
	}
	if err := checkSuccessor(key, nil, good); err != nil {
		return fmt.Errorf("the copy's is damaged: %w", err)
	}
	swapped := false
	return update(ctx, c.To, key, func(present []byte) ([]byte, error) {
		isID := key == cluster.IDKey
		switch {
		case bytes.Equal(present, good) && present != nil && swapped:
			return nil, nil
		case isID && fence.ParseID(string(present)).Cluster == fence.ParseID(m.Source).Cluster, present != nil && !isID && checkSuccessor(key, good, present) == nil:
			return nil, errNotWorse
		case !force && errors.Is(checkSuccessor(key, nil, present), wal.ErrVersion): // It may really have been raised.
			return nil, ErrNeedsForce
		case present != nil && !force && (isID || checkSuccessor(key, present, good) != nil):
			return nil, ErrNeedsForce
		}
		swapped = true
		if key == age.Key {
			good = age.BeginAnew(good)
		}
		return append([]byte{}, good...), nil
	})
}

func (c *Copier) takeIndexBack(ctx context.Context, repo wal.Repo, force bool) (err error) {
	present, version, err := readIfAny(ctx, c.To, repo.IndexKey())
	if err != nil {
		return err
	}
	hold, isHeld := wal.DecodeHeldIndex(present)
	if isHeld {
		present = hold.Index
	}
	store := c.To
	c.To = fence.PastHolds{Bucket: store}
	if err := c.openLogs(); err != nil {
		return err
	}
	defer c.Close()
	n, err := c.source.needs(ctx, repo)
	if err != nil {
		return fmt.Errorf("read the copy: %w", err)
	} else if n.head.Version == bucket.Absent {
		return errors.New("the copy does not have it")
	}
	reached, err := c.checkWorse(ctx, n, present, force)
	if isHeld && errors.Is(err, errNotWorse) {
		return fmt.Errorf("%w; to accept the loss of what was later, run: kedge bucket resume BUCKET %s", err, repo)
	} else if err != nil {
		return err
	}
	// The pins come first, since a parent's collection may be running.
	r := &repoCopy{Copier: c, repo: repo, pair: pair{key: repo.IndexKey(), to: bucket.Info{Version: version}}}
	if err := r.writeClaims(ctx, n); err != nil {
		return err
	}
	if err = r.copyFiles(ctx, n); errors.Is(err, errOvertaken) {
		err = r.copyFiles(ctx, n) // It now knows which files the copy does without.
	}
	if err != nil {
		return fmt.Errorf("copy its files: %w", err)
	}
	// The log goes on above what the lost one can have reached, and below what the copy would use.
	copied := n.head.Index.BeforeBareSkips()
	position, err := reservePosition(ctx, c.To, repo, max(n.Position-min(n.Position, lead/2), copied.Position, reached, hold.Reached)+recoveryLead)
	if err != nil {
		return err
	}
	ix, err := r.withSkip(ctx, copied, position)
	if err != nil {
		return err
	}
	return replaceIndex(ctx, store, repo, present, version, ix)
}

// checkWorse fails unless the index that a bucket has should give way to the copy's. It returns that index's position.
func (c *Copier) checkWorse(ctx context.Context, copied *needs, present []byte, force bool) (wal.Position, error) {
	theirs := copiedLog(present)
	if theirs == (wal.Fingerprint{}) {
		return 0, nil
	}
	ours := copied.head.Index.BeforeBareSkips().Fingerprint()
	n, err := c.copy.needs(ctx, copied.Repo)
	if err == nil {
		err = cmp.Or(n.continues(ctx, c.To, ours), errNotWorse)
	}
	if !isLoss(err) && !errors.Is(err, errDiverged) && !errors.Is(err, history.ErrNoProof) {
		return 0, err
	}
	err = copied.continues(ctx, c.From, theirs)
	if !errors.Is(err, errDiverged) && !errors.Is(err, history.ErrNoProof) {
		return theirs.Position, err
	} else if !force {
		return 0, ErrNeedsForce
	}
	return theirs.Position, nil
}

// replaceOnce swaps a key, unless anyone else has since it had a version.
func replaceOnce(ctx context.Context, b bucket.Bucket, key string, version bucket.Version, data []byte) error {
	return swapping(ctx, func() (again bool, _ error) {
		_, err := b.Swap(ctx, key, version, data)
		if err == nil {
			return false, nil
		}
		switch present, now, errRead := readIfAny(ctx, b, key); {
		case errRead != nil || bytes.Equal(present, data):
			return false, errRead
		case now != version:
			return false, errors.New("it has changed meanwhile; look at the repository, and try again")
		}
		return true, err
	})
}

// BeginAgain gives up a log whose index is lost or damaged. It leaves an empty one, which will use none of that log's positions.
func BeginAgain(ctx context.Context, b bucket.Bucket, repo wal.Repo) error {
	m, err := readMarker(ctx, b)
	if err != nil {
		return err
	} else if m.isUnusedCopy() {
		return ErrNotPromoted
	}
	present, version, err := readIfAny(ctx, b, repo.IndexKey())
	if err != nil {
		return err
	}
	hold, isHeld := wal.DecodeHeldIndex(present)
	switch {
	case isHeld && len(hold.Index) > 0:
		return fmt.Errorf("the bucket has an older index of %s; to go on from that, run: kedge bucket resume BUCKET %[1]s", repo)
	case version == bucket.Absent:
		err = commit.CheckNoLostLog(ctx, b, repo)
	default:
		_, err = wal.DecodeIndex(present)
	}
	isDamaged := errors.Is(err, wal.ErrFormat) && !errors.Is(err, wal.ErrVersion) && !errors.Is(err, wal.ErrOldVersion)
	if err == nil {
		return fmt.Errorf("the bucket has not lost an index of %s", repo)
	} else if !isDamaged && !errors.Is(err, wal.ErrLostIndex) {
		return err
	}
	if err := bucket.Probe(ctx, b); err != nil {
		return err
	}
	position, err := reservePosition(ctx, b, repo, positionBeyond(m, hold.Reached))
	if err != nil {
		return err
	}
	return beginAt(ctx, b, repo, version, position)
}

func beginAt(ctx context.Context, b bucket.Bucket, repo wal.Repo, old bucket.Version, position wal.Position) error {
	last, err := commit.LastGeneration(ctx, b, repo)
	if err != nil {
		return err
	}
	return replaceIndex(ctx, b, repo, nil, old, wal.SkippedTo(position, last+1).Next())
}
