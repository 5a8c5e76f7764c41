// Package trail keeps the audit trail: who changed which ref, after the log has given those events up.
//
// Before an entry ends the retention of some events, its proposer writes them to files outside the log (keep.go). No log links
// those, so no push, fetch or cold start meets them, and they outlast their repository. A reader joins them with the events
// that the log still has (read.go). A note beside each file shows its loss (notes.go). The sweep of all repositories deletes them by their age (period.go).
package trail

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/log/wal"
)

// Prefix begins the key of every file.
const Prefix = "audit/"

// A file has all of a log's events from first to last, as one page of history. Files may overlap.
type file struct {
	first, last wal.Position
	// latestMillis is the greatest time of its events.
	latestMillis int64
	// written is a value that the age counter had after its events.
	written wal.Tick
}

// fileName begins with the last position, so that a listing can start at any.
const fileName = "%020d-%d-%d-%d"

// PrefixOf begins the keys of a name's files.
func PrefixOf(repo wal.Repo) string { return Prefix + string(repo) + "/" }

// keyBefore sorts before the files that have positions after one.
func keyBefore(repo wal.Repo, after wal.Position) string {
	return fmt.Sprintf("%s%020d~", PrefixOf(repo), after)
}

func (f file) name() string { return fmt.Sprintf(fileName, f.last, f.first, f.latestMillis, f.written) }

// fileOf reports false for a key that is not of this package's making.
func fileOf(key string) (f file, ok bool) {
	name := key[strings.LastIndexByte(key, '/')+1:]
	_, err := fmt.Sscanf(name, fileName, &f.last, &f.first, &f.latestMillis, &f.written)
	return f, err == nil && f.first > 0 && f.name() == name
}

var errDamaged = errors.New("the file is damaged")

// decode fails with errDamaged unless the bytes are those of the file, or are a newer build's.
func (f file) decode(ctx context.Context, data []byte) ([]wal.Event, error) {
	records, err := wal.DecodeEvents(ctx, data)
	if errors.Is(err, wal.ErrVersion) && wal.HasChecksum(data) {
		return nil, err
	} else if errors.Is(err, wal.ErrFormat) {
		return nil, errDamaged
	}
	isForeign := func(e wal.Event) bool { return e.Position < f.first || e.Position > f.last }
	if err == nil && (slices.ContainsFunc(records, isForeign) || latestMillis(records) != f.latestMillis) {
		return nil, errDamaged
	}
	return records, err
}

func latestMillis(records []wal.Event) (latest int64) {
	for _, e := range records {
		latest = max(latest, e.UnixMillis)
	}
	return latest
}

// IsDamaged reports whether a key is that of a file, and the bytes are not.
func IsDamaged(ctx context.Context, key string, data []byte) bool {
	f, ok := fileOf(key)
	if !ok || !strings.HasPrefix(key, Prefix) {
		return false
	}
	_, err := f.decode(ctx, data)
	return errors.Is(err, errDamaged)
}

// IsSound reports whether a key and bytes are those of one file, which this build can read.
func IsSound(ctx context.Context, key string, data []byte) bool {
	f, ok := fileOf(key)
	_, err := f.decode(ctx, data)
	return ok && err == nil
}

// givenUp returns the position after which the log has every event.
func givenUp(s *wal.State) wal.Position { return max(s.Expired, max(s.Born, 1)-1) }

// A Mark changes whenever a log gives events up. It is zero while the log has all that it ever had.
type Mark struct {
	expired, deleted wal.Position
	recoverable      int
}

// MarkOf returns a state's.
func MarkOf(s *wal.State) Mark { return Mark{s.Expired, s.Log.Deleted, len(s.Log.Recoverable)} }

// recordOf leaves out all free text, which may have secrets. It reports false for an event that the trail does not have.
func recordOf(e wal.Event) (wal.Event, bool) {
	e.Options, e.Check, e.Waits = nil, nil, nil
	e.RequestName = ""
	e.Landed = slices.Clone(e.Landed)
	for i := range e.Landed {
		e.Landed[i].Options = nil
		e.Landed[i].RequestName = ""
	}
	return e, len(e.Updates) > 0 || e.Kind.ConcernsAllRefs()
}
