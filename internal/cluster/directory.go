package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// IDKey is where the bucket has the cluster's id.
	IDKey         = "cluster/id"
	membersPrefix = "cluster/members/"

	maxIDAttempts = 20
	idRetryPause  = 50 * time.Millisecond

	listPageEntries = 1000
	maxEntries      = 10_000
)

// Pin is for a command that works on the bucket itself. Its calls fail if they come to be answered
// by another store. A bucket that no server has used has no id, and is not checked.
func Pin(ctx context.Context, b bucket.Bucket) (bucket.Bucket, error) {
	id, _, err := b.Get(ctx, IDKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	pinned := bucket.NewPinned(b)
	pinned.Pin(IDKey, string(id))
	return pinned, nil
}

// readClusterID returns the random name of the bucket's cluster, choosing it if
// this is the first server ever to start.
func readClusterID(ctx context.Context, b bucket.Bucket) (string, error) {
	for attempt := 1; ; attempt++ {
		id, _, err := b.Get(ctx, IDKey, bucket.Absent)
		if errors.Is(err, bucket.ErrNotFound) {
			id = []byte(rand.Text())
			_, err = b.Swap(ctx, IDKey, bucket.Absent, id)
			if err != nil && attempt < maxIDAttempts && clock.Sleep(ctx, idRetryPause) {
				continue
			}
		}
		if err != nil {
			return "", fmt.Errorf("read %s: %w", IDKey, err)
		}
		return string(id), nil
	}
}

// A directory is the servers' entries in the bucket. Each server writes its own before it
// lists the others, so of two that start together, at least one sees the other. An entry
// says where to look for a server, and that it may be alive (registry.go). One
// that is removed by mistake is written again by its owner.
type directory struct {
	bucket      bucket.Bucket
	roster      *roster
	forgetAfter time.Duration
	ownKey      string
	// read holds the versions of the entries that need not be read again.
	read map[string]bucket.Version
	// silences is by key. HasEnded is [Cluster.hasEnded].
	silences map[string]*silence
	hasEnded func(context.Context, Member) bool

	// identity is this server's. It is changed, and the entry written, only under mu.
	identity atomic.Pointer[identity]
	mu       sync.Mutex
	left     bool
	// written is when the entry last was.
	written time.Time
}

// An entry is a server's status, and the key that only the bucket may tell (identity.go).
type entry struct {
	status
	Key publicKey `cbor:"32,keyasint"`
	// Format is the newest that the server can read. One of format 4 names none.
	Format wal.Format `cbor:"33,keyasint"`
	// Stopped is an operator's word that the server has. See [CallStopped].
	Stopped bool `cbor:"34,keyasint,omitempty"`
}

func newDirectory(b bucket.Bucket, r *roster, forgetAfter time.Duration) *directory {
	d := &directory{bucket: b, roster: r, forgetAfter: forgetAfter, ownKey: entryKey(r.ownStatus().Name)}
	d.identity.Store(newIdentity())
	return d
}

func entryKey(name string) string { return membersPrefix + url.PathEscape(name) }

func (d *directory) readEntry(ctx context.Context, key string) (e entry, version bucket.Version, err error) {
	data, info, err := d.bucket.Get(ctx, key, bucket.Absent)
	if err != nil {
		return entry{}, bucket.Absent, err
	}
	if cbor.Unmarshal(data, &e) != nil || e.check() != nil || e.Key == "" {
		return entry{}, info.Version, fmt.Errorf("%s is no server's entry: %w", key, bucket.ErrNotFound)
	}
	return e, info.Version, nil
}

// Witness returns this server's entry, whose key was written to no other bucket.
func (c *Cluster) Witness() bucket.Witness {
	d := c.directory
	servers := func() int { return len(c.Rank("")) }
	return bucket.Witness{Key: d.ownKey, Servers: servers, IsOurs: func(content []byte) bool {
		return bytes.Contains(content, []byte(d.identity.Load().key))
	}}
}

func (d *directory) register(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.left {
		return nil
	}
	data := encode(entry{status: d.roster.ownStatus(), Key: d.identity.Load().key, Format: wal.NewestFormat})
	if err := d.bucket.Put(ctx, d.ownKey, bytes.NewReader(data), int64(len(data))); err != nil {
		return fmt.Errorf("write %s: %w", d.ownKey, err)
	}
	d.written = time.Now()
	return nil
}

// isDue reports whether the entry must be written again to show that this server runs. One that drains may have a successor.
func (d *directory) isDue() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.written) >= d.forgetAfter && !d.roster.ownStatus().Draining
}

