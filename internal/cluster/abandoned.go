package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A silence is what this server knows of an old entry whose server it does not hear. That one may be paused, cut off,
// or of a release that it cannot call. So its entry is removed only once its address shows that its process has ended.
type silence struct {
	version bucket.Version
	// checked is when the address was last tried. Ended, unless zero, is since when it has shown that.
	checked, ended time.Time
	isOver         bool
}

// abandoned returns the keys of those of some old entries that may be removed.
func (d *directory) abandoned(ctx context.Context, old []bucket.Info) (keys []string) {
	silences := make(map[string]*silence, len(old))
	var checks errgroup.Group
	checks.SetLimit(maxLocating)
	for _, info := range old {
		s := d.silences[info.Key]
		if s == nil || s.version != info.Version {
			s = &silence{version: info.Version}
		}
		silences[info.Key] = s
		if time.Since(s.checked) >= d.forgetAfter {
			checks.Go(func() error { return d.check(ctx, info.Key, s) })
		}
	}
	_ = checks.Wait() // The next listing tries again.
	d.silences = silences
	for _, info := range old {
		if silences[info.Key].isOver {
			keys = append(keys, info.Key)
		}
	}
	return keys
}

func (d *directory) check(ctx context.Context, key string, s *silence) error {
	e, version, err := d.readEntry(ctx, key)
	if version != s.version {
		return err
	}
	s.checked = time.Now()
	switch {
	case err != nil, e.Stopped: // It is no running server's.
		s.isOver = true
	case !d.hasEnded(ctx, e.member()):
		s.ended = time.Time{}
		d.roster.log.Warn("a server cannot be heard, so no revocation is confirmed; if it has stopped for good, run: kedge bucket format BUCKET-URL --stopped NAME", "peer", e.Name)
	default:
		s.ended = cmp.Or(s.ended, s.checked)
		// A server of format 8 wrote its entry only once, so its age does not tell for how long it has been dead.
		s.isOver = e.Format >= wal.Format9 || time.Since(s.ended) >= (abandonedAfter-1)*d.forgetAfter
	}
	return nil
}

// hasEnded reports whether a server's address is refused, or has become another's.
func (c *Cluster) hasEnded(ctx context.Context, m Member) bool {
	if slices.ContainsFunc(c.Members(), func(other Member) bool { return other.URL == m.URL && other.Name != m.Name }) {
		return true
	}
	address, err := url.Parse(m.URL)
	if err != nil {
		return false
	}
	conn, err := c.dial(ctx, "tcp", net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), address.Scheme)))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// CallStopped notes in a server's entry that an operator knows it to have stopped. What it has sent may still apply,
// so the entry stays, and is removed as that of a server which crashed just now. One that runs writes it again.
func CallStopped(ctx context.Context, b bucket.Bucket, name string) error {
	d := directory{bucket: b}
	e, version, err := d.readEntry(ctx, entryKey(name))
	if err == nil && !e.Stopped {
		e.Stopped = true
		_, err = b.Swap(ctx, entryKey(name), version, encode(e))
	}
	if errors.Is(err, bucket.ErrConflict) {
		return fmt.Errorf("%s has just written its entry, so it has not stopped", name)
	} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("write %s: %w", entryKey(name), err)
	}
	return nil
}
