package replica

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
)

// Most large blobs are wanted on one server or two, and then never again. So only a
// repository's first few replicas download them. The others keep a partial pack: all but
// the large blobs. It travels in the log and answers every lookup. When a request needs a
// large blob, the replica gets it with a range read of the bucket.
const (
	// DefaultFullReplicas covers the primary, which repacks, and the two that would take over.
	DefaultFullReplicas = 3
	// A replica downloads a pack after all once its range reads add up to
	// passesBeforeDownload times its size. One pass, as by a clone or a collection, is not
	// enough.
	passesBeforeDownload = 2
	// maxRangeReads bounds the blobs that one server reads from the bucket at once.
	maxRangeReads = 16
)

// A partial describes a pack that the replica has without its large blobs.
type partial struct {
	whole          bucket.Link
	rangeReadBytes atomic.Int64
	// filling says that the whole pack is on its way. It belongs to the replica's lock.
	filling bool
}

// rangeReads is the blobs that a server is reading from the bucket, or has just read.
type rangeReads struct {
	turns      chan struct{}
	shared     singleflight.Group
	recent     recentFiles
	blobBudget blobBudget
}

// skipsLargeBlobsLocked reports whether the replica should take only the partial pack. A
// server that reaches no peer does too, or each such server would take every pack from the
// bucket.
func (r *Replica) skipsLargeBlobsLocked(p *wal.Pack) bool {
	uploadedHere := func(f keptFile) bool { return f.name == p.Link.Name() }
	if p.Partial.IsZero() || slices.ContainsFunc(r.kept, uploadedHere) {
		return false
	}
	peers, full := r.set.config.Peers, r.set.config.FullReplicas
	warmPeers := peers.WarmPeers(string(r.repo))
	othersAreFull := len(warmPeers) >= full && !slices.Contains(warmPeers[:full], peers.Self())
	return othersAreFull || (peers.Isolated() && r.heads >= busyHeads)
}

// readAbsent returns an entry that the partial pack of p lacks.
func (r *Replica) readAbsent(p *localPack, o pack.Object) (pack.Entry, error) {
	if e, ok := r.copyEntry(o); ok {
		return e, nil
	}
	raw, err := r.readEntry(p, o)
	if errors.Is(err, errBlobBudgetFull) {
		raw, err = r.readFromDisk(p, o)
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return r.readFromSuccessor(o)
	}
	if err != nil {
		return pack.Entry{}, err
	}
	return o.Parse(raw)
}

// copyEntry finds a blob in the packs that have come since the caller's snapshot.
func (r *Replica) copyEntry(o pack.Object) (pack.Entry, bool) {
	s, ok := r.present()
	if !ok {
		return pack.Entry{}, false
	}
	defer s.Release()
	form, found, _ := s.current.all.FindBelow(o.ID, 1) // The bucket makes up for any damage.
	if !found || form.IsAbsent() {
		return pack.Entry{}, false
	}
	e, err := r.copyWhole(s.current.all, form)
	return e, err == nil
}

// readFromSuccessor finds a blob whose pack has been replaced and swept under a slow
// request. It is still stored somewhere, unless it was garbage.
func (r *Replica) readFromSuccessor(o pack.Object) (e pack.Entry, err error) {
	err = r.findCurrent(o.ID, func(objects *pack.Set, form pack.Object) (err error) {
		if form.File == o.File {
			return fmt.Errorf("the bucket has lost the pack of %v", o.ID)
		}
		e, err = r.copyWhole(objects, form)
		return err
	})
	return e, err
}

// findCurrent calls use with an object as the present packs store it.
func (r *Replica) findCurrent(id git.ID, use func(*pack.Set, pack.Object) error) error {
	s, err := r.Confirm(r.ctx)
	if err != nil {
		return err
	}
	defer s.Release()
	objects, err := s.Objects(r.ctx).Complete()
	if err != nil {
		return err
	}
	form, found, err := objects.Find(id)
	switch {
	case err != nil:
		return err
	case !found:
		return &pack.CollectedError{ID: id, Reread: r.reread}
	}
	return use(objects, form)
}

func (r *Replica) reread(id git.ID) (body []byte, err error) {
	err = r.findCurrent(id, func(objects *pack.Set, form pack.Object) (err error) {
		body, err = objects.Body(form)
		return err
	})
	return body, err
}

// copyWhole returns an entry that outlives its pack.
func (r *Replica) copyWhole(objects *pack.Set, o pack.Object) (e pack.Entry, err error) {
	defer runtime.KeepAlive(o.File) // An absent entry may lie in a file that goes with it.
	_, err = r.set.rangeReads.blobBudget.load(r.ctx, o.Length, func() (_ []byte, err error) {
		e, err = objects.Whole(o)
		return e.Raw, err
	})
	return e, err
}

