package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	probePrefix = "cluster/probe/"
	probeRacers = 8
	// A flawed store loses only some races, so the probe runs as many as fit
	// in probeBudget, within these bounds. The first race creates the object,
	// and the rest replace it. One that nobody is known to have won shows
	// nothing, and does not count toward the minimum.
	minProbeRaces = 4
	maxProbeRaces = 32
	probeBudget   = 300 * time.Millisecond

	probeBackoff   = 100 * time.Millisecond
	raceTimeout    = 5 * time.Second
	cleanupTimeout = 2 * time.Second
)

// ErrUnsafe means that a store breaks the promises that the log rests on.
var ErrUnsafe = errors.New("this store would lose pushes: its conditional requests are not atomic")

// Probe races conditional writes against each other and checks what reads then
// see. Some stores pass every sequential check, yet let two racers win.
//
// It returns ErrUnsafe only on proof: no failure, delay or lost reply can cause
// that. Any other error means that the probe could not finish, and may be run
// again. Each probe has a key of its own, so any number can run at once.
func Probe(ctx context.Context, b Bucket) error {
	p := probe{bucket: b, key: probePrefix + rand.Text()}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = b.Delete(ctx, p.key) // a few bytes left behind do no harm
	}()
	if err := p.run(ctx); err != nil {
		return fmt.Errorf("probe storage: %w", err)
	}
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

func (p *probe) run(ctx context.Context) error {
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
	return p.checkAtRest(ctx)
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
			return false, fmt.Errorf("%w: two racing swaps both won", ErrUnsafe)
		}
		winner = &racers[i]
	}
	body, info, err := p.bucket.Get(ctx, p.key, p.version)
	if !IsAnswer(err) {
		return false, err
	}
	if winner != nil && (err != nil || !bytes.Equal(body, winner.body) || info.Version != winner.version) {
		return false, fmt.Errorf("%w: a read missed the swap before it", ErrUnsafe)
	}
	for _, e := range racers {
		if errors.Is(e.err, ErrConflict) && bytes.Equal(body, e.body) {
			return false, fmt.Errorf("%w: a refused swap was applied", ErrUnsafe)
		}
	}
	if err == nil {
		p.stale, p.version = p.version, info.Version
	}
	return winner != nil, nil
}

// checkAtRest makes sure of the simple cases, in which nothing races.
func (p *probe) checkAtRest(ctx context.Context) error {
	if _, err := p.bucket.Swap(ctx, p.key, Absent, []byte(rand.Text())); err == nil {
		return fmt.Errorf("%w: an object was created twice", ErrUnsafe)
	}
	if _, err := p.bucket.Swap(ctx, p.key, p.stale, []byte(rand.Text())); err == nil {
		return fmt.Errorf("%w: a swap of a stale version won", ErrUnsafe)
	}
	_, _, err := p.bucket.Get(ctx, p.key, p.version)
	switch {
	case errors.Is(err, ErrUnchanged):
		return nil
	case IsAnswer(err):
		return fmt.Errorf("%w: a read did not recognize the current version", ErrUnsafe)
	}
	return err
}
