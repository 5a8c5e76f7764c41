package rig

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// midAnswerBytes is how much of an answer with blocks passes before it may be spoiled.
const midAnswerBytes = 100 << 10

var (
	// blocksRequest opens a connection on which a server asks a peer for stored bytes, one piece at a time.
	blocksRequest  = regexp.MustCompile(`^[A-Z]+ \S*/chunk HTTP/`)
	outlastsMetric = regexp.MustCompile(`(?m)^kedge_replica_outlasted_sweeps_total\S* (\S+)$`)
)

// A spoiler harms part of an answer, and reports whether the connection goes on.
type spoiler func(chunk []byte) bool

var spoilers = []struct {
	name  string
	spoil spoiler
}{
	{"slow-blocks", func([]byte) bool { time.Sleep(3 * time.Second); return true }},
	{"wrong-blocks", func(chunk []byte) bool { chunk[len(chunk)/2] ^= 1; return true }},
	{"cut-blocks", func([]byte) bool { return false }},
}

// SpoilBlocks harms every other answer in which a peer sends blocks, once it is under way, in each of three ways
// by turns, until the context ends. The bucket has the same bytes, so this excuses no server.
func (r *Rig) SpoilBlocks(ctx context.Context) error {
	var answers atomic.Int64
	struck := make([]atomic.Int64, len(spoilers))
	r.network.spoiler.Store(new(spoiler(func(chunk []byte) bool {
		n := int(answers.Add(1)) % (2 * len(spoilers))
		if n >= len(spoilers) {
			return true
		}
		struck[n].Add(1)
		return spoilers[n].spoil(chunk)
	})))
	<-ctx.Done()
	r.network.spoiler.Store(nil)
	var err error
	for i, s := range spoilers {
		err = errors.Join(err, r.noteCount(ctx, s.name, struck[i].Load()))
	}
	return err
}

// CountOutlastedSweeps records how often requests have found a pack swept, and gone on. No client can tell.
func (r *Rig) CountOutlastedSweeps(ctx context.Context) error {
	var total float64
	for _, url := range r.URLs() {
		count, err := readCounter(url, outlastsMetric)
		if err != nil {
			return err
		}
		total += count
	}
	return r.noteCount(ctx, "outlasted-sweep", int64(total))
}

// noteCount puts something into the history if it has happened, so that a drill can need it.
func (r *Rig) noteCount(ctx context.Context, name string, count int64) error {
	if count == 0 {
		return nil
	}
	k := r.newStrike(ctx, name, 0, 0)
	k.note = fmt.Sprint(count, " times")
	return k.during(nil, history.Harmless, 0, nothing, nothing)
}
