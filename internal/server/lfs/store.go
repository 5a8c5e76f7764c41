package lfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	oidDigits       = 64
	defaultMaxBytes = 64 << 30
	// readBytes is the size of one read of the bucket, and so of a reader's memory.
	readBytes = 8 << 20
	// maxCheckBytes bounds what one request reads only to verify it. A client receives
	// nothing meanwhile, and gives up after 30 s.
	maxCheckBytes = 256 << 20
)

// errDamaged means that a stored object does not have the hash in its key.
var errDamaged = errors.New("the stored object is damaged")

func validOID(oid string) bool {
	return len(oid) == oidDigits && strings.Trim(oid, "0123456789abcdef") == ""
}

// A store is a repository's objects, as of one confirmed position.
type store struct {
	bucket bucket.Bucket
	// lineage is where to look. It is empty if the repository does not exist.
	lineage  []wal.Ancestor
	position wal.Position
	maxBytes int64
}

// An object is a stored key, whose bytes have not been checked.
type object struct {
	bucket bucket.Bucket
	key    wal.LFSKey
	size   int64
	// marked says that a reader found it damaged and stored a marker key. That is only a hint,
	// since a marker can land after a repair. It makes the next push send the object again.
	marked bool
}

func (x *exchange) emptyStore() store {
	return store{bucket: x.Bucket, maxBytes: cmp.Or(x.MaxObjectBytes, defaultMaxBytes)}
}

func (x *exchange) storeOf(s *replica.Snapshot) store {
	found := x.emptyStore()
	found.lineage, found.position = s.Lineage(), s.Position
	if limit := s.Settings.MaxPushBytes; limit > 0 {
		found.maxBytes = min(found.maxBytes, limit)
	}
	return found
}

func (x *exchange) storeToRead(ctx context.Context) (store, error) {
	s, err := x.caller.ReadEvenDeleted(ctx)
	if err != nil {
		return store{}, err
	}
	defer s.Release()
	return x.storeOf(s), nil
}

func (x *exchange) storeToWrite(ctx context.Context) (store, error) {
	s, err := x.caller.ReadToWrite(ctx)
	if err != nil {
		return store{}, err
	}
	defer s.Release()
	if s.Life != wal.Alive {
		return x.emptyStore(), nil
	}
	return x.storeOf(s), nil
}

func (s store) exists() bool { return len(s.lineage) > 0 }

func (s store) owner() wal.Incarnation { return s.lineage[0].Incarnation }

// find returns the object that the repository serves under an oid, or nil.
func (s store) find(ctx context.Context, oid string) (*object, error) {
	for _, a := range s.lineage {
		if o, err := s.findIn(ctx, a, oid); o != nil || err != nil {
			return o, err
		}
	}
	return nil, nil
}

// findIn takes the key with the earliest position. Uploads that race can leave later ones too.
func (s store) findIn(ctx context.Context, a wal.Ancestor, oid string) (found *object, err error) {
	const enough = 4 // The object and its marker, after markers of objects that were lost.
	listed, err := s.bucket.List(ctx, a.LFSPrefix()+oid, "", enough)
	if err != nil {
		return nil, fmt.Errorf("look up %s: %w", oid, err)
	}
	for _, info := range listed {
		switch key, ok := a.Repo.ParseLFSKey(info.Key); {
		case !ok || key.Stamp > a.Through:
		case found == nil && !key.Damaged:
			found = &object{bucket: s.bucket, key: key, size: info.Size}
		case found != nil && key == found.markKey():
			found.marked = true
		}
	}
	return found, nil
}

func (o *object) markKey() wal.LFSKey {
	key := o.key
	key.Damaged = true
	return key
}

// put stores content whose hash has been checked. If the repository itself has the
// object already it takes the same key, which repairs the object for its forks too.
func (s store) put(ctx context.Context, oid string, content io.ReaderAt, size int64) error {
	o, err := s.findIn(ctx, s.lineage[0], oid)
	if err != nil {
		return err
	}
	if o == nil {
		o = &object{bucket: s.bucket, key: wal.LFSKey{Incarnation: s.owner(), OID: oid, Stamp: s.position}}
	}
	if err := s.bucket.Put(ctx, o.key.String(), content, size); err != nil {
		return fmt.Errorf("store %s: %w", oid, err)
	}
	o.setMark(ctx, false)
	return nil
}

// setMark ignores a failure, since the next reader will try again.
func (o *object) setMark(ctx context.Context, damaged bool) {
	switch {
	case damaged == o.marked:
	case damaged:
		_ = o.bucket.Put(ctx, o.markKey().String(), strings.NewReader(""), 0)
	default:
		_ = o.bucket.Delete(ctx, o.markKey().String())
	}
	o.marked = damaged
}

// copyTo writes an object to w from an offset on. It writes the last piece only if
// the whole object has its hash, and otherwise returns errDamaged. The exception is a
// download that resumes far into an unmarked object: the client must check that.
func (o *object) copyTo(ctx context.Context, w io.Writer, from int64) error {
	at, checked := int64(0), from <= maxCheckBytes || o.marked
	if !checked {
		at = from
	}
	hash, buffer := sha256.New(), make([]byte, min(readBytes, o.size-at))
	for last := false; !last; {
		piece := buffer[:min(readBytes, o.size-at)]
		if err := o.bucket.ReadAt(ctx, o.key.String(), piece, at); err != nil {
			return fmt.Errorf("read %s: %w", o.key, err)
		}
		hash.Write(piece)
		end := at + int64(len(piece))
		last = end == o.size
		if last && checked {
			damaged := hex.EncodeToString(hash.Sum(nil)) != o.key.OID
			o.setMark(ctx, damaged)
			if damaged {
				return fmt.Errorf("%w: %s", errDamaged, o.key)
			}
		}
		if end > from || last {
			if _, err := w.Write(piece[max(from-at, 0):]); err != nil {
				return err
			}
		}
		at = end
	}
	return nil
}
