package bucketcopy

import (
	"context"
	"fmt"
	"sync"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A purge is carried once. But a killed copier's write can land after that, and the source may get rid of a file of its own only later.
// So each audit, which lists both buckets anyway, looks in every purged name for files that only the copy has.

// A lateSearch is that part of one audit.
type lateSearch struct {
	// notes is by key, and joined by name.
	notes  map[string]wal.PurgeNote
	joined map[wal.Repo]wal.PurgeNote

	mu sync.Mutex
	// clean has the files that have no purged object, and found the others.
	clean map[string]bool
	found map[wal.Repo][]string
	// wasClean is the clean of the audit before.
	wasClean map[string]bool
}

// begin reads the notes that the copy has, and that the last audit did not read.
func (l *lateSearch) begin(ctx context.Context, b bucket.Bucket, last *lateSearch) error {
	l.notes, l.joined = map[string]wal.PurgeNote{}, map[wal.Repo]wal.PurgeNote{}
	l.clean, l.found, l.wasClean = map[string]bool{}, map[wal.Repo][]string{}, last.clean
	for o, err := range bucket.Objects(ctx, b, wal.PurgedPrefix, "") {
		name, isNote := wal.ParsePurgeNote(o.Key)
		note, known := last.notes[o.Key]
		if isNote && !known {
			var data []byte
			data, _, err = readIfAny(ctx, b, o.Key)
			note = wal.DecodePurgeNote(data)
		}
		if err != nil {
			return fmt.Errorf("read the notes of purges: %w", err)
		}
		l.notes[o.Key] = note
		if note.Open > 0 {
			l.joined[name] = l.joined[name].Join(note)
		}
	}
	return nil
}

func (l *lateSearch) inPage(ctx context.Context, b bucket.Bucket, page []pair) error {
	for _, k := range page {
		if k.from.Key != "" {
			continue
		}
		owner := wal.OwnerOf(k.key)
		note, isPurged := l.joined[owner]
		g, inLog := owner.GenerationOf(k.key)
		isOld, holds := inLog && g < note.Open && wal.MayHoldObjects(k.key), isPurged && note.HasPointerTo(k.to)
		if !holds && !isOld {
			continue
		}
		if !holds && !l.wasClean[k.key] {
			var err error
			if holds, err = setOf(note.Objects).mayBeIn(ctx, b, k.to); err != nil {
				return err
			}
		}
		l.mu.Lock()
		if holds {
			l.found[owner] = append(l.found[owner], k.key)
		} else {
			l.clean[k.key] = true
		}
		l.mu.Unlock()
	}
	return nil
}

// eraseLate takes what an audit that has ended found. As [pass.carryPurges], it must follow the copying of the indexes.
func (p *pass) eraseLate(ctx context.Context, l *lateSearch) error {
	if len(l.found) == 0 {
		return nil
	}
	return p.whilePurging(func(pruner *pruning) error {
		for name, keys := range l.found {
			delete(l.found, name) // After a failure, the next audit finds them again.
			if err := pruner.eraseUnneeded(ctx, name, keys); err != nil {
				return fmt.Errorf("carry the purge of %s: %w", name, err)
			}
		}
		return nil
	})
}