// restore writes this server's entry if the bucket lacks it. One that is draining leaves its successor's alone.
func (d *directory) restore(ctx context.Context) error {
	e, _, err := d.readEntry(ctx, d.ownKey)
	self := d.roster.ownStatus()
	switch {
	case errors.Is(err, bucket.ErrNotFound):
	case err != nil, e.Key == d.identity.Load().key, self.Draining && e.Run > self.Run:
		return err
	}
	return d.register(ctx)
}

// renew gives this server another identity.
func (d *directory) renew(ctx context.Context) error {
	d.mu.Lock()
	d.identity.Store(newIdentity())
	d.mu.Unlock()
	return d.restore(ctx)
}

func (d *directory) deregister(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.left = true
	if e, _, err := d.readEntry(ctx, d.ownKey); err == nil && e.Run > d.roster.ownStatus().Run && e.Key != d.identity.Load().key {
		return nil // It is the successor's.
	}
	if err := d.bucket.Delete(ctx, d.ownKey); err != nil {
		return fmt.Errorf("delete %s: %w", d.ownKey, err)
	}
	return nil
}

func (d *directory) list(ctx context.Context) ([]bucket.Info, error) {
	var entries []bucket.Info
	for after := ""; len(entries) < maxEntries; after = entries[len(entries)-1].Key {
		page, err := d.bucket.List(ctx, membersPrefix, after, listPageEntries)
		if err != nil {
			return nil, fmt.Errorf("list members: %w", err)
		}
		entries = append(entries, page...)
		if len(page) < listPageEntries {
			break
		}
	}
	return entries, nil
}

// reconcile removes the abandoned entries, writes this server's own
// if that is due or someone has removed it, and returns the entries that have not been read.
func (d *directory) reconcile(ctx context.Context, entries []bucket.Info) ([]bucket.Info, error) {
	d.roster.forget(time.Now().Add(-d.forgetAfter))
	// This server's own entry tells a time that the store's clock has reached.
	var abandoned time.Time
	if own := slices.IndexFunc(entries, func(e bucket.Info) bool { return e.Key == d.ownKey }); own >= 0 {
		abandoned = entries[own].Modified.Add(-abandonedAfter * d.forgetAfter)
	}
	var others []bucket.Info
	var old []bucket.Info
	read := make(map[string]bucket.Version)
	registered := false
	for _, entry := range entries {
		unchanged := d.read[entry.Key] == entry.Version
		known, _ := d.roster.lookup(nameIn(entry.Key))
		switch {
		case entry.Key == d.ownKey:
			registered = true
		case unchanged && known.Name == "" && entry.Modified.Before(abandoned):
			old = append(old, entry)
			read[entry.Key] = entry.Version
		case unchanged:
			read[entry.Key] = entry.Version
		default:
			others = append(others, entry)
		}
	}
	d.read = read
	var errs []error
	if !registered || d.isDue() {
		errs = append(errs, d.register(ctx))
	}
	if keys := d.abandoned(ctx, old); len(keys) > 0 {
		errs = append(errs, d.bucket.Delete(ctx, keys...))
	}
	return others, errors.Join(errs...)
}

// gossiped reports whether gossip already tells of an entry's server.
func (d *directory) gossiped(entry bucket.Info) bool {
	_, gossiped := d.roster.lookup(nameIn(entry.Key))
	return gossiped
}
