// Package loss decides that the bucket has lost a file, and keeps pushes from
// building on one. Start reading at [Watch.Judge].
//
// A 404 is normal: the sweep deletes files that a slow reader still wants. So a file is
// lost only if the bucket says that it has no such key, or gives bytes that fail their
// hash, and an index that was read after that answer still links the file. No other
// error counts, and a record that the index carries need not be there yet.
//
// Nothing about a loss is stored. A server finds one by reading, or suspects one because
// a peer said so or because it has the file only from an earlier run. It then goes on
// asking the bucket, so the loss ends by itself when the file is back or no longer linked.
package loss

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// An Error is a file that the log links and the bucket cannot give back. It does not
// match [bucket.ErrNotFound], since no newer snapshot would do better.
type Error struct {
	Repo wal.Repo
	Link bucket.Link
	// Damaged says that the key exists, with other bytes.
	Damaged bool
}

func (e *Error) Error() string { return e.naming(e.Link.Key) }

func (e *Error) naming(file string) string {
	what := "is missing from"
	if e.Damaged {
		what = "is damaged in"
	}
	return fmt.Sprintf("the file %s %s the bucket; an administrator must put it back with: kedge repair %s --bucket URL --from COPY",
		file, what, e.Repo)
}

// Is makes a damaged file match [bucket.ErrMismatch].
func (e *Error) Is(target error) bool { return e.Damaged && target == bucket.ErrMismatch }

// ForClient returns words that any client of the repository may be shown. The key of a file
// that a fork shares has an ancestor's name in it, which the fork's clients may not know.
func (e *Error) ForClient() string {
	if wal.OwnerOf(e.Link.Key) != e.Repo {
		return e.naming(path.Base(e.Link.Key))
	}
	return e.Error()
}

// Is reports whether err is or wraps an [Error].
func Is(err error) bool {
	_, lost := errors.AsType[*Error](err)
	return lost
}

// A Suspect is a file that the bucket may have lost.
type Suspect struct {
	Link bucket.Link
	// The linked bytes from Start to End seemed damaged. If the two are equal, the only
	// question is whether the file is there, at its full length.
	Start, End int64
}

// A doubt is the failure of a read that a lost file would explain.
type doubt struct {
	error
	suspect Suspect
}

func (d doubt) Unwrap() error { return d.error }

// Doubt marks the error of reading a link's bytes from start to end, for [Watch.Judge].
// It is apart from Judge so that the reader can first give back whatever it holds.
func Doubt(err error, link bucket.Link, start, end int64) error {
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return doubt{err, Suspect{Link: link}}
	case errors.Is(err, bucket.ErrMismatch):
		return doubt{err, Suspect{Link: link, Start: start, End: end}}
	}
	return err
}

// ReadChunk is [bucket.ReadChunk] with [Doubt].
func ReadChunk(ctx context.Context, b bucket.Bucket, link bucket.Link, i int, dst []byte) error {
	start, end := link.Chunk(i)
	return Doubt(bucket.ReadChunk(ctx, b, link, i, dst), link, start, end)
}

// A Log is one repository's log, open.
type Log interface {
	// ConfirmIndex and ConfirmPacks answer from a read of the index that is sent after the call.
	// The latter also returns the history that undeletes have brought, to which an index does not lead until a checkpoint.
	ConfirmIndex(context.Context) (*wal.Index, error)
	ConfirmPacks(context.Context) ([]bucket.Link, error)
	ReadFile(context.Context, bucket.Link) ([]byte, error)
	Close()
}

