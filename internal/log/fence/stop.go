package fence

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
)

var (
	// ErrStopped is a [bucket.ErrUnavailable] that any client may be told.
	ErrStopped error = unavailable("the cluster has stopped, because its bucket was rolled back. An administrator must say how to go on: see kedge bucket resume --help")
	// ErrResumed means that all that this process knows of the bucket is of a history that has been given up, so it must start again.
	ErrResumed error = unavailable("the cluster has been resumed after a rollback, so this process must start again")
)

type unavailable string

func (u unavailable) Error() string { return string(u) }
func (unavailable) Unwrap() error   { return bucket.ErrUnavailable }

// A memory is how far the whole bucket has been seen to get. Servers are usually stopped while a bucket is put back, so it outlasts them.
type memory struct {
	// Address is the bucket's. An exact copy at another has the same id, and its own history.
	Address string
	Resumed int64
	Counter age.Mark
}

// savedMemory has a checksum, so that a damaged disk stops nothing.
type savedMemory struct {
	Memory json.RawMessage
	CRC    uint32
}

func loadMemory(file string) (m memory) {
	var saved savedMemory
	data, _ := os.ReadFile(file) // The disk is disposable.
	if json.Unmarshal(data, &saved) != nil || crc32.ChecksumIEEE(saved.Memory) != saved.CRC || json.Unmarshal(saved.Memory, &m) != nil {
		return memory{}
	}
	return m
}

func (m memory) save(file string) {
	data, _ := json.Marshal(m) // It has only numbers and text.
	data, _ = json.Marshal(savedMemory{data, crc32.ChecksumIEEE(data)})
	if os.WriteFile(file+".new", data, 0o600) == nil {
		_ = os.Rename(file+".new", file)
	}
}

// Begin names the cluster, which has just been read. File, unless empty, keeps what has been seen of the bucket at an address between runs.
// It must come before any log is read, and be followed by [Fence.Review].
func (f *Fence) Begin(id ID, address, file string) {
	seen := loadMemory(file)
	if seen.Address != address || seen.Resumed < id.Resumed {
		seen = memory{Address: address, Resumed: id.Resumed}
	}
	f.stopped.Store(id.Stopped)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.own, f.seen, f.file = id, seen, file
}

// Stopped reports whether the cluster was stopped when this process last looked.
func (f *Fence) Stopped() bool { return f != nil && f.stopped.Load() }

func (f *Fence) remembered() memory {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.seen
}

// seeCounter takes the stored counter, from a call that was sent when before had been seen.
func (f *Fence) seeCounter(ctx context.Context, before age.Mark, stored []byte) error {
	found, isSound := age.MarkOf(stored)
	if !isSound || f.Stopped() {
		return nil
	} else if found.Precedes(before) {
		return f.Review(ctx)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if found != f.seen.Counter && !found.Precedes(f.seen.Counter) {
		f.seen.Counter = found
		if f.file != "" && f.saved == nil {
			f.saved = make(chan struct{})
			go f.saveMemory()
		}
	}
	return nil
}

// saveMemory writes what has been seen until the file has the latest. Nothing waits for it, since the disk may stall.
func (f *Fence) saveMemory() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for saved := (memory{}); saved != f.seen; {
		saved = f.seen
		file := f.file
		f.mu.Unlock()
		saved.save(file)
		f.mu.Lock()
	}
	close(f.saved)
	f.saved = nil
}

// Flush returns once the file has what has been seen.
func (f *Fence) Flush() {
	f.mu.Lock()
	saved := f.saved
	f.mu.Unlock()
	if saved != nil {
		<-saved
	}
}

// Review reads whether the cluster is stopped, and stops it if the whole bucket has gone back. It then fails with [ErrStopped]. A restore that
// goes on may undo the stop, and the bucket's address may come back to the right store, so a stopped process calls it again and again.
func (f *Fence) Review(ctx context.Context) error {
	f.mu.Lock()
	own := f.own
	f.mu.Unlock()
	for own.Cluster != "" {
		id, version, err := ReadID(ctx, f.config.Store)
		switch {
		case err != nil:
			return err
		case id.Cluster != own.Cluster:
			return bucket.ErrOtherStore
		case id.Stopped:
			f.stopped.Store(true)
			return ErrStopped
		case id.Resumed > own.Resumed, own.Stopped:
			f.stopped.Store(true)
			return ErrResumed
		}
		older, err := f.findOlder(ctx, id)
		if err != nil {
			return err
		}
		f.stopped.Store(older != "")
		if older == "" {
			break
		}
		id.Stopped, id.Resumed = true, f.remembered().Resumed
		if _, err = f.config.Store.Swap(ctx, cluster.IDKey, version, []byte(id.String())); errors.Is(err, bucket.ErrConflict) {
			continue
		}
		f.config.Log.Error(ErrStopped.Error(), "older_key", older, "error", err)
		if f.config.OnStop != nil {
			f.config.OnStop()
		}
		return ErrStopped
	}
	return nil
}

// findOlder returns a key of the whole cluster that has gone back, if there is one.
func (f *Fence) findOlder(ctx context.Context, id ID) (key string, _ error) {
	seen := f.remembered()
	if id.Resumed < seen.Resumed {
		return cluster.IDKey, nil
	}
	isOlder, err := f.isProvenOlder(ctx, age.Key, func() ([]byte, bucket.Version, error) {
		data, info, err := f.config.Store.Get(ctx, age.Key, bucket.Absent)
		if found, isSound := age.MarkOf(data); isSound && found.Precedes(seen.Counter) {
			err = wal.ErrDiverged
		}
		return data, info.Version, err
	})
	if isOlder || err != nil {
		return age.Key, err
	}
	list := f.sightingOf(wal.Revocations)
	if list.last.swaps == 0 {
		return "", nil
	}
	isOlder, err = f.isProvenOlder(ctx, wal.Revocations.IndexKey(), func() ([]byte, bucket.Version, error) {
		return f.readLost(ctx, f.config.Store, wal.Revocations, list)
	})
	if isOlder {
		return wal.Revocations.IndexKey(), nil
	}
	return "", err
}

// isProvenOlder reports whether read fails with [wal.ErrDiverged] for a version that the key really has. One stale answer must
// not stop a cluster, so it swaps that version with itself. Damage is no rollback, and nor is the loss of the counter.
func (f *Fence) isProvenOlder(ctx context.Context, key string, read func() ([]byte, bucket.Version, error)) (bool, error) {
	for {
		data, version, err := read()
		switch {
		case errors.Is(err, bucket.ErrNotFound), errors.Is(err, wal.ErrFormat):
			return false, nil
		case !errors.Is(err, wal.ErrDiverged):
			return false, err
		case version == bucket.Absent:
			data = wal.HeldIndex{}.Encode()
		}
		if _, err := f.config.Store.Swap(ctx, key, version, data); !errors.Is(err, bucket.ErrConflict) {
			return true, nil // A store that takes no writes must not keep a rollback in service.
		}
	}
}