// readEntry returns the bytes of an absent entry. Requests that want it at about
// the same time share one read.
func (r *Replica) readEntry(p *localPack, o pack.Object) ([]byte, error) {
	h := &r.set.rangeReads
	name := p.partial.whole.Name() + "#" + strconv.Itoa(int(o.Row))
	raw, err, _ := h.shared.Do(name, func() (any, error) {
		if raw, ok := h.recent.get(bucket.Link{Key: name, Size: o.Length}); ok {
			return raw, nil
		}
		raw, err := h.blobBudget.load(r.ctx, o.Length, func() ([]byte, error) { return r.readFromBucket(p.partial.whole, o) })
		if err != nil {
			return raw, fmt.Errorf("read blob %v: %w", o.ID, err)
		}
		if _, err := o.Parse(raw); err != nil {
			return raw, fmt.Errorf("%s: %w", name, bucket.ErrMismatch)
		}
		h.recent.put(name, raw)
		if p.partial.rangeReadBytes.Add(o.Length) >= passesBeforeDownload*p.partial.whole.Size {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.startFillingLocked(p)
		}
		return raw, nil
	})
	return raw.([]byte), err
}

// readFromDisk downloads the whole pack, as a full replica would have, and returns an
// entry that takes no memory. So slow clients that fill the budget only delay others.
func (r *Replica) readFromDisk(p *localPack, o pack.Object) ([]byte, error) {
	ctx, stop := r.set.storage.Wait(r.ctx)
	defer stop()
	whole, err := r.load(ctx, p.partial.whole)
	if err != nil {
		return nil, err
	}
	// Whoever reads the entry has the partial pack, which the whole one now replaces.
	runtime.AddCleanup(o.File, localFile.release, whole)
	raw := whole.data[o.Offset : o.Offset+o.Length]
	if _, err := o.Parse(raw); err != nil && whole.mapped != nil {
		r.repairInPlace(whole.mapped)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.startFillingLocked(p)
	return raw, nil
}

// readFromBucket outlasts a brief failure, since half an answer may have been sent.
func (r *Replica) readFromBucket(whole bucket.Link, o pack.Object) ([]byte, error) {
	s := r.set
	ctx, stop := s.storage.Wait(r.ctx)
	defer stop()
	select {
	case s.rangeReads.turns <- struct{}{}:
		defer func() { <-s.rangeReads.turns }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	raw := make([]byte, o.Length)
	for deadline := time.Now().Add(downloadFailureGrace); ; {
		err := s.config.Bucket.ReadAt(ctx, whole.Key, raw, whole.Offset+o.Offset)
		if err == nil {
			s.metrics.rangeReadBytes.Add(float64(o.Length))
		}
		if err == nil || errors.Is(err, bucket.ErrNotFound) {
			return raw, err
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, retryPause) {
			return nil, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
		}
	}
}

// prefetchLargeBlobs starts to read the large blobs of a push that is about to be fetched.
func (r *Replica) prefetchLargeBlobs(tip pack.Object) {
	if tip.Type != git.TypeCommit {
		return // It may lie in a pack with a gigabyte of them.
	}
	absent := slices.Collect(tip.File.Absent())
	if len(absent) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spawnLocked(func() {
		for _, o := range absent {
			if _, err := o.Entry(); err != nil {
				return // The request itself will report the error.
			}
		}
	})
}

// partialPackLocked returns the listed pack with the given key, if it is here as a
// partial pack.
func (r *Replica) partialPackLocked(key string) *localPack {
	for _, p := range slices.Backward(r.listed) {
		if p.partial != nil && p.file != nil && p.link.Key == key {
			return p
		}
	}
	return nil
}

// fillFor downloads a pack for a child that is waiting for it. So a pack that many
// replicas turn out to need comes down the tree, and not from the bucket to each.
func (r *Replica) fillFor(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.partialPackLocked(key); p != nil {
		r.startFillingLocked(p)
	}
}

// startFillingLocked downloads the whole of a pack, to take its partial pack's place. Nobody
// waits for that, so after a failure the range reads are just counted anew.
func (r *Replica) startFillingLocked(p *localPack) {
	if p.partial.filling || !slices.Contains(r.listed, p) {
		return
	}
	p.partial.filling = true
	var ctx context.Context
	ctx, p.stopDownload = context.WithCancel(bucket.InBackground(r.ctx))
	r.spawnLocked(func() {
		whole := &localPack{link: p.partial.whole}
		mapped, err := r.set.config.Cache.Get(ctx, whole.link, r.fetchChunk)
		if err == nil {
			whole.localFile = onDisk(whole.link, mapped)
			whole.file, err = r.open(whole, whole.localFile)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		p.stopDownload()
		p.partial.filling = false
		p.partial.rangeReadBytes.Store(0)
		if err == nil {
			r.filledLocked(p, whole)
		}
	})
}

// filledLocked puts a whole pack in the place of its partial pack.
func (r *Replica) filledLocked(p, whole *localPack) {
	i := slices.Index(r.listed, p)
	if i < 0 {
		whole.release()
		return
	}
	r.replacePackLocked(i, whole)
	r.republishLocked()
}
