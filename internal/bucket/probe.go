package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	probePrefix   = "cluster/probe/"
	tagSuffix     = ".tag"
	missingSuffix = ".missing"
	listSuffix    = ".list"
	probeRacers   = 8
	// A flawed store loses only some races, so the probe runs as many as fit
	// in probeBudget, within these bounds. The first race creates the object,
	// and the rest replace it. One that nobody is known to have won shows
	// nothing, and does not count toward the minimum.
	minProbeRaces = 4
	maxProbeRaces = 32
	probeBudget   = 300 * time.Millisecond

	probeBackoff = 100 * time.Millisecond
	raceTimeout  = 5 * time.Second
	// cleanupTimeout is only for a probe that has failed or been cancelled. Its store may be down.
	cleanupTimeout = 2 * time.Second
)

// ErrUnsafe means that a store breaks the promises that the log rests on.
var ErrUnsafe = errors.New("this store would lose pushes or give wrong answers")

var errNotAtomic = fmt.Errorf("%w: its conditional requests are not atomic", ErrUnsafe)

// Probe races conditional writes against each other and checks what reads then
// see. Some stores pass every sequential check, yet let two racers win.
// It also looks for the other flaws that would give wrong answers with no error, and for lifecycle rules that would lose data.
//
// It returns ErrUnsafe only on proof: no failure, delay or lost reply can cause
// that. Any other error means that the probe could not finish, and may be run
// again. Each probe has keys of its own, so any number can run at once.
func Probe(ctx context.Context, b Bucket) error {
	p := probe{bucket: b, key: probePrefix + rand.Text()}
	checks, checking := errgroup.WithContext(ctx)
	checks.Go(func() error { return p.checkSwaps(checking) })
	checks.Go(func() error { return p.checkListing(checking) })
	checks.Go(func() error { return p.checkTag(checking) })
	checks.Go(func() error {
		rules, err := ReadRules(checking, b)
		return cmp.Or(err, rules.Check())
	})
	keys := append(p.listedKeys(), p.key+tagSuffix)
	if err := checks.Wait(); err != nil {
		p.removeHastily(ctx, append(keys, p.key, p.key+missingSuffix)...)
		return fmt.Errorf("probe storage: %w", err)
	}
	p.remove(ctx, keys...)
	return nil
}

type probe struct {
	bucket  Bucket
	key     string
	version Version // the latest that was read
	stale   Version // the one before
}

// A racer is one of the racing writes, and what came of it.
type racer struct {
	body    []byte
	version Version
	err     error
}

// remove deletes each key by a request of its own, since Ceph wants a further permission for a batch.
func (p *probe) remove(ctx context.Context, keys ...string) {
	var deletions sync.WaitGroup
	for _, key := range keys {
		deletions.Go(func() { _ = p.bucket.Delete(ctx, key) }) // A few bytes left behind do no harm.
	}
	deletions.Wait()
}

func (p *probe) removeHastily(ctx context.Context, keys ...string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	p.remove(ctx, keys...)
}

func (p *probe) listedKeys() []string {
	return []string{p.key + listSuffix + "-a", p.key + listSuffix + "/a"}
}

// checkListing has keys that a store lists in the wrong order if it walks a tree of folders. Paging would then skip some.
func (p *probe) checkListing(ctx context.Context) error {
	prefix, keys := p.key+listSuffix, p.listedKeys()
	for _, key := range keys {
		if _, err := Write(ctx, p.bucket, key, []byte(key)); err != nil {
			return err
		}
	}
	for i, after := range []string{"", keys[0]} {
		found, err := p.bucket.List(ctx, prefix, after, listKeys)
		if err != nil {
			return err
		}
		if !slices.EqualFunc(found, keys[i:], func(o Info, key string) bool { return o.Key == key }) {
			return fmt.Errorf("%w: its listings are out of order, or miss what was written", ErrUnsafe)
		}
	}
	return nil
}

// checkTag makes sure that a write which lands late can be told from the one that was confirmed. Any tag will do, since this write may be such a one.
func (p *probe) checkTag(ctx context.Context) error {
	key := p.key + tagSuffix
	if _, err := Write(ctx, p.bucket, key, []byte(key)); err != nil {
		return err
	}
	var tag Tag
	if err := Look(ctx, p.bucket, key, TagInto(&tag)); err != nil || tag != "" {
		return err
	}
	return fmt.Errorf("%w: it drops or alters the metadata x-amz-meta-write, which guards against late writes", ErrUnsafe)
}

