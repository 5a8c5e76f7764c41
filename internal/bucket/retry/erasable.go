package retry

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

// This file has what [bucket.Erase] needs: writes that have a condition, and reads to which an erased key is absent.

// maxConflicts bounds how often one attempt at a write loses a race for its key.
const maxConflicts = 4

// An erasablePut is one Put of an erasable key. It replaces a file as any Put does, but only by its version.
type erasablePut struct {
	driver Driver
	key    string
	old    bucket.Version
	// tags has those of its attempts so far, any of which may have landed.
	tags []bucket.Tag
}

// send succeeds if the store has this attempt, or an earlier one.
func (p *erasablePut) send(ctx context.Context, a *Attempt, body *io.SectionReader, tag bucket.Tag) error {
	isRepeat := len(p.tags) > 0
	p.tags = append(p.tags, tag)
	for range maxConflicts {
		if err := p.driver.PutIf(ctx, a, p.key, p.old, body, tag); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
		_, found, foundTag, err := p.driver.Get(ctx, a, p.key, bucket.Absent, 1)
		if errors.Is(err, bucket.ErrMismatch) { // An empty object has no first byte.
			_, found, foundTag, err = p.driver.Get(ctx, a, p.key, bucket.Absent, 0)
		}
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			found.Version = bucket.Absent
		case err != nil:
			return err
		case slices.Contains(p.tags, foundTag):
			return nil
		case found.Size == 0 && isRepeat:
			return Final(bucket.ErrErased)
		}
		p.old = found.Version
	}
	return errors.New("other writers keep replacing the object")
}

func isErased(o bucket.Info) bool { return o.Size == 0 && bucket.IsErasable(o.Key) }

// unlessErased takes the failure of a read that went past the end of an object.
func (b *Bucket) unlessErased(ctx context.Context, a *Attempt, key string, tooShort error) error {
	if !bucket.IsErasable(key) {
		return tooShort
	}
	switch _, err := b.driver.ReadAt(ctx, a, key, make([]byte, 1), 0); {
	case err == nil:
		return tooShort
	case errors.Is(err, bucket.ErrMismatch):
		return Final(bucket.ErrNotFound)
	default:
		return err
	}
}

// CheckLateWrites sends the store each request by which a write that was given up could bring an erasable key back.
// It fails if one does. No condition on the completion of an upload is relied on, since Ceph ignores those.
func (b *Bucket) CheckLateWrites(ctx context.Context, key string) error {
	body := func() *io.SectionReader { return io.NewSectionReader(strings.NewReader("secret"), 0, 6) }
	do := func(send func(*Attempt) error) error { return b.retry(ctx, bulkStallTimeout, nil, send) }
	var (
		uploads [2]bucket.Upload
		parts   [2]bucket.Version
	)
	for i := range uploads {
		err := do(func(a *Attempt) (err error) {
			if uploads[i], err = b.driver.Begin(ctx, a, key, "LATE"); err == nil {
				parts[i], err = b.driver.PutPart(ctx, a, uploads[i], 1, body())
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	complete := func(i int) func(*Attempt) error {
		return func(a *Attempt) error { return b.driver.Complete(ctx, a, uploads[i], parts[i:i+1]) }
	}
	if err := errors.Join(b.Abort(ctx, uploads[1]), do(complete(0))); err != nil {
		return err
	}
	_, written, err := b.Get(ctx, key, bucket.Absent)
	if err == nil {
		err = bucket.Erase(ctx, b, key)
	}
	if err != nil {
		return err
	}
	for _, late := range []struct {
		what string
		send func(*Attempt) error
	}{
		{"a write with If-None-Match", func(a *Attempt) error { return b.driver.PutIf(ctx, a, key, bucket.Absent, body(), "LATE") }},
		{"a write with If-Match", func(a *Attempt) error { return b.driver.PutIf(ctx, a, key, written.Version, body(), "LATE") }},
		{"a second completion of an upload", complete(0)},
		{"the completion of an aborted upload", complete(1)},
	} {
		// Stores refuse these in many ways, some of which would be repeated. Only what is then stored counts.
		_ = do(func(a *Attempt) error {
			_ = late.send(a)
			return nil
		})
		if err := bucket.Look(ctx, b, key); err == nil {
			return fmt.Errorf("%s replaced an emptied object, so a purged secret could return", late.what)
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
	}
	return nil
}
