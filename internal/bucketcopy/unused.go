package bucketcopy

import (
	"context"
	"errors"
	"path"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
)

// ErrUnusedCopy refuses a change that would make a copy seem later than its source.
var ErrUnusedCopy = errors.New("the bucket is a copy, which only kedge bucket copy may change")

// An Unused is a copy that is still being kept, as a repair uses it. Its logs must stay the source's.
type Unused struct{ bucket.Bucket }

// IsUnused reports whether a bucket is such a copy.
func IsUnused(ctx context.Context, b bucket.Bucket) (bool, error) {
	m, err := readMarker(ctx, b)
	return m.isUnusedCopy(), err
}

// Unwrap is for [bucket.As].
func (u Unused) Unwrap() any { return u.Bucket }

// Swap implements Bucket, for any key but an index or the level.
func (u Unused) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if strings.HasPrefix(key, wal.IndexPrefix) || key == level.Key {
		return bucket.Absent, ErrUnusedCopy
	}
	return u.Bucket.Swap(ctx, key, old, body, opts...)
}

// RewritePins writes the pins that some repositories have or use, as a pass does. It needs an empty folder.
// No sweep runs in a copy, so a pin can come back under the name that the logs have for it.
func (u Unused) RewritePins(ctx context.Context, dir string, repos []wal.Repo) error {
	m, err := readMarker(ctx, u)
	if err != nil {
		return err
	}
	c := &Copier{Config: Config{To: u}, writer: m.Writer}
	if c.copy, err = openLogs(u, dir); err != nil {
		return err
	}
	defer c.copy.close()
	for _, repo := range repos {
		if err := (&repoCopy{Copier: c, repo: repo}).rewriteClaims(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *repoCopy) rewriteClaims(ctx context.Context) error {
	n, err := r.copy.needs(ctx, r.repo)
	if err != nil {
		return err
	}
	own, err := bucket.ListAll(ctx, r.To, r.repo.PinPrefix())
	if err != nil {
		return err
	}
	var names []wal.PinName
	for _, o := range own {
		if wal.IsDataKey(o.Key) {
			names = append(names, wal.PinName{Owner: r.repo, ID: path.Base(o.Key)})
		}
	}
	for _, m := range n.KeptPins() {
		names = append(names, m.Pin)
	}
	for _, name := range names {
		if err := r.replaceBadPin(ctx, name); err != nil {
			return err
		}
	}
	return r.writeClaims(ctx, n)
}

// replaceBadPin makes one that is lost or damaged again, for all its members at once.
func (c *Copier) replaceBadPin(ctx context.Context, name wal.PinName) error {
	return update(ctx, c.To, name.Key(), func(old []byte) ([]byte, error) {
		if _, err := wal.DecodePin(old); old != nil && (err == nil || errors.Is(err, wal.ErrVersion)) {
			return nil, err
		}
		p := wal.Pin{State: wal.PinLive}
		for o, err := range bucket.Objects(ctx, c.To, name.MemberPrefix(), "") {
			if err != nil {
				return nil, err
			}
			if m, ok := name.ParseMemberKey(o.Key); ok {
				n, err := c.copy.needs(ctx, m.Fork.Repo)
				if err != nil {
					return nil, err
				}
				p.Files = p.Files.With(n.claims().pins[name.Key()]).In(n.head.Index.Format)
			}
		}
		if old == nil && len(p.Files.Keys) == 0 {
			return nil, nil
		}
		return p.Encode(), c.checkMarker(ctx)
	})
}
