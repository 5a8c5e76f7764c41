package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/url"
	"slices"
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

	// unknownAtOnce is how many entries are read before looking again at who
	// is still unknown. With gossip, the first peer met tells of all the others.
	unknownAtOnce = 4
	// In a cluster of up to smallCluster entries a server meets all the others, so that no later call waits for a password.
	smallCluster = 16

	// The pause between listings doubles from the minimum while they bring
	// nothing new. Its ceiling grows with the cluster, so that even a large one
	// lists about ten times a second in all.
	minListPause       = 250 * time.Millisecond
	maxListPause       = 30 * time.Second
	listPausePerMember = 100 * time.Millisecond

	// maxRoundTime bounds one listing and the meetings that follow from it.
	maxRoundTime = time.Minute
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

// discover looks for unknown servers in the bucket until ctx ends, and calls
// done after each round.
func (c *Cluster) discover(ctx context.Context, done func()) {
	pause := minListPause
	for {
		met, err := c.discoverOnce(ctx)
		if err != nil && ctx.Err() == nil {
			c.log.Warn("cannot look for peers", "error", err)
		}
		done()
		if met {
			pause = minListPause
		}
		if !clock.Sleep(ctx, pause+mathrand.N(pause/2)) {
			return
		}
		pause = min(2*pause, max(maxListPause, time.Duration(len(c.Members()))*listPausePerMember))
	}
}

// discoverOnce lists the entries and tries the unknown servers among them, a few at a
// time, and reports whether any answered. If none of a group does, the round ends, so that
// neither stale entries nor a cut network cause many reads.
func (c *Cluster) discoverOnce(ctx context.Context) (met bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxRoundTime)
	defer cancel()
	entries, err := c.directory.list(ctx)
	if err != nil {
		return false, err
	}
	unknown, err := c.directory.reconcile(ctx, entries)
	c.forgetPasswords(entries)
	// Newest first, as the likeliest to be alive; ties are broken at random.
	mathrand.Shuffle(len(unknown), func(i, j int) { unknown[i], unknown[j] = unknown[j], unknown[i] })
	slices.SortStableFunc(unknown, func(a, b bucket.Info) int { return b.Modified.Compare(a.Modified) })
	for {
		if len(entries) > smallCluster {
			unknown = slices.DeleteFunc(unknown, c.directory.gossiped)
		}
		group := unknown[:min(unknownAtOnce, len(unknown))]
		if !c.meetGroup(ctx, group) {
			return met, err
		}
		met, unknown = true, unknown[len(group):]
	}
}

// meetGroup tries the servers of some entries, and reports whether any answered.
func (c *Cluster) meetGroup(ctx context.Context, group []bucket.Info) bool {
	var met atomic.Bool
	var meetings sync.WaitGroup
	versions := make([]bucket.Version, len(group))
	for i, entry := range group {
		meetings.Go(func() {
			e, version, err := c.directory.readEntry(ctx, entry.Key)
			versions[i] = version
			if err == nil {
				err = c.meet(ctx, e)
			}
			if err != nil {
				c.log.Debug("cannot meet peer", "entry", entry.Key, "error", err)
				return
			}
			met.Store(true)
		})
	}
	meetings.Wait()
	for i, entry := range group {
		c.directory.read[entry.Key] = versions[i]
	}
	return met.Load()
}

// meet pings the server of an entry. If that fails it stays in the roster, silent, and probes go on
// trying. Gossip comes second, since it cannot tell a peer from a server on a copy of the bucket.
func (c *Cluster) meet(ctx context.Context, e entry) error {
	c.passwords.byName.LoadOrStore(e.Name, newPassword(e.Password))
	c.roster.heardOf(e.status)
	if err := c.ping(ctx, e.member(), closeConnection); err != nil {
		return err
	}
	if peer, gossiped := c.roster.lookup(e.Name); !gossiped {
		_ = c.gossip.join(peer) // A probe tries again.
	}
	return nil
}

// forgetPasswords drops those of servers that have no entry, and are not in the roster.
func (c *Cluster) forgetPasswords(entries []bucket.Info) {
	for key := range c.passwords.byName.Range {
		name := key.(string)
		_, listed := slices.BinarySearchFunc(entries, entryKey(name), func(e bucket.Info, key string) int { return strings.Compare(e.Key, key) })
		if peer, _ := c.roster.lookup(name); !listed && peer.Name == "" {
			c.passwords.byName.Delete(name)
		}
	}
}
