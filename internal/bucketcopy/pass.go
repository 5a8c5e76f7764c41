package bucketcopy

import (
	"cmp"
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
	"kedge.dev/kedge/internal/repo/trail"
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
	"maintain/spellings",  // It is taken again, since a copy can have a repository without its claim to the name.
	fork.RelistedKey,      // The same: a copy can have it before the keys that it vouches for.
	wal.FingerprintPrefix, // They are no use without the pages that lead to them.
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
	// Held counts those that are lost, damaged or older in the source. They stay as they were too.
	Held int
	// Damaged counts them again, the lost empty keys, and the repositories of which the source has lost a file that is in use.
	Damaged int
	Bytes   int64
	Took    time.Duration
}

// A pass is one comparison of the two buckets.
type pass struct {
	*Copier
	// copied, unless nil, is told of each repository that has been.
	copied func(*repoCopy)
	// patience, unless zero, bounds the wait for an audit. A later pass then reports it.
	patience time.Duration
	// sourceWasCopied says that the source is a copy, or began as one.
	sourceWasCopied bool
	// term is the source's, as it was when it was first needed.
	term func() (trail.Term, error)

	mu     sync.Mutex
	report Report
	pages  []pageEnd
	// first is the first failure, or the first key to be held.
	first error
	// isHeld is by key.
	isHeld map[string]bool
	// lackingLFS has the repositories that were copied without some LFS objects.
	lackingLFS []wal.Repo
	// damaged has those, and all others of which the source has lost a file.
	damaged []wal.Repo
	// lostOfTrail has the files of the audit trail that only the copy has whole, and uncopiedOfTrail those that neither bucket has.
	lostOfTrail, uncopiedOfTrail []string
	// purges has the notes of purges that the copy lacks.
	purges map[wal.Repo][]pair
}

// Pass copies what has changed. It goes on after the failure of one repository.
func (c *Copier) Pass(ctx context.Context) (Report, error) { return (&pass{Copier: c}).run(ctx) }

func (p *pass) run(ctx context.Context) (Report, error) {
	began, before := time.Now(), p.WrittenBytes()
	err := p.copyAll(ctx, began)
	p.report.Damaged += len(slices.Compact(slices.Sorted(slices.Values(p.damaged))))
	p.report.Bytes = p.WrittenBytes() - before
	p.report.Took = time.Since(began)
	return p.report, err
}

func (p *pass) copyAll(ctx context.Context, asOf time.Time) error {
	if err := cmp.Or(checkLevel(ctx, p.To), p.checkSourcesLevel(ctx)); err != nil {
		return err
	}
	source, err := readMarker(ctx, p.From)
	if err != nil {
		return err
	} else if source.isUnusedCopy() {
		asOf = source.AsOf
	}
	p.sourceWasCopied = source.Writer != ""
	p.term = sync.OnceValues(func() (trail.Term, error) { return trail.ReadTerm(ctx, p.From) })
	p.borrowed.Clear()
	p.pins.Clear()
	p.checked.beginPass()
	p.memo.beginPass(time.Now())
	err = p.mark(ctx, func(m *marker) error {
		m.Whole = false
		m.Rehearsal = source.makesRehearsals()
		return m.allows(p.writer)
	})
	if err != nil {
		return err
	}
	// Logs are no use without the data key, and unsafe without the revocations.
	if err := p.copyClustersKeys(ctx); err != nil {
		return err
	}
	if p.report.Failed == 0 || !p.AsOf().IsZero() {
		if err := p.copySpan(ctx, span{prefix: wal.IndexPrefix}); err != nil {
			return err
		}
		if err := p.carryPurges(ctx); err != nil {
			return err
		}
		for _, prefix := range ofTrail { // The indexes have brought all but what has changed without one.
			if err := p.copySpan(ctx, span{prefix: prefix}); err != nil {
				return err
			}
		}
		p.memo.endPass(cutsOf(p.pages))
	}
	p.accepted.Store(nil)
	if p.first != nil {
		return errors.Join(fmt.Errorf("%d repositories or other keys were not copied. The first: %w", p.report.Failed+p.report.Held, p.first), p.checkSource(ctx), p.trailError())
	}
	err = p.mark(ctx, func(m *marker) error {
		m.AsOf, m.Whole = asOf.UTC(), true
		return m.allows(p.writer)
	})
	if err != nil {
		return err
	}
	err = errors.Join(p.checkSource(ctx), p.trailError())
	if len(p.lackingLFS) > 0 {
		return fmt.Errorf("%d repositories were copied without LFS objects that the source has lost or damaged; see kedge verify %s",
			len(p.lackingLFS), slices.Min(p.lackingLFS))
	}
	return err
}

