// Package browse reads a repository for people: refs, commits, trees, files,
// differences, searches and archives, at the latest position or any retained one. Start at [Read].
//
// Content is hostile. A few kilobytes of trees can name billions of paths, so
// every walk has a bound, and says so when it is reached. Names, messages and
// patches need not be UTF-8. Only a commit that names its encoding is recoded.
package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

const (
	// maxParsedBytes bounds the commits and trees that one read goes through, and
	// so its time and memory. Each may be tens of megabytes.
	maxParsedBytes = 256 << 20
	// A page of a listing ends once it has maxPageBytes of names and text, however few its items.
	maxPageBytes = 1 << 20
	// pagePurpose reserves what has been read for an answer, in steps of pageStepBytes.
	pagePurpose   = "page"
	pageStepBytes = 32 << 10
	// itemBytes is the memory of an item of a page, without its names and text.
	itemBytes = 96
)

// Errors that wrap these, or [history.ErrExpired], are fit to show to a client.
var (
	ErrNotFound  = errors.New("not found")
	ErrTooLarge  = errors.New("too large to be read this way")
	ErrOtherHash = errors.New("the two repositories cannot be compared")
)

// A Repository is what one caller sees at one position. It is valid only within
// the call of [Read] that made it, and is not for concurrent use.
// Its unexported methods are those that several kinds of read share.
type Repository struct {
	// Position is where the refs are read.
	Position wal.Position
	// Now is the latest snapshot, whatever the position.
	Now *replica.Snapshot

	ctx   context.Context
	fetch wal.ReadFile
	// view is the refs that are shown beside the default branch.
	view auth.View
	// grant is nil if the caller has no token.
	grant       *auth.Grant
	objects     *pack.Set
	parsedBytes int
	// keptBytes is the memory of the items that have been returned, and textBytes the length of their names and text.
	keptBytes, textBytes int
	// streaming says that output has left, so the read cannot start again.
	streaming bool
	// isJoined says that objects may have another repository's too.
	isJoined bool
	// readsWithheld says that they have what a mirror has dropped, after the retention window.
	readsWithheld bool
}

// Hash returns that of the repository's objects.
func (r *Repository) Hash() git.Hash { return r.Now.ObjectHash }

// Read calls fn with a fresh snapshot of the caller's repository, at a position, or
// at the latest if that is zero. If a file turns out to be damaged or swept, and
// no file or archive has begun to be written, it calls fn again.
func Read(ctx context.Context, caller *access.Caller, at wal.Position, fn func(*Repository) error) error {
	return read(ctx, caller, caller.Read, at, fn)
}

// Follow is Read for a caller that follows the log, and has made a fresh read already.
// It may be a moment behind, and so needs no read of the index of its own.
func Follow(ctx context.Context, caller *access.Caller, fn func(*Repository) error) error {
	return read(ctx, caller, caller.ReadRecent, 0, fn)
}

func read(ctx context.Context, caller *access.Caller, take replica.Source, at wal.Position, fn func(*Repository) error) error {
	var r *Repository
	return caller.WithSnapshot(ctx, take, func() bool { return r.streaming }, func(snapshot *replica.Snapshot) error {
		snapshot.KeepObjects()
		r = open(ctx, caller, snapshot)
		if err := rewind(r, at); err != nil {
			return err
		}
		return fn(r)
	})
}

// open returns the latest position of a snapshot, which the caller must release.
func open(ctx context.Context, caller *access.Caller, snapshot *replica.Snapshot) *Repository {
	r := &Repository{Position: snapshot.Position, Now: snapshot, ctx: ctx, fetch: snapshot.ReadFile, view: caller.Grant.Shown(), grant: caller.Grant}
	r.readsWithheld = snapshot.Withheld != nil && caller.MayReadWithheld()
	return r
}

func rewind(r *Repository, at wal.Position) error {
	switch {
	case at == 0:
	case at > r.Now.Position:
		return fmt.Errorf("position %d %w: the log ends at %d", at, ErrNotFound, r.Now.Position)
	default:
		r.Position = at
		return history.CheckReadable(r.Now.State, at)
	}
	return nil
}

// Oldest returns the earliest position that can be read.
func (r *Repository) Oldest() wal.Position { return history.OldestReadable(r.Now.State) }

// Objects returns the stored objects. A replica downloads none until this is called.
func (r *Repository) Objects() *pack.Set {
	if r.objects == nil {
		r.Now.NoteDemand()
		r.objects = r.Now.Objects(r.ctx)
		if r.readsWithheld {
			r.objects = r.Now.OrWithheld(r.ctx, r.objects)
		}
	}
	return r.objects
}

// IsWithheld reports whether an object that has been resolved is only among those that a mirror has dropped. A landing does not read those.
func (r *Repository) IsWithheld(id git.ID) (bool, error) {
	if !r.readsWithheld {
		return false, nil
	}
	_, isListed, err := r.Now.Objects(r.ctx).Find(id)
	return !isListed && err == nil, err
}

// keep is called for an item of a page, with the length of its names and text.
func (r *Repository) keep(textBytes int) error {
	before := r.keptBytes
	r.keptBytes += itemBytes + textBytes
	r.textBytes += textBytes
	if r.keptBytes/pageStepBytes == before/pageStepBytes {
		return nil
	}
	return cmp.Or(cost.Of(r.ctx).Reserve(pagePurpose, int64(r.keptBytes)), cost.Check(r.ctx))
}

// pageIsFull reports whether a page that has some items, of at most limit, should take no more.
func (r *Repository) pageIsFull(items, limit int) bool {
	return items >= limit || (items > 0 && r.textBytes >= maxPageBytes)
}

// ReleasePage is for a stream, once it has sent all that it has read so far.
func ReleasePage(ctx context.Context) { cost.Of(ctx).Release(pagePurpose) }

var errTooMuchParsed = fmt.Errorf("the commits and trees are %w", ErrTooLarge)

// metadata returns the body of a commit or a tree.
func (r *Repository) metadata(id git.ID) ([]byte, error) {
	if r.parsedBytes > maxParsedBytes {
		return nil, errTooMuchParsed
	}
	_, body, err := r.Objects().Read(id)
	r.parsedBytes += len(body)
	return body, err
}
