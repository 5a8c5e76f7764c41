package spelling

import (
	"context"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	censusKey = "maintain/spellings"
	// A census lists pageNames at a time, and is stored after each stepPages.
	pageNames = 1000
	stepPages = 100
	// stepTime is how long a server leaves another for one step, before it does the work itself.
	stepTime = 30 * time.Second
	// searchNames is the size of a page in a search for spellings.
	searchNames = 100
)

// A census says which names may have a repository that has no claim. No more of those can
// appear, so a census is never out of date. It takes four bytes for each name with a capital.
type census struct {
	// Hashes are those of the names with capitals, sorted.
	Hashes []uint32 `cbor:"1,keyasint"`
	// After is the last key that has been listed, and Done says that there was no other.
	After string `cbor:"2,keyasint"`
	Done  bool   `cbor:"3,keyasint"`
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

func hashOf(repo wal.Repo) uint32 { return crc32.ChecksumIEEE([]byte(repo.Lower())) }

func repoOf(index bucket.Info) wal.Repo {
	return wal.Repo(strings.TrimPrefix(index.Key, wal.IndexPrefix))
}

// extend adds up to some pages of names.
func (c *census) extend(ctx context.Context, b bucket.Bucket, pages int) error {
	for ; pages > 0 && !c.Done; pages-- {
		page, err := b.List(ctx, wal.IndexPrefix, c.After, pageNames)
		if err != nil {
			return err
		}
		for _, index := range page {
			if repo := repoOf(index); repo != repo.Lower() {
				c.Hashes = append(c.Hashes, hashOf(repo))
			}
			c.After = index.Key
		}
		c.Done = len(page) < pageNames
	}
	slices.Sort(c.Hashes)
	return nil
}

// unclaimed returns other spellings of a name, among them all that may be alive with no claim.
func (k *Keeper) unclaimed(ctx context.Context, repo wal.Repo) ([]wal.Repo, error) {
	if k.census.Load() == nil && !k.counting.Load() {
		small := new(census) // One of a single page is not worth storing.
		if err := small.extend(ctx, k.bucket, 1); err != nil {
			return nil, err
		}
		if small.Done {
			k.census.Store(small)
		} else if !k.counting.Swap(true) {
			k.tasks.Go(k.count)
		}
	}
	if c := k.census.Load(); c != nil {
		if _, found := slices.BinarySearch(c.Hashes, hashOf(repo)); !found {
			return nil, nil
		}
	}
	return otherSpellings(ctx, k.bucket, repo)
}

// count reads the stored census, or finishes it. Whoever loses a swap rests, so mostly one server lists.
func (k *Keeper) count() {
	for ctx := k.running; k.census.Load() == nil && ctx.Err() == nil; {
		err := k.step(ctx)
		if err != nil && !errors.Is(err, bucket.ErrConflict) && ctx.Err() == nil {
			k.log.Warn("cannot take the census of names, so each creation lists the bucket", "key", censusKey, "error", err)
		}
		if err != nil {
			clock.Sleep(ctx, stepTime)
		}
	}
}

func (k *Keeper) step(ctx context.Context) error {
	c := new(census)
	data, stored, err := k.bucket.Get(ctx, censusKey, bucket.Absent)
	if err == nil {
		err = decoding.Unmarshal(data, c)
	}
	switch {
	case err != nil && !errors.Is(err, bucket.ErrNotFound):
		return err
	case c.Done:
		k.census.Store(c)
		return nil
	case stored.Version != k.seen:
		k.seen = stored.Version
		return bucket.ErrConflict
	}
	if err := c.extend(ctx, k.bucket, stepPages); err != nil {
		return err
	}
	data, _ = cbor.Marshal(c) // It is plain data.
	k.seen, err = k.bucket.Swap(ctx, censusKey, stored.Version, data)
	return err
}

// otherSpellings returns those that have a log. Each page of the listing starts at the next spelling, and so skips the names between.
func otherSpellings(ctx context.Context, b bucket.Bucket, repo wal.Repo) (found []wal.Repo, _ error) {
	for last := ""; ; {
		next := spellingAfter(string(repo), last)
		if next == "" {
			return found, nil
		}
		end := len(next) - 1
		justBefore := next[:end] + string(next[end]-1) + "~"
		page, err := b.List(ctx, wal.IndexPrefix, wal.IndexPrefix+justBefore, searchNames)
		for _, index := range page {
			other := repoOf(index)
			if other != repo && other.Lower() == repo.Lower() {
				found = append(found, other)
			}
			last = string(other)
		}
		if err != nil || len(page) < searchNames {
			return found, err
		}
	}
}

// spellingAfter returns the first spelling of a name that sorts after a text, or "" if none does.
func spellingAfter(name, text string) (next string) {
	upper, lower := strings.ToUpper(name), strings.ToLower(name)
	// The later it parts from the text, the earlier it sorts.
	for i := range len(name) {
		switch {
		case i == len(text) || upper[i] > text[i]:
			return text[:i] + upper[i:]
		case lower[i] > text[i]:
			next = text[:i] + lower[i:i+1] + upper[i+1:]
		}
		if text[i] != upper[i] && text[i] != lower[i] {
			break
		}
	}
	return next
}