// decide is the rule. It returns an [*Error] if a file is lost, nil if it is not, and
// any other error if it cannot tell.
func (w *Watch) decide(ctx context.Context, repo wal.Repo, log Log, s Suspect) error {
	// This is asked first, since a carried record can be written between a 404 and the next read of the index.
	if wal.KindOf(s.Link.Key) == wal.KindRecord {
		if index, err := log.ConfirmIndex(ctx); err != nil || index.Carries(repo, s.Link.Key) {
			return err
		}
	}
	err := s.read(ctx, w.config.Bucket)
	if err == nil && s.Start == s.End {
		w.found.CompareAndSwap(extentOf(s.Link), false, true)
	}
	damaged := errors.Is(err, bucket.ErrMismatch)
	if !damaged && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	linked, err := find(ctx, repo, log, s.Link)
	switch {
	case err != nil || linked.IsZero():
		return err
	case damaged && linked.Size < s.Link.Size:
		return w.decide(ctx, repo, log, Suspect{Link: linked}) // The size was a local file's.
	}
	return &Error{Repo: repo, Link: s.Link, Damaged: damaged}
}

// within asks the same question of another link into the same file.
func (s Suspect) within(link bucket.Link) Suspect {
	shift := s.Link.Offset - link.Offset
	return Suspect{Link: link, Start: s.Start + shift, End: s.End + shift}
}

func (s Suspect) read(ctx context.Context, b bucket.Bucket) error {
	if s.Start == s.End {
		return b.ReadAt(ctx, s.Link.Key, make([]byte, 1), s.Link.Offset+s.Link.Size-1)
	}
	for i := range s.Link.Sums {
		if start, end := s.Link.Chunk(i); start < s.End && s.Start < end {
			if err := bucket.ReadChunk(ctx, b, s.Link, i, make([]byte, end-start)); err != nil {
				return err
			}
		}
	}
	return nil
}

// isPack reports whether a link is to a pack, which may lie inside a record.
func isPack(link bucket.Link) bool {
	return link.Offset > 0 || strings.HasSuffix(link.Key, string(wal.KindPack))
}

var errReached = errors.New("the index leads to the file")

// Linked reports whether an index that is read now links a file. Only for a pack or history does it
// need the repository's state, so it can be asked about any file from which that is built.
func Linked(ctx context.Context, repo wal.Repo, log Log, link bucket.Link) (bool, error) {
	linked, err := find(ctx, repo, log, link)
	return !linked.IsZero(), err
}

// find is Linked that returns the log's own link, or the zero one.
func find(ctx context.Context, repo wal.Repo, log Log, link bucket.Link) (found bucket.Link, err error) {
	among := func(links ...bucket.Link) bool {
		i := slices.IndexFunc(links, func(other bucket.Link) bool { return other.Name() == link.Name() })
		if i >= 0 {
			found = links[i]
		}
		return i >= 0
	}
	if isPack(link) {
		packs, err := log.ConfirmPacks(ctx)
		among(packs...)
		return found, err
	}
	index, err := log.ConfirmIndex(ctx)
	if err != nil {
		return found, err
	}
	links, err := index.Links(ctx, repo, func(ctx context.Context, other bucket.Link) ([]byte, error) {
		if among(other) {
			return nil, errReached
		}
		return log.ReadFile(ctx, other)
	})
	switch {
	case errors.Is(err, errReached), among(links...):
		return found, nil
	case err != nil:
		return found, err
	case wal.KindOf(link.Key) == wal.KindHistory:
		links, err = log.ConfirmPacks(ctx)
	case wal.KindOf(link.Key) == wal.KindTable:
		links, err = ReplayedTables(ctx, repo, log, index)
	}
	among(links...)
	return found, err
}

// ReplayedTables returns the ref tables of the forks and restores that are newer than the
// checkpoint. A fork can begin with tables of its own name, which an earlier repository wrote.
func ReplayedTables(ctx context.Context, repo wal.Repo, log Log, index *wal.Index) (tables []bucket.Link, err error) {
	records, _, err := index.RecordsAfter(ctx, index.Checkpoint.Fingerprint(), log.ReadFile)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		entries, err := record.Read(ctx, repo, log.ReadFile)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			switch {
			case e.Fork != nil:
				tables = append(tables, e.Fork.Tables...)
			case e.Restore != nil && e.Generation == record.Generation: // Else it is stale, and they are not read.
				tables = append(tables, e.Restore.Refs, e.Restore.Ancestors)
			}
		}
	}
	return tables, nil
}
