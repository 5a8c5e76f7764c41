package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/fork"
)

const (
	// keysAtOnce is how many repositories, or other keys, are copied side by side.
	keysAtOnce = 512
	// A listing is divided into spans of spanKeys, of which spansAtOnce are listed side by side.
	spanKeys    = 10 * pageKeys
	spansAtOnce = 32
)

// leftOut has the prefixes that are never copied. Every other key is, even of a kind that this build does not know.
var leftOut = []string{
	"cluster/", wal.MarkerPrefix, // With these, the two clusters would merge.
	"maintain/spellings", // It is taken again, since a copy can have a repository without its claim to the name.
	fork.RelistedKey,     // The same: a copy can have it before the keys that it vouches for.
	ownPrefix,
}

// ofRepos has the prefixes whose keys are written as a part of copying a repository.
var ofRepos = []string{wal.IndexPrefix, wal.DataPrefix, wal.MemberPrefix}

// A Report says what a pass did.
type Report struct {
	// Repos counts the source's logs, and Copied those that had changed.
	Repos, Copied int
	// Failed counts the repositories and other keys that could not be copied. They stay as they were.
	Failed int
	// Damaged counts the repositories of which the source has lost the index, an LFS object or a derived file.
	Damaged int
	Bytes   int64
	Took    time.Duration
}

// A pass is one comparison of the two buckets.
type pass struct {
	*Copier
	// copied, unless nil, is told of each repository that has been.
	copied func(*repoCopy)

	mu     sync.Mutex
	report Report
	pages  []pageEnd
	// purges has the notes of purges that the copy lacks.
	purges map[wal.Repo][]pair
}

// Pass copies what has changed. It goes on after the failure of one repository.
func (c *Copier) Pass(ctx context.Context) (Report, error) { return (&pass{Copier: c}).run(ctx) }

func (p *pass) run(ctx context.Context) (Report, error) {
	began, before := time.Now(), p.WrittenBytes()
	err := p.copyAll(ctx, began)
	p.report.Bytes = p.WrittenBytes() - before
	p.report.Took = time.Since(began)
	return p.report, err
}

func (p *pass) copyAll(ctx context.Context, asOf time.Time) error {
	if _, err := level.Open(ctx, p.From); err != nil {
		return err
	}
	if m, err := readMarker(ctx, p.From); err != nil {
		return err
	} else if m.Writer != "" && !m.Claimed {
		asOf = m.AsOf
	}
	p.borrowed.Clear()
	p.pins.Clear()
	// Logs are no use without the data key, and unsafe without the revocations.
	if err := p.copySpan(ctx, span{except: slices.Concat(ofRepos, leftOut)}); err != nil {
		return err
	}
	if p.report.Failed == 0 || !p.AsOf().IsZero() {
		if err := p.copySpan(ctx, span{prefix: wal.IndexPrefix}); err != nil {
			return err
		}
		if err := p.carryPurges(ctx); err != nil {
			return err
		}
		p.memo.endPass(cutsOf(p.pages))
	}
	if p.report.Failed > 0 {
		return fmt.Errorf("%d repositories or other keys could not be copied", p.report.Failed)
	}
	return p.mark(ctx, func(m *marker) error {
		m.AsOf = asOf.UTC()
		return m.allows(p.writer)
	})
}

func (p *pass) copySpan(ctx context.Context, whole span) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(keysAtOnce)
	lists, listing := errgroup.WithContext(ctx)
	lists.SetLimit(spansAtOnce)
	for _, s := range whole.cut(p.memo.cuts) {
		lists.Go(func() error {
			return p.findChanged(listing, s, func(changed pair) {
				copies.Go(func() error { return p.copyKey(ctx, changed) })
			})
		})
	}
	errList := lists.Wait()
	if err := copies.Wait(); err != nil {
		return err
	}
	return errList
}

func (p *pass) findChanged(ctx context.Context, s span, found func(pair)) error {
	for page, err := range p.pairs(ctx, s) {
		if err == nil {
			err = p.checkMarker(ctx) // So no version in the page is a server's.
		}
		if err == nil {
			err = p.memo.save(ctx, p.To, saveGap)
		}
		if err != nil {
			return err
		}
		var add Report
		for _, k := range page {
			repo, isIndex := repoOf(k.key)
			inSource := k.from.Key != ""
			if isIndex && inSource {
				add.Repos++
			} else if isIndex {
				add.Damaged++
				p.Log.Warn("the source has lost an index, so the copy keeps its own", "repo", repo)
			}
			if known := p.memo.meet(k); inSource && !known {
				found(k)
			}
		}
		if len(page) > 0 {
			p.note(add, pageEnd{page[len(page)-1].key, len(page)})
		}
	}
	return nil
}

func (p *pass) note(add Report, pages ...pageEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.report.Repos += add.Repos
	p.report.Copied += add.Copied
	p.report.Failed += add.Failed
	p.report.Damaged += add.Damaged
	p.pages = append(p.pages, pages...)
}

func repoOf(key string) (_ wal.Repo, isIndex bool) {
	name, isIndex := strings.CutPrefix(key, wal.IndexPrefix)
	if !isIndex {
		return "", false
	}
	repo, err := wal.ParseRepo(name)
	return repo, err == nil
}

// copyKey fails only if every other key would too.
func (p *pass) copyKey(ctx context.Context, k pair) (err error) {
	if repo, isIndex := repoOf(k.key); isIndex {
		err = p.copyRepo(ctx, &repoCopy{Copier: p.Copier, repo: repo, pair: k})
	} else if repo, isNote := wal.ParsePurgeNote(k.key); isNote && k.to.Key == "" {
		p.notePurge(repo, k)
	} else {
		err = p.copyPlain(ctx, k)
	}
	if err == nil || ctx.Err() != nil || errors.Is(err, ErrRefused) || errors.Is(err, bucket.ErrUnavailable) {
		return err
	}
	p.note(Report{Failed: 1})
	p.Log.Error("cannot copy", "key", k.key, "error", err)
	return nil
}

func (p *pass) copyRepo(ctx context.Context, r *repoCopy) error {
	if err := r.run(ctx); err != nil {
		return err
	}
	p.note(Report{Copied: 1, Damaged: min(1, len(r.lost))})
	if p.copied != nil {
		p.copied(r)
	}
	return nil
}

// copyPlain copies a key that is no part of a repository.
func (p *pass) copyPlain(ctx context.Context, k pair) error {
	if k.from.Size > memoryBytes/2 {
		p.Log.Warn("leaving out a key that is too large to be Kedge's", "key", k.key)
		return nil
	}
	release, err := p.reserve(ctx, k.from.Size)
	if err != nil {
		return err
	}
	defer release()
	var data []byte
	if k.from.Size > 0 {
		data, k.from, err = p.From.Get(ctx, k.key, bucket.Absent, bucket.Listed(k.from.Version))
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	for swaps := 1; err == nil; swaps++ {
		if k.to.Version, err = p.To.Swap(ctx, k.key, k.to.Version, data); err == nil {
			p.written.Add(int64(len(data)))
			p.memo.add(k)
			return nil
		} else if swaps < maxSwaps {
			k.to.Version, err = p.replaceable(ctx, k.key)
		}
	}
	return err
}

// replaceable returns the version of a key in the copy, if no server can have written that.
func (c *Copier) replaceable(ctx context.Context, key string) (bucket.Version, error) {
	_, version, err := readIfAny(ctx, c.To, key)
	if err != nil {
		return version, err
	}
	return version, c.checkMarker(ctx)
}
