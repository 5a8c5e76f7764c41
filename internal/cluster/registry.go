package cluster

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// The entries also tell which servers may be at work, which gossip cannot. A server writes its entry before it serves,
// writes it again while it runs, and removes it once nothing that it has sent can still apply. Others remove only one that has
// not been written for long, and whose process has ended (abandoned.go). That much time is assumed to end whatever a dead server had sent to the store.

const (
	// An entry is written again each [Config.ForgetAfter], and others may remove it once it has missed abandonedAfter of those.
	// By default that is at least an hour after its server has died.
	abandonedAfter = 7
	// maxLocating bounds the entries that are read at once.
	maxLocating = 32
)

// Registered returns the names of the servers that have entries, by one listing.
func Registered(ctx context.Context, b bucket.Bucket) (names []string, _ error) {
	entries, err := bucket.ListAll(ctx, b, membersPrefix)
	for _, e := range entries {
		names = append(names, nameIn(e.Key))
	}
	return names, err
}

func nameIn(key string) string {
	escaped := strings.TrimPrefix(key, membersPrefix)
	if name, err := url.PathUnescape(escaped); err == nil {
		return name
	}
	return escaped
}

// Locate returns a member for each name. It reads the entries of those that it has not heard of. If that fails, the URL is empty.
func (c *Cluster) Locate(ctx context.Context, names []string) []Member {
	known := map[string]Member{}
	for _, a := range c.Absent() {
		known[a.Name] = a.Member
	}
	members := make([]Member, len(names))
	var reads errgroup.Group
	reads.SetLimit(maxLocating)
	for i, name := range names {
		if members[i] = known[name]; members[i].URL != "" {
			continue
		}
		reads.Go(func() error {
			e, _, _ := c.directory.readEntry(ctx, entryKey(name))
			members[i] = Member{Name: name, URL: e.member().URL}
			return nil
		})
	}
	_ = reads.Wait()
	return members
}

// FollowsCrash reports whether this server has replaced the entry of an earlier run that others would not have removed yet.
// That run has crashed, or is still draining. Until then it leaves its own entry when it stops.
func (c *Cluster) FollowsCrash() bool { return time.Now().Before(c.crashCountsUntil) }

// registerFirst writes this server's first entry, unless that is to be late. It returns for how much longer the one that it has replaced, if any, would have counted.
func (d *directory) registerFirst(ctx context.Context, late bool) (crashCounts time.Duration, _ error) {
	data, earlier, err := d.bucket.Get(ctx, d.ownKey, bucket.Absent)
	switch isFirst := errors.Is(err, bucket.ErrNotFound); {
	case isFirst && late:
		return 0, nil
	case isFirst:
		return 0, d.register(ctx)
	case err != nil:
		return 0, err
	case late:
		return abandonedAfter * d.forgetAfter, nil
	}
	if err := d.register(ctx); err != nil {
		return 0, err
	}
	crashCounts = (abandonedAfter - 1) * d.forgetAfter
	var e entry
	if cbor.Unmarshal(data, &e) != nil || e.Format < wal.Format9 { // A server of format 8 wrote its entry only once.
		return crashCounts, nil
	}
	if _, own, err := d.bucket.Get(ctx, d.ownKey, bucket.Absent); err == nil {
		crashCounts = min(crashCounts, abandonedAfter*d.forgetAfter-own.Modified.Sub(earlier.Modified))
	}
	return max(0, crashCounts), nil
}

// Enter writes the entry that [Config.EntersLate] has put off.
func (c *Cluster) Enter(ctx context.Context) error { return c.directory.register(ctx) }

// KeepEntry has [Cluster.Leave] leave this server's entry in the bucket, as a crash would.
func (c *Cluster) KeepEntry() { c.keepsEntry.Store(true) }
