package trail

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// NotePrefix takes the place of [Prefix] in a file's note: an empty key which says that the file should be there. From format
// level 10 on, it is written after the file and deleted before it. So a note without its file shows a loss.
const NotePrefix = "trail/"

const notesAtOnce = 64

// NoteOf returns the key of a file's note.
func NoteOf(key string) string { return NotePrefix + strings.TrimPrefix(key, Prefix) }

// FileOfNote returns the key that a note stands for.
func FileOfNote(note string) (key string, isNote bool) {
	name, isNote := strings.CutPrefix(note, NotePrefix)
	return Prefix + name, isNote
}

func writeNote(ctx context.Context, b bucket.Bucket, key string) error {
	return b.Put(ctx, NoteOf(key), bytes.NewReader(nil), 0)
}

// An entry is a file that the bucket has, or has a note of.
type entry struct {
	file
	key string
	// size is zero unless it was listed.
	size              int64
	isListed, isNoted bool
}

// entries yields those whose keys have a prefix and sort after one, which may be empty.
func entries(ctx context.Context, b bucket.Bucket, prefix, after string) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		nextFile, stopFiles := iter.Pull2(bucket.Objects(ctx, b, prefix, after))
		defer stopFiles()
		nextNote, stopNotes := iter.Pull2(bucket.Objects(ctx, b, NoteOf(prefix), NoteOf(after)))
		defer stopNotes()
		note, errNotes, hasNote := nextNote()
		o, errFiles, hasFile := nextFile()
		for hasFile || hasNote {
			if err := errors.Join(errNotes, errFiles); err != nil {
				yield(entry{}, fmt.Errorf("list the audit trail: %w", err))
				return
			}
			noted, _ := FileOfNote(note.Key)
			e := entry{key: noted, isListed: hasFile && (!hasNote || o.Key <= noted), isNoted: hasNote && (!hasFile || noted <= o.Key)}
			if e.isListed {
				e.key, e.size = o.Key, o.Size
				o, errFiles, hasFile = nextFile()
			}
			if e.isNoted {
				note, errNotes, hasNote = nextNote()
			}
			var isOurs bool
			if e.file, isOurs = fileOf(e.key); isOurs && !yield(e, nil) {
				return
			}
		}
	}
}

// NoteAll writes each note that a file lacks, as those from below level 10 do. The bucket must have reached that level.
func NoteAll(ctx context.Context, b bucket.Bucket) error {
	group, ctx := errgroup.WithContext(ctx)
	readTerm := sync.OnceValues(func() (Term, error) { return ReadTerm(ctx, b) }) // Mostly every file has its note.
	group.SetLimit(notesAtOnce)
	for e, err := range entries(ctx, b, Prefix, "") {
		var term Term
		if err == nil && !e.isNoted {
			term, err = readTerm()
		}
		if err != nil {
			return errors.Join(group.Wait(), err)
		}
		if !e.isNoted && !term.IsOver(e.key) {
			group.Go(func() error { return writeNote(ctx, b, e.key) })
		}
	}
	return group.Wait()
}

// IsBad reports whether a bucket has lost or damaged a file of a log's name, as [Check] would.
func IsBad(ctx context.Context, b bucket.Bucket, s *wal.State, key string) (bool, error) {
	f, isOurs := fileOf(key)
	if !isOurs {
		return false, nil
	}
	_, isBad, err := load(ctx, b, s, entry{file: f, key: key})
	return isBad, err
}

// isLost reports whether a file that could not be found is missed: it has not been swept, and its events are nowhere else.
func isLost(ctx context.Context, b bucket.Bucket, s *wal.State, e entry) (bool, error) {
	if e.first > givenUp(s) {
		return false, nil // The next collection writes them again.
	}
	if !e.isListed { // Otherwise it was there a moment ago.
		if term, err := ReadTerm(ctx, b); err != nil || term.IsOver(e.key) {
			return false, err
		}
	}
	if err := bucket.Look(ctx, b, NoteOf(e.key)); errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	covered := e.first - 1
	for o, err := range bucket.Objects(ctx, b, PrefixOf(s.Repo), keyBefore(s.Repo, covered)) {
		if err != nil {
			return false, err
		}
		if f, ok := fileOf(o.Key); ok && f.first <= covered+1 {
			covered = max(covered, f.last)
		} else if ok && f.first > e.last {
			break
		}
		if covered >= e.last {
			break
		}
	}
	return covered < e.last, nil
}
