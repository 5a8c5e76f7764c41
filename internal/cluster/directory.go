package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"strings"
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
// says where to look for a server, and not that it is alive: it is never refreshed, and
// one that is removed by mistake is written again by its owner.
type directory struct {
	bucket      bucket.Bucket
	roster      *roster
	forgetAfter time.Duration
	ownKey      string
	// read holds the versions of the entries that need not be read again.
	read map[string]bucket.Version

	// password is this server's. It is changed, and the entry written, only under mu.
	password atomic.Pointer[password]
	mu       sync.Mutex
	left     bool
}

// An entry is a server's status, and the password that only the bucket may tell (proof.go).
type entry struct {
	status
	Password string `cbor:"32,keyasint"`
	// Format is the newest that the server can read. One of format 4 names none.
	Format wal.Format `cbor:"33,keyasint"`
}

func newDirectory(b bucket.Bucket, r *roster, forgetAfter time.Duration) *directory {
	d := &directory{bucket: b, roster: r, forgetAfter: forgetAfter, ownKey: entryKey(r.ownStatus().Name)}
	d.password.Store(newPassword(rand.Text()))
	return d
}

func entryKey(name string) string { return membersPrefix + url.PathEscape(name) }

func (d *directory) readEntry(ctx context.Context, key string) (e entry, version bucket.Version, err error) {
	data, info, err := d.bucket.Get(ctx, key, bucket.Absent)
	if err != nil {
		return entry{}, bucket.Absent, err
	}
	if cbor.Unmarshal(data, &e) != nil || e.check() != nil || e.Password == "" {
		return entry{}, info.Version, fmt.Errorf("%s is no server's entry: %w", key, bucket.ErrNotFound)
	}
	return e, info.Version, nil
}

// Witness returns this server's entry, whose password was written to no other bucket.
func (c *Cluster) Witness() bucket.Witness {
	d := c.directory
	servers := func() int { return len(c.Rank("")) }
	return bucket.Witness{Key: d.ownKey, Servers: servers, IsOurs: func(content []byte) bool {
		return bytes.Contains(content, []byte(d.password.Load().text))
	}}
}

// Formats returns, by name, the newest format that each server with an entry can read.
func Formats(ctx context.Context, b bucket.Bucket) (map[string]wal.Format, error) {
	listed, err := bucket.ListAll(ctx, b, membersPrefix)
	d, formats := directory{bucket: b}, map[string]wal.Format{}
	for _, info := range listed {
		if e, _, err := d.readEntry(ctx, info.Key); err == nil {
			formats[e.Name] = max(e.Format, wal.Format4)
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	return formats, err
}

func (d *directory) register(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.left {
		return nil
	}
	data := encode(entry{status: d.roster.ownStatus(), Password: d.password.Load().text, Format: wal.NewestFormat})
	if err := d.bucket.Put(ctx, d.ownKey, bytes.NewReader(data), int64(len(data))); err != nil {
		return fmt.Errorf("write %s: %w", d.ownKey, err)
	}
	return nil
}

// restore writes this server's entry if the bucket lacks it. One that is draining leaves its successor's alone.
func (d *directory) restore(ctx context.Context) error {
	e, _, err := d.readEntry(ctx, d.ownKey)
	self := d.roster.ownStatus()
	switch {
	case errors.Is(err, bucket.ErrNotFound):
	case err != nil, e.Password == d.password.Load().text, self.Draining && e.Run > self.Run:
		return err
	}
	return d.register(ctx)
}

// renew gives this server another password.
func (d *directory) renew(ctx context.Context) error {
	d.mu.Lock()
	d.password.Store(newPassword(rand.Text()))
	d.mu.Unlock()
	return d.restore(ctx)
}

func (d *directory) deregister(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.left = true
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

// reconcile removes the entries of servers long silent, restores this server's own
// if someone did that to it, and returns the entries that have not been read.
func (d *directory) reconcile(ctx context.Context, entries []bucket.Info) ([]bucket.Info, error) {
	forgotten := make(map[string]bool)
	for _, name := range d.roster.forget(time.Now().Add(-d.forgetAfter)) {
		forgotten[entryKey(name)] = true
	}
	var others []bucket.Info
	var stale []string
	read := make(map[string]bucket.Version)
	registered := false
	for _, entry := range entries {
		unchanged := d.read[entry.Key] == entry.Version
		switch {
		case entry.Key == d.ownKey:
			registered = true
		case unchanged && forgotten[entry.Key]:
			stale = append(stale, entry.Key)
		case unchanged:
			read[entry.Key] = entry.Version
		default:
			others = append(others, entry)
		}
	}
	d.read = read
	var errs []error
	if len(stale) > 0 {
		errs = append(errs, d.bucket.Delete(ctx, stale...))
	}
	if !registered {
		errs = append(errs, d.register(ctx))
	}
	return others, errors.Join(errs...)
}

// gossiped reports whether gossip already tells of an entry's server.
func (d *directory) gossiped(entry bucket.Info) bool {
	name, err := url.PathUnescape(strings.TrimPrefix(entry.Key, membersPrefix))
	_, gossiped := d.roster.lookup(name)
	return err == nil && gossiped
}
