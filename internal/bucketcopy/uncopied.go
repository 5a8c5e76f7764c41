package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// Most files that only the source has are garbage, or later than the copy. One is lost from the copy if a log of the copy needs it.
// Likewise a name that has no index is lost from the source, whether or not the copy ever had it.

// A listedIndex is what a listing of both buckets says of one.
type listedIndex struct {
	inSource bool
	// inCopy is a hash of its version there.
	inCopy uint64
}

func (a *audit) noteIndexes(_ context.Context, page []pair) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, k := range page {
		a.indexes[xxhash.Sum64String(k.key)] = listedIndex{k.from.Key != "", xxhash.Sum64String(string(k.to.Version))}
	}
	return nil
}

// indexOf may be called once all have been noted.
func (a *audit) indexOf(repo wal.Repo) listedIndex {
	return a.indexes[xxhash.Sum64String(repo.IndexKey())]
}

func (a *audit) findLostIndexes(ctx context.Context, page []pair) error {
	for _, k := range page {
		repo, err := wal.ParseRepo(strings.TrimPrefix(k.from.Key, wal.NamePrefix))
		if err != nil || a.isOfCopy || a.indexOf(repo).inSource { // A copier writes the name first.
			continue
		}
		if err := commit.CheckNamedLog(ctx, a.served, repo); errors.Is(err, wal.ErrLostIndex) {
			a.noteLoss(repo, err)
		} else if err != nil && !errors.Is(err, wal.ErrFormat) {
			return err
		}
	}
	return nil
}

// uncopiedSets returns the keys that only the source has, by owner.
func uncopiedSets(page []pair) map[wal.Repo][]pair {
	sets := map[wal.Repo][]pair{}
	for _, k := range page {
		owner := ownerOf(k.key)
		if _, isDate := owner.ParseDateKey(k.key); k.to.Key == "" && owner != "" && !isDate && wal.KindOf(k.key) != wal.KindRollup {
			sets[owner] = append(sets[owner], k)
		}
	}
	return sets
}

// checkUncopied notes a loss if the copy needs one of an owner's keys that it lacks. A later index may need what this one does not.
func (a *audit) checkUncopied(ctx context.Context, owner wal.Repo, set []pair) error {
	asked := pair{key: fmt.Sprintln(asOne(set).hash(), a.indexOf(owner).inCopy)}
	if known := a.audited.meet(asked); known {
		return nil
	}
	lacking := map[string]bool{}
	withPins := a.To
	for _, k := range set {
		lacking[k.key] = true
		if isClaim(k.key) {
			withPins = a.From
		}
	}
	users, err := forksIn(withPins).Borrowers(ctx, owner)
	if err != nil && !errors.Is(err, wal.ErrFormat) { // A damaged pin is reported with the files that differ.
		return err
	}
	for _, user := range append(users, owner) {
		lost, err := a.lostFromCopy(ctx, user, lacking)
		if lost != "" && err == nil {
			lost, err = a.lostFromCopy(ctx, user, lacking) // A pass may have moved on, and deleted it.
		}
		if lost != "" {
			a.noteOwnDamage(user, lost)
		}
		if lost != "" || err != nil {
			return err
		}
	}
	a.audited.add(asked)
	return nil
}

// lostFromCopy returns one of some keys that a log of the copy needs, and that the copy does not have.
func (a *audit) lostFromCopy(ctx context.Context, repo wal.Repo, keys map[string]bool) (string, error) {
	needed, err := a.neededInCopy(ctx, repo, keys)
	if isLoss(err) || errors.Is(err, errUnreadable) {
		return "a file of " + string(repo), nil
	} else if errors.Is(err, wal.ErrFormat) { // The next pass replaces a damaged index.
		return "", nil
	}
	for _, key := range needed {
		if !keys[key] || err != nil {
			continue
		}
		if err = bucket.Look(ctx, a.To, key); errors.Is(err, bucket.ErrNotFound) {
			return key, nil
		}
	}
	return "", err
}

// neededInCopy returns at least those of some keys that a log of the copy needs.
func (a *audit) neededInCopy(ctx context.Context, repo wal.Repo, keys map[string]bool) (needed []string, _ error) {
	n, err := a.copy.needs(ctx, repo)
	if err != nil {
		return nil, err
	}
	claims := n.claims()
	needed = slices.Concat(slices.Sorted(maps.Keys(n.files)), slices.Sorted(maps.Keys(claims.pins)))
	for key := range claims.fixed {
		if isClaim(key) {
			needed = append(needed, key)
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(keys)), isLFSObject) {
		return needed, nil
	}
	objects, err := n.untabledLFS(ctx, a.From)
	for _, table := range n.KeptCatalog().Tables {
		more, errTable := tabledLFS(ctx, a.To, table)
		objects, err = append(objects, more...), errors.Join(err, errTable)
	}
	for _, object := range objects {
		needed = append(needed, object.String())
	}
	return needed, err
}
