package admin

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// A pushRecord is what was last seen of another host. Without it, a rollback there looks like lag.
// It is a file beside the cache, under the cache's lock, since --push may write nothing in Kedge, and only its own refs on the host.
// Mirrors with different patterns share it, and each changes only what concerns its own refs.
type pushRecord = recordOf[git.ID]

type recordOf[ID any] struct {
	Source api.MirrorSource
	// Written has the last value that each ref there is known to have had from Kedge.
	Written map[string]ID
	// Foreign has the values of the refs that are left alone because someone else has changed them.
	Foreign map[string]sightingOf[ID]
	// Settled is Kedge's position in the last pass that ended well, by [wal.Mirror.Option]. Unsettled has an earlier one for each ref that was refused.
	Settled, Unsettled map[string]wal.Position
	// Reached is Kedge's position when Written last changed, even in a pass that failed.
	Reached wal.Position
}

// A sighting is a value on the other host, and Kedge's position when it was first seen there.
type sighting = sightingOf[git.ID]

type sightingOf[ID any] struct {
	ID ID
	At wal.Position
	// Last is Kedge's position just before the value was last seen there. The record of an earlier release has none.
	Last wal.Position
	// Copied is the value from Kedge that the ref had before someone else changed it, if that is known.
	Copied ID
}

func newPushRecord() pushRecord {
	return pushRecord{Written: map[string]git.ID{}, Foreign: map[string]sighting{}, Settled: map[string]wal.Position{}, Unsettled: map[string]wal.Position{}}
}

func (h *otherHost) recordPath() string { return h.Mirror.cache.beside(".pushed") }

// lastSeen returns the position before which no value of a ref can be lag. It is zero until a pass has been judged.
func (h *otherHost) lastSeen(name string) wal.Position {
	return cmp.Or(h.pushed.Unsettled[name], h.pushed.Settled[h.owned.Option()])
}

// hasRecordOf reports whether an earlier pass has seen what the host had, or lacked, of a ref.
func (h *otherHost) hasRecordOf(ref git.Ref) bool {
	_, isWritten := h.pushed.Written[ref.Name]
	_, isForeign := h.pushed.Foreign[ref.Name]
	return isWritten || isForeign || h.lastSeen(ref.Name) != 0
}

// beginRecord comes before a mirror's first push, so that one which is killed need not be told to adopt its own work.
func (h *otherHost) beginRecord() error {
	if h.pushed.Settled[h.owned.Option()] != 0 {
		return nil
	}
	h.pushed.Settled[h.owned.Option()] = h.listedAt
	return h.saveRecord()
}

// disownLostLog forgets what was copied, if Kedge has gone back to a backup since. The host may have the last copy of that, so only the present log can vouch for a value there.
func (h *otherHost) disownLostLog(ctx context.Context) error {
	reached := slices.Max(slices.AppendSeq([]wal.Position{h.pushed.Reached}, maps.Values(h.pushed.Settled)))
	isLost, err := h.from.hasLost(ctx, reached, h.listedAt)
	if isLost {
		written, foreign := h.pushed.Written, h.pushed.Foreign
		h.pushed = newPushRecord()
		for name, id := range written { // The whole log may vouch for that value, but for no other.
			h.pushed.Foreign[name] = sighting{ID: id, Last: h.listedAt}
		}
		for name, seen := range foreign { // A rollback there stays one.
			h.pushed.Foreign[name] = sighting{ID: seen.ID, At: h.listedAt, Last: h.listedAt}
		}
		h.unsaved = true
	}
	return err
}

// attempt keeps the record of even a pass that fails, since that may have pushed some refs.
func (h *otherHost) attempt(pass func() error) error {
	if err := h.loadRecord(); err != nil {
		return fmt.Errorf("read the record of what was pushed: %w", err)
	}
	err := pass()
	if err == nil {
		h.noteSettled()
	}
	if h.unsaved {
		if err := h.saveRecord(); err != nil {
			return fmt.Errorf("record what was pushed: %w", err)
		}
	}
	return err
}

func (h *otherHost) noteSettled() {
	wasRefused := func(name string) bool { return h.leftAlone[name] != "" && h.leftAlone[name] != changedAtTarget }
	maps.DeleteFunc(h.pushed.Unsettled, func(name string, _ wal.Position) bool { return h.owns(name) && !wasRefused(name) })
	for name := range h.leftAlone {
		if wasRefused(name) {
			h.pushed.Unsettled[name] = cmp.Or(h.lastSeen(name), h.from.cursor)
		}
	}
	h.pushed.Settled[h.owned.Option()] = h.from.cursor
}

// loadRecord reads only the nonce at the file's start, unless another process has written it.
func (h *otherHost) loadRecord() error {
	file, err := os.Open(h.recordPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var nonce wal.Nonce
	in, record := gob.NewDecoder(file), newPushRecord()
	if err = in.Decode(&nonce); err == nil && nonce == h.recordNonce {
		return nil
	}
	if err == nil && in.Decode(&record) != nil {
		record, err = readRecord8(file)
	}
	if err != nil {
		h.Progress(fmt.Sprintf("Warning: %s is damaged, and is made anew: %v", h.recordPath(), err))
		return os.Remove(h.recordPath())
	}
	if slices.ContainsFunc(difference(record.Written, h.pushed.Written), h.owns) {
		h.distrustTarget()
	}
	h.pushed = record
	h.source = record.Source
	h.recordNonce = nonce
	return nil
}

// readRecord8 reads a file from the time of format 8 or before, whose ids are arrays.
func readRecord8(file *os.File) (pushRecord, error) {
	var old recordOf[[20]byte]
	in, record := gob.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)), newPushRecord()
	if err := cmp.Or(in.Decode(new(wal.Nonce)), in.Decode(&old)); err != nil {
		return record, err
	}
	record.Source, record.Reached = old.Source, old.Reached
	maps.Copy(record.Settled, old.Settled)
	maps.Copy(record.Unsettled, old.Unsettled)
	for name, id := range old.Written {
		record.Written[name] = git.SHA1.ID(id[:])
	}
	for name, s := range old.Foreign {
		record.Foreign[name] = sighting{ID: git.SHA1.ID(s.ID[:]), At: s.At, Last: s.Last, Copied: git.SHA1.ID(s.Copied[:])}
	}
	return record, nil
}

func (h *otherHost) saveRecord() error {
	file, err := os.OpenFile(h.recordPath()+".draft", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	h.pushed.Source = h.source
	nonce, buffer := wal.NewNonce(), bufio.NewWriter(file)
	out := gob.NewEncoder(buffer)
	if err := cmp.Or(out.Encode(nonce), out.Encode(h.pushed), buffer.Flush(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), h.recordPath()); err != nil {
		return err
	}
	h.recordNonce = nonce
	h.unsaved = false
	return nil
}
