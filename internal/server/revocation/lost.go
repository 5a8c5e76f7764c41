package revocation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// If the whole bucket is put back, the copies are lost too, and only the running servers know the latest
// revocations. So no server gives up its snapshot for one that lacks an entry: it first logs that entry again.

const (
	// maxCopying bounds the copies that are written at once.
	maxCopying = 16
	// lastLookTimeout bounds what a store that does not answer adds to a stop.
	lastLookTimeout = 2 * time.Second
)

var errForgot = fmt.Errorf("%w: this server's disk has damaged its copy of the revocations, and it cannot tell whether the bucket has them all; "+
	"if that was rolled back, revoke again the tokens that were revoked since the backup, with --bucket if no server admits you; "+
	"then restart this server", replica.ErrUnconfirmed)

// HasForgotten reports whether the list admits nobody until the server is restarted.
func (l *List) HasForgotten() bool { return l.forgot.Load() }

// watch reads the list though no request needs it, for as long as this server may be the last to know of an entry.
func (l *List) watch() {
	for clock.Sleep(l.ctx, refreshAge) {
		if time.Since(l.cached.confirmedAt()) > refreshAge && l.knowsLiveEntry() {
			l.refreshSoon()
		}
	}
}

// lookLast does that once more, before the server stops and forgets.
func (l *List) lookLast() {
	if l.knowsLiveEntry() {
		ctx, cancel := context.WithTimeout(l.ctx, lastLookTimeout)
		defer cancel()
		_ = l.refresh(ctx, time.Now()) // Nothing else can be done.
	}
}

// knowsLiveEntry reports whether this server knows of a revoked token that may not have expired.
func (l *List) knowsLiveEntry() bool {
	now := sortable(time.Now().Add(-clockSlack).Unix())
	if slices.ContainsFunc(l.recent.unseen(), func(e entry) bool { return e.until >= now }) {
		return true
	}
	if until := l.liveUntil.Load(); until != nil && *until >= now {
		return true
	}
	known := l.cached.borrow()
	if known == nil {
		return false
	}
	defer known.Release()
	for ref, err := range known.Refs.From(byExpiry, byExpiry+now) {
		if err == nil {
			l.liveUntil.Store(new(entryOf(ref.Name).until))
		}
		return true
	}
	return false
}

// lostIn returns the entries that a snapshot lacks and may not have dropped, of those given and those of the cached snapshot.
func (l *List) lostIn(ctx context.Context, s *replica.Snapshot, own []entry) (lost []entry, _ error) {
	oldest := droppedBefore(s.State)
	look := func(e entry) error {
		_, logged, err := s.Refs.Get(e.keyName())
		if !logged && e.until >= oldest {
			lost = append(lost, e)
		}
		return err
	}
	for _, e := range own {
		if err := look(e); err != nil {
			return nil, err
		}
	}
	known := l.cached.borrow()
	if known == nil {
		return lost, nil
	}
	defer known.Release()
	if s.Continues(known.State) {
		return lost, nil
	}
	unreadable := false
	for e, err := range readableIn(known.Refs, oldest) {
		if err != nil {
			unreadable = true
		} else if err := look(e); err != nil {
			return nil, err
		}
	}
	if !unreadable {
		return lost, nil
	}
	// A state remembers only its latest fingerprints. The bucket has the older ones.
	err := history.CheckContinues(ctx, l.config.Bucket, logRepo, s.Head.Index, known.Fingerprint())
	if errors.Is(err, wal.ErrDiverged) || errors.Is(err, history.ErrNoProof) {
		l.forgot.Store(true)
		return lost, nil
	}
	return lost, err
}

// readableIn yields at least the entries that expire from oldest on, as far as the disk has left them. A table that it has damaged may
// be gone from the bucket. So each is read by itself, and if need be by the entries' other names too. Only those that expire are ever deleted.
// An error stands for entries that neither name leads to.
func readableIn(list *refs.Map, oldest string) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for _, layer := range list.Layers() {
			damaged := false
			for ref, err := range layer.From(byExpiry, byExpiry+oldest) {
				if damaged = err != nil; !damaged && !yield(entryOf(ref.Name), nil) {
					return
				}
			}
			if !damaged {
				continue
			}
			for ref, err := range layer.Scan(byKey, "") {
				key, until, _ := strings.Cut(strings.TrimPrefix(ref.Name, byKey), "-")
				if !yield(entry{key, until}, err) {
					return
				}
			}
		}
	}
}

// restoreLocked logs lost entries. In the background it then tells the other servers, and stores the copies.
func (l *List) restoreLocked(ctx context.Context, c *propose.Proposer, lost []entry) error {
	copies, err := logMissing(ctx, c, lost)
	if len(copies) == 0 || l.ctx.Err() != nil {
		return err
	}
	l.work.Go(func() {
		l.notify()
		group, ctx := errgroup.WithContext(l.ctx)
		group.SetLimit(maxCopying)
		for _, key := range copies {
			group.Go(func() error { return l.config.Bucket.Put(ctx, key, strings.NewReader(""), 0) })
		}
		_ = group.Wait() // The log has them, and so does every running server.
	})
	return err
}