func (p *probe) checkSwaps(ctx context.Context) error {
	var failure error
	start, decided := time.Now(), 0
	for range maxProbeRaces {
		racers := p.race(ctx)
		won, err := p.judge(ctx, racers)
		if err != nil {
			return err
		}
		if !won {
			// A whole fleet may be starting, and be throttled for it.
			failure = racers[0].err
			clock.Sleep(ctx, probeBackoff/2+mathrand.N(probeBackoff/2))
			continue
		}
		decided++
		if decided >= minProbeRaces && time.Since(start) > probeBudget {
			break
		}
	}
	if decided < minProbeRaces {
		return fmt.Errorf("too few swaps succeed: %w", failure)
	}
	if err := p.checkAtRest(ctx); err != nil {
		return err
	}
	return p.checkDeleted(ctx)
}

func (p *probe) race(ctx context.Context) []racer {
	ctx, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	racers := make([]racer, probeRacers)
	start := make(chan struct{})
	var running sync.WaitGroup
	for i := range racers {
		e := &racers[i]
		e.body = []byte(rand.Text())
		running.Go(func() {
			<-start
			e.version, e.err = p.bucket.Swap(ctx, p.key, p.version, e.body)
		})
	}
	close(start)
	running.Wait()
	return racers
}

// judge reads the object after a race, and reports whether a racer was told
// that it had won. If one was, nothing else can have landed since: every write
// still in flight expects an older version.
func (p *probe) judge(ctx context.Context, racers []racer) (bool, error) {
	var winner *racer
	for i := range racers {
		if racers[i].err != nil {
			continue
		}
		if winner != nil {
			return false, fmt.Errorf("%w: two racing swaps both won", errNotAtomic)
		}
		winner = &racers[i]
	}
	var ranged errgroup.Group
	if winner != nil {
		ranged.Go(func() error { return p.checkRange(ctx, winner) })
	}
	body, info, err := p.bucket.Get(ctx, p.key, p.version)
	errRange := ranged.Wait()
	if !IsAnswer(err) {
		return false, err
	}
	if winner != nil && (err != nil || !bytes.Equal(body, winner.body) || info.Version != winner.version) {
		return false, fmt.Errorf("%w: a read missed the swap before it", errNotAtomic)
	}
	for _, e := range racers {
		if errors.Is(e.err, ErrConflict) && bytes.Equal(body, e.body) {
			return false, fmt.Errorf("%w: a refused swap was applied", errNotAtomic)
		}
	}
	if err == nil {
		p.stale, p.version = p.version, info.Version
	}
	return winner != nil, errRange
}

// checkRange reads as a busy index is read: its start, unless it is unchanged. A store may ignore the range or the condition.
func (p *probe) checkRange(ctx context.Context, winner *racer) error {
	start, info, err := p.bucket.Get(ctx, p.key, p.version, FirstBytes(len(winner.body)/2))
	switch {
	case errors.Is(err, ErrMismatch): // The whole index would then be read.
		return nil
	case !IsAnswer(err):
		return fmt.Errorf("read with both Range and If-None-Match: %w", err)
	case err != nil || !bytes.HasPrefix(winner.body, start) || info.Version != winner.version:
		return fmt.Errorf("%w: a read with both Range and If-None-Match missed the swap before it", ErrUnsafe)
	}
	return nil
}

// checkAtRest makes sure of the simple cases, in which nothing races.
func (p *probe) checkAtRest(ctx context.Context) error {
	if _, err := p.bucket.Swap(ctx, p.key, Absent, []byte(rand.Text())); err == nil {
		return fmt.Errorf("%w: an object was created twice", errNotAtomic)
	}
	if _, err := p.bucket.Swap(ctx, p.key, p.stale, []byte(rand.Text())); err == nil {
		return fmt.Errorf("%w: a swap of a stale version won", errNotAtomic)
	}
	// A swap that wins is taken as proof that the store has the history before it.
	if _, err := p.bucket.Swap(ctx, p.key+missingSuffix, p.version, []byte(rand.Text())); err == nil {
		return fmt.Errorf("%w: it ignores If-Match when the key does not exist", ErrUnsafe)
	}
	_, _, err := p.bucket.Get(ctx, p.key, p.version)
	switch {
	case errors.Is(err, ErrUnchanged):
		return nil
	case IsAnswer(err):
		return fmt.Errorf("%w: a read did not recognize the current version", errNotAtomic)
	}
	return err
}

// checkDeleted is for stores with versioning, where a deleted key is not like one that never existed.
// No late write can bring the last version back, since that was written on the condition of another.
func (p *probe) checkDeleted(ctx context.Context) error {
	if err := p.bucket.Delete(ctx, p.key); err != nil {
		return ctx.Err() // Credentials that may not delete are enough for a copy.
	}
	if _, err := p.bucket.Swap(ctx, p.key, p.version, []byte(rand.Text())); err == nil {
		return fmt.Errorf("%w: it ignores If-Match when the key has been deleted; use a bucket without versioning", ErrUnsafe)
	}
	return nil
}

// IsProbeKey reports whether a key is one that checks of the store write.
func IsProbeKey(key string) bool { return strings.HasPrefix(key, probePrefix) }
