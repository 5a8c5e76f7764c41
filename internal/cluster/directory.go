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

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
)

const (
	clusterIDKey  = "cluster/id"
	membersPrefix = "cluster/members/"

	maxIDAttempts = 20
	idRetryPause  = 50 * time.Millisecond

	listPageEntries = 1000
	maxEntries      = 10_000

	// unknownAtOnce is how many entries are read before looking again at who
	// is still unknown. With gossip, the first peer met tells of all the others.
	unknownAtOnce = 4

	// The pause between listings doubles from the minimum while they bring
	// nothing new. Its ceiling grows with the cluster, so that even a large one
	// lists about ten times a second in all.
	minListPause       = 250 * time.Millisecond
	maxListPause       = 30 * time.Second
	listPausePerMember = 100 * time.Millisecond

	// maxRoundTime bounds one listing and the meetings that follow from it.
	maxRoundTime = time.Minute
)

// readClusterID returns the random name of the bucket's cluster, choosing it if
// this is the first server ever to start.
func readClusterID(ctx context.Context, b bucket.Bucket) (string, error) {
	for attempt := 1; ; attempt++ {
		id, _, err := b.Get(ctx, clusterIDKey, bucket.Absent)
		if errors.Is(err, bucket.ErrNotFound) {
			id = []byte(rand.Text())
			_, err = b.Swap(ctx, clusterIDKey, bucket.Absent, id)
			if err != nil && attempt < maxIDAttempts && clock.Sleep(ctx, idRetryPause) {
				continue
			}
		}
		if err != nil {
			return "", fmt.Errorf("read %s: %w", clusterIDKey, err)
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
}

func newDirectory(b bucket.Bucket, r *roster, forgetAfter time.Duration) *directory {
	return &directory{bucket: b, roster: r, forgetAfter: forgetAfter, ownKey: entryKey(r.ownStatus().Name)}
}

func entryKey(name string) string { return membersPrefix + url.PathEscape(name) }

func (d *directory) register(ctx context.Context) error {
	entry := encode(d.roster.ownStatus())
	if err := d.bucket.Put(ctx, d.ownKey, bytes.NewReader(entry), int64(len(entry))); err != nil {
		return fmt.Errorf("write %s: %w", d.ownKey, err)
	}
	return nil
}

func (d *directory) deregister(ctx context.Context) error {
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
	// Newest first, as the likeliest to be alive; ties are broken at random.
	mathrand.Shuffle(len(unknown), func(i, j int) { unknown[i], unknown[j] = unknown[j], unknown[i] })
	slices.SortStableFunc(unknown, func(a, b bucket.Info) int { return b.Modified.Compare(a.Modified) })
	for {
		unknown = slices.DeleteFunc(unknown, c.directory.gossiped)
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
			data, info, err := c.directory.bucket.Get(ctx, entry.Key, bucket.Absent)
			if err == nil {
				versions[i] = info.Version
				err = c.meet(ctx, data)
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

// meet tries to reach the server of an entry, by gossip or else by a ping. If
// both fail it stays in the roster, silent, and probes go on trying.
func (c *Cluster) meet(ctx context.Context, entry []byte) error {
	s, err := decodeStatus(entry)
	if err != nil {
		return err
	}
	c.roster.heardOf(s)
	if c.gossip.join(s) == nil {
		return nil
	}
	return c.ping(ctx, s.member(), closeConnection)
}
