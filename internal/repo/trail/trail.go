// Package trail keeps the audit trail: who changed which ref, after the log has given those events up.
//
// Before an entry ends the retention of some events, its proposer writes them to files outside the log (keep.go). No log links
// those, so no push, fetch or cold start meets them, and they outlast their repository. A reader joins them with the events
// that the log still has (read.go). The sweep of all repositories deletes them by their age (period.go).
package trail

import (
	"context"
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

func prefixOf(repo wal.Repo) string { return Prefix + string(repo) + "/" }

// keyBefore sorts before the files that have positions after one.
func keyBefore(repo wal.Repo, after wal.Position) string {
	return fmt.Sprintf("%s%020d~", prefixOf(repo), after)
}

func (f file) name() string { return fmt.Sprintf(fileName, f.last, f.first, f.latestMillis, f.written) }

// fileOf reports false for a key that is not of this package's making.
func fileOf(key string) (f file, ok bool) {
	name := key[strings.LastIndexByte(key, '/')+1:]
	_, err := fmt.Sscanf(name, fileName, &f.last, &f.first, &f.latestMillis, &f.written)
	return f, err == nil && f.first > 0 && f.name() == name
}

// IsDamaged reports whether a key is of the trail, and cannot be read with those bytes.
func IsDamaged(ctx context.Context, key string, data []byte) bool {
	if !strings.HasPrefix(key, Prefix) {
		return false
	}
	_, err := wal.DecodeEvents(ctx, data)
	return err != nil
}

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
