package replica

import (
	"context"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxConfirmingEntries is how many keys are confirmed one by one. More take a table, for which rivals race.
	maxConfirmingEntries = 4
	// maxOddSearchBytes is the size of the packs up to which an upload looks for odd pointers.
	maxOddSearchBytes = 64 << 20
	// maxPusherEvents bounds the search for another subject's push.
	maxPusherEvents = 100_000
)

// ConfirmLFS returns the entries that confirm a subject's uploads of some objects: see [wal.PrivateLFS]. They also offer those that are withheld, if it sees them.
func (s *Snapshot) ConfirmLFS(ctx context.Context, by LFSReader, oids []string) ([]wal.Entry, error) {
	by.Uploads, by.Points = true, true
	found, err := s.FindLFS(ctx, by, oids)
	if err != nil {
		return nil, err
	}
	var keys []wal.LFSKey
	for _, key := range found {
		next := key
		next.Private.Unconfirmed = false
		if by.SeesWithheld {
			next = s.offered(next)
		}
		if next != key {
			keys = append(keys, next)
		}
	}
	return s.nameAgain(ctx, keys)
}

// OfferLFS returns the entries that offer those of some keys which are withheld: see [wal.Offered].
func (s *Snapshot) OfferLFS(ctx context.Context, found map[string]wal.LFSKey) ([]wal.Entry, error) {
	var keys []wal.LFSKey
	for _, key := range found {
		if next := s.offered(key); next != key {
			keys = append(keys, next)
		}
	}
	return s.nameAgain(ctx, keys)
}

func (s *Snapshot) offered(key wal.LFSKey) wal.LFSKey {
	if key.Withheld.Depth == s.ForkDepth() {
		key.Withheld.Stage = wal.Offered
	}
	return key
}

func (s *Snapshot) nameAgain(ctx context.Context, keys []wal.LFSKey) (entries []wal.Entry, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	// An inherited key may be replaced by a copy meanwhile, which only a table's entry notices.
	isInherited := func(key wal.LFSKey) bool { return key.Incarnation != s.NewLFSKey("").Incarnation }
	isFull := len(s.LineageToPush()[0].LFS.Recent)+len(keys) > wal.MaxRecentLFS
	if len(keys) > maxConfirmingEntries || isFull || slices.ContainsFunc(keys, isInherited) {
		e, err := catalog.Flush(ctx, s.replica.set.config.Bucket, s.Head.Index.Format, s.State, keys...)
		return []wal.Entry{e}, err
	}
	for _, key := range keys {
		entries = append(entries, wal.Entry{AddLFS: &wal.AddLFS{Key: key, Folder: s.LFSFolder()}})
	}
	return entries, nil
}

// AwaitedLFS returns those of some objects, given with their sizes, to which the repository points, and which it does not show.
func (s *Snapshot) AwaitedLFS(ctx context.Context, sizes map[string]int64) (map[string]bool, error) {
	objects := s.Objects(ctx)
	var unpointed []string
	for oid, size := range sizes {
		if _, pointed, err := objects.Find(git.LFSPointerID(s.ObjectHash, oid, size)); err != nil {
			return nil, err
		} else if !pointed {
			unpointed = append(unpointed, oid)
		}
	}
	var searchedBytes int64
	for _, p := range s.Packs {
		if !p.LargeBlobs {
			searchedBytes += p.Link.Size
		}
	}
	if len(unpointed) > 0 && searchedBytes <= maxOddSearchBytes {
		var err error
		if unpointed, err = objects.WithoutOddPointer(unpointed); err != nil {
			return nil, err
		}
	}
	awaited := map[string]bool{}
	for oid := range sizes {
		if !slices.Contains(unpointed, oid) {
			awaited[oid] = true
		}
	}
	shown, err := s.FindLFS(ctx, LFSReader{}, slices.Collect(maps.Keys(awaited)))
	maps.DeleteFunc(awaited, func(oid string, _ bool) bool { return shown[oid].OID != "" })
	return awaited, err
}

// IsOnlyPusher reports whether the events show that no other subject has given this repository anything. Each pointer is then the subject's own.
func (s *Snapshot) IsOnlyPusher(ctx context.Context, subject string) (bool, error) {
	if s.Expired >= s.Born {
		return false, nil
	}
	left := maxPusherEvents
	q := history.Query{After: max(history.Oldest(s.State), s.Born-1), Through: s.Position, Backward: true}
	for e, err := range history.Select(ctx, s.State, s.ReadFile, q) {
		left--
		if err != nil || left < 0 {
			return false, err
		}
		givesNothing := slices.Contains([]wal.EventKind{wal.EventCreate, wal.EventConfigure, wal.EventCheck}, e.Kind)
		isOthers := (len(e.Landed) == 0 && e.Actor != subject) || slices.ContainsFunc(e.Landed, func(l wal.Landed) bool { return l.Actor != subject })
		if isOthers && !givesNothing {
			return false, nil
		}
	}
	return true, nil
}