// checkSource fails if the source has lost a file that the copy has.
func (p *pass) checkSource(ctx context.Context) error {
	patience := context.WithoutCancel(ctx)
	if p.patience > 0 {
		var cancel context.CancelFunc
		patience, cancel = context.WithTimeout(patience, p.patience)
		defer cancel()
	}
	a := p.awaitAudit(ctx, patience)
	if a == nil {
		return nil
	}
	p.report.Damaged += len(a.lostSignposts)
	for repo := range a.losses {
		if !p.isHeld[repo.IndexKey()] {
			p.damaged = append(p.damaged, repo)
		}
	}
	if err := p.checkMarker(ctx); err != nil {
		return err
	}
	return cmp.Or(p.eraseLate(ctx, a.late), a.err, p.audited.save(ctx, p.To, saveGap))
}

func (p *pass) copyClustersKeys(ctx context.Context) error {
	stored, _, err := readIfAny(ctx, p.From, level.Key)
	if err == nil {
		err = p.copySpan(ctx, span{except: slices.Concat(ofRepos, leftOut, ofTrail)})
	}
	p.level.set(0)
	if err == nil && p.first == nil {
		p.level.set(level.Parse(stored))
	}
	if err != nil || p.first != nil || p.marker.Load().Stamped || level.Parse(stored).Legacy().DropsStamps {
		return err
	}
	return p.mark(ctx, func(m *marker) error {
		m.Stamped = true
		return m.allows(p.writer)
	})
}

// checkLevel fails if a bucket may have formats that this build would take for damage. A level that is itself damaged is held, as any key is.
func checkLevel(ctx context.Context, b bucket.Bucket) error {
	stored, _, err := readIfAny(ctx, b, level.Key)
	if fault := level.CheckSuccessor(nil, stored); errors.Is(fault, wal.ErrVersion) {
		return fault
	}
	return err
}

