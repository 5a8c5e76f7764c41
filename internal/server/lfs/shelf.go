package lfs

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	oidDigits       = 64
	defaultMaxBytes = 64 << 30
)

func validOID(oid string) bool {
	return len(oid) == oidDigits && strings.Trim(oid, "0123456789abcdef") == ""
}

// A shelf is where a repository's objects are, as of one confirmed position.
type shelf struct {
	bucket bucket.Bucket
	// owners are the incarnations to look in, the repository's own first. There
	// are none if it does not exist.
	owners   []wal.Incarnation
	maxBytes int64
}

func (x *exchange) emptyShelf() shelf {
	return shelf{bucket: x.Bucket, maxBytes: cmp.Or(x.MaxObjectBytes, defaultMaxBytes)}
}

func (x *exchange) shelfOf(s *replica.Snapshot) shelf {
	found := x.emptyShelf()
	found.owners = append([]wal.Incarnation{s.Incarnation()}, s.Ancestors...)
	if limit := s.Settings.MaxPushBytes; limit > 0 {
		found.maxBytes = min(found.maxBytes, limit)
	}
	return found
}

func (x *exchange) shelfToRead(ctx context.Context) (shelf, error) {
	s, err := x.caller.ReadEvenDeleted(ctx)
	if err != nil {
		return shelf{}, err
	}
	defer s.Release()
	return x.shelfOf(s), nil
}

func (x *exchange) shelfToWrite(ctx context.Context) (shelf, error) {
	s, err := x.caller.Confirm(ctx)
	if err != nil {
		return shelf{}, err
	}
	defer s.Release()
	if s.Life != wal.Alive {
		return x.emptyShelf(), nil
	}
	return x.shelfOf(s), nil
}

func (s shelf) find(ctx context.Context, oid string) (bucket.Info, bool, error) {
	for _, owner := range s.owners {
		// All keys of an owner have one length, so only the key has itself as a prefix.
		found, err := s.bucket.List(ctx, owner.LFSKey(oid), "", 1)
		if err != nil {
			return bucket.Info{}, false, fmt.Errorf("look up %s: %w", oid, err)
		}
		if len(found) > 0 {
			return found[0], true, nil
		}
	}
	return bucket.Info{}, false, nil
}