// checkSourcesLevel lets a pass go on past a newer level if it has anything else to copy. One flipped bit can make
// such a level, so it is then held, as any key is. Each log that really is newer says so itself.
func (p *pass) checkSourcesLevel(ctx context.Context) error {
	fault := checkLevel(ctx, p.From)
	if !errors.Is(fault, wal.ErrVersion) {
		return fault
	}
	isNews := func(k pair) bool { return k.key != level.Key && k.from.Key != "" && !p.memo.meet(k) }
	for page, err := range p.pairs(ctx, span{except: append([]string{wal.DataPrefix, wal.MemberPrefix}, leftOut...)}) {
		if err != nil || slices.ContainsFunc(page, isNews) {
			return err
		}
	}
	p.note(Report{Held: 1, Damaged: 1})
	return &heldError{level.Key, fault}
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
			_, isIndex := repoOf(k.key)
			inSource := k.from.Key != ""
			if isIndex && inSource {
				add.Repos++
			}
			isLost := !inSource && (prefixAmong(neverDeleted, k.key) != "" || strings.HasPrefix(k.key, trail.Prefix))
			if k.from.Size > 0 && p.memo.rota.isDue(k.key) {
				p.memo.forget(k)
			}
			if known := p.memo.meet(k); isLost || (inSource && !known) {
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
	p.report.Held += add.Held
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
	if prefixAmong(ofTrail, k.key) != "" {
		err = p.compareOfTrail(ctx, k)
	} else if repo, isIndex := repoOf(k.key); k.from.Key == "" {
		err = p.keepLost(ctx, k)
	} else if isIndex {
		err = p.copyRepo(ctx, &repoCopy{Copier: p.Copier, repo: repo, pair: k})
	} else if repo, isNote := wal.ParsePurgeNote(k.key); isNote && k.to.Key == "" {
		p.notePurge(repo, k)
	} else if name, isName := strings.CutPrefix(k.key, wal.NamePrefix); isName && p.sourceWasCopied {
		err = p.copyNameOfIndex(ctx, k, wal.Repo(name))
	} else {
		err = p.copyPlain(ctx, k)
	}
	if err == nil || ctx.Err() != nil || errors.Is(err, ErrRefused) || errors.Is(err, bucket.ErrUnavailable) {
		return err
	}
	_, isHeld := errors.AsType[*heldError](err)
	if _, isIndex := repoOf(k.key); isIndex && errors.Is(err, errUnreadable) && !isHeld {
		isHeld, err = true, fmt.Errorf("%s: %w", k.key, err)
	}
	if isHeld {
		p.note(Report{Held: 1, Damaged: 1})
	} else {
		p.note(Report{Failed: 1})
		err = fmt.Errorf("%s: %w", k.key, err)
	}
	p.Log.Error("cannot copy", "key", k.key, "error", err)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.first == nil {
		p.first = err
		p.isHeld = map[string]bool{}
	}
	p.isHeld[k.key] = isHeld
	return nil
}

// copyNameOfIndex leaves out a name that has no index. A pass into the source may have ended between the two, which only the source's marker tells.
func (p *pass) copyNameOfIndex(ctx context.Context, k pair, repo wal.Repo) error {
	if err := bucket.Look(ctx, p.From, repo.IndexKey()); errors.Is(err, bucket.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return p.copyPlain(ctx, k)
}

// keepLost is for a key that no server deletes, and that the source's listing lacks.
func (p *pass) keepLost(ctx context.Context, k pair) error {
	// A busy repository may have been copied between the two listings.
	if err := bucket.Look(ctx, p.From, k.key); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if !p.accepts(k.key) || slices.Contains(vitalKeys, k.key) {
		return &heldError{k.key, errLost}
	}
	if err := p.checkMarker(ctx); err != nil {
		return err
	}
	return p.To.Delete(ctx, k.key)
}

func (p *pass) copyRepo(ctx context.Context, r *repoCopy) error {
	if err := r.run(ctx); err != nil {
		return err
	}
	lacksLFS, err := r.lacksLFS(ctx, &p.lfsSearches)
	if err != nil {
		return fmt.Errorf("look for pointers to its lost LFS objects: %w", err)
	}
	p.note(Report{Copied: 1})
	if lacksLFS || slices.ContainsFunc(r.lost, func(key string) bool { return !isLFSObject(key) }) {
		p.mu.Lock()
		p.damaged = append(p.damaged, r.repo)
		p.mu.Unlock()
	}
	if lacksLFS {
		p.mu.Lock()
		p.lackingLFS = append(p.lackingLFS, r.repo)
		p.mu.Unlock()
	}
	if p.copied != nil {
		p.copied(r)
	}
	return nil
}

// copyPlain copies a key that is no part of a repository.
func (c *Copier) copyPlain(ctx context.Context, k pair) error {
	if k.from.Size > bucket.MaxGetBytes && !strings.HasPrefix(k.key, trail.Prefix) { // One restore can make so large a file of that.
		c.Log.Warn("leaving out a key that is too large to be Kedge's", "key", k.key)
		return nil
	}
	release, err := c.reserve(ctx, k.from.Size)
	if err != nil {
		return err
	}
	defer release()
	data := []byte{}
	if k.from.Size > 0 {
		data, k.from, err = bucket.ReadListed(ctx, c.From, k.from, bucket.Listed(k.from.Version))
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if trail.IsDamaged(ctx, k.key, data) {
		return errTrailDamaged
	}
	mustRead := successors[k.key] != nil && k.to.Version != bucket.Absent
	return swapping(ctx, func() (again bool, err error) {
		var old []byte
		if mustRead {
			if old, k.to.Version, err = c.replaceable(ctx, k.key); err != nil {
				return false, err
			}
		}
		mustRead = true
		if err := checkSuccessor(k.key, old, data); err != nil && !c.forgives(k.key, err) {
			return false, &heldError{k.key, err}
		}
		if k.to.Version, err = c.To.Swap(ctx, k.key, k.to.Version, data); err != nil {
			return true, err
		}
		c.written.Add(int64(len(data)))
		c.memo.add(k)
		return false, nil
	})
}

// replaceable returns what the copy has under a key, if no server can have written that.
func (c *Copier) replaceable(ctx context.Context, key string) ([]byte, bucket.Version, error) {
	data, version, err := readIfAny(ctx, c.To, key)
	if err != nil {
		return nil, version, err
	}
	return data, version, c.checkMarker(ctx)
}

func isLFSObject(key string) bool {
	_, isObject := wal.OwnerOf(key).ParseLFSKey(key)
	return isObject
}
